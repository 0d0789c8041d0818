import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { GrantLostError, InvalidArgumentError, UnavailableError } from "viewstamp";
import { leaseClock } from "../dist/clock.js";
import { Leadership } from "../dist/leadership.js";
import { ValidityPeriod } from "../dist/lease.js";
import { blockEventLoop, createName, openNamespace, waitUntil, withCluster } from "./support.mjs";

test("each check of a grant reads the clock by itself", () => {
  const checks = [
    (grant) => assert.equal(grant.isLeader(), false),
    (grant) => assert.equal(grant.getLossReason(), "deadline_passed"),
    (_, signal) => assert.equal(signal.aborted, true),
    (_, signal) => assert.equal(signal.reason.lossReason, "deadline_passed"),
    (_, signal) => assert.throws(() => signal.throwIfAborted(), GrantLostError),
  ];
  for (const check of checks) {
    const period = new ValidityPeriod(Infinity);
    const grant = new Leadership({ period }, "e", 1n, () => {});
    const { signal } = grant;
    const derivedSignal = AbortSignal.any([signal]);
    assert.equal(signal.aborted, false);
    period.deadline = 0;
    check(grant, signal);
    assert.equal(derivedSignal.aborted, true);
    period.deadline = Infinity;
    assert.equal(grant.isLeader(), false);
  }
});

test("a blocked event loop loses its shards", withCluster, async (context) => {
  const session = await openNamespace(context).openSession(5000);
  const releases = [];
  const listener = { onReleased: (shard, _, reason) => releases.push([shard, reason]) };
  const shards = await session.joinShardSet(createName(), 1, "a", listener);
  await waitUntil(() => shards.isOwner(0));
  blockEventLoop(4600);
  assert.equal(shards.isOwner(0), false);
  await waitUntil(() => releases.length > 0);
  assert.deepEqual(releases, [[0, "deadline_passed"]]);
});

test("a renewal after a long stall waits for its response before the next stall", withCluster, async (context) => {
  const { lease } = await openNamespace(context).openSession(60_000);
  const readMs = leaseClock.readMs.bind(leaseClock);
  context.mock.method(leaseClock, "readMs", () => readMs() + 25_000);
  const wait = context.mock.method(Atomics, "wait");
  const { deadline } = lease.period;
  await waitUntil(() => lease.period.deadline > deadline + 20_000);
  assert.equal(wait.mock.callCount(), 1);
});

test("a campaign's timeout withdraws the candidacy", withCluster, async (context) => {
  const namespace = openNamespace(context);
  const election = createName();
  const [first, second, third] = await Promise.all([0, 1, 2].map(() => namespace.openSession(30_000)));
  const leadership = await first.campaign(election);
  await assert.rejects(second.campaign(election, "", { timeoutMs: 50 }), UnavailableError);
  const campaign = third.campaign(election);
  await leadership.resign();
  assert.ok((await campaign).token > leadership.token);
});

test("a shard moves after an onAcquired that works until its loss", withCluster, async (context) => {
  const namespace = openNamespace(context);
  const shardSet = createName();
  const events = [];
  const join = async (name) => {
    const listener = {
      async onAcquired(_, grant) {
        events.push(`${name} starts`);
        await once(grant.signal, "abort");
        await namespace.withFence(grant).put(shardSet, name);
        events.push(`${name} stops`);
      },
    };
    return (await namespace.openSession(30_000)).joinShardSet(shardSet, 1, name, listener);
  };
  const first = await join("a");
  await waitUntil(() => first.isOwner(0));
  const second = await join("b");
  await first.leave();
  await waitUntil(() => second.isOwner(0));
  assert.deepEqual(events, ["a starts", "a stops", "b starts"]);
});

test("a session joins a set again after its leave", withCluster, async (context) => {
  const session = await openNamespace(context).openSession(30_000);
  const shardSet = createName();
  await assert.rejects(session.joinShardSet(shardSet, 1, "a", { onRelease() {} }), InvalidArgumentError);
  const first = await session.joinShardSet(shardSet, 1, "a", {});
  await waitUntil(() => first.isOwner(0));
  const { token } = first.getOwnership(0);
  const [, second] = await Promise.all([first.leave({ failed: true }), session.joinShardSet(shardSet, 1, "a", {})]);
  await waitUntil(() => second.isOwner(0));
  assert.ok(second.getOwnership(0).token > token);
});

test("a session drops a membership that has left", withCluster, async (context) => {
  setFlagsFromString("--expose-gc");
  const collectGarbage = runInNewContext("gc");
  const session = await openNamespace(context).openSession(30_000);
  const reference = await session.joinShardSet(createName(), 1, "a", {}).then(async (shards) => {
    await shards.leave();
    return new WeakRef(shards);
  });
  await waitUntil(() => {
    collectGarbage();
    return reference.deref() === undefined;
  });
});

const expectedFailure = { ...withCluster, todo: "the renewal between the two callbacks waits for the second" };
test("a timer and an immediate that block for 0.3 of the TTL each cost no grant", expectedFailure, async (context) => {
  const session = await openNamespace(context).openSession(60_000);
  const leadership = await session.campaign(createName());
  const readMs = leaseClock.readMs.bind(leaseClock);
  let blockedMs = 0;
  context.mock.method(leaseClock, "readMs", () => readMs() + blockedMs);
  await new Promise((resolve) =>
    setTimeout(() => {
      // The timer starts just before a renewal is due.
      blockedMs = session.lease.period.deadline - readMs() - 35_000 + 18_000;
      setImmediate(() => {
        blockedMs += 18_000;
        resolve();
      });
    }),
  );
  assert.equal(leadership.isLeader(), true);
});
