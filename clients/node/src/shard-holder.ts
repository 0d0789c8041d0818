import type { CallbackSequence } from "./callback-order.js";
import { getTime } from "./clock.js";
import { GrantLostError, isHandoff, Leadership, type LossReason } from "./leadership.js";
import type { ShardMembership } from "./membership.js";
import type { Preparation } from "./preparation.js";
import { Latch, waitForPromise } from "./waiting.js";
import { ShardResignReason } from "./wire/shards_pb.js";

/** Runs `onAcquired` and `onReleased` for one grant, and resigns it. */
export class ShardHolder {
  readonly membership: ShardMembership;
  readonly shard: number;
  readonly ownership: Leadership;
  /** The shard's preparation, until `onAcquired` starts or is skipped. */
  preparation: Preparation | undefined;
  /** True from the start of `onAcquired`. */
  isStarted = false;
  load: number | undefined;
  readonly #lost = new Latch();
  #acquisitionStart: Latch | undefined;
  #lossTime = 0;
  #releaseTimer: NodeJS.Timeout | undefined;
  #isOverdue = false;
  #hasFailed = false;

  constructor(membership: ShardMembership, shard: number, election: string, token: bigint, preparation?: Preparation) {
    this.membership = membership;
    this.shard = shard;
    this.preparation = preparation;
    this.ownership = new Leadership(membership.lease, election, token, () => this.#startRelease());
    const [sequence, predecessors] = membership.lease.client.callbackOrder.addSequence(
      membership,
      shard,
      this.ownership,
    );
    // The callbacks start after the membership has recorded this holder.
    queueMicrotask(() => void this.#run(sequence, predecessors));
  }

  async #run(sequence: CallbackSequence, predecessors: CallbackSequence[]): Promise<void> {
    const { membership, shard, ownership } = this;
    try {
      await this.#acquireShard(predecessors);
    } catch (error) {
      const isAbort =
        error instanceof GrantLostError || (error instanceof Error && error.cause instanceof GrantLostError);
      this.#hasFailed = ownership.isLeader();
      if (this.#hasFailed || !isAbort) membership.logFailure(`the acquisition of shard ${shard}`, error);
      ownership.lose("resigned");
    }
    this.preparation?.end();
    await this.#lost.wait();
    if (this.isStarted) {
      await this.#waitForReleaseStart();
      await membership.runCallback(`onReleased of shard ${shard}`, () =>
        membership.listener.onReleased?.(shard, ownership, this.getReleaseReason()),
      );
    }
    membership.lease.client.callbackOrder.finishSequence(sequence);
    clearTimeout(this.#releaseTimer);
    if (this.#isOverdue) {
      await ownership.released.wait();
      membership.finishOverdueRelease();
    } else {
      this.#resign(this.#getResignReason());
    }
  }

  async #acquireShard(predecessors: CallbackSequence[]): Promise<void> {
    const { preparation, ownership } = this;
    preparation?.endUnlessStarted();
    // A grant can precede the end of onPrepare, whose state onAcquired then gets.
    if (preparation)
      await this.#waitForCallback(preparation.returned, "preparationTimeoutMs", preparation.getRemainingMs());
    for (const predecessor of predecessors) {
      if (predecessor !== preparation?.sequence) await this.#waitForCallback(predecessor.finished, "releaseTimeoutMs");
    }
    if (ownership.isLeader()) {
      this.#acquisitionStart = this.membership.lease.client.scheduler.requestStart("acquisition");
      await this.#acquisitionStart.wait();
      this.#acquisitionStart = undefined;
    }
    // If a leave has ended the preparation, its onDiscard runs first.
    if (preparation?.hasEnded()) await this.#waitForCallback(preparation.sequence.finished, "releaseTimeoutMs");
    if (!ownership.isLeader()) return;
    this.preparation = undefined;
    preparation?.end({ isAcquired: true });
    this.isStarted = true;
    const { listener } = this.membership;
    await (listener.serveGrant ? listener.serveGrant(this) : listener.onAcquired?.(this.shard, ownership));
  }

  /** Also throws at the loss of the grant. */
  async #waitForCallback(
    returned: Latch,
    option: "preparationTimeoutMs" | "releaseTimeoutMs",
    remainingMs?: number,
  ): Promise<void> {
    const timeoutMs = this.membership.settings[option];
    if (returned.isSet || (await waitForPromise(returned.wait(), remainingMs ?? timeoutMs, this.ownership.signal)))
      return;
    this.ownership.signal.throwIfAborted();
    throw new Error(`an earlier callback of the shard has not finished within ${option}=${timeoutMs}`);
  }

  #startRelease(): void {
    if (this.#lost.isSet) return;
    const { holders, settings } = this.membership;
    this.#lost.set();
    this.#lossTime = getTime();
    this.#acquisitionStart?.set();
    if (holders.get(this.shard) === this) holders.delete(this.shard);
    this.#startReleaseTimer(settings.releaseTimeoutMs);
  }

  /** Only a handoff waits for a time slice. That wait does not count towards the release timeout. */
  async #waitForReleaseStart(): Promise<void> {
    if (!isHandoff(this.getReleaseReason())) return;
    const { lease, settings } = this.membership;
    const remainingMs = this.#lossTime + settings.releaseTimeoutMs - getTime();
    clearTimeout(this.#releaseTimer);
    await lease.client.scheduler.requestStart("release").wait();
    this.#startReleaseTimer(Math.max(1, remainingMs));
  }

  #startReleaseTimer(timeoutMs: number): void {
    const { settings, lease } = this.membership;
    if (!settings.forcedRelease) return;
    this.#releaseTimer = setTimeout(() => {
      this.#isOverdue = true;
      this.membership.startOverdueRelease();
      this.#resign(ShardResignReason.RELEASE_TIMED_OUT);
      lease.client.logWarning(
        `the release of "${this.ownership.election}" has exceeded releaseTimeoutMs=${settings.releaseTimeoutMs}`,
      );
    }, timeoutMs);
  }

  #resign(reason: ShardResignReason): void {
    const { membership, shard, ownership } = this;
    membership.resignations.add({ shard, token: ownership.token, reason, confirmed: ownership.released });
    membership.onHolderStopped();
  }

  /** Accounts for a handoff that has become a loss while it waited for `onAcquired`. */
  getReleaseReason(): LossReason {
    const reason = this.ownership.getLossReason() ?? "resigned";
    if (!isHandoff(reason)) return reason;
    if (this.membership.lease.signal.aborted) return "session_ended";
    return this.#isOverdue || this.ownership.hasDeadlinePassed() ? "deadline_passed" : reason;
  }

  #getResignReason(): ShardResignReason {
    const reason = this.ownership.getLossReason();
    if (this.#hasFailed) return ShardResignReason.ACQUIRE_FAILED;
    if (reason === "deadline_passed") return ShardResignReason.DEADLINE_PASSED;
    const isDeclined = reason === "resigned" && this.ownership.isResignRequested;
    return isDeclined ? ShardResignReason.DECLINED : ShardResignReason.UNSPECIFIED;
  }
}
