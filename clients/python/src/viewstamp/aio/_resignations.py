"""Sends the resignations of one membership, in as few log entries as possible."""

import asyncio
from collections import deque
from dataclasses import dataclass, field

from viewstamp import _proto as proto
from viewstamp.aio._lease import Lease

_MAX_SHARDS_PER_COMMAND = 1024
# With two, a release seldom waits for a round trip.
_MAX_COMMANDS_IN_FLIGHT = 2


@dataclass
class Resignation:
    shard: int
    token: int
    reason: proto.ShardResignReason
    # Set once the cluster has ended the grant, or the session has ended.
    confirmed: asyncio.Event = field(default_factory=asyncio.Event)


class ResignationQueue:
    def __init__(self, lease: Lease, shard_set: str) -> None:
        self._lease = lease
        self._shard_set = shard_set
        self._unsent: deque[Resignation] = deque()
        # By shard. Each would cause a grant that the worker cannot use while its renewals are late.
        self._deferred: dict[int, Resignation] = {}
        self._sender_count = 0

    def send(self, resignation: Resignation) -> None:
        if not self._lease.accepts_resign_shards:
            self._lease.start_task(self._send_single(resignation))
            return
        self._unsent.append(resignation)
        if self._sender_count < _MAX_COMMANDS_IN_FLIGHT:
            self._sender_count += 1
            self._lease.start_task(self._send_batches())

    def defer(self, resignation: Resignation) -> None:
        self.send_deferred(resignation.shard)
        self._deferred[resignation.shard] = resignation

    def send_deferred(self, shard: int) -> None:
        if (resignation := self._deferred.pop(shard, None)) is not None:
            self.send(resignation)

    def take_deferred(self) -> list[Resignation]:
        resignations, self._deferred = list(self._deferred.values()), {}
        return resignations

    async def _send_single(self, resignation: Resignation) -> None:
        request = proto.ResignRequest(
            election=f"{self._shard_set}/{resignation.shard}",
            session=self._lease.reference,
            token=resignation.token,
            reason=resignation.reason,
        )
        await self._lease.release_grants(proto.Command(resign=request))
        resignation.confirmed.set()

    async def _send_batches(self) -> None:
        while self._unsent:
            count = min(len(self._unsent), _MAX_SHARDS_PER_COMMAND)
            batch = [self._unsent.popleft() for _ in range(count)]
            request = proto.ResignShardsRequest(
                shard_set=self._shard_set,
                session=self._lease.reference,
                shards=[resignation.shard for resignation in batch],
                tokens=[resignation.token for resignation in batch],
                reasons=[resignation.reason for resignation in batch],
            )
            await self._lease.release_grants(proto.Command(resign_shards=request))
            for resignation in batch:
                resignation.confirmed.set()
            if self._unsent:
                # The commands of an ended session return without a wait.
                await asyncio.sleep(0)
        self._sender_count -= 1
