// Answers GET /KEY with the worker that owns the key's shard: node router.mjs PORT [SHARD_SET]
import { createServer } from "node:http";
import { unescape as decodePath } from "node:querystring";
import { connect, getShardIndex } from "viewstamp";

const SHARD_COUNT = 6; // the same in all processes
const [port = "8080", shardSet = "routes"] = process.argv.slice(2);
const client = connect(); // reads VIEWSTAMP_ENDPOINTS
const routes = await client.getNamespace("default").observeShardSet(shardSet);

const server = createServer((request, response) => {
  const shard = getShardIndex(decodePath(request.url.slice(1).split("?")[0]), SHARD_COUNT);
  const owner = routes.getCurrent().getOwner(shard); // from memory
  response.writeHead(owner ? 200 : 503, { "Content-Type": "text/plain; charset=utf-8" });
  response.end(`shard ${shard}: ${owner ? `worker ${owner.workerName} with token ${owner.token}` : "no owner"}\n`);
});
server.listen(Number(port), "127.0.0.1", () => console.log(`listening on port ${server.address().port}`));

// This loop throws, and so ends the process, if the namespace is deleted or replaced.
for await (const table of routes) console.log(`owners as of revision ${table.revision}`);
