import type { Node } from "./node.js";

// A handshake counts as slow between these times after its connection was accepted.
const MIN_SLOW_AGE_MS = 150;
const MAX_SLOW_AGE_MS = 10_000;
const MIN_SLOW_NODE_COUNT = 2;
const MIN_INTERVAL_MS = 500;
const MAX_INTERVAL_MS = 8000;

/**
 * Spaces all connection attempts of a client while several nodes accept its connections and complete no handshake.
 * Those nodes are overloaded, usually by the handshakes of all other clients.
 */
export class HandshakeBackoff {
  /** Since the last completed handshake. */
  readonly #acceptTimes = new Map<Node, number>();
  #lastAcceptTime = 0;
  #jitter = 1;

  allowsAttempt(now: number): boolean {
    const ages = [...this.#acceptTimes.values()].map((time) => now - time);
    const excessCount =
      ages.filter((age) => age >= MIN_SLOW_AGE_MS && age < MAX_SLOW_AGE_MS).length - MIN_SLOW_NODE_COUNT;
    const intervalMs = Math.min(MAX_INTERVAL_MS, MIN_INTERVAL_MS * 2 ** excessCount);
    return excessCount < 0 || now - this.#lastAcceptTime >= this.#jitter * intervalMs;
  }

  recordAccept(node: Node, now: number): void {
    this.#acceptTimes.set(node, now);
    this.#lastAcceptTime = now;
    this.#jitter = (1 + Math.random()) / 2;
  }

  /** Forgets a prompt failure, as at a proxy whose node is dead. */
  recordFailure(node: Node, now: number): void {
    if (now - (this.#acceptTimes.get(node) ?? now) < MIN_SLOW_AGE_MS) this.#acceptTimes.delete(node);
  }

  recordCompletion(): void {
    this.#acceptTimes.clear();
  }
}
