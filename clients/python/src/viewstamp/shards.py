"""The options, callbacks and owner tables of shard sets, for both forms of the client."""

import abc
import hashlib
from collections.abc import Awaitable, Mapping
from dataclasses import dataclass

from viewstamp._core.arguments import check_integer, check_name, check_seconds, encode_bytes
from viewstamp.errors import InvalidArgumentError
from viewstamp.grants import LossReason

MAX_SHARD_COUNT = 65_536
_MAX_WEIGHT = 10_000


def get_shard_index(key: str | bytes, shard_count: int) -> int:
    """Maps a key to a shard, with the hash that the clients of all languages share.

    All processes must pass the same `shard_count`, or one key has two owners. Take it from the
    application's configuration, and not from `ShardOwners`, whose count follows a resize.
    """
    check_integer("shard_count", shard_count, 1, MAX_SHARD_COUNT)
    digest = hashlib.sha256(encode_bytes("key", key)).digest()
    return int.from_bytes(digest[:4], "big") % shard_count


@dataclass(frozen=True, kw_only=True)
class ShardOptions:
    """How a worker joins a shard set. Times are in seconds."""

    instance_id: str = ""
    """Stable across restarts. A new process with this id takes over its predecessor's shards."""
    rejoin_timeout: float = 0
    """How long the shards stay reserved after the worker has left or failed."""
    weight: int = 1
    max_shards: int | None = None
    release_timeout: float = 30
    forced_release: bool = True
    """Whether a shard moves at the release timeout, although its callback still runs."""
    resize_accepted: bool = True
    """Whether the worker takes indexes beyond the count with which it has joined."""
    key_hashing: bool = False
    """Whether the worker maps keys to shards with that count. The set then refuses any other."""
    no_key_hashing: bool = False
    """Declares that it maps no keys with that count. Only such workers may differ in counts."""
    preparation_timeout: float = 60
    """How long the worker may take to complete its next preparation."""
    leave_timeout: float | None = None
    """How long a leave or a close goes on serving the shards whose successors still prepare.

    None stands for 20 s if the listener overrides `on_prepare`, and for 0 otherwise.
    """
    zone: str = ""
    """The worker's failure domain. The standbys of its shards are in another, if there is one."""
    version: str = ""
    """The application's version, which lets a deploy move each shard once."""

    def __post_init__(self) -> None:
        check_name("instance_id", self.instance_id)
        check_integer("weight", self.weight, 1, _MAX_WEIGHT)
        check_seconds("release_timeout", self.release_timeout)
        check_seconds("preparation_timeout", self.preparation_timeout)
        check_name("zone", self.zone)
        check_name("version", self.version)
        if self.leave_timeout is not None and self.leave_timeout != 0:
            check_seconds("leave_timeout", self.leave_timeout)
        if self.max_shards is not None:
            check_integer("max_shards", self.max_shards, 1, MAX_SHARD_COUNT)
        if self.rejoin_timeout != 0:
            check_seconds("rejoin_timeout", self.rejoin_timeout)
            if not self.instance_id:
                raise InvalidArgumentError(
                    f"rejoin_timeout={self.rejoin_timeout} needs an instance_id"
                )


class ShardListener(abc.ABC):
    """The callbacks of a worker. Those of one shard never overlap.

    Callbacks of different shards run concurrently: each on a thread in the blocking client, and as
    a task in the asyncio client, where they may be coroutines.
    """

    @abc.abstractmethod
    def on_acquired(self, shard: int, token: int) -> Awaitable[None] | None:
        """Starts work and returns. If it raises, `on_released` follows and the shard moves."""

    @abc.abstractmethod
    def on_released(self, shard: int, reason: LossReason) -> Awaitable[None] | None:
        """Stops work. In a handoff, fenced writes succeed until this returns."""

    def on_prepare(self, shard: int) -> Awaitable[None] | None:
        """Loads a shard's state while another worker serves it, and returns when that is ready.

        A worker prepares only if its listener overrides this method. It gives no right to write.
        `on_acquired` or `on_discard` follows. If it raises, the owner keeps the shard.
        """
        return None

    def on_discard(self, shard: int) -> Awaitable[None] | None:
        """Drops the state of a preparation that has failed, or that no `on_acquired` follows."""
        return None

    def on_replaced(self) -> Awaitable[None] | None:
        """A later process has taken over the instance id, and this worker has left the set."""
        return None


def overrides_on_prepare(listener: ShardListener) -> bool:
    return getattr(listener.on_prepare, "__func__", None) is not ShardListener.on_prepare


@dataclass(frozen=True)
class ShardOwner:
    worker_name: str
    instance_id: str
    session_id: int
    token: int


@dataclass(frozen=True)
class ShardOwners:
    """An immutable table of a set's owners. `shard_count` is 0 while the set does not exist."""

    revision: int
    shard_count: int
    changed_shards: frozenset[int]
    """The differences from the table that the iteration has returned before."""
    _owners: Mapping[int, ShardOwner]

    def get_owner(self, shard: int) -> ShardOwner | None:
        return self._owners.get(shard)
