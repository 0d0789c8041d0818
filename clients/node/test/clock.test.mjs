import assert from "node:assert/strict";
import { test } from "node:test";
import { LeaseClock } from "../dist/clock.js";

function createClock(hasBootClock) {
  const times = { monotonic: 100, wall: 1_700_000_000_000, boot: 5000 };
  const clock = new LeaseClock({
    readMonotonicMs: () => times.monotonic,
    readWallMs: () => times.wall,
    readBootMs: hasBootClock ? () => times.boot : undefined,
  });
  /** Returns the time that the clock has counted. */
  return (steps) => {
    const start = clock.readMs();
    for (const [name, step] of Object.entries(steps)) times[name] += step;
    return clock.readMs() - start;
  };
}

test("with a boot clock, a suspension counts and a step of the wall clock does not", () => {
  const advance = createClock(true);
  assert.equal(advance({ monotonic: 30, wall: 30, boot: 30 }), 30);
  assert.equal(advance({ wall: 60_000, boot: 60_000 }), 60_000);
  assert.equal(advance({ wall: 9000 }), 0);
  assert.equal(advance({ wall: -20_000 }), 0);
  assert.equal(advance({ wall: -1000, boot: 7000 }), 7000);
});

test("without a boot clock, only forward steps of the wall clock count", () => {
  const advance = createClock(false);
  assert.equal(advance({ wall: 60_000 }), 60_000);
  assert.equal(advance({ wall: -20_000 }), 0);
  assert.equal(advance({ monotonic: 30, wall: 5030 }), 5030);
});
