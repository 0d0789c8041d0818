"""The observation of a shard set's owners, for routers."""

from collections import deque

from viewstamp import _proto as proto
from viewstamp._core.channel import Channel
from viewstamp.aio.streams import Subscription
from viewstamp.shards import ShardOwner, ShardOwners


class ShardSetObservation(Subscription[ShardOwners]):
    """Yields the table of owners, and then each later one. A slow reader gets only the latest."""

    def __init__(self, channel: Channel, request: proto.Request) -> None:
        super().__init__(channel, request)
        self.current = ShardOwners(0, 0, frozenset(), {})
        """The latest table. It may lag, so the receiver of a request must check `is_owner`."""
        self._owners: dict[int, ShardOwner] = {}
        # The shards whose entries in `_owners` may differ from those of `current`.
        self._updated_shards: set[int] = set()

    def _handle_response(self, response: proto.Response, is_first: bool) -> None:
        update = response.observe_shard_set
        if is_first:
            # Each stream starts from a table without owners.
            self._updated_shards.update(self._owners)
            self._owners.clear()
        for owner in update.owners:
            self._updated_shards.add(owner.shard)
            if owner.token:
                worker_name = owner.value.decode(errors="replace")
                self._owners[owner.shard] = ShardOwner(
                    worker_name, owner.instance_id, owner.session_id, owner.token
                )
            else:
                self._owners.pop(owner.shard, None)
        if not update.more:
            self._publish_table(update.revision, update.shard_count)

    def _publish_table(self, revision: int, shard_count: int) -> None:
        changed_shards = frozenset(
            shard
            for shard in self._updated_shards
            if self._owners.get(shard) != self.current.get_owner(shard)
        )
        self._updated_shards.clear()
        if changed_shards or shard_count != self.current.shard_count or not self._is_open:
            if self._items:
                changed_shards |= self.current.changed_shards
            self.current = ShardOwners(revision, shard_count, changed_shards, self._owners.copy())
            self._items = deque([self.current])
            self._notify_reader()
