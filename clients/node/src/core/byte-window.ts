const MIN_BYTES = 1 << 20;
const MAX_BYTES = 8 << 20;
/** How long a call or a ping may wait behind the bytes beyond `MIN_BYTES`. */
const TARGET_DELAY_MS = 50;
/** After this time without a result, the sizes of earlier responses predict nothing. */
const ESTIMATE_LIFETIME_MS = 1000;

/**
 * Limits a queue's bytes in flight to those that have recently had their results within the target delay. It counts
 * requests and their expected responses.
 */
export class ByteWindow {
  readonly #firstResponseBytes: number;
  #responseBytes = 0;
  #intervalStart = -Infinity;
  /** The bytes of the results since `#intervalStart`. */
  #resultBytes = 0;
  #limit = MIN_BYTES;

  /** `firstResponseBytes` is what a call is expected to return while no recent response tells more. */
  constructor(firstResponseBytes = 0) {
    this.#firstResponseBytes = firstResponseBytes;
  }

  estimateResponseBytes(now: number): number {
    const isOutdated = now - this.#intervalStart > ESTIMATE_LIFETIME_MS;
    return isOutdated ? Math.max(this.#responseBytes, this.#firstResponseBytes) : this.#responseBytes;
  }

  getLimit(now: number): number {
    return now - this.#intervalStart > 2 * TARGET_DELAY_MS ? MIN_BYTES : this.#limit;
  }

  recordResult(now: number, requestBytes: number, responseBytes = 0): void {
    this.#responseBytes = (3 * this.estimateResponseBytes(now) + responseBytes) / 4;
    this.#resultBytes += requestBytes + responseBytes;
    const elapsedMs = now - this.#intervalStart;
    if (elapsedMs < TARGET_DELAY_MS) return;
    this.#limit = Math.min(Math.max((this.#resultBytes * TARGET_DELAY_MS) / elapsedMs, MIN_BYTES), MAX_BYTES);
    this.#intervalStart = now;
    this.#resultBytes = 0;
  }
}
