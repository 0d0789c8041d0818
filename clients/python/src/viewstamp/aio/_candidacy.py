"""One campaign of one session, from its command to the confirmed resignation."""

import asyncio

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp.aio._lease import DRIFT_MARGIN_FRACTION, Lease, wait_for_event
from viewstamp.aio.leadership import Leadership
from viewstamp.errors import NotAppliedError
from viewstamp.grants import FencingToken, LossReason


class Candidacy:
    """Starts after the session's previous candidacy in the election has resigned.

    A grant on the stream therefore belongs to it exactly if it is newer than the campaign's result.
    """

    def __init__(
        self,
        lease: Lease,
        request: proto.CampaignRequest,
        timeout: float,
        predecessor: "Candidacy | None",
    ) -> None:
        # The caller withdraws the candidacy by cancelling this future.
        self.result: asyncio.Future[Leadership] = asyncio.get_running_loop().create_future()
        self._lease = lease
        self._request = request
        self._timeout = timeout
        self._leadership: Leadership | None = None
        self._reported_token = 0
        self._changed = asyncio.Event()
        self.result.add_done_callback(lambda _: self._changed.set())
        self.task: asyncio.Task[None] = lease.start_task(
            self._run(predecessor.task if predecessor else None)
        )

    def is_active(self) -> bool:
        return self._leadership.is_leader() if self._leadership else not self.result.done()

    def withdraw(self) -> None:
        self.result.cancel()
        if self._leadership is not None:
            self._leadership._lose(LossReason.RESIGNED)
            self._leadership._resign_requested.set()

    def on_session_closing(self) -> None:
        if not self.result.done():
            self.result.set_exception(self._lease.create_ended_error())
        elif self._leadership is not None:
            self._leadership._lose(LossReason.RESIGNED)

    def on_grant(self, token: int) -> None:
        self._reported_token = max(self._reported_token, token)
        self._changed.set()

    async def _run(self, predecessor_task: asyncio.Task[None] | None) -> None:
        lease = self._lease
        lease.recovery_listeners.add(self._changed.set)
        try:
            if predecessor_task is not None:
                await asyncio.wait([predecessor_task])
            while not self.result.done():
                lease.check_open()
                await self._campaign_once()
        except NotAppliedError as error:
            if not self.result.done():
                self.result.set_exception(error)
        finally:
            lease.recovery_listeners.discard(self._changed.set)
            if self._leadership is not None:
                self._leadership._released.set()

    async def _campaign_once(self) -> None:
        lease, election = self._lease, self._request.election
        token = await self._wait_for_grant(
            await lease.execute_command(proto.Command(campaign=self._request))
        )
        if token:
            self._leadership = Leadership(lease, FencingToken(election, token), self._timeout)
            self.result.set_result(self._leadership)
            if await self._leadership.wait_until_lost() is LossReason.DEADLINE_PASSED:
                # The application keeps the drift margin to stop its work.
                margin_seconds = lease.ttl * DRIFT_MARGIN_FRACTION
                await wait_for_event(self._leadership._resign_requested, margin_seconds)
        resignation = proto.ResignRequest(election=election, session=lease.reference)
        await lease.release_grants(proto.Command(resign=resignation))

    async def _wait_for_grant(self, result: proto.CommandResult) -> int:
        """Returns 0 after a withdrawal, or if the session has held the grant unusably for a TTL."""
        lease = self._lease
        token = result.leader.token if result.leader.session_id == lease.reference.session_id else 0
        unusable_since = None
        while not self.result.done():
            self._changed.clear()
            if self._reported_token > result.revision:
                token = self._reported_token
            if not token:
                await self._changed.wait()
            elif lease.find_loss_reason() is None:
                return token
            else:
                unusable_since = unusable_since or clock.get_time()
                remaining_seconds = unusable_since + lease.ttl - clock.get_time()
                if not await wait_for_event(self._changed, remaining_seconds):
                    break
        return 0
