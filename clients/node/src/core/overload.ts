import { computeBackoff } from "../waiting.js";

const FIRST_WINDOW = 128;
const MAX_WINDOW = 1024;
const FIRST_BACKOFF_MS = 5;
const MAX_BACKOFF_MS = 500;
const MAX_BACKOFF_LEVEL = 7;
// Each of these halves the backoff. So a lasting overload refuses one attempt in nine.
const RESULTS_PER_LEVEL = 8;
const MS_PER_LEVEL = 2000;
// For this time after a refusal, a result adds only this part of a call to the window.
const SLOW_GROWTH_MS = 2000;
const SLOW_GROWTH = 1 / 16;

/** The reaction of a queue to refusals: a pause, and fewer calls in flight. */
export class OverloadControl {
  #window = FIRST_WINDOW;
  #pauseStartTime = -Infinity;
  #pausedUntil = 0;
  #backoffLevel = 0;

  allowsAttempt(now: number, inFlightCount: number): boolean {
    return now >= this.#pausedUntil && inFlightCount + 1 <= this.#window;
  }

  recordResult(now: number): void {
    this.#backoffLevel = Math.max(0, this.#backoffLevel - 1 / RESULTS_PER_LEVEL);
    this.#window = Math.min(MAX_WINDOW, this.#window + (now - this.#pauseStartTime < SLOW_GROWTH_MS ? SLOW_GROWTH : 1));
  }

  /** Ignores attempts from before the last pause. A node draws each delay at random, to spread its clients. */
  recordRefusal(now: number, sendTime: number, delayMs: number, inFlightCount: number): void {
    if (sendTime > this.#pauseStartTime) {
      const level = Math.max(0, this.#backoffLevel - Math.floor(Math.max(0, now - this.#pausedUntil) / MS_PER_LEVEL));
      this.#pausedUntil = now + delayMs + computeBackoff(Math.floor(level), FIRST_BACKOFF_MS, MAX_BACKOFF_MS);
      this.#pauseStartTime = now;
      this.#backoffLevel = Math.min(level + 1, MAX_BACKOFF_LEVEL);
      this.#window = Math.max(1, Math.min(this.#window, inFlightCount) / 2);
    }
  }
}
