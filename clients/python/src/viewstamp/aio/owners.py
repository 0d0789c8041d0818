"""The observation of a shard set's owners, for routers."""

from collections import deque
from collections.abc import Iterator
from itertools import accumulate

from viewstamp import _proto as proto
from viewstamp._core.channel import Channel
from viewstamp.aio.streams import Subscription
from viewstamp.shards import ShardOwner, ShardOwners


class ShardSetObservation(Subscription[ShardOwners]):
    """Yields the table of owners, and then each later one. A slow reader gets only the latest."""

    def __init__(self, channel: Channel, request: proto.Request) -> None:
        request.observe_shard_set.accept_packed_owners = True
        super().__init__(channel, request)
        self._table = ShardOwners(0, 0, frozenset(), {})
        self._owners: dict[int, ShardOwner] = {}
        # The entries of the current batch; None for a shard that has no owner.
        self._updated_owners: dict[int, ShardOwner | None] = {}

    @property
    def current(self) -> ShardOwners:
        """The latest table, which may lag. Raises the error that has ended the stream."""
        self._check_running()
        return self._table

    def _handle_response(self, response: proto.Response, is_first: bool) -> None:
        update = response.observe_shard_set
        if is_first:
            # The entries of an interrupted batch are void.
            self._updated_owners = {}
            if not update.resumed:
                self._updated_owners = dict.fromkeys(self._owners)
        self._updated_owners.update(_decode_owners(update))
        if not update.more:
            self._call.request.observe_shard_set.position.CopyFrom(update.position)
            self._publish_table(update.revision, update.shard_count)

    def _publish_table(self, revision: int, shard_count: int) -> None:
        changed_shards = frozenset(
            shard
            for shard, owner in self._updated_owners.items()
            if owner != self._owners.get(shard)
        )
        for shard, owner in self._updated_owners.items():
            if owner is None:
                self._owners.pop(shard, None)
            else:
                self._owners[shard] = owner
        self._updated_owners = {}
        if changed_shards or shard_count != self._table.shard_count or not self._is_open:
            if self._items:
                changed_shards |= self._table.changed_shards
            self._table = ShardOwners(revision, shard_count, changed_shards, self._owners.copy())
            self._items = deque([self._table])
            self._notify_reader()


def _decode_owners(update: proto.ShardOwnersUpdate) -> Iterator[tuple[int, ShardOwner | None]]:
    # Release 0.3.0 sends this form.
    for entry in update.owners:
        name = entry.value.decode(errors="replace")
        owner = ShardOwner(name, entry.instance_id, entry.session_id, entry.token)
        yield entry.shard, owner if entry.token else None
    packed = update.packed_owners
    workers = [
        (worker.value.decode(errors="replace"), worker.instance_id, worker.session_id)
        for worker in packed.workers
    ]
    shards, tokens = accumulate(packed.shard_deltas), accumulate(packed.token_deltas)
    for shard, number, token in zip(shards, packed.worker_numbers, tokens, strict=True):
        yield shard, ShardOwner(*workers[number - 1], token) if number else None
