"""A blocked event loop, on a clock that the test advances during each stall."""

import asyncio
import time

import pytest
from support import wait_until

from viewstamp import aio
from viewstamp._core import clock

TTL_SECONDS = 60


@pytest.fixture
def advance_clock(monkeypatch):
    offsets, get_time = [], clock.get_time
    monkeypatch.setattr(clock, "get_time", lambda: get_time() + sum(offsets))
    return offsets.append


def wait_for_renewal(session, send_time):
    """Blocks the event loop until a renewal from `send_time` or later is acknowledged."""
    wait_until(lambda: session._lease.deadline >= send_time + 0.9 * TTL_SECONDS)


def test_stalls_of_half_the_ttl_cost_no_grant_but_a_hung_loop_does(endpoints, name, advance_clock):
    async def run_client():
        async with aio.connect(endpoints, timeout=600) as client:
            session = await client.get_namespace("default").open_session(TTL_SECONDS)
            leadership = await session.campaign(name)
            lease = session._lease
            for _ in range(3):
                # A timer that is not yet due at the start of a step runs after the next one.
                start_time = lease.timer_time
                advance_clock(lease.stall_seconds)
                wait_for_renewal(session, start_time + lease.stall_seconds)
                advance_clock(0.9 * TTL_SECONDS - lease.stall_seconds)
                while lease.timer_time == start_time:  # noqa: ASYNC110
                    await asyncio.sleep(0)
                wait_for_renewal(session, lease.timer_time)
                assert leadership.is_leader()

            advance_clock(lease.stall_seconds)
            wait_for_renewal(session, lease.timer_time + lease.stall_seconds)
            deadline = lease.deadline
            advance_clock(TTL_SECONDS / 2)
            # The guard checks its timer four times a second.
            time.sleep(1)  # noqa: ASYNC251
            assert lease.deadline == deadline

    asyncio.run(run_client())
