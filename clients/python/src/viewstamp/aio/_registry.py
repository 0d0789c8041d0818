"""What a client remembers across memberships."""

import asyncio
from dataclasses import dataclass

from viewstamp.aio._executor import CallbackExecutor, LoopExecutor
from viewstamp.aio._lease import Lease
from viewstamp.aio._process import ProcessRecord
from viewstamp.aio._stall_guard import StallGuard
from viewstamp.aio.leadership import Leadership
from viewstamp.shards import ShardListener, ShardOptions

# A namespace, a shard set and a shard.
_ShardKey = tuple[str, str, int]


@dataclass(frozen=True)
class Worker:
    """The application's side of one membership."""

    shard_set: str
    name: bytes
    listener: ShardListener
    options: ShardOptions
    prepares: bool

    def shares_state(self, other: "Worker") -> bool:
        return self.listener is other.listener or self.name == other.name


@dataclass(frozen=True)
class _Sequence:
    worker: Worker
    # None for a preparation.
    ownership: Leadership | None


class ShardRegistry:
    """The state that the memberships of all sessions of one client share."""

    def __init__(self, stall_guard: StallGuard | None = None) -> None:
        # The blocking client removes it, because its event loop runs no code of the application.
        self.stall_guard = stall_guard
        # The blocking client replaces it before the first join.
        self.executor: CallbackExecutor = LoopExecutor()
        self.is_client_closing = False
        # By instance id.
        self.processes: dict[str, ProcessRecord] = {}
        self._unfinished_sequences: dict[_ShardKey, dict[asyncio.Future[None], _Sequence]] = {}

    def add_sequence(
        self, lease: Lease, worker: Worker, shard: int, ownership: Leadership | None = None
    ) -> tuple[asyncio.Future[None], list[asyncio.Future[None]]]:
        """Registers the callbacks of one grant or one preparation.

        Returns the future that the caller completes after them, and those that must precede them.
        """
        key = (lease.channel.namespace, worker.shard_set, shard)
        sequences = self._unfinished_sequences.setdefault(key, {})
        predecessors = [
            future for future, other in sequences.items() if worker.shares_state(other.worker)
        ]
        finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        sequences[finished] = _Sequence(worker, ownership)
        finished.add_done_callback(lambda _: self._remove_sequence(key, finished))
        return finished, predecessors

    def has_valid_grant(self, lease: Lease, worker: Worker, shard: int) -> bool:
        """Returns True if `worker` serves `shard` through any session of the client."""
        key = (lease.channel.namespace, worker.shard_set, shard)
        return any(
            worker.shares_state(other.worker) and other.ownership and other.ownership.is_leader()
            for other in self._unfinished_sequences.get(key, {}).values()
        )

    def _remove_sequence(self, key: _ShardKey, finished: asyncio.Future[None]) -> None:
        del self._unfinished_sequences[key][finished]
        if not self._unfinished_sequences[key]:
            del self._unfinished_sequences[key]
