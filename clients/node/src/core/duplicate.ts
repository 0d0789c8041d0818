import type { Response } from "../wire/wire_pb.js";
import type { Call } from "./call.js";
import type { Node } from "./node.js";
import type { Group } from "./router.js";

/** Gives the part of its timeout after which a renewal is late. The timeout is half of the TTL. */
const TIMEOUT_DIVISOR = 4;

/**
 * The attempt of a late renewal on a second member. The first member may be slow only for renewals, or answer too
 * slowly for the TTL but too soon for the stall timeout. Its attempt stays open.
 */
export class Duplicate {
  readonly #call: Call;
  readonly #onResult: (response: Response) => void;
  readonly #intervalMs: number;
  #dueTime: number;
  /** The node of the awaited attempt. */
  #node: Node | undefined;
  #attemptId = 0;

  constructor(call: Call, now: number, onResult: (response: Response) => void) {
    this.#call = call;
    this.#onResult = onResult;
    this.#intervalMs = (call.deadline - now) / TIMEOUT_DIVISOR;
    this.#dueTime = now + this.#intervalMs;
  }

  /** After a refusal, the next attempt is due at the same interval. */
  sendIfDue(group: Group, now: number): void {
    if (!this.#node?.isReady) this.endAttempt();
    if (this.#node || !this.#call.node || now < this.#dueTime) return;
    this.#node = group.members.selectMember(now, this.#call.node);
    if (!this.#node) return;
    this.#dueTime = now + this.#intervalMs;
    this.#attemptId = this.#node.addHandler(this);
    this.#call.writeRequest(this.#node, this.#attemptId, group, now);
  }

  handleResponse(response: Response): void {
    this.endAttempt();
    if (response.body.case !== "failure") this.#onResult(response);
  }

  endAttempt(): void {
    this.#node?.forgetRequest(this.#attemptId);
    this.#node = undefined;
  }
}
