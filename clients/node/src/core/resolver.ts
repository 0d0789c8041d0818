import { computeBackoff } from "../waiting.js";
import { FailureCode } from "../wire/failure_pb.js";
import type { Response } from "../wire/wire_pb.js";
import { isTemporary } from "./codes.js";
import type { Node } from "./node.js";
import type { Router } from "./router.js";

/** A node answers from gossip, which may not have a new namespace yet, so NAMESPACE_NOT_FOUND must repeat. */
const REQUIRED_DENIAL_COUNT = 4;

/** Asks one node after another for a route, without waiting long for any, until `close`. */
export class Resolver {
  readonly #router: Router;
  readonly #nodes: Node[];
  readonly #requestIds = new Map<Node, number>();
  #lastRefusal = "";
  #attemptCount = 0;
  #denialCount = 0;
  #nextAttemptTime = 0;

  constructor(router: Router, nodes: Node[], now: number) {
    this.#router = router;
    this.#nodes = [...new Set([...nodes.filter((node) => node.isResponsive(now)), ...nodes])];
  }

  poll(now: number): void {
    const node = this.#nodes[this.#attemptCount % this.#nodes.length];
    if (!node || now < this.#nextAttemptTime) return;
    this.#nextAttemptTime = now + computeBackoff(Math.floor(this.#attemptCount++ / this.#nodes.length), 100, 1000);
    node.connect(now);
    this.#sendRequest(node);
  }

  onNodeChanged(changed: Node): void {
    if (!this.#nodes.includes(changed)) return;
    this.#requestIds.delete(changed);
    this.#sendRequest(changed);
    if (!changed.isReady && this.#attemptCount < this.#nodes.length) this.#nextAttemptTime = 0;
    // A rejected handshake ends the calls only if no node is reachable.
    const problems = this.#nodes.flatMap((node) => node.problem ?? []);
    const rejection = problems.find(({ code }) => !isTemporary(code));
    if (rejection && problems.length === this.#nodes.length) this.#router.onResolveFailure(rejection);
  }

  describeProblem(): string {
    const problems = this.#nodes.slice(0, 3).map((node) => node.describeProblem());
    return this.#lastRefusal || problems.join("; ");
  }

  close(): void {
    for (const [node, id] of this.#requestIds) node.forgetRequest(id);
  }

  #sendRequest(node: Node): void {
    if (!node.isReady || this.#requestIds.has(node)) return;
    const value = { namespace: this.#router.namespace, retiredGroupId: this.#router.retiredGroupId };
    const id = node.sendRequest({ case: "resolve", value }, (response) => this.#handleResponse(node, response));
    this.#requestIds.set(node, id);
  }

  #handleResponse(node: Node, { body }: Response): void {
    const router = this.#router;
    this.#requestIds.delete(node);
    if (body.case === "route" && body.value.groupId > router.retiredGroupId) {
      router.offerRoute(body.value);
    } else if (body.case === "failure" && isTemporary(body.value.code)) {
      this.#lastRefusal = `node ${node.address}: ${body.value.message}`;
    } else if (body.case === "failure" && body.value.code !== FailureCode.NAMESPACE_NOT_FOUND) {
      router.onResolveFailure(body.value);
    } else {
      this.#lastRefusal = `namespace "${router.namespace}" does not exist`;
      if (++this.#denialCount >= REQUIRED_DENIAL_COUNT) {
        router.onResolveFailure({ code: FailureCode.NAMESPACE_NOT_FOUND, message: this.#lastRefusal });
      }
    }
  }
}
