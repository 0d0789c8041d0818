// A shard worker on the native client: node native-worker.mjs WORKER_NAME [SHARD_SET]
import { connect } from "viewstamp";

const [name = "node", shardSet = "routes"] = process.argv.slice(2);

function prepare(shard) {
  console.log(`prepared shard ${shard}`); // load its state here, before the handoff
}

async function serve(shard) {
  console.log(`acquired shard ${shard.index} with token ${shard.token}`);
  while (shard.isOwner()) {
    // This write fails once the shard has moved, however long this process was paused.
    await shard.namespace.put(`progress/${shard.election}`, `${name} ${shard.token}`);
    shard.reportLoad(1); // for example, requests per second
    await shard.waitUntilLost(1000);
  }
  console.log(`released shard ${shard.index}: ${shard.getLossReason()}`);
}

const client = connect(); // reads VIEWSTAMP_ENDPOINTS
for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => client.close()); // hands the shards over
const options = { serve, prepare, instanceId: name, keyHashing: true };
await client.getNamespace("default").runWorker(shardSet, 6, name, options);
await client.close();
