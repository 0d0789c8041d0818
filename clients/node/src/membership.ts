import { inspect } from "node:util";
import { FLOAT32_MAX } from "@bufbuild/protobuf/wire";
import { checkOptions, rejectArgument } from "./arguments.js";
import { type CallOptions, getCallLimits } from "./call-options.js";
import type { CallLimits } from "./core/call.js";
import { hasCode } from "./errors.js";
import { GrantReceiver } from "./grant-receiver.js";
import type { Leadership, LossReason } from "./leadership.js";
import type { Lease } from "./lease.js";
import { type Preparation, PreparationReporter } from "./preparation.js";
import { executeJoin } from "./process-record.js";
import { ResignationQueue } from "./resignations.js";
import { ShardHolder } from "./shard-holder.js";
import type { ShardListener, ShardSettings } from "./shard-options.js";
import { Latch } from "./waiting.js";
import { FailureCode } from "./wire/failure_pb.js";

export interface LeaveOptions extends CallOptions {
  /** Tells the set that the application has failed. The leave then does not wait for preparing successors. */
  failed?: boolean | undefined;
}

/** A worker in a shard set, from its join to its confirmed leave. */
export class ShardMembership {
  readonly shardSet: string;
  readonly workerName: string;
  /** @internal */
  readonly lease: Lease;
  /** @internal */
  readonly listener: ShardListener;
  /** @internal */
  readonly settings: ShardSettings;
  /** @internal */
  readonly receiver = new GrantReceiver(this);
  /** @internal */
  readonly reporter = new PreparationReporter(this);
  /** @internal */
  readonly resignations: ResignationQueue;
  /** @internal The holders whose grants are not known to be lost. */
  readonly holders = new Map<number, ShardHolder>();
  /** @internal Set once the leave has started and no callback runs, here and in the session's earlier memberships. */
  readonly stopped = new Latch();
  /** @internal Set once the cluster has confirmed the leave, or the session has ended. */
  readonly left = new Latch();
  /** @internal Tokens up to this belong to earlier memberships of the session. */
  tokenFloor = 0n;
  /** @internal When an `onPrepare` has last succeeded. */
  lastPreparedTime = -Infinity;
  /** @internal */
  isLeaving = false;
  /** The shards whose callbacks are neither finished nor overdue. */
  #runningCount = 0;
  #overdueCount = 0;
  readonly #idle = new Latch();
  #predecessorStopped: Latch | undefined;
  #leaveStart: Promise<unknown> | undefined;
  #isReplaced = false;
  #hasFailed = false;

  /** @internal */
  constructor(lease: Lease, shardSet: string, workerName: string, listener: ShardListener, settings: ShardSettings) {
    this.lease = lease;
    this.shardSet = shardSet;
    this.workerName = workerName;
    this.listener = listener;
    this.settings = settings;
    this.resignations = new ResignationQueue(lease, shardSet);
  }

  /** Returns the grant of `shard` if it is valid now and its `onAcquired` has started. */
  getOwnership(shard: number): Leadership | undefined {
    const holder = this.holders.get(shard);
    return holder?.isStarted && holder.ownership.isLeader() ? holder.ownership : undefined;
  }

  /** Whether `getOwnership` returns a grant. Check it before each step of work. */
  isOwner(shard: number): boolean {
    return this.getOwnership(shard) !== undefined;
  }

  /** Returns the shards for which `isOwner` is true, in ascending order. */
  getOwnedShards(): number[] {
    return [...this.holders.keys()].filter((shard) => this.isOwner(shard)).sort((left, right) => left - right);
  }

  /** Whether a later process has taken over the instance id. This process should then exit. */
  isReplaced(): boolean {
    return this.#isReplaced;
  }

  /**
   * Sets the present load of an owned shard, in any unit that all workers of the set share. The set then balances loads
   * instead of shard counts. The value holds until the next call or the end of the grant. Other shards are ignored.
   */
  reportLoad(shard: number, load: number): void {
    if (!Number.isFinite(load) || load < 0) rejectArgument("load", load, `finite and at least 0, for shard=${shard}`);
    const holder = this.holders.get(shard);
    if (holder) holder.load = Math.min(load, FLOAT32_MAX);
  }

  /** Resolves once the worker has left the set: after `leave`, a replacement or the end of the session. */
  waitUntilLeft(): Promise<void> {
    return this.left.wait();
  }

  /**
   * Releases all shards, each of which moves when its callbacks have finished, and leaves the set. With a
   * `leaveTimeoutMs`, each shard is first served until its successor has prepared it. The timeout starts after the
   * callbacks, which must not await this method. After an error the leave continues.
   */
  async leave(options: LeaveOptions = {}): Promise<void> {
    const { failed, ...callOptions } = checkOptions("options", options, ["failed", "signal", "timeoutMs"]);
    const limits = getCallLimits(callOptions, this.lease.client.timeoutMs);
    const action = `the leave of shard set "${this.shardSet}"`;
    this.#hasFailed ||= failed === true;
    this.startLeave("resigned", failed ? 0 : undefined);
    await this.lease.waitForConfirmation(this.stopped, action, { signal: limits.signal });
    await this.lease.confirmRelease(this.left, action, limits);
  }

  /** @internal `predecessor` is the session's previous membership in the set, which is leaving. */
  async join(shardCount: number, predecessor: ShardMembership | undefined, limits: CallLimits): Promise<void> {
    const joined = new Latch();
    this.#predecessorStopped = predecessor?.stopped;
    const memberId = this.#sendJoin(shardCount, predecessor).finally(() => joined.set());
    void this.#run(memberId);
    try {
      await this.lease.waitForConfirmation(joined, `the join of shard set "${this.shardSet}"`, limits);
      await memberId;
    } catch (error) {
      this.startLeave("resigned", 0);
      throw error;
    }
  }

  /**
   * @internal Ends all preparations. After `leaveTimeoutMs` it ends the grants that the set has not asked for, with
   * `reason`, which is `release_requested` after a replacement. A later call can only end that wait, with 0.
   */
  startLeave(reason: LossReason = "resigned", leaveTimeoutMs = this.settings.leaveTimeoutMs): void {
    const endGrants = (): void => {
      for (const holder of this.holders.values()) holder.ownership.lose(reason);
    };
    if (this.isLeaving) {
      if (leaveTimeoutMs === 0) endGrants();
      return;
    }
    this.isLeaving = true;
    this.#isReplaced = reason === "release_requested";
    // A close of the session can overtake the leave, so a failure is always reported here too.
    if ((this.holders.size > 0 || this.#hasFailed) && !this.#isReplaced) {
      // This precedes the resignations, so that no shard returns to this member.
      this.#leaveStart = this.lease.runRelease({ case: "startLeavingShardSet", value: this.#createLeaveRequest() });
    }
    this.receiver.endPreparations();
    this.receiver.deliverGrants();
    this.resignations.recordLeave();
    const timer = leaveTimeoutMs > 0 ? setTimeout(endGrants, leaveTimeoutMs) : undefined;
    if (!timer) endGrants();
    if (this.#runningCount === 0) this.#idle.set();
    void Promise.all([this.#idle.wait(), this.#predecessorStopped?.wait()]).then(() => {
      clearTimeout(timer);
      this.stopped.set();
    });
  }

  /** @internal The holder ends `preparation`. */
  startHolder(shard: number, election: string, token: bigint, preparation: Preparation | undefined): void {
    this.#runningCount++;
    this.holders.set(shard, new ShardHolder(this, shard, election, token, preparation));
  }

  /** @internal The callbacks of a holder have finished or are overdue. */
  onHolderStopped(): void {
    if (--this.#runningCount === 0 && this.isLeaving) this.#idle.set();
  }

  /** @internal Must precede a resignation that has timed out, and `finishOverdueRelease` follow its confirmation. */
  startOverdueRelease(): void {
    this.#overdueCount++;
  }

  /** @internal Asks for shards again once all overdue callbacks have finished. */
  finishOverdueRelease(): void {
    if (--this.#overdueCount > 0 || this.isLeaving) return;
    const value = { shardSet: this.shardSet, session: this.lease.reference };
    void this.lease.runRelease({ case: "clearStuckMember", value });
  }

  /** @internal */
  listHoldersWithLoad(): ShardHolder[] {
    const holders = [...this.holders.values()].filter((holder) => holder.load !== undefined);
    return holders.sort((left, right) => left.shard - right.shard);
  }

  /** @internal Runs a callback whose error changes nothing. */
  async runCallback(description: string, callback: () => unknown): Promise<void> {
    try {
      await callback();
    } catch (error) {
      this.logFailure(description, error);
    }
  }

  /** @internal */
  logFailure(description: string, error: unknown): void {
    this.lease.client.logWarning(`${description} has failed in shard set "${this.shardSet}": ${inspect(error)}`);
  }

  /** Returns the member id, or undefined if a later process has the instance id. */
  async #sendJoin(shardCount: number, predecessor: ShardMembership | undefined): Promise<bigint | undefined> {
    if (predecessor) await predecessor.left.wait();
    this.tokenFloor = this.lease.lastLeaveRevision;
    if (this.isLeaving) throw this.lease.signal.reason ?? this.lease.createEndedError("it was closed");
    const request = {
      ...this.settings.request,
      shardSet: this.shardSet,
      shardCount,
      value: Buffer.from(this.workerName),
    };
    try {
      return (await executeJoin(this.lease, request, () => this.isLeaving)).memberId;
    } catch (error) {
      if (!hasCode(error, FailureCode.INSTANCE_REPLACED)) throw error;
      this.startLeave("release_requested", 0);
      return undefined;
    }
  }

  async #run(join: Promise<bigint | undefined>): Promise<void> {
    const memberId = await join.catch(() => undefined);
    if (memberId !== undefined) {
      this.receiver.start(memberId);
      await this.stopped.wait();
      // A repetition of the leave's start must not follow the leave, where it could end a later membership.
      await this.#leaveStart;
      this.receiver.stop();
      const revision = await this.lease.runRelease({ case: "leaveShardSet", value: this.#createLeaveRequest() });
      if (revision > this.lease.lastLeaveRevision) this.lease.lastLeaveRevision = revision;
    }
    this.left.set();
    if (this.#isReplaced) await this.runCallback("onReplaced", () => this.listener.onReplaced?.());
  }

  #createLeaveRequest() {
    return { shardSet: this.shardSet, session: this.lease.reference, failed: this.#hasFailed };
  }
}
