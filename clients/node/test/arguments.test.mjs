import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { connect, getShardIndex, InvalidArgumentError, KeyRange, Operation, UnavailableError } from "viewstamp";

const endpoints = "127.0.0.1:7401";

function assertInvalid(action, pattern) {
  return assert.rejects(
    async () => action(),
    (error) => error instanceof InvalidArgumentError && pattern.test(error.message),
  );
}

test("getShardIndex matches the shared vectors", () => {
  const text = readFileSync(new URL("../../../protocol/shard-index-vectors.csv", import.meta.url), "utf8");
  const rows = text.split("\n").filter((line) => line && !line.startsWith("#"));
  assert.ok(rows.length > 10);
  for (const [key, shardCount, index] of rows.map((row) => row.split(","))) {
    assert.equal(getShardIndex(Buffer.from(key, "hex"), Number(shardCount)), Number(index));
  }
  assert.equal(getShardIndex("größe", 4000), getShardIndex(Buffer.from("größe"), 4000));
});

test("connect names an invalid option", async () => {
  await assertInvalid(() => connect({ endpoints: "http://127.0.0.1:7401" }), /endpoint='http:/);
  await assertInvalid(() => connect({ endpoints: [] }), /endpoint=''/);
  await assertInvalid(() => connect(endpoints), /an object of options/);
  await assertInvalid(() => connect({ endpoint: endpoints }), /unknown property "endpoint"/);
  await assertInvalid(() => connect({ endpoints, timeoutMs: 0 }), /timeoutMs=0/);
  await assertInvalid(() => connect({ endpoints, accessToken: "secret" }), /^accessToken needs tls/);
  await assertInvalid(() => connect({ endpoints, tls: { caFile: "absent.pem" } }), /caFile=absent.pem/);
  await assertInvalid(() => connect({ endpoints, tls: { caFile: "/dev/null" } }), /contains no PEM certificate/);
});

test("calls name an invalid argument without contacting the cluster", async () => {
  const client = connect({ endpoints });
  await client.close();
  const namespace = client.getNamespace("default");
  await assert.rejects(namespace.put("k", "v"), UnavailableError);
  await assertInvalid(() => namespace.put("k", 7), /value=7/);
  await assertInvalid(() => namespace.put("\ud800", "v"), /well-formed/);
  await assertInvalid(() => namespace.put("k", "v", { fence: {} }), /unknown property "fence"/);
  await assertInvalid(() => namespace.put("k", "v", new AbortController().signal), /an object of options/);
  await assertInvalid(() => namespace.compareAndSet("k", "v", 3), /expectedRevision=3 is not a bigint/);
  await assertInvalid(() => namespace.withFence(undefined), /token=undefined/);
  await assertInvalid(() => namespace.list("prefix/"), /KeyRange/);
  await assertInvalid(() => namespace.commit({ if: [], onSuccess: [Operation.delete(KeyRange.prefix(""))] }), /"if"/);
  await assertInvalid(() => namespace.commit({ conditions: [true] }), /an array of Condition/);
  await assertInvalid(() => Operation.increment("k", 2n ** 63n), /delta=/);
  await assertInvalid(() => getShardIndex("k", 0), /shardCount=0/);
});
