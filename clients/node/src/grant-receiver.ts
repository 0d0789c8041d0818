import type { ShardMembership } from "./membership.js";
import { Preparation } from "./preparation.js";
import { type Grant, Grant_Kind, type GrantsUpdate } from "./wire/elections_pb.js";
import { ShardResignReason } from "./wire/shards_pb.js";

/** Applies the updates of a session's stream of grants to one membership. */
export class GrantReceiver {
  readonly #membership: ShardMembership;
  /** Each token is acted on once, so that a repeated report cannot revive a released shard. */
  readonly #highestTokens = new Map<number, bigint>();
  /** The grants that wait for a renewal. */
  readonly #undelivered = new Map<number, Grant>();
  /** A preparation moves from here to the holder of its shard's grant. */
  readonly #preparations = new Map<number, Preparation>();
  /** The updates that precede the result of the join. */
  #earlyUpdates: GrantsUpdate[] | undefined = [];
  /** Defined from `start` to `stop`. */
  #memberId: bigint | undefined;
  #unusableTimer: NodeJS.Timeout | undefined;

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
    clearTimeout(this.#unusableTimer);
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
      if (membership.lease.period.getEndReason()) break;
      if (grant.releaseRequested || membership.isLeaving) {
        this.#declineGrant(shard, grant, ShardResignReason.UNSPECIFIED);
      } else {
        membership.startHolder(shard, grant.election, grant.token, this.#preparations.get(shard));
        this.#undelivered.delete(shard);
        this.#preparations.delete(shard);
      }
    }
    if (this.#undelivered.size === 0) {
      clearTimeout(this.#unusableTimer);
      this.#unusableTimer = undefined;
      return;
    }
    // Renewals that are acknowledged too late to lead with still keep the grants alive.
    this.#unusableTimer ??= setTimeout(() => {
      this.#unusableTimer = undefined;
      for (const [shard, grant] of this.#undelivered)
        this.#declineGrant(shard, grant, ShardResignReason.ACQUIRE_FAILED);
    }, membership.lease.ttlMs);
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
    if (grant.token > highestToken || (grant.token === highestToken && this.#undelivered.has(shard))) {
      this.#highestTokens.set(shard, grant.token);
      this.#undelivered.set(shard, grant);
    }
  }

  #declineGrant(shard: number, { election, token }: Grant, reason: ShardResignReason): void {
    this.#undelivered.delete(shard);
    void this.#membership.lease.resign(election, token, reason);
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
