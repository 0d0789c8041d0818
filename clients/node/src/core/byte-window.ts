const MIN_BYTES = 1 << 20;
const MAX_BYTES = 8 << 20;
/** How long a renewal or a ping may wait behind the bytes beyond `MIN_BYTES`. */
const TARGET_DELAY_MS = 50;

/** Limits a queue's bytes in flight to those that have recently had their results within the target delay. */
export class ByteWindow {
  #intervalStart = -Infinity;
  /** The bytes of the results since `#intervalStart`. */
  #resultBytes = 0;
  #limit = MIN_BYTES;

  getLimit(now: number): number {
    return now - this.#intervalStart > 2 * TARGET_DELAY_MS ? MIN_BYTES : this.#limit;
  }

  recordResult(now: number, requestBytes: number): void {
    this.#resultBytes += requestBytes;
    const elapsedMs = now - this.#intervalStart;
    if (elapsedMs < TARGET_DELAY_MS) return;
    this.#limit = Math.min(Math.max((this.#resultBytes * TARGET_DELAY_MS) / elapsedMs, MIN_BYTES), MAX_BYTES);
    this.#intervalStart = now;
    this.#resultBytes = 0;
  }
}
