"""A session, with its campaigns and shard set memberships."""

import asyncio
from typing import Self

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.arguments import check_integer, check_name, check_seconds, encode_bytes
from viewstamp._core.calls import StreamCall
from viewstamp._core.nodes import logger
from viewstamp.aio._candidacy import Candidacy
from viewstamp.aio._lease import Lease, is_in_shard_callback
from viewstamp.aio._registry import ShardRegistry
from viewstamp.aio.leadership import Leadership
from viewstamp.aio.membership import ShardMembership
from viewstamp.errors import (
    InvalidArgumentError,
    NamespaceNotFoundError,
    SessionEndedError,
    ViewstampError,
    create_error,
)
from viewstamp.grants import LossReason
from viewstamp.shards import MAX_SHARD_COUNT, ShardListener, ShardOptions, overrides_on_prepare

DEFAULT_SHARD_OPTIONS = ShardOptions()

# The attempts to open a refused stream of grants, which span one TTL.
_MAX_REFUSAL_COUNT = 10


class Session:
    """A lease that owns ephemeral keys and grants. It outlives any outage of the cluster."""

    def __init__(
        self, lease: Lease, open_sessions: set["Session"], registry: ShardRegistry, timeout: float
    ) -> None:
        self._lease = lease
        self._open_sessions = open_sessions
        self._registry = registry
        self._timeout = timeout
        self._candidacies: dict[str, Candidacy] = {}
        self._memberships: dict[str, ShardMembership] = {}
        self._grant_stream: StreamCall | None = None
        self._refusal_count = 0
        self._close_task: asyncio.Task[None] | None = None
        open_sessions.add(self)
        lease.loss_listeners[self._on_loss] = None

    @property
    def id(self) -> int:
        return self._lease.reference.session_id

    @property
    def ttl(self) -> float:
        return self._lease.ttl

    def is_open(self) -> bool:
        """Returns False once the session is closing or known to have ended."""
        return self._lease.is_open() and not self._lease.channel.pool.is_inherited()

    async def wait_until_ended(self) -> None:
        if not self._lease.channel.pool.is_inherited():
            await self._lease.ended.wait()

    async def campaign(self, election: str, value: str | bytes = b"") -> Leadership:
        """Waits, without a timeout, until this session leads. Cancel it to withdraw."""
        request = proto.CampaignRequest(
            election=check_name("election", election),
            session=self._lease.reference,
            value=encode_bytes("value", value),
        )
        self._open_grant_stream()
        predecessor = self._candidacies.get(election)
        if predecessor is not None and predecessor.is_active():
            raise create_error(
                proto.ALREADY_EXISTS,
                f"session {self.id} already campaigns in or leads election {election!r}",
            )
        candidacy = Candidacy(self._lease, request, self._timeout, predecessor)
        self._candidacies[election] = candidacy
        candidacy.task.add_done_callback(lambda _: self._remove_candidacy(election, candidacy))
        try:
            return await candidacy.result
        except asyncio.CancelledError:
            # The grant may have arrived together with the cancellation.
            candidacy.withdraw()
            raise

    async def try_campaign(
        self, election: str, value: str | bytes = b"", *, timeout: float
    ) -> Leadership | None:
        """Like `campaign`, but withdraws and returns None after `timeout` seconds."""
        try:
            async with asyncio.timeout(check_seconds("timeout", timeout)):
                return await self.campaign(election, value)
        except TimeoutError:
            return None

    async def join_shard_set(
        self,
        shard_set: str,
        shard_count: int,
        worker_name: str,
        listener: ShardListener,
        options: ShardOptions = DEFAULT_SHARD_OPTIONS,
    ) -> ShardMembership:
        """Joins the set, and creates it if it does not exist. Callbacks may precede the return."""
        if not isinstance(listener, ShardListener):
            raise InvalidArgumentError(f"listener={listener!r} is not a ShardListener")
        request = proto.JoinShardSetRequest(
            shard_set=check_name("shard_set", shard_set),
            shard_count=check_integer("shard_count", shard_count, 1, MAX_SHARD_COUNT),
            session=self._lease.reference,
            value=encode_bytes("worker_name", worker_name),
            instance_id=options.instance_id,
            rejoin_timeout_millis=round(options.rejoin_timeout * 1000),
            weight=options.weight,
            max_shards=options.max_shards,
            hashes_keys=options.key_hashing,
            hashes_no_keys=options.no_key_hashing,
            accepts_resize=options.resize_accepted,
            release_timeout_millis=max(1, round(options.release_timeout * 1000)),
            prepares=overrides_on_prepare(listener),
            preparation_timeout_millis=max(1, round(options.preparation_timeout * 1000)),
            zone=options.zone,
            version=options.version,
        )
        self._open_grant_stream()
        predecessor = self._memberships.get(shard_set)
        if predecessor is not None and not predecessor._leave_requested.is_set():
            raise create_error(
                proto.ALREADY_EXISTS,
                f"session {self.id} is already a member of shard set {shard_set!r}",
            )
        membership = ShardMembership(
            self._lease, request, listener, options, self._registry, self._timeout, predecessor
        )
        self._memberships[shard_set] = membership
        membership._task.add_done_callback(lambda _: self._remove_membership(shard_set, membership))
        await membership._wait_until_joined()
        return membership

    async def close(self) -> None:
        """Resigns all elections, leaves all shard sets, and lets the successors start at once.

        If the cluster does not confirm the close, that is logged and the session expires.
        """
        if not self._lease.channel.pool.is_inherited():
            task = self._start_close()
            if not is_in_shard_callback(self._lease.channel.pool):
                await asyncio.shield(task)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _start_close(self) -> asyncio.Task[None]:
        if self._close_task is None:
            self._close_task = self._lease.start_task(self._run_close())
            self._lease.is_closing = True
            for candidacy in list(self._candidacies.values()):
                candidacy.on_session_closing()
            for membership in list(self._memberships.values()):
                membership._start_leave(LossReason.RESIGNED, waits_for_successors=True)
        return self._close_task

    async def _run_close(self) -> None:
        lease = self._lease
        try:
            for membership in list(self._memberships.values()):
                await membership._wait_until_stopped()
            lease.stop_leading(LossReason.RESIGNED)
            command = proto.Command(close_session=lease.reference)
            request = proto.Request(write=proto.Write(command=command))
            await lease.send_request(request, clock.get_time() + self._timeout)
        except SessionEndedError:
            pass
        except ViewstampError as error:
            logger.warning("the close of session %d is unconfirmed: %s", self.id, error)
            lease.end_after_failure(f"its close has failed: {error}", error)
        finally:
            lease.end("it was closed")
            self._open_sessions.discard(self)

    def _on_loss(self, reason: LossReason) -> None:
        if self._lease.ended.is_set():
            if self._grant_stream is not None:
                self._lease.channel.cancel_call(self._grant_stream)
            # A close of the client still waits for the release callbacks of an ended session.
            self._start_close()

    def _remove_candidacy(self, election: str, candidacy: Candidacy) -> None:
        if self._candidacies.get(election) is candidacy:
            del self._candidacies[election]

    def _remove_membership(self, shard_set: str, membership: ShardMembership) -> None:
        if self._memberships.get(shard_set) is membership:
            del self._memberships[shard_set]

    def _open_grant_stream(self) -> None:
        lease = self._lease
        lease.check_open()
        if self._grant_stream is None:
            request = proto.Request(watch_grants=proto.WatchGrantsRequest(session=lease.reference))
            self._grant_stream = StreamCall(
                request, self._dispatch_grants, self._on_stream_failure, lease.group_id
            )
            lease.channel.start_call(self._grant_stream)

    def _on_stream_failure(self, error: ViewstampError) -> None:
        """Without the stream, the session would keep grants that it does not know of."""
        lease = self._lease
        self._refusal_count += 1
        if (
            isinstance(error, SessionEndedError | NamespaceNotFoundError)
            or lease.channel.pool.is_closed
            or self._refusal_count > _MAX_REFUSAL_COUNT
        ):
            lease.end_after_failure(str(error), error)
        else:
            delay_seconds = lease.ttl / _MAX_REFUSAL_COUNT
            asyncio.get_running_loop().call_later(delay_seconds, self._reopen_grant_stream)

    def _reopen_grant_stream(self) -> None:
        if self._grant_stream is not None and not self._lease.ended.is_set():
            try:
                self._lease.channel.start_call(self._grant_stream)
            except ViewstampError as error:
                self._lease.end_after_failure(str(error), error)

    def _dispatch_grants(self, response: proto.Response, is_first: bool) -> None:
        self._refusal_count = 0
        self._lease.accepts_resign_shards = response.watch_grants.accepts_resign_shards
        if self._grant_stream is not None:
            request = self._grant_stream.request.watch_grants
            request.resume_revision = response.watch_grants.resume_revision
        for replaced in response.watch_grants.replaced_memberships:
            if replaced.shard_set in self._memberships:
                self._memberships[replaced.shard_set]._on_replaced(replaced.member_id)
        for grant in response.watch_grants.grants:
            shard_set, _, shard = grant.election.rpartition("/")
            if grant.kind == proto.Grant.SHARD and shard_set in self._memberships:
                # An earlier membership may still wait for the release requests of its leave.
                for membership in self._memberships[shard_set]._list_chain():
                    membership._on_grant(int(shard), grant)
            elif grant.kind == proto.Grant.ELECTION and grant.election in self._candidacies:
                self._candidacies[grant.election].on_grant(grant.token)
        for membership in self._memberships.values():
            membership._preparations.apply_update(response.watch_grants)
