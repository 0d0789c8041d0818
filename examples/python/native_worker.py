"""A shard worker on the native client: python3 native_worker.py WORKER_NAME [SHARD_SET]."""

import logging
import signal
import sys

import viewstamp

name, shard_set = sys.argv[1], sys.argv[2] if len(sys.argv) > 2 else "routes"


def prepare_shard(shard: int) -> None:
    logging.info("prepared shard %d", shard)  # load its state here, before the handoff


def serve_shard(shard: viewstamp.OwnedShard) -> None:
    logging.info("acquired shard %d with token %d", shard.index, shard.token)
    while shard.is_owner():
        # This write fails once the shard has moved, however long this process was paused.
        shard.namespace.put(f"progress/{shard_set}/{shard.index}", f"{name} {shard.token}")
        shard.report_load(1)  # for example, requests per second
        shard.wait_until_lost(timeout=1)
    logging.info("released shard %d: %s", shard.index, shard.get_loss_reason())


logging.basicConfig(stream=sys.stdout, level=logging.INFO)
signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # hands the shards over
with viewstamp.connect() as client:  # reads VIEWSTAMP_ENDPOINTS
    namespace = client.get_namespace("default")
    options = viewstamp.ShardOptions(instance_id=name, key_hashing=True)
    namespace.run_worker(shard_set, 6, name, serve_shard, prepare=prepare_shard, options=options)
