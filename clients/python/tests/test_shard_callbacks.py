"""Callbacks of many shards, and of successive memberships, in both forms of the client."""

import asyncio
import threading
import time
from collections import Counter

from support import TIMEOUT_SECONDS, RecordingListener, wait_until, wait_until_async

import viewstamp
from viewstamp import aio
from viewstamp.blocking import _callbacks


def test_release_timeout_starts_with_the_callback(namespace, name, monkeypatch):
    monkeypatch.setattr(_callbacks, "_MAX_NEW_THREADS_PER_CHECK", 0)
    tokens = {}

    class Listener(RecordingListener):
        def on_acquired(self, shard, token):
            tokens[shard] = viewstamp.FencingToken.for_shard(name, shard, token)

        def on_released(self, shard, reason):
            time.sleep(0.25)
            namespace.with_fence(tokens[shard]).put(f"{name}/{shard}", reason.value)

    options = viewstamp.ShardOptions(release_timeout=5)
    with namespace.open_session(60).join_shard_set(name, 24, "w", Listener(), options):
        wait_until(lambda: len(tokens) == 24)
    assert [entry.value_string for entry in namespace.list(name).entries] == ["resigned"] * 24


def test_callbacks_that_compute_use_few_threads(namespace, name):
    threads = []

    class Listener(RecordingListener):
        def on_acquired(self, shard, token):
            end_time = time.thread_time() + 0.02
            while time.thread_time() < end_time:
                sum(range(1000))
            threads.append(threading.current_thread())

    namespace.open_session(60).join_shard_set(name, 200, "w", Listener())
    wait_until(lambda: len(threads) == 200)
    assert len(set(threads)) < 50


def test_pool_hardly_grows_while_the_event_loop_is_late():
    async def count_started_callbacks():
        pool, started, unblocked = _callbacks.CallbackPool(), [], threading.Event()

        def block_thread():
            started.append(None)
            unblocked.wait()

        callbacks = asyncio.gather(*(pool.execute_callback(block_thread) for _ in range(100)))
        for _ in range(20):
            await asyncio.sleep(0)
            # Ten threads that compute cause the same delay.
            time.sleep(0.05)  # noqa: ASYNC251
        started_count = len(started)
        unblocked.set()
        await callbacks
        return started_count

    assert asyncio.run(count_started_callbacks()) <= 3


def test_event_loop_runs_between_callbacks_that_are_no_coroutines(endpoints, name):
    counts_by_iteration = Counter()

    class Listener(viewstamp.ShardListener):
        iteration_index = 0

        def on_acquired(self, shard, token):
            time.sleep(0.01)
            counts_by_iteration[self.iteration_index] += 1

        on_released = on_acquired

        async def count_iterations(self):
            while True:
                self.iteration_index += 1
                await asyncio.sleep(0)

    async def run_worker():
        listener = Listener()
        counter = asyncio.create_task(listener.count_iterations())
        async with aio.connect(endpoints, timeout=60) as client:
            session = await client.get_namespace("default").open_session(60)
            await session.join_shard_set(name, 100, "w", listener)
            await wait_until_async(lambda: counts_by_iteration.total() == 100)
        counter.cancel()

    asyncio.run(run_worker())
    assert counts_by_iteration.total() == 200
    assert max(counts_by_iteration.values()) <= 2


def test_callbacks_of_one_listener_alternate_across_worker_names(namespace, name):
    unblocked = threading.Event()

    class Listener(RecordingListener):
        def on_released(self, shard, reason):
            unblocked.wait(TIMEOUT_SECONDS)
            super().on_released(shard, reason)

    listener, options = Listener(), viewstamp.ShardOptions(release_timeout=0.1)
    observation = namespace.observe_shard_set(name)
    with namespace.open_session(60).join_shard_set(name, 1, "first", listener, options):
        wait_until(lambda: listener.events)
    second = namespace.open_session(60).join_shard_set(name, 1, "second", listener)
    wait_until(
        lambda: (owner := observation.current.get_owner(0)) and owner.worker_name == "second"
    )
    time.sleep(0.2)
    unblocked.set()

    wait_until(lambda: second.is_owner(0) and len(listener.events) == 3)
    assert listener.events == [(0, "acquired"), (0, "resigned"), (0, "acquired")]


def test_leave_is_spread_over_iterations_of_the_event_loop(endpoints, name):
    async def count_new_tasks():
        async with aio.connect(endpoints, timeout=60) as client:
            session = await client.get_namespace("default").open_session(60)
            shards = await session.join_shard_set(name, 1000, "w", RecordingListener())
            await wait_until_async(lambda: len(shards.get_owned_shards()) == 1000)
            earlier_tasks = session._lease._tasks.copy()
            leave = asyncio.create_task(shards.leave())
            await asyncio.sleep(0)
            assert shards.get_owned_shards() == []
            await asyncio.sleep(0)
            new_task_count = len(session._lease._tasks - earlier_tasks)
            await leave
            return new_task_count

    assert 0 < asyncio.run(count_new_tasks()) < 500
