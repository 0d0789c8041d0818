import assert from "node:assert/strict";
import { test } from "node:test";
import { ByteWindow } from "../dist/core/byte-window.js";

test("the byte window follows the rate of results", () => {
  const window = new ByteWindow();
  let now = 0;
  for (const [bytesPerMs, expectedLimit] of [
    [100_000, 5_000_000],
    [1_000_000, 8 << 20],
    [1000, 1 << 20],
    [60_000, 3_000_000],
  ]) {
    for (let count = 0; count < 200; count++) window.recordResult(++now, bytesPerMs);
    assert.equal(window.getLimit(now), expectedLimit);
  }
  assert.equal(window.getLimit(now + 1000), 1 << 20);
});
