import type { Client } from "./client.js";
import { leaseClock } from "./clock.js";
import { type CallLimits, type CommandBody, getBody } from "./core/call.js";
import type { Channel } from "./core/channel.js";
import { Renewer } from "./core/renewals.js";
import type { Group } from "./core/router.js";
import {
  createError,
  getMessage,
  NamespaceNotFoundError,
  OutcomeUnknownError,
  SessionEndedError,
  type ViewstampError,
} from "./errors.js";
import { Lateness } from "./lateness.js";
import type { Leadership, LossReason } from "./leadership.js";
import type { LoadCursor } from "./loads.js";
import { blockThread, type Latch, Notifier, waitForPromise } from "./waiting.js";
import { FailureCode } from "./wire/failure_pb.js";
import type { CommandResult } from "./wire/namespace_pb.js";
import type { SessionInfo } from "./wire/sessions_pb.js";
import type { ShardResignReason } from "./wire/shards_pb.js";

/** Timers do not count a suspension of the host, so no sleep until a deadline is longer than this. */
const MAX_SLEEP_MS = 250;
/** After a stall of the event loop, a renewal may block it for this part of that stall, up to a limit. */
const RESPONSE_WAIT_DIVISOR = 20;
const MAX_RESPONSE_WAIT_MS = 100;
/** Separates the renewals of a session whose loads do not fit into one. */
const LOAD_REPORT_DELAY_MS = 100;

/**
 * Lasts while the renewals extend its deadline in time. Each grant belongs to one period, so a grant that was held
 * when the deadline passed stays lost after a later renewal.
 */
export class ValidityPeriod {
  readonly grants = new Set<Leadership>();
  /** A time of `leaseClock`. */
  deadline: number;
  readonly #onEnd: (() => void) | undefined;
  #endReason: LossReason | undefined;

  constructor(deadline: number, onEnd?: () => void) {
    this.deadline = deadline;
    this.#onEnd = onEnd;
  }

  /** Reads the clock, and ends the period at its deadline. Returns undefined while the period lasts. */
  getEndReason(): LossReason | undefined {
    if (!this.#endReason && leaseClock.readMs() >= this.deadline) this.#endGrants("deadline_passed");
    return this.#endReason;
  }

  end(reason: LossReason): void {
    if (!this.getEndReason()) this.#endGrants(reason);
  }

  #endGrants(reason: LossReason): void {
    this.#endReason = reason;
    this.#onEnd?.();
    for (const grant of this.grants) grant.lose(reason);
  }
}

/** Renews one session, keeps its leadership deadline, and sends its commands. */
export class Lease {
  readonly client: Client;
  readonly channel: Channel;
  readonly group: Group;
  readonly reference: { sessionId: bigint; generation: bigint };
  readonly ttlMs: number;
  /** The part of the TTL that is reserved for clock drift and for stopping work. */
  readonly driftMarginMs: number;
  /** Is aborted with a `SessionEndedError` once the session has ended locally. */
  readonly signal: AbortSignal;
  period: ValidityPeriod;
  /** Shard tokens up to this revision belong to memberships that have left. */
  lastLeaveRevision = 0n;
  /** According to the latest update of the stream of grants. */
  acceptsResignShards = false;
  readonly lateness = new Lateness();
  /** Runs at each acknowledgement from a passed deadline up to the first timely one. */
  onRecovery: (() => void) | undefined;
  readonly #controller = new AbortController();
  readonly #changed = new Notifier();
  readonly #openingTime: number;
  #acceptsGrants = true;
  /** By how much the latest sleep has exceeded its time. */
  #stallMs = 0;
  /** Set if the session has ended locally while the cluster may still have it. */
  #abandonCause: string | undefined;

  /** `sendTime` precedes the first send of the session's opening. */
  constructor(client: Client, channel: Channel, group: Group, info: SessionInfo, sendTime: number) {
    this.client = client;
    this.channel = channel;
    this.group = group;
    this.reference = { sessionId: info.sessionId, generation: info.generation };
    this.ttlMs = Number(info.ttlMillis);
    this.driftMarginMs = this.ttlMs / 10;
    this.signal = this.#controller.signal;
    this.period = this.#createPeriod(sendTime + this.ttlMs - this.driftMarginMs);
    this.#openingTime = sendTime;
  }

  start(loads: LoadCursor): void {
    void this.#watchDeadline();
    void this.#renewPeriodically(loads);
  }

  isLate(): boolean {
    return this.lateness.isLate || this.period.getEndReason() !== undefined;
  }

  /** Makes all present and future grants invalid. */
  endGrants(reason: LossReason): void {
    this.#acceptsGrants = false;
    this.period.end(reason);
  }

  /** Ends the session locally, and stops its renewals. */
  end(cause: string): void {
    this.endGrants("session_ended");
    this.#controller.abort(this.createEndedError(cause));
    this.#changed.notify();
  }

  /** As `end` for a failed request, after which the cluster may keep the grants until the session expires. */
  endAfterFailure(cause: string, error: unknown): void {
    const isSessionGone = error instanceof SessionEndedError || error instanceof NamespaceNotFoundError;
    if (!this.signal.aborted && !isSessionGone) this.#abandonCause = cause;
    this.end(cause);
  }

  createEndedError(cause: string): ViewstampError {
    return createError(FailureCode.SESSION_NOT_FOUND, `session ${this.reference.sessionId} has ended: ${cause}`);
  }

  /**
   * Queues an idempotent command behind the client's earlier writes, without a timeout, and repeats it after an unknown
   * outcome. It fails only if the command has had no effect, or the session has ended.
   */
  async runCommand(body: CommandBody): Promise<CommandResult> {
    for (let isRepetition = false; ; isRepetition = true) {
      try {
        return getBody(await this.channel.write({ body }, { signal: this.signal, group: this.group }), "write");
      } catch (error) {
        this.signal.throwIfAborted();
        if (error instanceof OutcomeUnknownError) continue;
        if (isRepetition || error instanceof SessionEndedError || error instanceof NamespaceNotFoundError) {
          this.endAfterFailure(getMessage(error), error);
        }
        throw this.signal.reason ?? error;
      }
    }
  }

  /** Returns the revision of a command that releases grants, or 0 if the session has ended instead. */
  async runRelease(body: CommandBody): Promise<bigint> {
    try {
      return this.signal.aborted ? 0n : (await this.runCommand(body)).revision;
    } catch (error) {
      // Further renewals would keep grants that nobody uses.
      this.endAfterFailure(`a release was refused: ${getMessage(error)}`, error);
      return 0n;
    }
  }

  /** Must follow the loss of the grant. With token 0 it ends the election's candidacy or grant. */
  resign(election: string, token: bigint, reason?: ShardResignReason): Promise<bigint> {
    return this.runRelease({ case: "resign", value: { election, session: this.reference, token, reason } });
  }

  /** The client continues `action` after an error. */
  async waitForConfirmation(latch: Latch, action: string, { timeoutMs = Infinity, signal }: CallLimits): Promise<void> {
    if (latch.isSet || (await waitForPromise(latch.wait(), timeoutMs, signal))) return;
    const message = `${action} is unconfirmed: ${this.channel.describeProblem()}`;
    throw createError(FailureCode.OUTCOME_UNKNOWN, message, signal?.reason);
  }

  /** As `waitForConfirmation`, for a latch that the local end of the session also sets. */
  async confirmRelease(latch: Latch, action: string, limits: CallLimits): Promise<void> {
    await this.waitForConfirmation(latch, action, limits);
    if (this.#abandonCause === undefined) return;
    const message = `${action} is unconfirmed until the session expires: ${this.#abandonCause}`;
    throw createError(FailureCode.OUTCOME_UNKNOWN, message);
  }

  /** Its end turns the handoffs that wait for a time slice into losses. */
  #createPeriod(deadline: number): ValidityPeriod {
    return new ValidityPeriod(deadline, () => this.client.scheduler.expediteReleases());
  }

  /** Ends the grants at the deadline, also if the application does not check them. */
  async #watchDeadline(): Promise<void> {
    while (await this.#sleepUntil(() => this.period.deadline)) {
      if (this.period.getEndReason()) await this.#changed.wait(MAX_SLEEP_MS);
    }
  }

  /** Returns the first due time of a renewal after `now`. */
  #findDueTime(now: number): number {
    const intervalMs = this.ttlMs / 3;
    const phase = this.client.pool.renewalPhase;
    return (Math.floor(now / intervalMs - phase + 1e-6) + 1 + phase) * intervalMs;
  }

  /** Keeps a fixed rate, whether or not earlier renewals are answered. */
  async #renewPeriodically(loads: LoadCursor): Promise<void> {
    const renewer = new Renewer(this.channel, this.group, this.ttlMs);
    let dueTime = this.#findDueTime(this.#openingTime);
    let loadReportTime = Infinity;
    while (await this.#sleepUntil(() => Math.min(dueTime, loadReportTime))) {
      const shardLoads = loads.takeReports();
      const sendTime = leaseClock.readMs();
      const delayMs = Math.max(0, sendTime - dueTime);
      // A late timer sends one renewal, not the missed ones.
      if (sendTime >= dueTime) dueTime = this.#findDueTime(sendTime);
      loadReportTime = Infinity;
      renewer.startRenewal(
        (delayMillis) => ({ case: "renewSessions", value: { sessions: [this.reference], delayMillis, shardLoads } }),
        delayMs,
        ({ ttlMillis }) => {
          if (ttlMillis[0]) this.#extendDeadline(sendTime);
          else this.end("it has expired or was revoked");
          if (!loads.hasUnsentLoads()) return;
          loadReportTime = leaseClock.readMs() + LOAD_REPORT_DELAY_MS;
          this.#changed.notify();
        },
      );
      this.#waitForResponseAfterStall(sendTime);
    }
    renewer.close();
  }

  /**
   * The event loop reads its sockets right after this timer, and then not until after its next stall. If the deadline
   * may pass in that stall, the response gets the time to arrive first.
   */
  #waitForResponseAfterStall(now: number): void {
    const remainingMs = this.period.deadline - now;
    if (remainingMs > 0 && remainingMs < 2 * this.#stallMs) {
      blockThread(Math.min(this.#stallMs / RESPONSE_WAIT_DIVISOR, MAX_RESPONSE_WAIT_MS, remainingMs / 2));
    }
  }

  /** Checks the old deadline first, which may have passed unnoticed, as in a blocked event loop. */
  #extendDeadline(sendTime: number): void {
    const deadline = sendTime + this.ttlMs - this.driftMarginMs;
    const hasEnded = this.period.getEndReason() !== undefined;
    if (!this.#acceptsGrants) return;
    if (hasEnded) this.period = this.#createPeriod(deadline);
    else this.period.deadline = deadline;
    if (hasEnded || this.lateness.isLate) {
      this.lateness.recordAcknowledgement(leaseClock.readMs(), deadline, this.ttlMs);
      this.#changed.notify();
      this.onRecovery?.();
    }
  }

  /** Returns false if the session ends first. */
  async #sleepUntil(getEndTime: () => number): Promise<boolean> {
    for (;;) {
      if (this.group.endError) this.end(this.group.endError.message);
      if (this.signal.aborted) return false;
      const now = leaseClock.readMs();
      const sleepMs = Math.min(getEndTime() - now, MAX_SLEEP_MS);
      if (sleepMs <= 0) return true;
      await this.#changed.wait(sleepMs);
      this.#stallMs = leaseClock.readMs() - now - sleepMs;
    }
  }
}
