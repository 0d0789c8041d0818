import functools
from types import SimpleNamespace

import pytest

from viewstamp import _proto as proto
from viewstamp._core.members import MemberSelector


class ResponsiveNode:
    def __init__(self, address):
        self.address = address

    def is_responsive(self, now):
        return True


@pytest.fixture
def selector():
    members = [proto.RouteMember(node=name, address=f"{name}:7401") for name in ("n1", "n2", "n3")]
    pool = SimpleNamespace(get_node=functools.cache(ResponsiveNode))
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
