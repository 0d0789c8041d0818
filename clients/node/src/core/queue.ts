import { ByteWindow } from "./byte-window.js";
import type { Call } from "./call.js";
import { OverloadControl } from "./overload.js";

// The time that a member which answers pings gets for a call follows recent long waits, within these limits.
const MIN_STALL_TIMEOUT_MS = 500;
const MAX_STALL_TIMEOUT_MS = 30_000;
const STALL_MEMORY_MS = 30_000;
// A backlog sheds a call that has fewer round trips left, in the last part of its timeout.
const MIN_REMAINING_ROUND_TRIPS = 4;
const SHED_TIMEOUT_FRACTION = 0.25;

/** A linked list of the unfinished calls of one kind, in the order of their start. It limits how many are in flight. */
export class CallQueue {
  first: Call | undefined;
  inFlightCount = 0;
  /** Of requests. */
  inFlightBytes = 0;
  #last: Call | undefined;
  #callCount = 0;
  /** That of the latest result. */
  #roundTripMs = 0;
  /** All calls before this one are in flight. */
  #cursor: Call | undefined;
  readonly #byteWindow: ByteWindow;
  readonly #overload = new OverloadControl();
  /**
   * Since when the current member has owed this queue a response. The wait continues across abandoned calls, so that
   * short timeouts do not hide a stall, but it excludes the time without an attempt in flight.
   */
  #waitingSince = Infinity;
  #idleSince = 0;
  #stallTimeoutMs = 0;
  #stallExpiry = 0;

  constructor(firstResponseBytes = 0) {
    this.#byteWindow = new ByteWindow(firstResponseBytes);
  }

  addCall(call: Call): void {
    this.#callCount++;
    call.previous = this.#last;
    call.isQueued = true;
    if (this.#last) this.#last.next = call;
    this.first ??= call;
    this.#cursor ??= call;
    this.#last = call;
  }

  removeCall(call: Call): void {
    const { previous, next } = call;
    this.#callCount--;
    if (this.#cursor === call) this.#cursor = next;
    if (previous) previous.next = next;
    else this.first = next;
    if (next) next.previous = previous;
    else this.#last = previous;
    call.previous = call.next = undefined;
    call.isQueued = false;
  }

  listCalls(): Call[] {
    const calls = [];
    for (let call = this.first; call; call = call.next) calls.push(call);
    return calls;
  }

  /** Must follow the end of an attempt whose call stays in the queue. */
  rewind(): void {
    this.#cursor = this.first;
  }

  /** Returns the first call without an attempt, if it may be sent now. The caller must send or fail it. */
  takeSendable(now: number): Call | undefined {
    const bytes = this.inFlightBytes + this.inFlightCount * this.#byteWindow.estimateResponseBytes(now);
    if (!this.#overload.allowsAttempt(now, this.inFlightCount) || bytes >= this.#byteWindow.getLimit(now))
      return undefined;
    while (this.#cursor?.node) this.#cursor = this.#cursor.next;
    return this.#cursor;
  }

  /** A backlog that outlasts the timeout would send every call too late for its response. */
  shouldShed(call: Call, now: number): boolean {
    const remainingMs = call.deadline - now;
    return (
      remainingMs < MIN_REMAINING_ROUND_TRIPS * this.#roundTripMs &&
      remainingMs < SHED_TIMEOUT_FRACTION * (call.deadline - call.startTime) &&
      this.#callCount > 3 * (this.inFlightCount + 1) &&
      // A numbered write other than the first would leave a gap.
      (call.requestNumber === 0 || call === this.first)
    );
  }

  recordAttemptStart(call: Call, now: number): void {
    if (this.inFlightCount++ === 0) this.#waitingSince += Math.max(0, now - this.#idleSince);
    this.inFlightBytes += call.body.length;
    this.#waitingSince = Math.min(this.#waitingSince, now);
  }

  recordAttemptEnd(call: Call, now: number): void {
    this.#idleSince = now;
    this.inFlightCount--;
    this.inFlightBytes -= call.body.length;
  }

  getWait(now: number): number {
    return this.inFlightCount === 0 ? 0 : now - this.#waitingSince;
  }

  /**
   * Whether the current member has answered no call of this queue for too long. The time before `progressTime`, in which
   * the calls were behind a transfer, is excluded.
   */
  isStalled(now: number, progressTime: number): boolean {
    return Math.min(this.getWait(now), now - progressTime) > this.#getStallTimeout(now);
  }

  /** Ends the wait at a response or a move. After a long wait, the next may be longer. */
  restartWait(now: number): void {
    const timeoutMs = this.#getStallTimeout(now);
    // A pause of this process at most doubles the timeout.
    const waitMs = Math.min(now - this.#waitingSince, timeoutMs, MAX_STALL_TIMEOUT_MS / 2);
    if (waitMs > MIN_STALL_TIMEOUT_MS / 2) {
      this.#stallTimeoutMs = Math.max(2 * waitMs, timeoutMs / 2);
      this.#stallExpiry = now + STALL_MEMORY_MS;
    }
    this.#waitingSince = this.inFlightCount > 0 ? now : Infinity;
  }

  recordResult(call: Call, responseBytes: number, now: number): void {
    this.#byteWindow.recordResult(now, call.body.length, responseBytes);
    this.#overload.recordResult(now);
    this.#roundTripMs = now - call.sendTime;
  }

  /** Follows the end of the refused attempt of `call`. */
  recordOverload(call: Call, now: number, delayMs: number): void {
    this.#overload.recordRefusal(now, call.sendTime, delayMs, this.inFlightCount + 1);
  }

  #getStallTimeout(now: number): number {
    return now < this.#stallExpiry ? this.#stallTimeoutMs : MIN_STALL_TIMEOUT_MS;
  }
}
