"""The blocking client and its namespaces."""

from __future__ import annotations

import inspect
from collections.abc import Callable, Sequence
from typing import Self

from viewstamp import aio
from viewstamp.aio.session import DEFAULT_SHARD_OPTIONS
from viewstamp.aio.worker import WorkerRunner
from viewstamp.blocking._runner import LoopRunner
from viewstamp.blocking.session import Session
from viewstamp.blocking.streams import LeaderObservation, ShardSetObservation, Watch
from viewstamp.blocking.worker import OwnedShard
from viewstamp.errors import InvalidArgumentError
from viewstamp.grants import FencingToken, Leader
from viewstamp.keys import CasResult, DeleteResult, Entry, KeyRange, Page
from viewstamp.shards import ShardOptions
from viewstamp.tls import Tls
from viewstamp.transactions import Transaction, TransactionResult


class Namespace:
    """The blocking form of `viewstamp.aio.Namespace`."""

    def __init__(self, runner: LoopRunner, delegate: aio.Namespace) -> None:
        self._runner = runner
        self._delegate = delegate

    @property
    def name(self) -> str:
        return self._delegate.name

    def with_timeout(self, timeout: float) -> Namespace:
        return Namespace(self._runner, self._delegate.with_timeout(timeout))

    def with_fence(self, token: FencingToken) -> Namespace:
        return Namespace(self._runner, self._delegate.with_fence(token))

    def with_session(self, session: Session) -> Namespace:
        return Namespace(self._runner, self._delegate.with_session(session._delegate))

    def at_revision(self, revision: int) -> Namespace:
        return Namespace(self._runner, self._delegate.at_revision(revision))

    def get(self, key: str | bytes) -> Entry | None:
        return self._runner.run(lambda: self._delegate.get(key))

    def get_range(self, keys: KeyRange, limit: int = 0) -> Page:
        return self._runner.run(lambda: self._delegate.get_range(keys, limit))

    def list(self, keys: str | bytes | KeyRange) -> Page:
        return self._runner.run(lambda: self._delegate.list(keys))

    def put(self, key: str | bytes, value: str | bytes) -> int:
        return self._runner.run(lambda: self._delegate.put(key, value))

    def compare_and_set(
        self, key: str | bytes, value: str | bytes, expected_revision: int
    ) -> CasResult:
        return self._runner.run(
            lambda: self._delegate.compare_and_set(key, value, expected_revision)
        )

    def delete(self, keys: str | bytes | KeyRange) -> DeleteResult:
        return self._runner.run(lambda: self._delegate.delete(keys))

    def commit(self, transaction: Transaction) -> TransactionResult:
        return self._runner.run(lambda: self._delegate.commit(transaction))

    def watch(self, keys: str | bytes | KeyRange, start_revision: int = 0) -> Watch:
        return self._runner.open_resource(
            lambda: self._delegate.watch(keys, start_revision), Watch, aio.Watch.close
        )

    def open_session(self, ttl: float) -> Session:
        return self._runner.open_resource(
            lambda: self._delegate.open_session(ttl), Session, aio.Session.close
        )

    def run_worker(
        self,
        shard_set: str,
        shard_count: int,
        worker_name: str,
        serve: Callable[[OwnedShard], None],
        *,
        prepare: Callable[[int], None] | None = None,
        discard: Callable[[int], None] | None = None,
        ttl: float = 10,
        options: ShardOptions = DEFAULT_SHARD_OPTIONS,
    ) -> None:
        """Each call of `serve` has a thread.

        An interruption is raised after the handoff of the shards. A second one ends that wait.
        """
        for function in (serve, prepare, discard):
            if inspect.iscoroutinefunction(function):
                raise InvalidArgumentError(f"{function!r} is a coroutine; use viewstamp.aio")

        def serve_shard(shard: aio.OwnedShard) -> None:
            serve(OwnedShard(self._runner, shard, self))

        worker = WorkerRunner(self._delegate, serve_shard, prepare, discard)
        try:
            self._runner.run_unless_stopped(
                lambda: worker.run_worker(shard_set, shard_count, worker_name, ttl, options)
            )
        finally:
            self._runner.run_unless_stopped(worker.wait_until_stopped)

    def revoke_session(self, session_id: int) -> int:
        return self._runner.run(lambda: self._delegate.revoke_session(session_id))

    def get_leader(self, election: str) -> Leader | None:
        return self._runner.run(lambda: self._delegate.get_leader(election))

    def observe_leader(self, election: str) -> LeaderObservation:
        return self._runner.open_resource(
            lambda: self._delegate.observe_leader(election),
            LeaderObservation,
            aio.LeaderObservation.close,
        )

    def observe_shard_set(self, shard_set: str) -> ShardSetObservation:
        return self._runner.open_resource(
            lambda: self._delegate.observe_shard_set(shard_set),
            ShardSetObservation,
            aio.ShardSetObservation.close,
        )


class Client:
    """The blocking form of `viewstamp.aio.Client`. Share one between all threads of a process."""

    def __init__(self, delegate: aio.Client) -> None:
        self._runner = LoopRunner()
        delegate._registry.executor = self._runner.executor
        delegate._registry.stall_guard = None
        self._delegate = delegate

    def get_namespace(self, name: str) -> Namespace:
        return Namespace(
            self._runner, self._runner.call(lambda: self._delegate.get_namespace(name))
        )

    def close(self) -> None:
        self._runner.run_unless_stopped(self._close_delegate)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    async def _close_delegate(self) -> None:
        # In a shard's callback, `close` returns before the client is closed.
        self._delegate._start_close().add_done_callback(lambda _: self._runner.stop())
        await self._delegate.close()


def connect(
    endpoints: str | Sequence[str] | None = None,
    *,
    tls: Tls | None = None,
    access_token: str | None = None,
    timeout: float = 10,
    agent_socket: str | None = None,
) -> Client:
    """Returns a blocking client. `viewstamp.aio.connect` describes the arguments."""
    return Client(
        aio.connect(
            endpoints,
            tls=tls,
            access_token=access_token,
            timeout=timeout,
            agent_socket=agent_socket,
        )
    )
