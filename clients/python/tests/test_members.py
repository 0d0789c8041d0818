import functools
from types import SimpleNamespace

import pytest

from viewstamp import _proto as proto
from viewstamp._core.members import MemberSelector


class FakeNode:
    def __init__(self, address):
        self.address = address
        self.is_ready = True
        self.is_stopping = False
        self.failure = None
        self.connect_start_time = None

    def is_responsive(self, now):
        return self.is_ready

    def connect(self, now):
        if self.connect_start_time is None:
            self.connect_start_time = now

    def is_connecting(self):
        return self.connect_start_time is not None and not self.is_ready

    def ping_if_silent(self, now, silence_seconds):
        pass


@pytest.fixture
def selector():
    members = [proto.RouteMember(node=name, address=f"{name}:7401") for name in ("n1", "n2", "n3")]
    pool = SimpleNamespace(get_node=functools.cache(FakeNode))
    return MemberSelector(pool, proto.Route(primary="n1", members=members))


def test_backup_that_redirects_is_preferred_again_after_five_seconds(selector):
    # The order of a spread client.
    selector.members.reverse()
    backup = selector.select_member(now=0)

    selector.record_redirect(backup, now=0)

    assert selector.select_member(now=4.9) is not backup
    assert selector.select_member(now=5) is backup


def test_primary_that_redirects_is_not_demoted(selector):
    primary = selector.select_member(now=0)

    selector.record_redirect(primary, now=0)

    assert selector.select_member(now=1) is primary


def list_dialed_addresses(selector):
    return [node.address for node in selector.members if node.connect_start_time is not None]


def test_each_member_that_accepts_no_connection_delays_the_next_by_at_most_150_ms(selector):
    for node in selector.members:
        node.is_ready = False

    for index in range(3):
        assert selector.select_member(now=0.15 * index) is None
        assert len(list_dialed_addresses(selector)) == index + 1


def test_stopping_member_serves_until_another_is_connected(selector):
    stopping, second, third = selector.members
    stopping.is_stopping = True
    second.is_ready = third.is_ready = False

    assert selector.select_member(now=0) is stopping
    assert list_dialed_addresses(selector) == [second.address]
    second.is_ready = True
    assert selector.select_member(now=0) is second


def test_standby_is_the_first_other_member_that_has_not_failed(selector):
    current, second, third = selector.members

    selector.maintain_standby(current, now=0)
    assert list_dialed_addresses(selector) == [second.address]
    second.failure = proto.Failure()
    selector.maintain_standby(current, now=1)
    assert list_dialed_addresses(selector) == [second.address, third.address]
