// A shard worker on the native client: node native-worker.mjs WORKER_NAME [SHARD_SET]
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "viewstamp";

const [name = "node", shardSet = "routes"] = process.argv.slice(2);
const client = connect(); // reads VIEWSTAMP_ENDPOINTS
const namespace = client.getNamespace("default");

const listener = {
  async onAcquired(shard, grant) {
    console.log(`acquired shard ${shard} with token ${grant.token}`);
    const { signal } = grant; // aborted at the loss of the grant
    while (!signal.aborted) {
      // This write fails once the shard has moved, however long this process was paused.
      const write = namespace.withFence(grant).put(`progress/${grant.election}`, name, { signal });
      await write.catch((error) => console.error(error.message));
      await sleep(1000, undefined, { signal });
    }
  },
  onReleased(shard, _grant, reason) {
    console.log(`released shard ${shard}: ${reason}`);
  },
};

try {
  const session = await namespace.openSession(10_000);
  const shards = await session.joinShardSet(shardSet, 6, name, listener, { instanceId: name, keyHashing: true });
  for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => shards.leave());
  await shards.waitUntilLeft(); // also if a successor has the instance id, or the session has ended
} finally {
  await client.close();
}
