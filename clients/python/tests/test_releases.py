"""No cancellation, failure, other callback or thread limit delays or skips a release."""

import asyncio
import contextlib
import sys
import threading
import time

import pytest
from support import TIMEOUT_SECONDS, RecordingListener, run_program, wait_until, wait_until_async

import viewstamp
from viewstamp import LossReason
from viewstamp._core import clock
from viewstamp.aio._executor import LoopExecutor
from viewstamp.blocking import _callbacks
from viewstamp.blocking._switch_interval import SwitchInterval, switch_interval

EXITING_PROGRAM = """
import asyncio, sys, viewstamp
endpoints, name, mode = sys.argv[1:]

async def main():
    acquired = asyncio.Event()

    class Listener(viewstamp.ShardListener):
        def on_acquired(self, shard, token):
            acquired.set()
            if mode == "callback":
                sys.exit()

        async def on_released(self, shard, reason):
            # A handoff lasts until the next renewal.
            deadline = session._lease.deadline
            while session._lease.deadline == deadline:
                await asyncio.sleep(0.01)
            print(reason.value)

    client = viewstamp.aio.connect(endpoints, timeout=60, agent_socket=name)
    session = await client.get_namespace("default").open_session(6)
    await session.campaign(name + "-election")
    if mode == "unclosed":
        await session.join_shard_set(name, 1, "w", Listener())
        await acquired.wait()
        return
    async with client:
        await session.join_shard_set(name, 1, "w", Listener())
        await acquired.wait()
        if mode == "handler":
            asyncio.get_running_loop().call_soon(sys.exit)
        await asyncio.Event().wait()

asyncio.run(main())
"""


@pytest.mark.parametrize("mode", ["handler", "callback"])
def test_exit_of_asyncio_run_hands_the_shards_over(endpoints, namespace, name, mode):
    assert run_program(EXITING_PROGRAM, endpoints, name, mode) == ["resigned"]
    assert namespace.get_leader(f"{name}/0") is None


def test_exit_without_a_close_neither_waits_nor_logs_errors(endpoints, name):
    assert run_program(EXITING_PROGRAM, endpoints, name, "unclosed") == []


def test_deadline_is_reported_after_all_tasks_were_cancelled(run_test, name, monkeypatch):
    async def test(namespace):
        session, listener = await namespace.open_session(60), RecordingListener()
        await session.join_shard_set(name, 1, "w", listener)
        await wait_until_async(lambda: listener.events)
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
        get_time = clock.get_time
        monkeypatch.setattr(clock, "get_time", lambda: get_time() + 60)
        await wait_until_async(lambda: len(listener.events) > 1)
        assert listener.events[1] == (0, "deadline_passed")

    run_test(test)


def test_failure_in_a_task_group_is_a_failure_of_the_callback(run_test, name):
    async def raise_error():
        raise ValueError("expected")

    async def fail_in_task_group():
        async with asyncio.TaskGroup() as group:
            group.create_task(raise_error())

    class Listener(RecordingListener):
        async def on_acquired(self, shard, token):
            super().on_acquired(shard, token)
            await fail_in_task_group()

        async def on_released(self, shard, reason):
            super().on_released(shard, reason)
            await fail_in_task_group()

    async def test(namespace):
        listener = Listener()
        await (await namespace.open_session(60)).join_shard_set(name, 1, "w", listener)
        await wait_until_async(lambda: len(listener.events) >= 3)
        assert listener.events[:3] == [(0, "acquired"), (0, "resigned"), (0, "acquired")]

    run_test(test)


def test_release_overtakes_the_callbacks_that_wait_for_the_event_loop(run_test, name):
    class SlowListener(RecordingListener):
        def on_acquired(self, shard, token):
            super().on_acquired(shard, token)
            time.sleep(0.01)

    slow_listener, counts = SlowListener(), []

    class Listener(RecordingListener):
        def on_released(self, shard, reason):
            counts.append(len(slow_listener.events))

    async def test(namespace):
        session = await namespace.open_session(60)
        membership = await session.join_shard_set(name, 1, "w", Listener())
        await wait_until_async(lambda: membership.is_owner(0))
        await session.join_shard_set(f"{name}-slow", 200, "w", slow_listener)
        while len(slow_listener.events) < 5:  # noqa: ASYNC110
            await asyncio.sleep(0)
        counts.append(len(slow_listener.events))
        await membership.leave()
        assert counts[1] - counts[0] <= 1

    run_test(test)


def test_slow_iterations_of_the_event_loop_shorten_the_pause_after_a_slice(monkeypatch):
    now, start_count = 0.0, 0
    monkeypatch.setattr(clock, "get_time", lambda: now)

    def start_shard():
        nonlocal now, start_count
        now += 0.006
        start_count += 1

    async def count_iterations():
        nonlocal now
        executor, iteration_count = LoopExecutor(), 0
        executions = asyncio.gather(*(executor.execute_callback(start_shard) for _ in range(50)))
        while start_count < 50:
            now += 0.02
            iteration_count += 1
            await asyncio.sleep(0)
        await executions
        return iteration_count

    assert asyncio.run(count_iterations()) <= 2 * 50


@pytest.fixture
def limit_threads(monkeypatch):
    def refuse_start(_thread):
        raise RuntimeError("can't start new thread")

    return lambda: monkeypatch.setattr(threading.Thread, "start", refuse_start)


def test_release_needs_no_new_thread_while_other_callbacks_block(namespace, name, limit_threads):
    unblocked, reasons = threading.Event(), []

    class BlockingListener(RecordingListener):
        def on_acquired(self, shard, token):
            super().on_acquired(shard, token)
            unblocked.wait(2 * TIMEOUT_SECONDS)

    session = namespace.open_session(60)
    listener, blocking_listener = RecordingListener(), BlockingListener()
    session.join_shard_set(name, 4, "w", listener)
    session.campaign(name).on_lost(reasons.append)
    wait_until(lambda: len(listener.events) == 4)
    limit_threads()
    try:
        session.join_shard_set(f"{name}-blocking", 20, "w", blocking_listener)
        wait_until(lambda: blocking_listener.events)
        namespace.revoke_session(session.id)
        wait_until(lambda: len(listener.events) == 8 and reasons)
    finally:
        unblocked.set()
    assert sorted(listener.events[4:]) == [(shard, "session_ended") for shard in range(4)]


def test_pool_grows_again_after_a_failed_thread_start(
    namespace, name, limit_threads, monkeypatch, caplog
):
    barrier = threading.Barrier(4, timeout=TIMEOUT_SECONDS)

    class Listener(RecordingListener):
        def on_acquired(self, shard, token):
            barrier.wait()
            super().on_acquired(shard, token)

    listener = Listener()
    limit_threads()
    namespace.open_session(60).join_shard_set(name, 4, "w", listener)
    wait_until(lambda: "can't start new thread" in caplog.text)
    monkeypatch.undo()
    wait_until(lambda: len(listener.events) == 4)
    assert sorted(listener.events) == [(shard, "acquired") for shard in range(4)]
    assert [record.levelname for record in caplog.records] == ["WARNING"]


def test_releases_after_a_loss_get_threads_while_the_event_loop_is_late(
    namespace, name, monkeypatch
):
    barrier, released_shards = threading.Barrier(20, timeout=TIMEOUT_SECONDS), []

    class Listener(RecordingListener):
        def on_released(self, shard, reason):
            barrier.wait()
            released_shards.append(shard)

    session, listener = namespace.open_session(60), Listener()
    session.join_shard_set(name, 20, "w", listener)
    wait_until(lambda: len(listener.events) == 20)
    monkeypatch.setattr(_callbacks, "_NORMAL_DELAY_SECONDS", 1e-12)
    namespace.revoke_session(session.id)
    wait_until(lambda: len(released_shards) == 20)


def test_other_callbacks_wait_until_the_releases_after_a_loss_have_started(
    limit_threads, monkeypatch
):
    monkeypatch.setattr(_callbacks, "_MAX_PRIORITY_WAIT_SECONDS", TIMEOUT_SECONDS)
    executor, unblocked, events = _callbacks.ThreadExecutor(), threading.Event(), []
    limit_threads()

    async def test():
        executor.expedite_releases()
        # The pool's first check precedes the releases.
        await asyncio.sleep(0.015)
        executions = asyncio.gather(
            executor.execute_release(unblocked.wait),
            executor.execute_release(lambda: None),
            executor.execute_callback(lambda: events.append("prepare")),
        )
        await asyncio.sleep(0.2)
        events.append("unblock")
        unblocked.set()
        await executions

    asyncio.run(test())
    executor.close()
    assert events == ["unblock", "prepare"]


def test_on_lost_runs_a_coroutine_after_a_callback_that_has_failed(run_test, name):
    async def test(namespace):
        reasons = []

        def cancel_callback(reason):
            raise asyncio.CancelledError

        async def stop_work(reason):
            await asyncio.sleep(0)
            reasons.append(reason)

        leadership = await (await namespace.open_session(60)).campaign(name)
        leadership.on_lost(cancel_callback)
        leadership.on_lost(stop_work)
        await leadership.resign()
        await wait_until_async(lambda: reasons == [LossReason.RESIGNED])

    run_test(test)


def test_blocking_on_lost_refuses_a_coroutine_and_runs_after_the_close(client, namespace, name):
    leadership, reasons = namespace.open_session(60).campaign(name), []
    with pytest.raises(viewstamp.InvalidArgumentError, match=r"viewstamp\.aio"):
        leadership.on_lost(asyncio.sleep)
    client.close()
    leadership.on_lost(reasons.append)
    wait_until(lambda: reasons == [LossReason.RESIGNED])


@pytest.fixture
def original_interval():
    """The client of an earlier test restores the interval shortly after its close."""
    wait_until(lambda: not switch_interval._requesters)
    return sys.getswitchinterval()


def test_near_deadline_gives_the_interpreter_lock_to_the_releases(
    original_interval, client, monkeypatch
):
    monkeypatch.setattr(_callbacks, "_PRIORITY_SECONDS", TIMEOUT_SECONDS)
    session = client.get_namespace("default").open_session(60)
    lease, executor = session._delegate._lease, client._runner.executor

    def approach_deadline():
        lease._renewer.start_renewal = lambda *_: None
        lease._extend_deadline = lambda _: None
        lease.deadline = clock.get_time() + 2.9
        lease._timer.cancel()
        lease._run_timer()

    client._runner.call(approach_deadline)
    assert not executor._callbacks_allowed.is_set()
    assert sys.getswitchinterval() < original_interval / 10

    client.close()
    wait_until(lambda: sys.getswitchinterval() == original_interval)


def test_switch_interval_of_the_application_is_kept(original_interval):
    interval = SwitchInterval()
    try:
        interval.shorten("a")
        interval.shorten("b")
        interval.restore("a")
        assert sys.getswitchinterval() < original_interval
        sys.setswitchinterval(0.5)
        interval.restore("b")
        assert sys.getswitchinterval() == 0.5
    finally:
        sys.setswitchinterval(original_interval)


def test_exception_inside_the_deadline_timer_skips_no_release(run_test, name, monkeypatch):
    async def test(namespace):
        session, listener = await namespace.open_session(60), RecordingListener()
        await session.join_shard_set(name, 1, "w", listener)
        await wait_until_async(lambda: listener.events)
        lease, errors = session._lease, [RuntimeError("raised by a signal handler")]
        schedule_timer = lease._schedule_timer

        def raise_once(now):
            if errors:
                raise errors.pop()
            schedule_timer(now)

        monkeypatch.setattr(lease, "_schedule_timer", raise_once)
        await wait_until_async(lambda: not errors)
        get_time = clock.get_time
        monkeypatch.setattr(clock, "get_time", lambda: get_time() + 60)
        await wait_until_async(lambda: len(listener.events) > 1)
        assert listener.events[1] == (0, "deadline_passed")

    run_test(test)


def test_exception_inside_a_task_of_the_client_ends_its_session(run_test, name):
    async def raise_error():
        raise RuntimeError("raised by a signal handler")

    async def test(namespace):
        session, listener = await namespace.open_session(60), RecordingListener()
        await session.join_shard_set(name, 1, "w", listener)
        await wait_until_async(lambda: listener.events)
        session._lease.start_task(raise_error())
        await wait_until_async(lambda: len(listener.events) > 1)
        assert listener.events[1] == (0, "session_ended")

    run_test(test)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing repeats an interrupted task")
def test_exception_inside_the_task_of_a_release_does_not_skip_it(run_test, name, monkeypatch):
    def raise_error(_executor, _callback):
        monkeypatch.undo()
        raise RuntimeError("raised by a signal handler")

    async def test(namespace):
        session, listener = await namespace.open_session(60), RecordingListener()
        membership = await session.join_shard_set(name, 1, "w", listener)
        await wait_until_async(lambda: listener.events)
        monkeypatch.setattr(LoopExecutor, "execute_release", raise_error)
        with contextlib.suppress(viewstamp.OutcomeUnknownError):
            await membership.leave()
        assert len(listener.events) == 2

    run_test(test)
