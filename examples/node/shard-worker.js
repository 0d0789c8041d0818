// A worker that runs under `viewstamp shards join`. See ../README.md.
// Standard output carries the answers, so the log goes to standard error.

const readline = require("node:readline");
const { setTimeout: sleep } = require("node:timers/promises");

const STEP_INTERVAL_MILLIS = 500;

const tasksByShard = new Map();

// Replace this with real work. Pass the token to every other system that the work changes.
async function processShard(shard, token, signal) {
  for (;;) {
    console.error(`working shard=${shard} token=${token}`);
    await sleep(STEP_INTERVAL_MILLIS, null, { signal });
  }
}

function acquireShard({ shard, token }) {
  console.error(`acquired shard=${shard} token=${token}`);
  const controller = new AbortController();
  const stopped = processShard(shard, token, controller.signal).catch((error) => {
    if (error.name !== "AbortError") throw error;
  });
  tasksByShard.set(shard, { controller, stopped });
}

async function releaseShard({ shard, reason }) {
  const { controller, stopped } = tasksByShard.get(shard);
  tasksByShard.delete(shard);
  controller.abort();
  // The answer lets the shard move, so the work must have stopped first.
  await stopped;
  console.error(`released shard=${shard} reason=${reason}`);
  console.log(JSON.stringify({ event: "released", shard }));
}

// The input ends after the last shard has been released, and the process then exits.
readline.createInterface({ input: process.stdin }).on("line", (line) => {
  const message = JSON.parse(line);
  if (message.event === "acquired") acquireShard(message);
  if (message.event === "release") releaseShard(message);
});
