import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "viewstamp";

export const endpoints = process.env.VIEWSTAMP_TEST_ENDPOINTS;
/** The options of a test that needs a cluster. */
export const withCluster = { skip: !endpoints && "VIEWSTAMP_TEST_ENDPOINTS is not set", timeout: 180_000 };

/** Returns the namespace "default" of a new client, which is closed after the test. */
export function openNamespace(context) {
  const client = connect({ endpoints, timeoutMs: 60_000, agentSocket: false, logger: { warn() {} } });
  context.after(() => client.close());
  return client.getNamespace("default");
}

export function createName() {
  return `node-${randomUUID()}`;
}

export async function waitUntil(condition) {
  for (const deadline = performance.now() + 60_000; !(await condition()); await sleep(10)) {
    assert.ok(performance.now() < deadline, `timed out waiting for ${condition}`);
  }
}

export function blockEventLoop(durationMs) {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, durationMs);
}
