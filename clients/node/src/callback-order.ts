import type { Leadership } from "./leadership.js";
import type { ShardMembership } from "./membership.js";
import { Latch } from "./waiting.js";

/** Stands for the callbacks of one grant or one preparation. */
export interface CallbackSequence {
  readonly key: string;
  readonly membership: ShardMembership;
  /** Undefined for a preparation. */
  readonly ownership: Leadership | undefined;
  /** Set when the callbacks have finished, or have been skipped. */
  readonly finished: Latch;
}

/** Keeps the callbacks of one worker for one shard from overlapping, across all sessions of a client. */
export class CallbackOrder {
  readonly #unfinished = new Map<string, CallbackSequence[]>();

  /** Returns a new sequence, and the unfinished ones that it must wait for. */
  addSequence(
    membership: ShardMembership,
    shard: number,
    ownership?: Leadership,
  ): [CallbackSequence, CallbackSequence[]] {
    const key = `${membership.lease.channel.router.namespace} ${membership.shardSet}/${shard}`;
    const sequence = { key, membership, ownership, finished: new Latch() };
    const others = this.#unfinished.get(key) ?? [];
    this.#unfinished.set(key, [...others, sequence]);
    const predecessors = others.filter(
      (other) =>
        other.membership.listener === membership.listener || other.membership.workerName === membership.workerName,
    );
    return [sequence, predecessors];
  }

  finishSequence(sequence: CallbackSequence): void {
    const others = this.#unfinished.get(sequence.key)?.filter((other) => other !== sequence) ?? [];
    if (others.length > 0) this.#unfinished.set(sequence.key, others);
    else this.#unfinished.delete(sequence.key);
    sequence.finished.set();
  }
}
