"""What the joins of one client with one instance id tell a set, so that it can order processes."""

import asyncio
import itertools
import random
import time

from viewstamp import _proto as proto
from viewstamp._core import clock
from viewstamp._core.nodes import NodePool, logger
from viewstamp._core.tasks import InternalTask
from viewstamp.aio._lease import Lease, wait_for_event
from viewstamp.errors import NotAppliedError

# These bound how long an outage of the catalog delays the first join.
_NUMBER_ATTEMPT_COUNT = 4
_NUMBER_ATTEMPT_SECONDS = 0.25

_JOIN_RETRY_SECONDS = 0.25


class ProcessRecord:
    """Is created by the first join, whose session is `lease`, and lasts as long as the client."""

    def __init__(self, lease: Lease) -> None:
        self._first_namespace = lease.channel.namespace
        self._first_generation = lease.reference.generation
        # The application may have seeded the module `random` alike in all its processes.
        self._identity = proto.ProcessIdentity(id=random.SystemRandom().randrange(1, 2**63))
        self._incarnations: dict[str, int] = {}
        # These two serve only groups below feature level 4, which ignore the identity.
        self._start_micros = time.time_ns() // 1000
        self._has_sent_join = False
        self._number_task = InternalTask(self._request_number(lease.channel.pool))

    async def execute_join(
        self,
        lease: Lease,
        request: proto.JoinShardSetRequest,
        leave_requested: asyncio.Event,
        timeout: float,
    ) -> proto.ShardMembershipInfo | None:
        """Returns None if a later process has taken over the instance id."""
        await asyncio.shield(self._number_task)
        namespace = lease.channel.namespace
        for attempt_index in itertools.count():
            self._add_identity(request, namespace)
            try:
                info = (
                    await lease.execute_command(proto.Command(join_shard_set=request))
                ).membership
                break
            except NotAppliedError as error:
                if error.code != "INSTANCE_IN_USE":
                    if await _is_replacement(error, lease, request.shard_set, timeout):
                        return None
                    raise
                if attempt_index == 0:
                    logger.warning("the join waits: %s", error)
                if await wait_for_event(leave_requested, _JOIN_RETRY_SECONDS):
                    raise
        self._incarnations[namespace] = max(info.incarnation, self._incarnations.get(namespace, 0))
        self._identity.predecessor_id = self._identity.predecessor_id or info.predecessor_id
        self._start_micros = max(self._start_micros, info.start_micros)
        return info

    def _add_identity(self, request: proto.JoinShardSetRequest, namespace: str) -> None:
        is_first_namespace = namespace == self._first_namespace
        request.process.CopyFrom(self._identity)
        request.process.start_generation = self._first_generation if is_first_namespace else 0
        request.incarnation = self._incarnations.get(namespace, 0)
        request.start_micros = self._start_micros
        request.started_elsewhere = not is_first_namespace or (
            self._has_sent_join and not request.incarnation
        )
        self._has_sent_join = True

    async def _request_number(self, pool: NodePool) -> None:
        """No later request follows a failure, because its number could exceed a successor's."""
        settled = asyncio.Event()

        def on_response(response: proto.Response) -> None:
            self._identity.number = self._identity.number or response.admin.process_number
            # A node of release 0.3.0 does not know the request.
            if self._identity.number or response.failure.code == proto.INVALID_ARGUMENT:
                settled.set()

        request = proto.Request()
        request.admin.allocate_process_number.namespace = self._first_namespace
        request.admin.timeout_millis = int(_NUMBER_ATTEMPT_COUNT * _NUMBER_ATTEMPT_SECONDS * 1000)
        attempts = []
        for attempt_index in range(_NUMBER_ATTEMPT_COUNT):
            if nodes := pool.list_responsive_nodes():
                node = nodes[attempt_index % len(nodes)]
                attempts.append((node, node.send_request(request, on_response)))
            if await wait_for_event(settled, _NUMBER_ATTEMPT_SECONDS):
                break
        for node, request_id in attempts:
            node.forget_request(request_id)


async def _is_replacement(
    error: NotAppliedError, lease: Lease, shard_set: str, timeout: float
) -> bool:
    if error.code != "ALREADY_EXISTS":
        return error.code == "INSTANCE_REPLACED"
    # Below feature level 4, a replacement has the code of an election that is named like a shard.
    # Such an election prevents only the creation of a set.
    request = proto.Request(get_shard_set=proto.GetShardSetRequest(shard_set=shard_set))
    try:
        await lease.send_request(request, clock.get_time() + timeout)
    except NotAppliedError:
        return False
    return True
