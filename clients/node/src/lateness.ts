/** A worker whose renewals have been acknowledged late for this long gives its shards to other workers. */
const MAX_LATE_MS = 15_000;

/** Lasts from a passed deadline until an acknowledgement leaves over a third of the TTL. */
export class Lateness {
  isLate = false;
  #lateMs = 0;
  #lastTime = 0;

  isExcessive(): boolean {
    return this.#lateMs >= MAX_LATE_MS;
  }

  /** Call this while the session is late, with its new deadline. */
  recordAcknowledgement(now: number, deadline: number, ttlMs: number): void {
    const wasLate = this.isLate;
    this.isLate = deadline - now <= ttlMs / 3;
    // An outage, in which no other worker could get the shards, adds at most one TTL.
    this.#lateMs = wasLate && this.isLate ? this.#lateMs + Math.min(now - this.#lastTime, ttlMs) : 0;
    this.#lastTime = now;
  }
}
