"""Owns a fair share of a set of shards, through the etcd API. See ../README.md."""

import argparse
import itertools
import math
import signal
import sys
import threading

import etcd3
import grpc

STEP_INTERVAL_SECONDS = 0.25
CALL_TIMEOUT_SECONDS = 1


class ShardWorker:
    def __init__(self, options):
        self.options = options
        self.endpoints = itertools.cycle(options.endpoints.split(","))
        self.client = self.connect_next_endpoint()
        self.lease_id = None
        self.tokens_by_shard = {}

    def connect_next_endpoint(self):
        host, _, port = next(self.endpoints).rpartition(":")
        return etcd3.client(host, port, timeout=CALL_TIMEOUT_SECONDS)

    def format_key(self, kind, name=""):
        return f"{self.options.set}/{kind}/{name}"

    def run_until(self, stop_event):
        while not stop_event.is_set():
            try:
                self.renew_lease()
                self.balance_shards()
                for shard, token in list(self.tokens_by_shard.items()):
                    self.process_shard(shard, token)
            except (etcd3.Etcd3Exception, grpc.RpcError) as error:
                # The failed call may have been applied. The next step reads the state again.
                print(f"trying the next endpoint after {error!r}", file=sys.stderr)
                self.client.close()
                self.client = self.connect_next_endpoint()
            stop_event.wait(STEP_INTERVAL_SECONDS)
        self.update_ownership({})
        if self.lease_id is not None:
            self.client.revoke_lease(self.lease_id)

    def renew_lease(self):
        if self.lease_id is not None and list(self.client.refresh_lease(self.lease_id))[0].TTL > 0:
            return
        self.update_ownership({})
        lease_id = self.client.lease(self.options.ttl_seconds).id
        self.client.put(self.format_key("workers", lease_id), self.options.name, lease=lease_id)
        self.lease_id = lease_id

    def balance_shards(self):
        worker_count = len(list(self.client.get_prefix(self.format_key("workers"))))
        fair_count = math.ceil(self.options.shard_count / max(1, worker_count))
        owners = {
            int(metadata.key.rpartition(b"/")[2]): metadata
            for _, metadata in self.client.get_prefix(self.format_key("owners"))
        }
        owned = [(shard, key.create_revision) for shard, key in owners.items() if key.lease_id == self.lease_id]
        # Work on a shard stops before its key is deleted, and starts after a read has shown the key.
        self.update_ownership(dict(owned[:fair_count]))
        operations = self.client.transactions
        for shard, token in owned[fair_count:]:
            self.execute_fenced(shard, token, operations.delete(self.format_key("owners", shard)))
        free_shards = [shard for shard in range(self.options.shard_count) if shard not in owners]
        for shard in free_shards[: max(0, fair_count - len(owned))]:
            claim = operations.put(self.format_key("owners", shard), self.options.name, lease=self.lease_id)
            self.execute_fenced(shard, 0, claim)

    def process_shard(self, shard, token):
        """Replace this with real work. Pass the token to every other system that the work changes."""
        progress = f"{self.options.name} {token}"
        self.execute_fenced(shard, token, self.client.transactions.put(self.format_key("progress", shard), progress))

    def execute_fenced(self, shard, token, operation):
        """Executes operation only if token is the shard's current one; 0 means that it has no owner."""
        is_current = self.client.transactions.create(self.format_key("owners", shard)) == token
        self.client.transaction(compare=[is_current], success=[operation], failure=[])

    def update_ownership(self, tokens_by_shard):
        for shard, _ in self.tokens_by_shard.items() - tokens_by_shard.items():
            print(f"released shard={shard}", flush=True)
        for shard, token in tokens_by_shard.items() - self.tokens_by_shard.items():
            print(f"acquired shard={shard} token={token}", flush=True)
        self.tokens_by_shard = tokens_by_shard


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("endpoints", help="HOST:PORT of the etcd API, separated by commas")
    parser.add_argument("name")
    parser.add_argument("set", nargs="?", default="routes")
    parser.add_argument("shard_count", nargs="?", type=int, default=6)
    parser.add_argument("ttl_seconds", nargs="?", type=int, default=10)
    stop_event = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_event.set())
    ShardWorker(parser.parse_args()).run_until(stop_event)


if __name__ == "__main__":
    main()
