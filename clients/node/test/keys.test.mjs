import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { KeyRange, UnavailableError } from "viewstamp";
import { createName, openNamespace, withCluster } from "./support.mjs";

test("a prefix that ends with 0xFF selects its keys only", withCluster, async (context) => {
  const namespace = openNamespace(context);
  const name = createName();
  const createKey = (...bytes) => Buffer.concat([Buffer.from(name), Buffer.from(bytes)]);
  const keys = [createKey(1, 0xfe), createKey(1, 0xff), createKey(1, 0xff, 0xff), createKey(2)];
  await Promise.all(keys.map((key) => namespace.put(key, "")));
  const listKeys = async (range) => (await namespace.list(range)).entries.map((entry) => entry.keyBytes);
  assert.deepEqual(await listKeys(KeyRange.prefix(keys[1])), keys.slice(1, 3));
  assert.deepEqual(await listKeys(KeyRange.between(keys[0], keys[2])), keys.slice(0, 2));
  assert.deepEqual(await listKeys(KeyRange.between(keys[0], "")), []);
  assert.equal((await namespace.delete(name)).deletedCount, 0);
});

test(
  "calls share one listener of a signal, and an abort before the send applies nothing",
  withCluster,
  async (context) => {
    const namespace = openNamespace(context);
    const key = createName();
    const controller = new AbortController();
    const { signal } = controller;
    const writes = Array.from({ length: 100 }, (_, index) => namespace.put(key, `${index}`, { signal }));
    assert.equal(getEventListeners(signal, "abort").length, 1);
    await Promise.all(writes);
    assert.equal(getEventListeners(signal, "abort").length, 0);

    const abortedWrite = namespace.put(key, "aborted", { signal });
    controller.abort("test");
    await assert.rejects(abortedWrite, (error) => error instanceof UnavailableError && error.cause === "test");
    await namespace.put(`${key}/later`, "");
    assert.equal((await namespace.get(key)).value.toString(), "99");
  },
);

test("a watch whose reader is 12 MiB behind delivers each event once", withCluster, async (context) => {
  const namespace = openNamespace(context);
  const key = createName();
  const watch = await namespace.watch(KeyRange.key(key));
  const revisions = [];
  for (let index = 0; index < 48; index++) revisions.push(await namespace.put(key, Buffer.alloc(256 << 10)));
  revisions.push((await namespace.delete(key)).revision);
  const seenRevisions = [];
  for await (const { deleted, entry } of watch) {
    seenRevisions.push(entry.modRevision);
    if (deleted) break;
  }
  assert.deepEqual(seenRevisions, revisions);
  assert.equal((await watch.next()).done, true);
});
