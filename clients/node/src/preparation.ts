import type { CallbackSequence } from "./callback-order.js";
import { getTime } from "./clock.js";
import type { ShardMembership } from "./membership.js";
import { Latch, waitForPromise } from "./waiting.js";

/** Runs `onPrepare` for one preparation id, and `onDiscard` unless `onAcquired` follows. */
export class Preparation {
  readonly id: bigint;
  readonly sequence: CallbackSequence;
  /** Set once `onPrepare` has finished or has been skipped. */
  readonly returned = new Latch();
  readonly #membership: ShardMembership;
  readonly #shard: number;
  readonly #controller = new AbortController();
  readonly #ended = new Latch();
  readonly #startTime = getTime();
  #start: Latch | undefined;
  #isStarted = false;
  #isAcquired = false;

  constructor(membership: ShardMembership, shard: number, id: bigint) {
    const [sequence, predecessors] = membership.lease.client.callbackOrder.addSequence(membership, shard);
    this.id = id;
    this.sequence = sequence;
    this.#membership = membership;
    this.#shard = shard;
    // The callback starts after the receiver has recorded this preparation.
    queueMicrotask(() => void this.#run(predecessors));
  }

  hasEnded(): boolean {
    return this.#ended.isSet;
  }

  /** Returns what is left of `preparationTimeoutMs`. As in the set, each completed preparation restarts it. */
  getRemainingMs(): number {
    const { settings, lastPreparedTime } = this.#membership;
    return Math.max(0, Math.max(this.#startTime, lastPreparedTime) + settings.preparationTimeoutMs - getTime());
  }

  /** Ends a preparation that still waits for its turn. */
  endUnlessStarted(): void {
    if (!this.#isStarted) this.end();
  }

  /** Only the first call has an effect. */
  end({ isAcquired } = { isAcquired: false }): void {
    if (this.hasEnded()) return;
    this.#isAcquired = isAcquired;
    this.#ended.set();
    this.#start?.set();
    this.#controller.abort();
  }

  async #run(predecessors: CallbackSequence[]): Promise<void> {
    const membership = this.#membership;
    // The worker has the state of a shard that it serves, and the set ends that grant only after this result.
    if (predecessors.some(({ ownership }) => ownership?.isLeader())) this.#reportResult(false);
    for (const { finished } of predecessors) await waitForPromise(finished.wait(), Infinity, this.#controller.signal);
    if (!this.hasEnded()) {
      this.#start = membership.lease.client.scheduler.requestStart("preparation");
      await this.#start.wait();
    }
    this.#isStarted = !this.hasEnded();
    if (this.#isStarted) await this.#prepareShard();
    this.returned.set();
    await this.#ended.wait();
    if (this.#isStarted && !this.#isAcquired) {
      await membership.lease.client.scheduler.requestStart("acquisition").wait();
      await membership.runCallback(`onDiscard of shard ${this.#shard}`, () =>
        membership.listener.onDiscard?.(this.#shard),
      );
    }
    membership.lease.client.callbackOrder.finishSequence(this.sequence);
  }

  async #prepareShard(): Promise<void> {
    const membership = this.#membership;
    let failed = false;
    try {
      await membership.listener.onPrepare?.(this.#shard, this.#controller.signal);
    } catch (error) {
      failed = true;
      if (!this.hasEnded()) membership.logFailure(`onPrepare of shard ${this.#shard}`, error);
    }
    this.#reportResult(failed);
  }

  #reportResult(failed: boolean): void {
    const membership = this.#membership;
    if (this.hasEnded()) return;
    if (!failed) membership.lastPreparedTime = getTime();
    membership.reporter.addResult({ shard: this.#shard, id: this.id, failed });
  }
}

interface PreparationResult {
  shard: number;
  id: bigint;
  failed: boolean;
}

/** Sends one report at a time, with all results that have accumulated. */
export class PreparationReporter {
  readonly #membership: ShardMembership;
  /** By shard. A result replaces that of an earlier preparation. */
  readonly #results = new Map<number, PreparationResult>();
  #isSending = false;

  constructor(membership: ShardMembership) {
    this.#membership = membership;
  }

  addResult(result: PreparationResult): void {
    this.#results.set(result.shard, result);
    if (!this.#isSending) void this.#sendResults();
  }

  async #sendResults(): Promise<void> {
    const membership = this.#membership;
    const { lease, shardSet } = membership;
    for (this.#isSending = true; this.#results.size > 0;) {
      const value = { shardSet, session: lease.reference, results: [...this.#results.values()] };
      this.#results.clear();
      await lease.runCommand({ case: "reportPreparations", value }).catch((error) => {
        if (!membership.isLeaving) membership.logFailure("a report of preparations", error);
      });
    }
    this.#isSending = false;
  }
}
