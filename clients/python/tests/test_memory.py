"""What has ended occupies no memory."""

import gc
import math
import weakref

from support import RecordingListener, wait_until_async

from viewstamp import _proto as proto
from viewstamp._core.calls import Call, CallQueue


def test_queue_drops_removed_calls_although_it_never_sends():
    queue = CallQueue()
    calls = [Call(proto.Request(), math.inf, 0) for _ in range(100)]
    for call in calls:
        queue.add_call(call)
    for call in calls[1:-1]:
        queue.remove_call(call)
    assert len(queue._unsent) <= 4
    assert [queue.take_sendable(0) for _ in range(3)] == [calls[0], calls[-1], None]


def test_session_drops_a_membership_that_has_left(run_test, name):
    async def test(namespace):
        session = await namespace.open_session(60)
        memberships = [await session.join_shard_set(name, 1, "w", RecordingListener())]
        await wait_until_async(lambda: memberships[0].is_owner(0))
        memberships[0].report_load(0, 1)
        reference = weakref.ref(memberships[0])
        await memberships.pop().leave()
        await wait_until_async(lambda: gc.collect() >= 0 and reference() is None)

    run_test(test)
