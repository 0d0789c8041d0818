"""The leadership deadline, on a clock that the test sets and renewals that it answers."""

import asyncio
import sys
import time
from types import SimpleNamespace

import pytest

from viewstamp import FencingToken, LossReason, aio
from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp.aio._lease import Lease


class Fixture:
    """A grant of a session with a TTL of 10 s that was opened at time 0."""

    def __init__(self, monkeypatch):
        self.now = 0
        monkeypatch.setattr(clock, "get_time", lambda: self.now)
        self.renewals = asyncio.Queue()
        renewer = SimpleNamespace(
            start_renewal=lambda request, due_time, handler: self.renewals.put_nowait(handler)
        )
        monkeypatch.setattr("viewstamp.aio._lease.Renewer", lambda channel, ttl: renewer)
        channel = SimpleNamespace(
            pool=SimpleNamespace(is_inherited=lambda: False, is_closed=False, renewal_phase=0),
            group_id=1,
            group_end_listeners=set(),
        )
        self.lease = Lease(channel, 1, proto.SessionInfo(ttl_millis=10_000), first_send_time=0)
        self.leadership = aio.Leadership(self.lease, FencingToken("e", 1), timeout=1)

    async def renew(self, send_time, response_time):
        self.now = send_time
        handle_response = await self.renewals.get()
        self.now = response_time
        handle_response(proto.Response(renew_sessions={"ttl_millis": [10_000]}))
        await asyncio.sleep(0)


def test_deadline_counts_from_the_send(monkeypatch):
    async def run():
        fixture = Fixture(monkeypatch)
        await fixture.renew(send_time=4, response_time=8)
        fixture.now = 12.99
        assert fixture.leadership.is_leader()
        fixture.now = 13
        assert not fixture.leadership.is_leader()

    asyncio.run(run())


def test_unnoticed_loss_is_final(monkeypatch):
    async def run():
        fixture = Fixture(monkeypatch)
        await fixture.renew(send_time=4, response_time=9.5)
        assert fixture.lease.find_loss_reason() is None
        assert not fixture.leadership.is_leader()

    asyncio.run(run())


def test_suspension_reports_the_loss_without_a_check(monkeypatch):
    async def run():
        fixture = Fixture(monkeypatch)
        await asyncio.sleep(0)
        fixture.now = 3600
        # The event loop's own clock is still 9 s before the deadline.
        reason = await asyncio.wait_for(fixture.leadership.wait_until_lost(), 8)
        assert reason is LossReason.DEADLINE_PASSED

    asyncio.run(run())


@pytest.mark.skipif(sys.platform != "linux", reason="CLOCK_BOOTTIME exists only on Linux")
def test_clock_counts_suspension(monkeypatch):
    monkeypatch.setattr(time, "clock_gettime", {time.CLOCK_BOOTTIME: 42}.__getitem__)
    monkeypatch.delattr(time, "CLOCK_BOOTTIME")
    assert clock.get_time() == 42
