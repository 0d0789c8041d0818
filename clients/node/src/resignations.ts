import type { Lease } from "./lease.js";
import type { Latch } from "./waiting.js";
import { ShardResignReason } from "./wire/shards_pb.js";

const MAX_SHARDS_PER_COMMAND = 1024;
/** With two, a release seldom waits for a round trip. */
const MAX_COMMANDS_IN_FLIGHT = 2;

export interface Resignation {
  readonly shard: number;
  readonly token: bigint;
  readonly reason: ShardResignReason;
  /** Set once the cluster has ended the grant, or the session has ended. */
  readonly confirmed: Latch;
}

/** Sends the resignations of one membership, in as few log entries as possible. */
export class ResignationQueue {
  readonly #lease: Lease;
  readonly #shardSet: string;
  readonly #unsent: Resignation[] = [];
  /** By shard. Each would cause a grant that the worker cannot use while its renewals are late. */
  readonly #deferred = new Map<number, Resignation>();
  /** By shard: the latest token whose release the set has requested. */
  readonly #requestedTokens = new Map<number, bigint>();
  #senderCount = 0;
  #isLeaving = false;

  constructor(lease: Lease, shardSet: string) {
    this.#lease = lease;
    this.#shardSet = shardSet;
  }

  /** Must follow the end of the work under the grant. */
  add(resignation: Resignation): void {
    const { shard, token, reason } = resignation;
    const isAwaited = this.#isLeaving || this.#requestedTokens.get(shard) === token;
    if (reason === ShardResignReason.DEADLINE_PASSED && !isAwaited && this.#lease.isLate()) {
      this.#sendDeferred(shard);
      this.#deferred.set(shard, resignation);
    } else {
      this.#send(resignation);
    }
  }

  recordReleaseRequest(shard: number, token: bigint): void {
    this.#requestedTokens.set(shard, token);
    this.#sendDeferred(shard);
  }

  /** Defers no resignation from here on. */
  recordLeave(): void {
    this.#isLeaving = true;
    this.sendAllDeferred();
  }

  sendAllDeferred(): void {
    for (const shard of this.#deferred.keys()) this.#sendDeferred(shard);
  }

  /** Sends `others` and all deferred resignations so that the set grants the member nothing, and returns their latches. */
  sendAsTimedOut(others: Resignation[]): Latch[] {
    const resignations = [...others, ...this.#deferred.values()];
    this.#deferred.clear();
    for (const resignation of resignations) this.#send({ ...resignation, reason: ShardResignReason.RELEASE_TIMED_OUT });
    return resignations.map(({ confirmed }) => confirmed);
  }

  #sendDeferred(shard: number): void {
    const resignation = this.#deferred.get(shard);
    this.#deferred.delete(shard);
    if (resignation) this.#send(resignation);
  }

  #send(resignation: Resignation): void {
    const { shard, token, reason, confirmed } = resignation;
    if (!this.#lease.acceptsResignShards) {
      void this.#lease.resign(`${this.#shardSet}/${shard}`, token, reason).then(() => confirmed.set());
      return;
    }
    this.#unsent.push(resignation);
    if (this.#senderCount < MAX_COMMANDS_IN_FLIGHT) {
      this.#senderCount++;
      setImmediate(() => void this.#sendBatches());
    }
  }

  async #sendBatches(): Promise<void> {
    while (this.#unsent.length > 0) {
      const batch = this.#unsent.splice(0, MAX_SHARDS_PER_COMMAND);
      const value = {
        shardSet: this.#shardSet,
        session: this.#lease.reference,
        shards: batch.map(({ shard }) => shard),
        tokens: batch.map(({ token }) => token),
        reasons: batch.map(({ reason }) => reason),
      };
      await this.#lease.runRelease({ case: "resignShards", value });
      for (const { confirmed } of batch) confirmed.set();
    }
    this.#senderCount--;
  }
}
