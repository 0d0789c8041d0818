// Spreads the application's code over iterations of the event loop. Thousands of short callbacks in one iteration
// would delay the renewals beyond the TTL.

import { getTime } from "./clock.js";
import { FifoQueue } from "./fifo-queue.js";
import { Latch } from "./waiting.js";

const TIME_SLICE_MS = 5;
const MAX_STARTS_PER_ITERATION = 256;

let sliceEndTime: number | undefined;
let nextSlice = Promise.resolve();

/** Starts a time slice if none runs. Returns undefined while it lasts, and then the promise of its reset. */
export function checkTimeSlice(): Promise<void> | undefined {
  const now = getTime();
  if (sliceEndTime === undefined) {
    sliceEndTime = now + TIME_SLICE_MS;
    nextSlice = new Promise((resolve) =>
      setImmediate(() => {
        sliceEndTime = undefined;
        resolve();
      }),
    );
  }
  return now < sliceEndTime ? undefined : nextSlice;
}

/**
 * Starts the shard callbacks of one client in time slices: releases first, and preparations last. A discard counts as
 * an acquisition, which may wait for it.
 */
export class CallbackScheduler {
  readonly #queues = {
    release: new FifoQueue<Latch>(),
    acquisition: new FifoQueue<Latch>(),
    preparation: new FifoQueue<Latch>(),
  };
  #scheduledCount = 0;
  #sliceEndTime: number | undefined;

  /** Returns the latch at which a callback may start. The caller may set it earlier. */
  requestStart(kind: "release" | "acquisition" | "preparation"): Latch {
    const start = new Latch();
    this.#queues[kind].push(start);
    if (this.#scheduledCount === 0) this.#scheduleSlice();
    return start;
  }

  /** Starts all waiting releases at once, because their shards can have other owners. */
  expediteReleases(): void {
    while (this.#queues.release.size > 0) this.#queues.release.shift()?.set();
  }

  /** One immediate starts one callback, so the microtasks of that callback count towards the slice. */
  #scheduleSlice(): void {
    this.#sliceEndTime = undefined;
    this.#scheduledCount = MAX_STARTS_PER_ITERATION;
    for (let index = 0; index < MAX_STARTS_PER_ITERATION; index++) setImmediate(() => this.#startCallback());
  }

  #startCallback(): void {
    const queue = Object.values(this.#queues).find(({ size }) => size > 0);
    this.#sliceEndTime ??= getTime() + TIME_SLICE_MS;
    if (getTime() < this.#sliceEndTime) queue?.shift()?.set();
    if (--this.#scheduledCount === 0 && queue) this.#scheduleSlice();
  }
}
