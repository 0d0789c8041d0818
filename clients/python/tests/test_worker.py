"""`run_worker`, in both forms."""

import asyncio
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import TIMEOUT_SECONDS, wait_until, wait_until_async

import viewstamp
from viewstamp import aio
from viewstamp.blocking import _callbacks


def test_worker_rejoins_and_hands_over_at_the_close(endpoints, namespace, name):
    grants, last_writes = [], []

    def serve(shard):
        grants.append(shard)
        shard.wait_until_lost()
        try:
            last_writes.append(shard.namespace.put(name, ""))
        except viewstamp.FencedError:
            last_writes.append("fenced")

    with ThreadPoolExecutor() as executor, viewstamp.connect(endpoints, timeout=60) as client:
        result = executor.submit(
            client.get_namespace("default").run_worker, name, 1, "a", serve, ttl=5
        )
        wait_until(lambda: grants)
        namespace.revoke_session(namespace.get_leader(f"{name}/0").session_id)
        wait_until(lambda: len(grants) == 2)
        assert last_writes == ["fenced"]
        assert grants[1].token > grants[0].token
        assert not grants[0].is_owner()

    assert result.result(TIMEOUT_SECONDS) is None
    assert last_writes[1] == namespace.get(name).mod_revision
    assert namespace.get_leader(f"{name}/0") is None


def test_early_return_gives_the_shard_up_and_cancellation_hands_it_over(endpoints, name):
    grants, last_writes = [], []

    async def serve(shard):
        grants.append(shard)
        if len(grants) > 1:
            await shard.wait_until_lost()
            last_writes.append(await shard.namespace.put(name, ""))

    async def test():
        async with aio.connect(endpoints, timeout=60) as client:
            namespace = client.get_namespace("default")
            task = asyncio.create_task(namespace.run_worker(name, 1, "a", serve, ttl=60))
            await wait_until_async(lambda: len(grants) == 2)
            assert grants[0].get_loss_reason() is viewstamp.LossReason.RESIGNED
            task.cancel()
            await asyncio.wait([task])
            assert len(last_writes) == 1
            assert await namespace.get_leader(f"{name}/0") is None

    asyncio.run(test())


def test_failure_of_the_first_join_ends_the_worker():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        with (
            viewstamp.connect(f"127.0.0.1:{unused.getsockname()[1]}", timeout=0.1) as client,
            pytest.raises(viewstamp.UnavailableError),
        ):
            client.get_namespace("default").run_worker("s", 1, "a", lambda _: None)


def test_each_serve_gets_a_thread_while_the_event_loop_is_late(namespace, name, monkeypatch):
    monkeypatch.setattr(_callbacks, "_NORMAL_DELAY_SECONDS", 1e-12)
    started_shards = set()

    def serve(shard):
        started_shards.add(shard.index)
        shard.wait_until_lost()

    threading.Thread(target=namespace.run_worker, args=[name, 20, "a", serve], daemon=True).start()
    wait_until(lambda: len(started_shards) == 20)


def test_interruption_is_raised_after_the_handoff(namespace, name):
    def serve(shard):
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        shard.wait_until_lost()
        time.sleep(0.2)
        shard.namespace.put(name, "checkpoint")

    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            namespace.run_worker(name, 1, "a", serve, ttl=60)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    assert namespace.get(name) is not None
    assert namespace.get_leader(f"{name}/0") is None
