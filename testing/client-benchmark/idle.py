"""A worker that owns the shards of a set and does nothing: python3 idle.py SHARD_SET."""

import sys

import viewstamp


class Listener(viewstamp.ShardListener):
    def on_acquired(self, shard, token):
        pass

    def on_released(self, shard, reason):
        pass


session = viewstamp.connect().get_namespace("default").open_session(ttl=10)
session.join_shard_set(sys.argv[1], 6, "idle", Listener())
session.wait_until_ended()
