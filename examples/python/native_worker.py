"""A shard worker on the native client: python3 native_worker.py WORKER_NAME [SHARD_SET]."""

import signal
import sys
import time

import viewstamp

worker_name = sys.argv[1]
shard_set = sys.argv[2] if len(sys.argv) > 2 else "routes"


class Listener(viewstamp.ShardListener):
    def on_acquired(self, shard: int, token: int) -> None:
        print(f"acquired shard {shard} with token {token}\n", end="", flush=True)

    def on_released(self, shard: int, reason: viewstamp.LossReason) -> None:
        print(f"released shard {shard}: {reason.value}\n", end="", flush=True)


signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # hands the shards over
with viewstamp.connect() as client:  # reads VIEWSTAMP_ENDPOINTS
    namespace = client.get_namespace("default")
    session = namespace.open_session(ttl=10)
    options = viewstamp.ShardOptions(instance_id=worker_name)
    shards = session.join_shard_set(shard_set, 6, worker_name, Listener(), options)
    while session.is_open() and not shards.is_replaced():
        for ownership in filter(None, map(shards.get_ownership, shards.get_owned_shards())):
            try:  # fails once the shard has moved, however long this process was paused
                fenced = namespace.with_fence(ownership.fencing_token)
                fenced.put(f"progress/{ownership.fencing_token.election}", worker_name)
            except viewstamp.ViewstampError as error:
                print(error, file=sys.stderr)
        time.sleep(1)
