import math

import pytest

from viewstamp import _proto as proto
from viewstamp._core.calls import Call
from viewstamp._core.writes import MAX_PENDING_WRITES, WriteQueue

NODE = object()


@pytest.fixture
def queue():
    queue = WriteQueue()
    queue.client_id = 7
    return queue


def add_writes(queue, write_count):
    calls = [Call(proto.Request(), math.inf, 0) for _ in range(write_count)]
    for call in calls:
        queue.add_call(call)
    return calls


def send_writes(queue, now=0):
    """Returns the request number and the lowest pending number of each attempt."""
    attempts = []
    while call := queue.take_sendable(now):
        call.node = NODE
        write = call.request.write
        attempts.append((write.request_number, write.lowest_pending_number))
    return attempts


def end_attempt(queue, call):
    call.node = None
    queue.record_attempt_end(call)


def test_unsent_write_leaves_no_gap(queue):
    queue.remove_call(add_writes(queue, 3)[1])
    assert send_writes(queue) == [(1, 1), (2, 1)]


def test_retry_waits_for_the_writes_in_flight_and_keeps_all_numbers(queue):
    first, second, third = add_writes(queue, 3)
    send_writes(queue)
    end_attempt(queue, first)
    queue.remove_call(first)
    end_attempt(queue, second)
    queue.retry_call(second)
    add_writes(queue, 1)
    assert send_writes(queue) == []

    end_attempt(queue, third)
    queue.retry_call(third)
    assert send_writes(queue) == [(2, 2), (3, 2), (4, 2)]


def test_oldest_pending_write_limits_the_numbers(queue):
    oldest = add_writes(queue, 1)[0]
    send_writes(queue)
    for _ in range(MAX_PENDING_WRITES - 1):
        (call,) = add_writes(queue, 1)
        assert len(send_writes(queue)) == 1
        end_attempt(queue, call)
        queue.remove_call(call)
    add_writes(queue, 1)
    assert send_writes(queue) == []

    end_attempt(queue, oldest)
    queue.remove_call(oldest)
    assert send_writes(queue) == [(MAX_PENDING_WRITES + 1, MAX_PENDING_WRITES + 1)]


def test_overload_pauses_for_the_delay_and_halves_the_writes_in_flight(queue):
    calls = add_writes(queue, 2000)
    for call in calls[: len(send_writes(queue))]:
        end_attempt(queue, call)
        queue.record_overload(call, now=0, delay_seconds=1)
        queue.retry_call(call)
    assert send_writes(queue, now=0.99) == []
    assert len(send_writes(queue, now=1.005)) == 64


def test_writes_behind_a_refused_one_are_certain_after_an_eviction(queue):
    unresolved, in_flight, refused, _ = add_writes(queue, 4)
    send_writes(queue)
    end_attempt(queue, unresolved)
    unresolved.is_unresolved = True
    end_attempt(queue, refused)
    assert queue.discard_client_id() == [unresolved, in_flight]
