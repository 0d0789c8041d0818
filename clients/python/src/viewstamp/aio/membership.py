"""One session's membership in a shard set, from the join to the confirmed leave."""

import asyncio
from collections import deque
from collections.abc import Iterator
from functools import partial
from itertools import islice
from typing import Self

from viewstamp import _proto as proto
from viewstamp.aio._holders import ShardHolder
from viewstamp.aio._lease import Lease, is_in_shard_callback, wait_for_event
from viewstamp.aio._loads import check_load
from viewstamp.aio._preparations import Preparation, PreparationTable
from viewstamp.aio._process import ProcessRecord
from viewstamp.aio._registry import ShardRegistry, Worker
from viewstamp.aio._resignations import Resignation, ResignationQueue
from viewstamp.aio.leadership import Leadership
from viewstamp.errors import NotAppliedError, OutcomeUnknownError
from viewstamp.grants import FencingToken, LossReason
from viewstamp.shards import ShardListener, ShardOptions

# Thousands of grants or releases in one iteration of the event loop would delay the renewals.
_GRANTS_PER_ITERATION = 64
# Applies once the shards can have other owners.
_EXPEDITED_RELEASES_PER_ITERATION = 1024

_DEFAULT_LEAVE_TIMEOUT_SECONDS = 20


class ShardMembership:
    """A worker in a shard set. The methods that are not coroutines are callable from any thread."""

    def __init__(
        self,
        lease: Lease,
        request: proto.JoinShardSetRequest,
        listener: ShardListener,
        options: ShardOptions,
        registry: ShardRegistry,
        timeout: float,
        predecessor: "ShardMembership | None",
    ) -> None:
        self._lease = lease
        self._request = request
        self._worker = Worker(request.shard_set, request.value, listener, options, request.prepares)
        self._preparations = PreparationTable(lease, registry, self._worker)
        self._registry = registry
        self._timeout = timeout
        self._predecessor = predecessor
        self._holders: dict[int, ShardHolder] = {}
        # Holders whose grants are invalid, and whose release waits for its turn.
        self._lost_holders: deque[tuple[ShardHolder, LossReason]] = deque()
        # All are done when the work on each lost grant has stopped, or its release has timed out.
        self._stop_tasks: set[asyncio.Task[object]] = set()
        # Grants that wait for the join's result, for a renewal or for their turn.
        self._undelivered: dict[int, proto.Grant] = {}
        # By shard: the preparations that belong to those grants.
        self._granted_preparations: dict[int, Preparation] = {}
        self._is_delivery_scheduled = False
        self._resignations = ResignationQueue(lease, request.shard_set)
        # By shard: the latest token whose release the set has requested.
        self._requested_tokens: dict[int, int] = {}
        # The resignations since the renewals have become excessively late, or None.
        self._late_resignations: list[Resignation] | None = None
        # Each token is acted on once, so that a repeated report cannot revive a released shard.
        self._highest_tokens: dict[int, int] = {}
        # Tokens up to this revision belong to earlier memberships of the session.
        self._token_floor = 0
        # 0 before the join's result, and again once the leave is sent.
        self._member_id = 0
        self._replaced_member_ids: set[int] = set()
        self._is_replaced = False
        self._has_failed = False
        self._overdue_count = 0
        self._join_error: NotAppliedError | None = None
        self._joined = asyncio.Event()
        self._leave_requested = asyncio.Event()
        self._leave_timer: asyncio.TimerHandle | None = None
        # Set once the worker is leaving and has no valid grant.
        self._grants_ended = asyncio.Event()
        self._left = asyncio.Event()
        self._start_leaving_task: asyncio.Task[int] | None = None
        lease.loss_listeners[self._on_loss] = None
        lease.recovery_listeners.add(self._on_renewed)
        self._task = lease.start_task(self._run())

    def get_ownership(self, shard: int) -> Leadership | None:
        """Returns the grant of `shard` if it is valid now."""
        holder = self._holders.get(shard)
        is_owner = holder is not None and holder.is_started and holder.ownership.is_leader()
        return holder.ownership if holder is not None and is_owner else None

    def is_owner(self, shard: int) -> bool:
        return self.get_ownership(shard) is not None

    def get_owned_shards(self) -> list[int]:
        return [shard for shard in sorted(self._holders.copy()) if self.is_owner(shard)]

    def report_load(self, shard: int, load: float) -> None:
        """Sets the present load of an owned shard, in any unit that all workers of the set share.

        The value holds until the next call or the end of the grant. It has no effect if this
        worker does not own `shard`.
        """
        checked_load = check_load(shard, load)
        if (holder := self._holders.get(shard)) is not None:
            holder.load = checked_load
            self._lease.loads.sources[self._request.shard_set] = self._iterate_loads

    def _iterate_loads(self) -> Iterator[tuple[int, float]]:
        for shard in list(self._holders):
            holder = self._holders.get(shard)
            if holder is not None and holder.load is not None:
                yield shard, holder.load

    def is_replaced(self) -> bool:
        return self._is_replaced

    async def leave(self) -> None:
        """Releases all shards, each of which moves when its callback returns, and leaves the set.

        With a leave timeout, each shard is first served until its successor has prepared it.
        The client's timeout starts after the callbacks, and the leave continues after it.
        """
        if self._lease.channel.pool.is_inherited():
            return
        self._start_leave(LossReason.RESIGNED, waits_for_successors=not self._has_failed)
        if not is_in_shard_callback(self._lease.channel.pool):
            await self._wait_until_stopped()
            if not await wait_for_event(self._left, self._timeout):
                raise self._create_timeout_error("leave")
            self._lease.check_release_confirmed("the leave of the shard set")

    async def leave_after_failure(self) -> None:
        """As `leave` without a leave timeout, and reports that the application has failed.

        A set without other workers then stays listed with unowned shards, and a crash loop does
        not extend the rejoin timeout. A `with` block that an exception ends does this too.
        """
        self._has_failed = True
        await self.leave()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, _type: object, error: BaseException | None, _trace: object) -> None:
        await (self.leave_after_failure() if isinstance(error, Exception) else self.leave())

    # Joining and leaving

    async def _wait_until_joined(self) -> None:
        try:
            if not await wait_for_event(self._joined, self._timeout):
                raise self._create_timeout_error("join")
        except BaseException:
            self._start_leave(LossReason.RESIGNED)
            raise
        if self._join_error is not None:
            raise self._join_error

    async def _wait_until_stopped(self) -> None:
        for membership in self._list_chain():
            await membership._grants_ended.wait()
            while membership._stop_tasks:
                await asyncio.wait(membership._stop_tasks)

    def _list_chain(self) -> list["ShardMembership"]:
        """Returns the session's earlier memberships of the set that may not have left, and this."""
        chain = [self]
        while chain[-1]._predecessor is not None:
            chain.append(chain[-1]._predecessor)
        return chain[::-1]

    def _create_timeout_error(self, action: str) -> OutcomeUnknownError:
        return OutcomeUnknownError(
            f"the {action} of shard set {self._request.shard_set!r} is unconfirmed after "
            f"{self._timeout} s: {self._lease.channel.describe_problem()}"
        )

    async def _run(self) -> None:
        lease = self._lease
        if self._predecessor is not None:
            await self._predecessor._left.wait()
            self._predecessor = None
        self._token_floor = lease.last_leave_revision
        try:
            await self._join_set()
        except NotAppliedError as error:
            self._join_error = error
        self._joined.set()
        if self._member_id:
            await self._leave_requested.wait()
            await self._wait_until_stopped()
            # A repeated start of the leave must not follow it, where it could end a later join.
            if self._start_leaving_task is not None:
                await self._start_leaving_task
            self._member_id = 0
            command = proto.Command(leave_shard_set=self._create_leave_request())
            revision = await lease.release_grants(command)
            lease.last_leave_revision = max(lease.last_leave_revision, revision)
        self._start_leave(LossReason.RESIGNED)
        for shard in list(self._undelivered):
            self._drop_grant(shard)
        self._left.set()
        lease.loads.sources.pop(self._request.shard_set, None)
        del lease.loss_listeners[self._on_loss]
        lease.recovery_listeners.discard(self._on_renewed)
        if self._is_replaced:
            execution = self._registry.executor.execute_callback(self._worker.listener.on_replaced)
            await lease.run_callback("on_replaced", execution)

    async def _join_set(self) -> None:
        self._lease.check_open()
        if self._leave_requested.is_set():
            return
        if instance_id := self._request.instance_id:
            if instance_id not in self._registry.processes:
                self._registry.processes[instance_id] = ProcessRecord(self._lease)
            info = await self._registry.processes[instance_id].execute_join(
                self._lease, self._request, self._leave_requested, self._timeout
            )
        else:
            command = proto.Command(join_shard_set=self._request)
            info = (await self._lease.execute_command(command)).membership
        self._member_id = 0 if info is None else info.member_id
        if info is None or info.member_id in self._replaced_member_ids:
            self._record_replacement()
        self._schedule_delivery()

    def _create_leave_request(self) -> proto.LeaveShardSetRequest:
        return proto.LeaveShardSetRequest(
            shard_set=self._request.shard_set,
            session=self._lease.reference,
            failed=self._has_failed,
        )

    def _start_leave(self, reason: LossReason, *, waits_for_successors: bool = False) -> None:
        # A close of the session can overtake the leave, so a failure is always reported here too.
        is_announced = self._holders or (self._has_failed and self._member_id)
        if not self._leave_requested.is_set() and is_announced and not self._is_replaced:
            # This precedes the resignations, so that no shard returns to this member.
            command = proto.Command(start_leaving_shard_set=self._create_leave_request())
            self._start_leaving_task = self._lease.start_task(self._lease.release_grants(command))
        self._leave_requested.set()
        self._preparations.close()
        for resignation in self._resignations.take_deferred():
            self._resignations.send(resignation)
        self._schedule_delivery()
        timeout = self._get_leave_timeout() if waits_for_successors else 0
        if not timeout:
            for holder in list(self._holders.values()):
                holder.ownership._lose(reason)
        elif self._leave_timer is None:
            loop = asyncio.get_running_loop()
            self._leave_timer = loop.call_later(timeout, self._start_leave, reason)
        self._check_grants_ended()

    def _get_leave_timeout(self) -> float:
        if self._worker.options.leave_timeout is not None:
            return self._worker.options.leave_timeout
        return _DEFAULT_LEAVE_TIMEOUT_SECONDS if self._worker.prepares else 0

    def _check_grants_ended(self) -> None:
        if self._leave_requested.is_set() and not self._holders:
            self._grants_ended.set()
            if self._leave_timer is not None:
                self._leave_timer.cancel()

    def _on_loss(self, reason: LossReason) -> None:
        if self._stop_tasks and not reason.is_handoff():
            self._registry.executor.expedite_releases()
        if self._lease.stop_reason is not None:
            self._start_leave(reason)

    def _on_replaced(self, member_id: int) -> None:
        # The report may precede the join's result, or concern an earlier membership.
        self._replaced_member_ids.add(member_id)
        if member_id == self._member_id and not self._leave_requested.is_set():
            self._record_replacement()

    def _record_replacement(self) -> None:
        self._is_replaced = True
        self._start_leave(LossReason.RELEASE_REQUESTED)

    # Grants

    def _on_grant(self, shard: int, grant: proto.Grant) -> None:
        holder = self._holders.get(shard)
        if holder is not None and grant.token > holder.ownership.token:
            holder.ownership._lose(LossReason.DEADLINE_PASSED)
        elif (
            holder is not None and grant.token == holder.ownership.token and grant.release_requested
        ):
            holder.ownership._lose(LossReason.RELEASE_REQUESTED)
        highest_token = self._highest_tokens.get(shard, 0)
        if grant.release_requested and grant.token >= highest_token:
            self._requested_tokens[shard] = grant.token
            self._resignations.send_deferred(shard)
        if grant.token > highest_token or (
            grant.token == highest_token and shard in self._undelivered
        ):
            self._highest_tokens[shard] = grant.token
            self._undelivered[shard] = grant
            # The grant's update ends the preparation, whose state must last until the delivery.
            if shard not in self._granted_preparations and (
                preparation := self._preparations.take_preparation(shard)
            ):
                self._granted_preparations[shard] = preparation
            if grant.release_requested and self._member_id and grant.token > self._token_floor:
                self._decline_grant(shard)
            self._schedule_delivery()

    def _on_renewed(self) -> None:
        """Asks for the lost shards after a timely renewal, or gives them up after late ones."""
        lateness = self._lease.lateness
        if not lateness.is_late:
            for resignation in self._resignations.take_deferred():
                self._resignations.send(resignation)
            if self._late_resignations is not None:
                self._lease.start_task(self._finish_lateness(self._late_resignations))
                self._late_resignations = None
            self._schedule_delivery()
        elif lateness.is_excessive() and self._member_id:
            self._resign_late_shards()

    def _resign_late_shards(self) -> None:
        """Such renewals keep the session alive, so its shards would stay unserved."""
        reason = proto.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT
        resignations = self._resignations.take_deferred() + [
            Resignation(shard, self._drop_grant(shard).token, reason)
            for shard in list(self._undelivered)
        ]
        for resignation in resignations:
            resignation.reason = reason
            self._resignations.send(resignation)
        if self._late_resignations is None:
            self._late_resignations = []
            self._overdue_count += 1
        self._late_resignations += resignations

    async def _finish_lateness(self, resignations: list[Resignation]) -> None:
        for resignation in resignations:
            await resignation.confirmed.wait()
        await self._finish_overdue_release()

    def _schedule_delivery(self) -> None:
        if not self._is_delivery_scheduled:
            self._is_delivery_scheduled = True
            asyncio.get_running_loop().call_soon(self._deliver_grants)

    def _deliver_grants(self) -> None:
        self._is_delivery_scheduled = False
        if not self._member_id or not self._undelivered:
            return
        if self._lease.is_late() and not self._leave_requested.is_set():
            return
        for shard, grant in list(islice(self._undelivered.items(), _GRANTS_PER_ITERATION)):
            if grant.token <= self._token_floor:
                self._drop_grant(shard)
            elif grant.release_requested or self._leave_requested.is_set():
                self._decline_grant(shard)
            else:
                del self._undelivered[shard]
                self._start_holder(shard, FencingToken(grant.election, grant.token))
        self._schedule_delivery()

    def _drop_grant(self, shard: int) -> proto.Grant:
        if preparation := self._granted_preparations.pop(shard, None):
            preparation.end()
        return self._undelivered.pop(shard)

    def _decline_grant(self, shard: int) -> None:
        token = self._drop_grant(shard).token
        self._resignations.send(Resignation(shard, token, proto.SHARD_RESIGN_REASON_UNSPECIFIED))

    def _start_holder(self, shard: int, token: FencingToken) -> None:
        ownership = Leadership(self._lease, token, self._timeout)
        preparation = self._granted_preparations.pop(shard, None)
        deadline = self._preparations.get_deadline(preparation) if preparation else 0
        holder = ShardHolder(
            self._lease,
            shard,
            ownership,
            self._worker,
            self._registry,
            preparation,
            deadline,
            self.report_load,
        )
        self._holders[shard] = holder
        ownership.on_lost(partial(self._on_ownership_lost, holder))

    def _on_ownership_lost(self, holder: ShardHolder, reason: LossReason) -> None:
        del self._holders[holder.shard]
        if not self._lost_holders:
            if not reason.is_handoff():
                self._registry.executor.expedite_releases()
            self._add_stop_task(self._lease.start_task(self._start_releases()))
        self._lost_holders.append((holder, reason))
        self._check_grants_ended()

    async def _start_releases(self) -> None:
        while True:
            holder, reason = self._lost_holders[0]
            is_handoff = holder.get_reported_reason(reason).is_handoff()
            batch_size = _GRANTS_PER_ITERATION if is_handoff else _EXPEDITED_RELEASES_PER_ITERATION
            for _ in range(min(len(self._lost_holders), batch_size)):
                holder, reason = self._lost_holders.popleft()
                stop_task = self._lease.start_task(holder.stop_work(reason))
                self._add_stop_task(stop_task)
                self._lease.start_task(self._release_grant(holder, stop_task))
            if not self._lost_holders:
                return
            await asyncio.sleep(0)
            # An empty callback waits behind the earlier ones, which bounds the number of tasks.
            await self._registry.executor.execute_release(lambda: None)

    def _add_stop_task(self, task: asyncio.Task[object]) -> None:
        self._stop_tasks.add(task)
        task.add_done_callback(self._stop_tasks.discard)

    async def _release_grant(
        self, holder: ShardHolder, stop_task: asyncio.Task[proto.ShardResignReason]
    ) -> None:
        reason = await stop_task
        is_overdue = reason == proto.SHARD_RESIGN_REASON_RELEASE_TIMED_OUT
        self._overdue_count += is_overdue
        shard, token = holder.shard, holder.ownership.token
        resignation = Resignation(shard, token, reason, holder.ownership._released)
        if (
            reason == proto.SHARD_RESIGN_REASON_DEADLINE_PASSED
            and self._lease.is_late()
            and not self._leave_requested.is_set()
            and self._requested_tokens.get(shard) != token
        ):
            self._resignations.defer(resignation)
        else:
            self._resignations.send(resignation)
        if is_overdue:
            await resignation.confirmed.wait()
            await asyncio.wait([holder.finished])
            await self._finish_overdue_release()

    async def _finish_overdue_release(self) -> None:
        self._overdue_count -= 1
        if not self._overdue_count and not self._leave_requested.is_set():
            request = proto.ClearStuckMemberRequest(
                shard_set=self._request.shard_set, session=self._lease.reference
            )
            await self._lease.release_grants(proto.Command(clear_stuck_member=request))
