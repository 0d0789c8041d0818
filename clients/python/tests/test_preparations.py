"""Warm handoffs, standbys and the leave timeout. The conformance suite has further cases."""

import asyncio
import concurrent.futures
import queue
import time

import pytest
from support import TIMEOUT_SECONDS, RecordingListener, wait_until, wait_until_async

import viewstamp
from viewstamp import _proto as proto
from viewstamp import aio
from viewstamp.blocking import _callbacks


class PreparingListener(RecordingListener):
    """Each `on_prepare` waits for an item of `results`, and raises it unless it is None."""

    def __init__(self):
        super().__init__()
        self.results = queue.SimpleQueue()

    def on_prepare(self, shard):
        self.events.append((shard, "prepare"))
        if error := self.results.get(timeout=TIMEOUT_SECONDS):
            raise error

    def on_discard(self, shard):
        self.events.append((shard, "discard"))


class Worker:
    """A blocking worker with its own session, in a set of one shard."""

    def __init__(self, namespace, shard_set, worker_name, **options):
        self.listener = PreparingListener()
        self.session = namespace.open_session(60)
        self.membership = self.session.join_shard_set(
            shard_set, 1, worker_name, self.listener, viewstamp.ShardOptions(**options)
        )

    def expect_events(self, *names):
        wait_until(lambda: len(self.listener.events) >= len(names))
        assert [name for _, name in self.listener.events] == list(names)


@pytest.fixture
def start_workers(namespace, name):
    def start_owner_and_successor(**owner_options):
        owner = Worker(namespace, name, "owner", **owner_options)
        owner.expect_events("acquired")
        return owner, Worker(namespace, name, "successor", leave_timeout=0)

    return start_owner_and_successor


@pytest.fixture
def executor():
    pool = concurrent.futures.ThreadPoolExecutor()
    yield pool
    pool.shutdown(wait=False)


async def configure_standby(session, shard_set):
    settings = proto.ShardSetSettings(standby_count=1)
    request = proto.ManageShardSetRequest(shard_set=shard_set, configure=settings)
    await session._lease.execute_command(proto.Command(manage_shard_set=request))


def start_standby(worker, shard_set):
    worker.session._runner.run(lambda: configure_standby(worker.session._delegate, shard_set))
    worker.expect_events("prepare")


def test_close_resigns_elections_at_once_and_serves_until_the_successor_has_prepared(
    start_workers, executor, namespace, name
):
    owner, successor = start_workers()
    leadership = owner.session.campaign(name)
    close = executor.submit(owner.session.close)
    successor.expect_events("prepare")

    assert not owner.session.is_open()
    assert not leadership.is_leader()
    with pytest.raises(viewstamp.SessionEndedError):
        owner.session.campaign(f"{name}-other")
    namespace.with_fence(owner.membership.get_ownership(0).fencing_token).put(name, "served")
    assert not close.done()

    successor.listener.results.put(None)
    close.result(TIMEOUT_SECONDS)
    owner.expect_events("acquired", "release_requested")
    successor.expect_events("prepare", "acquired")


@pytest.mark.parametrize(
    ("error", "expected_events"), [(None, ["acquired"]), (OSError(), ["discard", "acquired"])]
)
def test_grant_at_the_leave_timeout_waits_for_on_prepare(
    start_workers, name, error, expected_events
):
    owner, successor = start_workers(leave_timeout=0.1)
    start_standby(successor, name)

    owner.membership.leave()
    wait_until(lambda: successor.membership._delegate._holders)
    time.sleep(0.1)
    assert not successor.membership.is_owner(0)
    successor.listener.results.put(error)

    owner.expect_events("acquired", "resigned")
    successor.expect_events("prepare", *expected_events)


def test_failure_ends_the_wait_for_successors(start_workers, executor):
    owner, successor = start_workers(leave_timeout=3600)
    leave = executor.submit(owner.membership.leave)
    successor.expect_events("prepare")

    owner.membership.leave_after_failure()

    leave.result(TIMEOUT_SECONDS)
    owner.expect_events("acquired", "resigned")
    successor.listener.results.put(None)


def test_failed_and_abandoned_preparations_are_discarded(start_workers, name):
    owner, successor = start_workers(leave_timeout=0)
    start_standby(successor, name)

    successor.listener.results.put(OSError("no state"))
    # The set asks again after a backoff.
    successor.expect_events("prepare", "discard", "prepare")
    successor.membership.leave()
    successor.listener.results.put(None)

    successor.expect_events("prepare", "discard", "prepare", "discard")
    owner.expect_events("acquired")


def test_leaving_membership_gets_release_requests_after_the_next_join_has_started(
    start_workers, executor, name
):
    owner, successor = start_workers(leave_timeout=3600)
    executor.submit(owner.membership.leave)
    successor.expect_events("prepare")
    join = executor.submit(owner.session.join_shard_set, name, 1, "next", RecordingListener())
    memberships = owner.session._delegate._memberships
    wait_until(lambda: memberships[name] is not owner.membership._delegate)

    successor.listener.results.put(None)

    owner.expect_events("acquired", "release_requested")
    join.result(TIMEOUT_SECONDS)


def test_standbys_take_over_with_their_prepared_state(endpoints, name):
    shard_count = 600
    cold_shards = []

    class Listener(RecordingListener):
        def __init__(self):
            super().__init__()
            self.prepared_shards = set()

        async def on_prepare(self, shard):
            await asyncio.sleep(0.001)
            self.prepared_shards.add(shard)

        async def on_discard(self, shard):
            self.prepared_shards.discard(shard)

        async def on_acquired(self, shard, token):
            if shard not in self.prepared_shards:
                cold_shards.append(shard)
            self.prepared_shards.discard(shard)

    async def run_workers():
        async with aio.connect(endpoints, timeout=60) as client:
            listeners, memberships = [Listener(), Listener()], []
            for zone, listener in zip("ab", listeners, strict=True):
                session = await client.get_namespace("default").open_session(60)
                options = viewstamp.ShardOptions(zone=zone, version="1", leave_timeout=0)
                join = session.join_shard_set(name, shard_count, zone, listener, options)
                memberships.append(await join)
                await wait_until_async(lambda: len(cold_shards) == shard_count)
            await configure_standby(session, name)
            await wait_until_async(
                lambda: all(
                    len(membership.get_owned_shards()) == len(listener.prepared_shards) == 300
                    for membership, listener in zip(memberships, listeners, strict=True)
                )
            )
            await memberships[0].leave()
            await wait_until_async(lambda: len(memberships[1].get_owned_shards()) == shard_count)
            await wait_until_async(lambda: not listeners[0].prepared_shards)

    asyncio.run(run_workers())
    assert len(cold_shards) == shard_count


def test_blocking_client_refuses_a_coroutine_as_on_prepare(namespace, name):
    class Listener(RecordingListener):
        async def on_prepare(self, shard):
            pass

    with pytest.raises(viewstamp.InvalidArgumentError, match="has coroutines"):
        namespace.open_session(60).join_shard_set(name, 1, "w", Listener())


@pytest.mark.parametrize(
    ("option", "value"),
    [("leave_timeout", -1), ("preparation_timeout", 0), ("zone", 1), ("version", 2.4)],
)
def test_invalid_option_is_named(option, value):
    with pytest.raises(viewstamp.InvalidArgumentError, match=f"{option}={value}"):
        viewstamp.ShardOptions(**{option: value})


def test_grant_skips_a_preparation_that_waits_for_a_thread(
    start_workers, client, name, monkeypatch
):
    monkeypatch.setattr(_callbacks, "_MAX_PRIORITY_WAIT_SECONDS", TIMEOUT_SECONDS)
    owner, successor = start_workers(leave_timeout=0)
    starts_allowed = client._runner.executor._callbacks_allowed
    membership = successor.membership._delegate
    starts_allowed.clear()
    owner.session._runner.run(lambda: configure_standby(owner.session._delegate, name))
    wait_until(lambda: membership._preparations._preparations)
    preparation = membership._preparations._preparations[0]

    owner.membership.leave()
    wait_until(lambda: membership._holders)
    client._runner.run(lambda: asyncio.sleep(0))
    assert preparation._is_ended
    starts_allowed.set()

    successor.expect_events("acquired")
