"""The keys, streams and sessions of one namespace."""

from __future__ import annotations

import hashlib
import os
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Self

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.agent import SECRET_BYTES, AgentRegistrar
from viewstamp._core.arguments import check_integer, check_name, check_seconds, encode_bytes
from viewstamp._core.calls import UnaryCall
from viewstamp._core.channel import Channel
from viewstamp.aio._lease import Lease
from viewstamp.aio._registry import ShardRegistry
from viewstamp.aio.owners import ShardSetObservation
from viewstamp.aio.session import DEFAULT_SHARD_OPTIONS, Session
from viewstamp.aio.streams import LeaderObservation, Watch
from viewstamp.aio.worker import OwnedShard, ShardFunction, WorkerRunner
from viewstamp.errors import InvalidArgumentError
from viewstamp.grants import FencingToken, Leader, decode_leader, encode_fence
from viewstamp.keys import (
    CasResult,
    DeleteResult,
    Entry,
    KeyRange,
    Page,
    decode_entry,
    to_key_range,
    to_prefix_range,
)
from viewstamp.shards import ShardOptions
from viewstamp.transactions import (
    Condition,
    Operation,
    Transaction,
    TransactionResult,
    encode_transaction,
)


@dataclass(frozen=True, eq=False)
class Namespace:
    """A view of one namespace. Strings are encoded as UTF-8.

    Reads are linearizable. A client's writes take effect at most once each, in the order in which
    their coroutines start. A cancelled write has an unknown outcome.
    """

    _channel: Channel = field(repr=False)
    _open_sessions: set[Session] = field(repr=False)
    _registry: ShardRegistry = field(repr=False)
    _registrar: AgentRegistrar | None = field(repr=False)
    _timeout: float
    _fence: FencingToken | None = None
    _session_id: int = 0
    # The group of the view's session, or 0.
    _group_id: int = 0
    _revision: int = 0

    @property
    def name(self) -> str:
        return self._channel.namespace

    def with_timeout(self, timeout: float) -> Self:
        """Returns a view whose operations may take `timeout` seconds, including all retries."""
        return replace(self, _timeout=check_seconds("timeout", timeout))

    def with_fence(self, token: FencingToken) -> Self:
        """Returns a view whose writes raise FencedError unless `token` is the current grant."""
        if not isinstance(token, FencingToken):
            raise InvalidArgumentError(f"token={token!r} is not a FencingToken")
        return replace(self, _fence=token)

    def with_session(self, session: Session) -> Self:
        """Returns a view whose puts create ephemeral keys, which are deleted with `session`."""
        if session._lease.channel is not self._channel:
            raise InvalidArgumentError(
                f"session {session.id} was not opened by this client in namespace {self.name!r}"
            )
        return replace(self, _session_id=session.id, _group_id=session._lease.group_id)

    def at_revision(self, revision: int) -> Self:
        """Returns a view whose `get`, `get_range` and `list` read a past revision."""
        return replace(self, _revision=check_integer("revision", revision))

    async def get(self, key: str | bytes) -> Entry | None:
        request = proto.Request()
        request.range.key = encode_bytes("key", key)
        request.range.revision = self._revision
        key_values = (await self._start_call(request).future).range.key_values
        return decode_entry(key_values[0]) if key_values else None

    async def get_range(self, keys: KeyRange, limit: int = 0) -> Page:
        """Returns one page of at most `limit` entries, if that is not 0, and about 2 MiB."""
        return (await self._read_page(to_key_range(keys), check_integer("limit", limit)))[0]

    async def list(self, keys: str | bytes | KeyRange) -> Page:
        """Returns all entries of a prefix or range, at one revision. Each page has a timeout."""
        keys = to_prefix_range(keys)
        page, group_id = await self._read_page(keys, 0)
        view = replace(self, _revision=page.revision, _group_id=group_id)
        entries = page.entries
        while page.has_more:
            page, _ = await view._read_page(KeyRange(entries[-1].key + b"\0", keys.end), 0)
            entries += page.entries
        return Page(entries, page.revision, has_more=False)

    async def put(self, key: str | bytes, value: str | bytes) -> int:
        """Returns the revision of the write."""
        request = proto.Request()
        put = request.write.command.put
        put.key = encode_bytes("key", key)
        put.value = encode_bytes("value", value)
        put.session_id = self._session_id
        return (await self._start_write(request).future).write.revision

    async def compare_and_set(
        self, key: str | bytes, value: str | bytes, expected_revision: int
    ) -> CasResult:
        """Writes if the key's `mod_revision` is `expected_revision`, or 0 for an absent key."""
        check_integer("expected_revision", expected_revision)
        result = await self.commit(
            Transaction.when(Condition.mod_revision_equals(key, expected_revision))
            .then(Operation.put(key, value))
            .otherwise(Operation.get(key))
        )
        entries = [] if result.succeeded else result.get_entries(0)
        return CasResult(result.succeeded, result.revision, entries[0] if entries else None)

    async def delete(self, keys: str | bytes | KeyRange) -> DeleteResult:
        """Deletes one key, or a range."""
        keys = to_key_range(keys)
        request = proto.Request()
        deletion = proto.DeleteRangeRequest(key=keys.start, range_end=keys.end)
        request.write.command.delete_range.CopyFrom(deletion)
        result = (await self._start_write(request).future).write
        return DeleteResult(result.delete_range.deleted_count, result.revision)

    async def commit(self, transaction: Transaction) -> TransactionResult:
        txn = encode_transaction(transaction, self._session_id)
        is_read_only = all(step.HasField("range") for step in (*txn.success, *txn.failure))
        if is_read_only and self._fence is None:
            response = (await self._start_call(proto.Request(read_txn=txn)).future).read_txn
            return TransactionResult(response.succeeded, response.revision, tuple(response.results))
        request = proto.Request(write=proto.Write(command=proto.Command(txn=txn)))
        result = (await self._start_write(request).future).write
        return TransactionResult(result.txn.succeeded, result.revision, tuple(result.txn.results))

    async def watch(self, keys: str | bytes | KeyRange, start_revision: int = 0) -> Watch:
        """Watches a prefix or range from `start_revision`, or with 0 from the next revision."""
        keys = to_prefix_range(keys)
        request = proto.WatchRequest(
            key=keys.start,
            range_end=keys.end,
            start_revision=check_integer("start_revision", start_revision),
            accept_fragments=True,
        )
        return await Watch(self._channel, proto.Request(watch=request))._open(self._timeout)

    async def open_session(self, ttl: float) -> Session:
        """Opens a session with a TTL of `ttl` seconds, which the client renews until its close."""
        request = proto.Request()
        request.write.command.open_session.ttl_millis = round(check_seconds("ttl", ttl) * 1000)
        secret = os.urandom(SECRET_BYTES)
        if self._registrar is not None:
            request.write.command.open_session.secret_hash = hashlib.sha256(secret).digest()
        # A retry may return the result of the first attempt, so the TTL counts from before that.
        first_send_time = clock.get_time()
        call = self._start_call(request)
        info = (await call.future).write.session
        lease = Lease(self._channel, call.group_id, info, first_send_time)
        lease.near_deadline_listener = self._registry.executor.prepare_for_loss
        if self._registry.stall_guard is not None:
            self._registry.stall_guard.add_lease(lease)
        if self._registrar is not None:
            registration = self._registrar.register_session(
                self.name, call.group_id, lease.reference, secret
            )
            lease.end_listeners.append(partial(self._registrar.unregister_session, registration))
        return Session(lease, self._open_sessions, self._registry, self._timeout)

    async def run_worker(
        self,
        shard_set: str,
        shard_count: int,
        worker_name: str,
        serve: Callable[[OwnedShard], Awaitable[None]],
        *,
        prepare: ShardFunction | None = None,
        discard: ShardFunction | None = None,
        ttl: float = 10,
        options: ShardOptions = DEFAULT_SHARD_OPTIONS,
    ) -> None:
        """Opens a session, joins a shard set, and runs `serve` for each grant until its loss.

        A shard moves when `serve` has returned, or at the release timeout after the loss. If
        `serve` ends before the loss, another worker gets the shard. `prepare` and `discard` are
        `on_prepare` and `on_discard` of `ShardListener`.

        If the session ends, the worker joins with a new one. This returns when the client is closed
        or a later process has taken over the instance id. A cancellation hands the shards over.
        It raises an error if the first join fails, or a later one is refused.
        """
        runner = WorkerRunner(self, serve, prepare, discard)
        await runner.run_worker(shard_set, shard_count, worker_name, ttl, options)

    async def revoke_session(self, session_id: int) -> int:
        """Ends any client's session. The successors of its grants wait for the rest of its TTL."""
        request = proto.Request()
        request.write.command.revoke_session.session_id = check_integer("session_id", session_id)
        return (await self._start_write(request).future).write.revision

    async def get_leader(self, election: str) -> Leader | None:
        request = proto.GetLeaderRequest(election=check_name("election", election))
        response = await self._start_call(proto.Request(get_leader=request)).future
        return decode_leader(response.leader)

    async def observe_leader(self, election: str) -> LeaderObservation:
        request = proto.ObserveLeaderRequest(election=check_name("election", election))
        observation = LeaderObservation(self._channel, proto.Request(observe_leader=request))
        return await observation._open(self._timeout)

    async def observe_shard_set(self, shard_set: str) -> ShardSetObservation:
        """Returns once the first table of owners has arrived. The set need not exist."""
        request = proto.ObserveShardSetRequest(shard_set=check_name("shard_set", shard_set))
        observation = ShardSetObservation(self._channel, proto.Request(observe_shard_set=request))
        return await observation._open(self._timeout)

    async def _read_page(self, keys: KeyRange, limit: int) -> tuple[Page, int]:
        """Returns the page, and the id of the group that has sent it."""
        request = proto.RangeRequest(
            key=keys.start, range_end=keys.end, limit=limit, revision=self._revision
        )
        call = self._start_call(proto.Request(range=request))
        response = (await call.future).range
        entries = [decode_entry(message) for message in response.key_values]
        return Page(entries, self._revision or response.revision, response.more), call.group_id

    def _start_write(self, request: proto.Request) -> UnaryCall:
        if self._fence is not None:
            request.write.command.fence.CopyFrom(encode_fence(self._fence))
        return self._start_call(request)

    def _start_call(self, request: proto.Request) -> UnaryCall:
        call = UnaryCall(request, clock.get_time() + self._timeout, self._group_id)
        self._channel.start_call(call)
        return call
