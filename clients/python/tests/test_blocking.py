import inspect
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import TIMEOUT_SECONDS, RecordingListener, wait_until

import viewstamp
from viewstamp import Condition, KeyRange, LossReason, Operation, Transaction, aio


@pytest.mark.parametrize("class_name", [name for name in aio.__all__ if name != "connect"])
def test_blocking_form_has_every_method(class_name):
    names = {name for name in dir(getattr(aio, class_name)) if not name.startswith("_")}
    blocking_class = getattr(viewstamp, class_name)
    assert names <= set(dir(blocking_class))
    assert not any(inspect.iscoroutinefunction(getattr(blocking_class, name)) for name in names)


def test_keys(namespace, name):
    with namespace.watch(name) as watch:
        revision = namespace.put(f"{name}/a", b"\xff")
        assert not namespace.compare_and_set(f"{name}/a", "2", 0)
        assert namespace.commit(
            Transaction.when(Condition.exists(f"{name}/a")).then(Operation.put(f"{name}/b", "3"))
        )
        assert namespace.get_range(KeyRange.prefix(name), limit=1).has_more
        assert namespace.delete(f"{name}/a").deleted_count == 1
        assert namespace.at_revision(revision).get(f"{name}/a").value == b"\xff"
        assert [entry.value_string for entry in namespace.list(name).entries] == ["3"]
        assert [next(watch).deleted for _ in range(3)] == [False, False, True]
    assert list(watch) == []


def test_threads_share_a_client(namespace, name):
    with ThreadPoolExecutor(8) as executor:
        revisions = set(executor.map(lambda _: namespace.put(name, "v"), range(400)))
    assert len(revisions) == namespace.get(name).version == 400


def test_election(namespace, name):
    reasons = []
    with namespace.observe_leader(name) as observation, namespace.open_session(60) as session:
        assert next(observation) is None
        namespace.with_session(session).put(name, "ephemeral")
        with session.campaign(name, "me") as leadership:
            leadership.on_lost(reasons.append)
            assert next(observation).value_string == "me"
            assert leadership.wait_until_lost(timeout=0.01) is None
        with pytest.raises(viewstamp.FencedError):
            namespace.with_fence(leadership.fencing_token).put(name, "stale")
    assert session.wait_until_ended()
    assert namespace.get(name) is None
    wait_until(lambda: reasons == [LossReason.RESIGNED])


def test_interrupted_campaign_is_withdrawn(namespace, name):
    leadership = namespace.open_session(60).campaign(name)
    session = namespace.open_session(60)

    def interrupt_campaign():
        wait_until(lambda: name in session._delegate._candidacies)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        threading.Thread(target=interrupt_campaign).start()
        with pytest.raises(KeyboardInterrupt):
            session.campaign(name)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    leadership.resign()
    assert namespace.open_session(60).try_campaign(name, timeout=30) is not None


def test_callbacks_that_block_delay_no_other_shard(namespace, name):
    shard_count = 100
    barrier = threading.Barrier(shard_count, timeout=TIMEOUT_SECONDS)

    class Listener(RecordingListener):
        def on_released(self, shard, reason):
            barrier.wait()
            token = viewstamp.FencingToken.for_shard(name, shard, table.get_owner(shard).token)
            namespace.with_fence(token).put(f"{name}/{shard}", "checkpoint")

    observation = namespace.observe_shard_set(name)
    with namespace.open_session(60).join_shard_set(name, shard_count, "w", Listener()) as shards:
        wait_until(lambda: len(shards.get_owned_shards()) == shard_count)
        wait_until(lambda: all(map(observation.current.get_owner, range(shard_count))))
        table = next(observation)
        assert table.changed_shards == set(range(shard_count))
    assert len(namespace.list(name).entries) == shard_count


def test_close_in_a_callback_completes_after_it(client, endpoints, name):
    class Listener(RecordingListener):
        def on_acquired(self, shard, token):
            client.close()
            super().on_acquired(shard, token)

    listener, options = Listener(), viewstamp.ShardOptions(forced_release=False)
    session = client.get_namespace("default").open_session(60)
    session.join_shard_set(name, 1, "w", listener, options)
    assert session.wait_until_ended(TIMEOUT_SECONDS)
    assert listener.events == [(0, "acquired"), (0, "resigned")]
    with viewstamp.connect(endpoints, timeout=60) as other:
        assert other.get_namespace("default").get_leader(f"{name}/0") is None


def test_close_ends_the_calls_of_other_threads_and_the_client_thread(client, namespace, name):
    watch = namespace.watch(name)
    with ThreadPoolExecutor() as executor:
        reader = executor.submit(next, watch)
        client.close()
        with pytest.raises(viewstamp.UnavailableError, match="closed"):
            reader.result(TIMEOUT_SECONDS)
    wait_until(lambda: not client._runner._thread.is_alive())


def test_call_may_be_interrupted_at_any_line_by_another_call(namespace, name):
    revisions = []

    def run_signal_handler(frame, event, argument):
        revisions.append(namespace.put(name, event))
        return run_signal_handler

    def get_key():
        sys.settrace(run_signal_handler)
        namespace.get(name)
        sys.settrace(None)

    thread = threading.Thread(target=get_key, daemon=True)
    thread.start()
    thread.join(TIMEOUT_SECONDS)
    assert not thread.is_alive()
    assert len(revisions) > 20


@pytest.mark.parametrize("method_name", ["observe_shard_set", "observe_leader"])
def test_observation_that_has_failed_has_no_current_value(client, namespace, name, method_name):
    observation = getattr(namespace, method_name)(name)
    assert observation.current == next(observation)
    client.close()
    with pytest.raises(viewstamp.UnavailableError, match="closed"):
        _ = observation.current


@pytest.mark.parametrize("method_name", ["observe_shard_set", "observe_leader"])
def test_closed_observation_has_no_current_value(namespace, name, method_name):
    with getattr(namespace, method_name)(name) as observation:
        assert observation.current == next(observation)
    with pytest.raises(viewstamp.UnavailableError, match="closed"):
        _ = observation.current


def test_election_that_is_named_like_a_shard_is_no_replacement(namespace, name):
    session = namespace.open_session(60)
    session.campaign(f"{name}/0")
    options = viewstamp.ShardOptions(instance_id="pod")
    with pytest.raises(viewstamp.NotAppliedError, match="is in use"):
        session.join_shard_set(name, 1, "w", RecordingListener(), options)


def test_coroutine_listener_is_refused(namespace, name):
    class Listener(RecordingListener):
        async def on_acquired(self, shard, token):
            pass

    with pytest.raises(viewstamp.InvalidArgumentError, match=r"viewstamp\.aio"):
        namespace.open_session(60).join_shard_set(name, 1, "w", Listener())
