import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { KeyRange } from "viewstamp";
import { blockEventLoop, createName, openNamespace, waitUntil, withCluster } from "./support.mjs";

/** Returns a function that exceeds a time slice, and the number of its calls in each iteration of the event loop. */
function createSlowFunction(context) {
  const callCounts = new Map();
  let iterationIndex = 0;
  let immediate = setImmediate(function countIteration() {
    iterationIndex++;
    immediate = setImmediate(countIteration);
  });
  context.after(() => clearImmediate(immediate));
  const runSlowly = () => {
    blockEventLoop(6);
    callCounts.set(iterationIndex, (callCounts.get(iterationIndex) ?? 0) + 1);
  };
  return [runSlowly, callCounts];
}

test("the event loop runs between callbacks, whose wait is no release timeout", withCluster, async (context) => {
  const [runSlowly, callCounts] = createSlowFunction(context);
  const reasons = [];
  const listener = {
    onAcquired: runSlowly,
    onReleased(_shard, _grant, reason) {
      runSlowly();
      reasons.push(reason);
    },
  };
  const session = await openNamespace(context).openSession(60_000);
  const shards = await session.joinShardSet(createName(), 50, "a", listener, { releaseTimeoutMs: 100 });
  await waitUntil(() => shards.getOwnedShards().length === 50);
  await shards.leave();
  assert.deepEqual(reasons, Array(50).fill("resigned"));
  assert.ok(Math.max(...callCounts.values()) <= 2);
});

test("the event loop runs between the events of a backlog", withCluster, async (context) => {
  const namespace = openNamespace(context);
  const key = createName();
  const revisions = await Promise.all(Array.from({ length: 50 }, () => namespace.put(key, "")));
  const [runSlowly, callCounts] = createSlowFunction(context);
  for await (const { entry } of await namespace.watch(KeyRange.prefix(key), revisions[0])) {
    assert.equal(entry.modRevision, revisions.shift());
    runSlowly();
    if (revisions.length === 0) break;
  }
  assert.ok(Math.max(...callCounts.values()) <= 3);
});

test("a release overtakes the waiting acquisitions", withCluster, async (context) => {
  const session = await openNamespace(context).openSession(60_000);
  const events = [];
  const first = await session.joinShardSet(createName(), 1, "a", { onReleased: () => events.push("released") });
  await waitUntil(() => first.isOwner(0));
  const onAcquired = () => {
    if (events.push("acquired") === 1) first.startLeave();
  };
  await session.joinShardSet(createName(), 50, "a", { onAcquired });
  await waitUntil(() => events.length === 51);
  assert.equal(events.indexOf("released"), 1);
});

test("the end of the session starts all waiting releases at once", withCluster, async (context) => {
  const session = await openNamespace(context).openSession(60_000);
  const [runSlowly, callCounts] = createSlowFunction(context);
  const onReleased = () => {
    runSlowly();
    session.lease.end("it was revoked");
  };
  const shards = await session.joinShardSet(createName(), 20, "a", { onReleased });
  await waitUntil(() => shards.getOwnedShards().length === 20);
  await shards.leave().catch(() => {});
  assert.deepEqual([...callCounts.values()], [20]);
});

test("a failed leave ends an earlier leave's wait for successors", withCluster, async (context) => {
  const namespace = openNamespace(context);
  const shardSet = createName();
  let isPreparing = false;
  const onPrepare = (_, signal) => {
    isPreparing = true;
    return once(signal, "abort");
  };
  const join = async (name) =>
    (await namespace.openSession(60_000)).joinShardSet(shardSet, 1, name, { onPrepare }, { leaveTimeoutMs: 60_000 });
  const first = await join("a");
  await waitUntil(() => first.isOwner(0));
  const second = await join("b");
  const leaves = [first.leave()];
  await waitUntil(() => isPreparing);
  assert.equal(first.isOwner(0), true);
  leaves.push(first.leave({ failed: true }));
  assert.equal(first.isOwner(0), false);
  await Promise.all([...leaves, second.leave({ failed: true })]);
});
