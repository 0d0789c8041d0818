"""What the conformance suite cannot express, because it is particular to asyncio."""

import asyncio

import pytest
from support import RecordingListener, wait_until, wait_until_async

import viewstamp
from viewstamp import aio


def test_blocked_event_loop_owns_nothing_once_a_successor_does(run_test, namespace, name):
    async def test(blocked_namespace):
        session = await blocked_namespace.open_session(5)
        listener = RecordingListener()
        leadership = await session.campaign(name)
        membership = await session.join_shard_set(name, 1, "blocked", listener)
        await wait_until_async(lambda: membership.is_owner(0))

        # These calls block the event loop.
        successor = namespace.open_session(60)
        successor.campaign(name)
        other = successor.join_shard_set(name, 1, "other", RecordingListener())
        wait_until(lambda: other.is_owner(0))
        assert not leadership.is_leader()
        assert membership.get_owned_shards() == []

        await wait_until_async(lambda: len(listener.events) == 2)
        assert listener.events == [(0, "acquired"), (0, "deadline_passed")]

    run_test(test)


def test_campaign_that_is_cancelled_at_any_step_keeps_no_grant(run_test, name):
    async def test(namespace):
        first, second = await namespace.open_session(60), await namespace.open_session(60)
        for delay_seconds in [0, 0.0002, 0.0005, 0.001, 0.002, 0.005] * 5:
            campaign = asyncio.create_task(first.campaign(name))
            await asyncio.sleep(delay_seconds)
            if not campaign.cancel():
                await campaign.result().resign()
            leadership = await second.try_campaign(name, timeout=30)
            await leadership.resign()

    run_test(test)


def test_second_campaign_is_refused_and_keeps_the_first(run_test, name):
    async def test(namespace):
        session = await namespace.open_session(60)
        leadership = await session.campaign(name)
        with pytest.raises(viewstamp.NotAppliedError, match="already"):
            await session.campaign(name)
        assert await (await namespace.open_session(60)).try_campaign(name, timeout=0.1) is None
        assert (await namespace.get_leader(name)).token == leadership.token

    run_test(test)


def test_slow_reader_suspends_the_watch_and_misses_nothing(run_test, name):
    async def test(namespace):
        async with await namespace.watch(name) as watch:
            revisions = [await namespace.put(name, bytes(100_000)) for _ in range(50)]
            await wait_until_async(lambda: watch._is_suspended)
            assert [(await anext(watch)).revision for _ in revisions] == revisions
            revision = await namespace.put(name, "after the resumption")
            assert (await anext(watch)).revision == revision
        assert [event async for event in watch] == []

    run_test(test)


def test_release_callback_may_await_the_task_that_it_cancels(run_test, name):
    class Listener(viewstamp.ShardListener):
        task = None

        def on_acquired(self, shard, token):
            self.task = asyncio.create_task(asyncio.Event().wait())

        async def on_released(self, shard, reason):
            self.task.cancel()
            await self.task

    async def test(namespace):
        session, listener = await namespace.open_session(60), Listener()
        options = viewstamp.ShardOptions(forced_release=False)
        for _ in range(2):
            async with await session.join_shard_set(name, 1, "w", listener, options) as membership:
                await wait_until_async(lambda: membership.is_owner(0))
            assert listener.task.cancelled()
            assert await namespace.get_leader(f"{name}/0") is None

    run_test(test)


def test_client_is_refused_on_a_second_event_loop(endpoints, name):
    namespace = aio.connect(endpoints, timeout=60).get_namespace("default")

    async def get_key():
        await namespace.get(name)
        with pytest.raises(RuntimeError, match="event loop"):
            await asyncio.to_thread(asyncio.run, namespace.get(name))
        namespace._channel.pool.close()

    asyncio.run(get_key())
