"""The shards whose state a worker loads before it gets their grants."""

import asyncio
import math
from collections.abc import Awaitable, Callable

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.nodes import logger
from viewstamp.aio._lease import Lease
from viewstamp.aio._registry import ShardRegistry, Worker
from viewstamp.errors import NotAppliedError

_Result = proto.ReportPreparationsRequest.Result


class Preparation:
    """Runs `on_prepare` for one preparation id, and `on_discard` unless `on_acquired` follows."""

    def __init__(
        self,
        lease: Lease,
        registry: ShardRegistry,
        worker: Worker,
        shard: int,
        preparation_id: int,
        report_result: Callable[[_Result], None],
    ) -> None:
        self.id = preparation_id
        self.start_time = clock.get_time()
        # Done once `on_acquired` may start: after a successful `on_prepare`, or with `finished`.
        self.settled: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        # Done when the preparation has ended and its callbacks have returned.
        self.finished, predecessors = registry.add_sequence(lease, worker, shard)
        self._lease = lease
        self._executor = registry.executor
        self._worker = worker
        self._shard = shard
        self._is_started = False
        self._is_ended = False
        # The worker has the state of a shard that it serves, and the set ends that grant only
        # after this result.
        if registry.has_valid_grant(lease, worker, shard):
            report_result(_Result(shard=shard, id=preparation_id))
        self._task = lease.start_task(self._prepare_shard(predecessors, report_result))

    def end(self, *, is_acquired: bool = False) -> None:
        """Only the first call has an effect. A running `on_prepare` is not interrupted."""
        if not self._is_ended:
            self._is_ended = True
            self._lease.start_task(self._finish_callbacks(is_acquired))

    def end_unless_started(self) -> None:
        if not self._is_started:
            self.end()

    async def _prepare_shard(
        self, predecessors: list[asyncio.Future[None]], report_result: Callable[[_Result], None]
    ) -> None:
        if predecessors:
            await asyncio.wait(predecessors)
        name = f"on_prepare of {self._worker.shard_set}/{self._shard}"
        execution = self._executor.execute_callback(self._call_on_prepare)
        is_prepared = await self._lease.run_callback(name, execution)
        if self._is_ended:
            return
        report_result(_Result(shard=self._shard, id=self.id, failed=not is_prepared))
        if is_prepared:
            self.settled.set_result(None)
        else:
            # A grant that overtakes the report must not start with the incomplete state.
            self.end()

    async def _finish_callbacks(self, is_acquired: bool) -> None:
        if not self._task.done():
            await asyncio.wait([self._task])
        if self._is_started and not is_acquired:
            name = f"on_discard of {self._worker.shard_set}/{self._shard}"
            listener = self._worker.listener
            execution = self._executor.execute_callback(lambda: listener.on_discard(self._shard))
            await self._lease.run_callback(name, execution)
        self.finished.set_result(None)
        if not self.settled.done():
            self.settled.set_result(None)

    def _call_on_prepare(self) -> Awaitable[None] | None:
        if self._is_ended:
            return None
        self._is_started = True
        return self._worker.listener.on_prepare(self._shard)


class PreparationTable:
    """Follows the set's requests to one membership, and reports their results."""

    def __init__(self, lease: Lease, registry: ShardRegistry, worker: Worker) -> None:
        self._lease = lease
        self._registry = registry
        self._worker = worker
        self._is_open = worker.prepares
        self._preparations: dict[int, Preparation] = {}
        # By shard. A result replaces that of an earlier preparation.
        self._unsent_results: dict[int, _Result] = {}
        self._is_reporting = False
        # When an `on_prepare` has last succeeded.
        self._last_prepared_time = -math.inf

    def apply_update(self, update: proto.GrantsUpdate) -> None:
        """Must follow the `take_preparation` calls for the grants of `update`."""
        if not self._is_open:
            return
        ids = dict.fromkeys(self._preparations, 0) if update.lists_all_preparations else {}
        for changes in update.preparations:
            if changes.shard_set == self._worker.shard_set:
                ids.update(zip(changes.shards, changes.ids, strict=True))
        for shard, preparation_id in ids.items():
            if shard in self._preparations and self._preparations[shard].id != preparation_id:
                self._preparations.pop(shard).end()
            if preparation_id and shard not in self._preparations:
                self._preparations[shard] = Preparation(
                    self._lease,
                    self._registry,
                    self._worker,
                    shard,
                    preparation_id,
                    self._add_result,
                )

    def take_preparation(self, shard: int) -> Preparation | None:
        """Removes the preparation of a granted shard. The caller must end it."""
        return self._preparations.pop(shard, None)

    def get_deadline(self, preparation: Preparation) -> float:
        """As in the set, each completed preparation restarts the preparation timeout."""
        start_time = max(preparation.start_time, self._last_prepared_time)
        return start_time + self._worker.options.preparation_timeout

    def close(self) -> None:
        """Ends all preparations, and starts no more."""
        self._is_open = False
        while self._preparations:
            self._preparations.popitem()[1].end()

    def _add_result(self, result: _Result) -> None:
        if not result.failed:
            self._last_prepared_time = clock.get_time()
        self._unsent_results[result.shard] = result
        if not self._is_reporting:
            self._is_reporting = True
            self._lease.start_task(self._send_results())

    async def _send_results(self) -> None:
        while self._unsent_results and self._is_open:
            results, self._unsent_results = self._unsent_results, {}
            request = proto.ReportPreparationsRequest(
                shard_set=self._worker.shard_set,
                session=self._lease.reference,
                results=results.values(),
            )
            try:
                await self._lease.execute_command(proto.Command(report_preparations=request))
            except NotAppliedError as error:
                if self._is_open:
                    logger.warning("a report of preparations was refused: %s", error)
        self._is_reporting = False
