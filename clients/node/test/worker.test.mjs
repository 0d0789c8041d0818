import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { connect, FencedError, InvalidArgumentError, UnavailableError } from "viewstamp";
import { Latch } from "../dist/waiting.js";
import { createName, openNamespace, waitUntil, withCluster } from "./support.mjs";

test("a worker rejoins after the end of its session, and hands over at its signal", withCluster, async (context) => {
  const namespace = openNamespace(context);
  const shardSet = createName();
  const controller = new AbortController();
  const grants = [];
  const lastWrites = [];
  async function serve(shard) {
    grants.push(shard);
    await shard.waitUntilLost();
    lastWrites.push(await shard.namespace.put(shardSet, "").catch((error) => error));
  }
  const result = namespace.runWorker(shardSet, 1, "a", { serve, ttlMs: 5000, signal: controller.signal });

  await waitUntil(() => grants.length === 1);
  await namespace.revokeSession((await namespace.getLeader(grants[0].election)).sessionId);
  await waitUntil(() => grants.length === 2);
  assert.ok(lastWrites[0] instanceof FencedError);
  assert.ok(grants[1].token > grants[0].token);
  assert.equal(grants[0].isOwner(), false);

  controller.abort();
  await result;
  assert.equal(typeof lastWrites[1], "bigint");
  assert.equal(await namespace.getLeader(grants[1].election), undefined);
});

test("an early end of serve gives the shard up", withCluster, async (context) => {
  const controller = new AbortController();
  const grants = [];
  const options = { serve: async (shard) => grants.push(shard), signal: controller.signal };
  const result = openNamespace(context).runWorker(createName(), 1, "a", options);
  await waitUntil(() => grants.length >= 2);
  assert.equal(grants[0].getLossReason(), "resigned");
  controller.abort();
  await result;
});

test("a worker ends at a bad argument, and at a failure of its first join", async (context) => {
  const server = createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  await once(server, "listening");
  const client = connect({ endpoints: `127.0.0.1:${server.address().port}`, timeoutMs: 100, agentSocket: false });
  context.after(() => client.close().finally(() => server.close()));
  const namespace = client.getNamespace("default");
  await assert.rejects(namespace.runWorker("s", 1, "a", {}), InvalidArgumentError);
  await assert.rejects(namespace.runWorker("s", 1, "a", { async serve() {} }), UnavailableError);
});

test("a grant skips a preparation that waits for its start", withCluster, async (context) => {
  const shardSet = createName();
  const join = (session, name, listener, options) => session.joinShardSet(shardSet, 1, name, listener, options);
  const owner = await join(await openNamespace(context).openSession(60_000), "a", {}, { leaveTimeoutMs: 600_000 });
  await waitUntil(() => owner.isOwner(0));
  const session = await openNamespace(context).openSession(60_000);
  const { scheduler } = session.lease.client;
  const requestStart = scheduler.requestStart.bind(scheduler);
  const starts = context.mock.method(scheduler, "requestStart", (kind) =>
    kind === "preparation" ? new Latch() : requestStart(kind),
  );
  const events = [];
  const listener = { onPrepare: () => events.push("prepare"), onAcquired: () => events.push("acquired") };
  await join(session, "b", listener, { preparationTimeoutMs: 600_000, leaveTimeoutMs: 0 });
  const left = owner.leave();
  await waitUntil(() => starts.mock.callCount() > 0);

  await Promise.all([owner.leave({ failed: true }), left]);

  await waitUntil(() => events.length > 0);
  assert.deepEqual(events, ["acquired"]);
});
