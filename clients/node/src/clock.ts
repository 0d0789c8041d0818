import { uptime } from "node:os";
import { performance } from "node:perf_hooks";

/** Exceeds the rounding of `Date.now`. */
const MIN_GAP_MS = 5;

export interface TimeSources {
  /** Stops while the host is suspended. */
  readMonotonicMs(): number;
  readWallMs(): number;
  /** Counts suspension and ignores steps of the wall clock, but is slow and coarse. */
  readBootMs?: (() => number) | undefined;
}

/**
 * A monotonic clock that counts suspension. A suspension changes the offset between the wall clock and the monotonic
 * clock, and the boot clock then tells its length. Without a boot clock, each forward step counts as a suspension.
 */
export class LeaseClock {
  readonly #sources: TimeSources;
  readonly #firstBootOffsetMs: number;
  #wallOffsetMs: number;
  #suspendedMs = 0;

  constructor(sources: TimeSources) {
    this.#sources = sources;
    this.#firstBootOffsetMs = (sources.readBootMs?.() ?? 0) - sources.readMonotonicMs();
    this.#wallOffsetMs = sources.readWallMs() - sources.readMonotonicMs();
  }

  readMs(): number {
    const sources = this.#sources;
    const wallMs = sources.readWallMs();
    const monotonicMs = sources.readMonotonicMs();
    const gapMs = wallMs - monotonicMs - this.#wallOffsetMs;
    if (Math.abs(gapMs) >= MIN_GAP_MS) {
      this.#wallOffsetMs += gapMs;
      const suspendedMs = sources.readBootMs
        ? sources.readBootMs() - sources.readMonotonicMs() - this.#firstBootOffsetMs
        : this.#suspendedMs + gapMs;
      this.#suspendedMs = Math.max(this.#suspendedMs, suspendedMs);
    }
    return monotonicMs + this.#suspendedMs;
  }
}

/** The time for timeouts and backoffs, in milliseconds. */
export function getTime(): number {
  return performance.now();
}

/** The clock of leadership deadlines. On Linux, `uptime` is CLOCK_BOOTTIME in steps of 10 ms. */
export const leaseClock = new LeaseClock({
  readMonotonicMs: getTime,
  readWallMs: Date.now,
  readBootMs: process.platform === "linux" ? () => uptime() * 1000 : undefined,
});
