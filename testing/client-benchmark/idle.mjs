// A worker that owns the shards of a set and does nothing: node idle.mjs SHARD_SET
import { connect } from "viewstamp";

const session = await connect().getNamespace("default").openSession(10_000);
await session.joinShardSet(process.argv[2], 6, "idle", { onAcquired() {} });
