// Measures pipelined puts and gets: node rate.mjs SYSTEM ENDPOINT VALUE_BYTES SECONDS
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const CALLER_COUNT = 256;
const KEY_COUNT = 1000;
const WARM_UP_MS = 1000;
const [system, endpoint, valueBytes, seconds] = process.argv.slice(2);

async function connectToViewstamp() {
  const namespace = (await import("viewstamp")).connect({ endpoints: endpoint }).getNamespace("default");
  return { put: (key, value) => namespace.put(key, value), get: async (key) => (await namespace.get(key)).value };
}

async function connectToEtcd() {
  const client = new (await import("etcd3")).Etcd3({ hosts: endpoint });
  return { put: (key, value) => client.put(key).value(value).exec(), get: (key) => client.get(key).buffer() };
}

/** Approximates Zipf's distribution with the exponent 1. */
function drawIndex() {
  return Math.floor((KEY_COUNT + 1) ** Math.random()) - 1;
}

async function measureRate(name, call) {
  let callCount = 0;
  let isStopped = false;
  const callers = Array.from({ length: CALLER_COUNT }, async () => {
    for (; !isStopped; callCount++) await call(drawIndex());
  });
  await sleep(WARM_UP_MS);
  const [startCount, startTime, startUsage] = [callCount, performance.now(), process.cpuUsage()];
  await sleep(seconds * 1000);
  const count = callCount - startCount;
  const usage = process.cpuUsage(startUsage);
  console.log(name, (1000 * count) / (performance.now() - startTime), (usage.user + usage.system) / count);
  isStopped = true;
  await Promise.all(callers);
}

const store = await (system === "etcd" ? connectToEtcd() : connectToViewstamp());
const keys = Array.from({ length: KEY_COUNT }, (_, index) => `key/${index}`);
const values = keys.map(() => randomBytes(Number(valueBytes)));
for (const [index, key] of keys.entries()) await store.put(key, values[index]);
await measureRate("put", (index) => store.put(keys[index], values[index]));
await measureRate("get", async (index) => {
  if (!values[index].equals(await store.get(keys[index]))) throw new Error(`key=${keys[index]} has a wrong value`);
});
process.exit();
