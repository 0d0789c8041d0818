import { getTime } from "../clock.js";
import { setTimeoutAfterIo } from "../waiting.js";
import type { RenewSessionsResponse } from "../wire/sessions_pb.js";
import type { Response } from "../wire/wire_pb.js";
import type { Channel } from "./channel.js";
import type { Node, RequestBody } from "./node.js";
import type { Group } from "./router.js";

/** Gives the part of the TTL after which an unanswered renewal is late. */
const LATE_DIVISOR = 8;
const POLL_INTERVAL_MS = 20;
/** Applies to refusals once nothing has been acknowledged for a TTL. */
const OUTAGE_RETRY_DELAY_MS = 1000;
const MAX_OPEN_ATTEMPTS = 64;
const MAX_INT32 = 2 ** 31 - 1;

interface Renewal {
  readonly createRequest: (delayMillis: number) => RequestBody;
  readonly onResponse: (response: RenewSessionsResponse) => void;
  readonly dueTime: number;
  nextDueTime: number;
  isHedged: boolean;
}

interface Attempt {
  readonly renewal: Renewal;
  readonly node: Node;
  readonly requestId: number;
  readonly sendTime: number;
}

/**
 * Sends the renewals of one session, which bypass the queues of its channel. Only the latest renewal is sent or
 * repeated. The attempts of earlier ones stay open.
 */
export class Renewer {
  readonly #channel: Channel;
  readonly #group: Group;
  readonly #ttlMs: number;
  readonly #attempts = new Set<Attempt>();
  /** Undefined once the latest renewal is acknowledged. */
  #current: Renewal | undefined;
  /** Due times increase strictly, because they also order the renewals. */
  #lastDueTime = -Infinity;
  /** The due time of the oldest renewal that follows the last acknowledged one. */
  #unacknowledgedSince = Infinity;
  #roundTripMs = 0;
  #failureCount = 0;
  #retryTime = 0;
  #timer: NodeJS.Timeout | undefined;

  constructor(channel: Channel, group: Group, ttlMs: number) {
    this.#channel = channel;
    this.#group = group;
    this.#ttlMs = ttlMs;
    channel.renewers.add(this);
  }

  /** Sends a renewal that has been due for `delayMs`. `onResponse` gets its first acknowledgement, unless a later renewal has had one. */
  startRenewal(createRequest: Renewal["createRequest"], delayMs: number, onResponse: Renewal["onResponse"]): void {
    const previous = this.#current;
    // The clocks of `delayMs` and of `getTime` can differ by a suspension.
    const dueTime = Math.max(getTime() - delayMs, this.#lastDueTime + 1);
    this.#lastDueTime = dueTime;
    if (previous) previous.nextDueTime = dueTime;
    this.#current = {
      createRequest,
      onResponse,
      dueTime,
      nextDueTime: Infinity,
      isHedged: false,
    };
    this.#unacknowledgedSince = Math.min(this.#unacknowledgedSince, dueTime);
    this.#retryTime = 0;
    this.#poll();
  }

  close(): void {
    this.#channel.renewers.delete(this);
    this.#current = undefined;
    for (const attempt of this.#attempts) this.#endAttempt(attempt);
    clearTimeout(this.#timer);
  }

  onNodeChanged(node: Node): void {
    for (const attempt of this.#attempts) {
      if (attempt.node === node && !node.isReady) this.#failAttempt(attempt);
    }
    this.#poll();
  }

  onNewView(): void {
    this.#failureCount = this.#retryTime = 0;
    this.#poll();
  }

  #poll(): void {
    const renewal = this.#current;
    const now = getTime();
    clearTimeout(this.#timer);
    if (!renewal || this.#group.endError || !this.#channel.renewers.has(this)) return;
    let attempt = [...this.#attempts].find((candidate) => candidate.renewal === renewal);
    if (!attempt && now >= this.#retryTime) {
      this.#channel.updateMember(this.#group, now);
      const node = this.#selectNode(now);
      attempt = node && this.#sendAttempt(renewal, node, now);
    }
    const hedgeDelayMs = Math.max(this.#ttlMs / LATE_DIVISOR, 2 * this.#roundTripMs);
    const nextTime = attempt ? attempt.sendTime + hedgeDelayMs : this.#retryTime;
    if (attempt && now >= nextTime) this.#hedgeAttempt(attempt, now);
    this.#channel.resolveIfUnserved(this.#unacknowledgedSince, now);
    this.#timer = setTimeoutAfterIo(
      () => this.#poll(),
      Math.min(Math.max(nextTime - now, POLL_INTERVAL_MS), MAX_INT32),
    );
  }

  /** No hedge joins an unanswered renewal, so uniform slowness causes few. */
  #hedgeAttempt({ renewal, node }: Attempt, now: number): void {
    const { members } = this.#group;
    node.pingIfSilent(now, this.#ttlMs / LATE_DIVISOR);
    if (renewal.isHedged) return;
    const other = this.#selectNode(now, node);
    if (!other) {
      members.selectMember(now, node);
    } else if (!this.#hasOpenAttempt(other)) {
      renewal.isHedged = true;
      this.#sendAttempt(renewal, other, now);
    }
    const target = other ?? node;
    if (members.listNodes().length === 1 || target.isTransferring(now)) target.openRenewalConnection(now);
  }

  /** Any ready connection qualifies, so no retry delay or suspicion delays a renewal. */
  #selectNode(now: number, excluded?: Node): Node | undefined {
    const { members } = this.#group;
    const getRank = (node: Node): number =>
      4 * Number(members.isSuspected(node, now)) +
      2 * Number(this.#hasOpenAttempt(node)) +
      Number(node.isTransferring(now));
    return members
      .listPreferredNodes(now)
      .map((node) => node.getRenewalNode())
      .filter((node) => node.isReady && node !== excluded)
      .sort((left, right) => getRank(left) - getRank(right))[0];
  }

  #hasOpenAttempt(node: Node): boolean {
    return [...this.#attempts].some((attempt) => attempt.node === node);
  }

  #sendAttempt(renewal: Renewal, node: Node, now: number): Attempt {
    const body = renewal.createRequest(Math.min(Math.max(0, Math.floor(now - this.#unacknowledgedSince)), MAX_INT32));
    const onResponse = (response: Response): void => this.#onResponse(attempt, response);
    const requestId = node.sendRequest(body, onResponse, this.#group.id, Math.min(this.#ttlMs, MAX_INT32));
    const attempt = { renewal, node, requestId, sendTime: now };
    node.connection?.flush();
    const [oldest] = this.#attempts.add(attempt);
    if (oldest && this.#attempts.size > MAX_OPEN_ATTEMPTS) this.#endAttempt(oldest);
    return attempt;
  }

  #endAttempt(attempt: Attempt): void {
    attempt.node.forgetRequest(attempt.requestId);
    this.#attempts.delete(attempt);
  }

  #failAttempt(attempt: Attempt): void {
    this.#endAttempt(attempt);
    if (attempt.renewal !== this.#current) return;
    const now = getTime();
    if (now - this.#unacknowledgedSince > this.#ttlMs) {
      this.#retryTime = now + OUTAGE_RETRY_DELAY_MS;
    } else if (this.#failureCount > 0) {
      this.#retryTime = now + Math.min(POLL_INTERVAL_MS * 2 ** (this.#failureCount - 1), this.#ttlMs / LATE_DIVISOR);
    }
    this.#failureCount++;
  }

  #onResponse(attempt: Attempt, { body }: Response): void {
    if (body.case === "renewSessions") {
      this.#onAcknowledgement(attempt, body.value);
    } else {
      this.#failAttempt(attempt);
      if (body.case === "failure") this.#channel.recordRefusal(attempt.node, body.value);
    }
    this.#poll();
  }

  #onAcknowledgement(attempt: Attempt, response: RenewSessionsResponse): void {
    const { renewal, sendTime } = attempt;
    const now = getTime();
    this.#endAttempt(attempt);
    if (renewal.dueTime < this.#unacknowledgedSince) return;
    this.#unacknowledgedSince = renewal.nextDueTime;
    this.#roundTripMs = now - sendTime;
    this.#failureCount = 0;
    if (renewal === this.#current) this.#current = undefined;
    // A member that has dropped a renewal is preferred again after a TTL.
    for (const other of this.#attempts) {
      if (other.sendTime < sendTime - this.#ttlMs) this.#endAttempt(other);
    }
    this.#channel.recordService(now);
    // The application's code must not run within a call of the channel.
    queueMicrotask(() => renewal.onResponse(response));
  }
}
