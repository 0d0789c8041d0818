import type { ShardMembership } from "./membership.js";
import { Preparation } from "./preparation.js";
import type { Resignation } from "./resignations.js";
import { Latch } from "./waiting.js";
import { type Grant, Grant_Kind, type GrantsUpdate } from "./wire/elections_pb.js";
import { ShardResignReason } from "./wire/shards_pb.js";

/** Applies the updates of a session's stream of grants to one membership. */
export class GrantReceiver {
  readonly #membership: ShardMembership;
  /** Each token is acted on once, so that a repeated report cannot revive a released shard. */
  readonly #highestTokens = new Map<number, bigint>();
  /** The grants that wait for a timely renewal. */
  readonly #undelivered = new Map<number, Grant>();
  /** A preparation moves from here to the holder of its shard's grant. */
  readonly #preparations = new Map<number, Preparation>();
  /** The updates that precede the result of the join. */
  #earlyUpdates: GrantsUpdate[] | undefined = [];
  /** Defined from `start` to `stop`. */
  #memberId: bigint | undefined;
  /** The confirmations of the resignations since the renewals have become excessively late. */
  #lateConfirmations: Latch[] | undefined;

  constructor(membership: ShardMembership) {
    this.#membership = membership;
  }

  start(memberId: bigint): void {
    const updates = this.#earlyUpdates ?? [];
    this.#earlyUpdates = undefined;
    this.#memberId = memberId;
    for (const update of updates) this.addUpdate(update);
  }

  /** The leave ends the remaining grants. */
  stop(): void {
    this.#memberId = undefined;
    this.#undelivered.clear();
    this.#highestTokens.clear();
  }

  addUpdate(update: GrantsUpdate): void {
    this.#earlyUpdates?.push(update);
    if (this.#memberId === undefined) return;
    const membership = this.#membership;
    for (const { shardSet, memberId } of update.replacedMemberships) {
      if (shardSet === membership.shardSet && memberId === this.#memberId)
        membership.startLeave("release_requested", 0);
    }
    for (const grant of update.grants) {
      const separatorIndex = grant.election.lastIndexOf("/");
      const isOfSet =
        grant.kind === Grant_Kind.SHARD && grant.election.slice(0, separatorIndex) === membership.shardSet;
      if (isOfSet && grant.token > membership.tokenFloor) {
        this.#applyGrant(Number(grant.election.slice(separatorIndex + 1)), grant);
      }
    }
    // The update that grants a shard also ends its preparation, whose state the grant must get first.
    this.deliverGrants();
    if (membership.listener.onPrepare) this.#applyPreparations(update);
  }

  deliverGrants(): void {
    const membership = this.#membership;
    for (const [shard, grant] of this.#undelivered) {
      if (membership.isLeaving) {
        membership.resignations.add(this.#takeUndelivered(shard, grant));
      } else if (membership.lease.isLate()) {
        break;
      } else {
        membership.startHolder(shard, grant.election, grant.token, this.#preparations.get(shard));
        this.#undelivered.delete(shard);
        this.#preparations.delete(shard);
      }
    }
  }

  /** Asks for the lost shards after a timely renewal, or gives them up after late ones. */
  onRenewed(): void {
    const membership = this.#membership;
    const { lease, resignations } = membership;
    if (lease.lateness.isExcessive()) {
      // Such renewals keep the session alive, so its shards would stay unserved.
      const undelivered = [...this.#undelivered].map(([shard, grant]) => this.#takeUndelivered(shard, grant));
      if (!this.#lateConfirmations) membership.startOverdueRelease();
      this.#lateConfirmations = (this.#lateConfirmations ?? []).concat(resignations.sendAsTimedOut(undelivered));
    } else if (!lease.lateness.isLate) {
      resignations.sendAllDeferred();
      this.deliverGrants();
      const confirmations = this.#lateConfirmations?.map((confirmed) => confirmed.wait());
      this.#lateConfirmations = undefined;
      if (confirmations) void Promise.all(confirmations).then(() => membership.finishOverdueRelease());
    }
  }

  endPreparations(): void {
    for (const preparation of this.#preparations.values()) preparation.end();
    this.#preparations.clear();
    for (const holder of this.#membership.holders.values()) holder.preparation?.end();
  }

  #applyGrant(shard: number, grant: Grant): void {
    const ownership = this.#membership.holders.get(shard)?.ownership;
    if (ownership && grant.token > ownership.token) ownership.lose("deadline_passed");
    if (ownership && grant.token === ownership.token && grant.releaseRequested) ownership.lose("release_requested");
    const highestToken = this.#highestTokens.get(shard) ?? 0n;
    const { resignations } = this.#membership;
    if (grant.releaseRequested && grant.token >= highestToken) resignations.recordReleaseRequest(shard, grant.token);
    if (grant.token > highestToken || (grant.token === highestToken && this.#undelivered.has(shard))) {
      this.#highestTokens.set(shard, grant.token);
      this.#undelivered.set(shard, grant);
      if (grant.releaseRequested) resignations.add(this.#takeUndelivered(shard, grant));
    }
  }

  #takeUndelivered(shard: number, { token }: Grant): Resignation {
    this.#undelivered.delete(shard);
    return { shard, token, reason: ShardResignReason.UNSPECIFIED, confirmed: new Latch() };
  }

  #applyPreparations(update: GrantsUpdate): void {
    const membership = this.#membership;
    const idsByShard = new Map<number, bigint>();
    if (update.listsAllPreparations) {
      for (const shard of this.#preparations.keys()) idsByShard.set(shard, 0n);
    }
    for (const { shardSet, shards, ids } of update.preparations) {
      if (shardSet !== membership.shardSet) continue;
      for (const [index, shard] of shards.entries()) idsByShard.set(shard, ids[index] ?? 0n);
    }
    for (const [shard, id] of idsByShard) {
      const earlier = this.#preparations.get(shard);
      if (earlier?.id === id) continue;
      this.#preparations.delete(shard);
      earlier?.end();
      if (id !== 0n && !membership.isLeaving) this.#preparations.set(shard, new Preparation(membership, shard, id));
    }
  }
}
