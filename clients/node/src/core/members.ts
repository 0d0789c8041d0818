import { computeBackoff } from "../waiting.js";
import { FailureCode, type Route, type RouteMember } from "../wire/failure_pb.js";
import type { Node } from "./node.js";
import type { Pool } from "./pool.js";

/** A paused node accepts a connection but does not finish the handshake, so the next is tried after this delay. */
const CONNECT_STAGGER_MS = 50;
// For these times, all other members are preferred to one that has stalled, and to a backup that has refused.
const STALL_DEMOTION_MS = 2000;
const REFUSAL_DEMOTION_MS = 5000;
/** Ends a probe that the member may have accepted, and that a slow disk delays. */
const MAX_PROBE_TIME_MS = 1000;
/** Keeps a standby connection open, and reveals its silent failure. */
const STANDBY_PING_DELAY_MS = 10_000;

class Member {
  readonly name: string;
  /** Orders the backups, and all members once the group has asked its clients to spread. */
  readonly randomRank = Math.random();
  /** Undefined while the address is unknown. */
  node: Node | undefined;
  avoidedUntil = 0;
  demotedUntil = 0;
  /** According to the latest notice of a member that was not sick. */
  isSick = false;

  constructor(name: string) {
    this.name = name;
  }

  isUsable(now: number): boolean {
    return now >= this.avoidedUntil && (this.node?.isResponsive(now) ?? false);
  }

  /** Such a member is used only while no other is usable. */
  shouldBeLeft(): boolean {
    return this.isSick || (this.node?.isStopping ?? false);
  }

  /** Returns `now` for a member that is not demoted. */
  getDemotionEnd(now: number): number {
    return this.shouldBeLeft() ? Number.MAX_VALUE : Math.max(now, this.demotedUntil);
  }
}

/** Keeps the newest route of one group, and orders its members by preference. */
export class MemberSelector {
  refusalCount = 0;
  hasSpreadStreams = false;
  readonly #pool: Pool;
  #epoch = 0n;
  #view = 0n;
  #primary = "";
  #isSpread = false;
  #members: Member[] = [];

  constructor(pool: Pool) {
    this.#pool = pool;
  }

  /** Returns whether `route` has a new view. */
  offerRoute(route: Route): boolean {
    const order = route.epoch - this.#epoch || route.view - this.#view;
    if (order < 0n) return false;
    if (order > 0n || route.primary) {
      this.#epoch = route.epoch;
      this.#view = route.view;
      this.#primary = route.primary;
    }
    this.#isSpread ||= route.spreadClients;
    const getRank = (member: Member): number =>
      member.name === this.#primary && !this.#isSpread ? -1 : member.randomRank;
    this.#members = route.members
      .map(({ node }) => this.#members.find((member) => member.name === node) ?? new Member(node))
      .sort((left, right) => getRank(left) - getRank(right));
    for (const entry of route.members) this.updateAddress(entry);
    if (order > 0n) {
      // A view change explains the earlier refusals.
      this.refusalCount = 0;
      for (const member of this.#members) {
        member.avoidedUntil = 0;
        if (member.name === this.#primary) member.demotedUntil = 0;
      }
    }
    return order > 0n;
  }

  updateAddress({ node, address }: RouteMember): void {
    const member = this.#members.find(({ name }) => name === node);
    if (member && address) member.node = this.#pool.getNode(address);
  }

  /** Ignores the notices of a sick `sender`, which may be seconds old. */
  updateSickMembers(sender: Node, { epoch, view, sickNodes }: Route): void {
    if (epoch !== this.#epoch || view !== this.#view || this.isSick(sender)) return;
    for (const member of this.#members) member.isSick = sickNodes.includes(member.name);
  }

  isSick(node: Node): boolean {
    return this.#findMember(node)?.isSick ?? false;
  }

  listNodes(): Node[] {
    return this.#members.flatMap(({ node }) => node ?? []);
  }

  isUsable(node: Node, now: number): boolean {
    return this.#findMember(node)?.isUsable(now) ?? node.isResponsive(now);
  }

  /** Whether the connection is silent, or its member has just refused a call or should be left. */
  isSuspected(node: Node, now: number): boolean {
    const member = this.#findMember(node.owner);
    return !node.isResponsive(now) || !member || now < member.avoidedUntil || member.shouldBeLeft();
  }

  /** The connections share the client's link, so a transfer on any can delay all. */
  getProgressTime(): number {
    return this.#members.reduce((time, { node }) => Math.max(time, node?.getProgressTime() ?? time), -Infinity);
  }

  listPreferredNodes(now: number): Node[] {
    return this.#listPreferredMembers(now).flatMap(({ node }) => node ?? []);
  }

  recordStall(node: Node, now: number): void {
    const member = this.#findMember(node);
    if (member) member.demotedUntil = now + STALL_DEMOTION_MS;
  }

  recordRefusal(node: Node, code: FailureCode, now: number, minDelayMs: number): void {
    const member = this.#findMember(node);
    if (!member) return;
    if (code === FailureCode.NOT_PRIMARY && member.name !== this.#primary) {
      member.demotedUntil = now + REFUSAL_DEMOTION_MS;
    }
    const delayMs = Math.max(minDelayMs, computeBackoff(this.refusalCount++, 5, 500));
    member.avoidedUntil = Math.max(member.avoidedUntil, now + delayMs);
  }

  /**
   * Whether `node` has refused a call since the last result. It then gets one call of each kind at a time, because the
   * refusal of a whole backlog would take the CPU time that a restarted node needs to load.
   */
  isProbed(node: Node, now: number): boolean {
    const avoidedUntil = this.refusalCount > 0 && this.#findMember(node)?.avoidedUntil;
    return !!avoidedUntil && now < avoidedUntil + MAX_PROBE_TIME_MS;
  }

  /** Returns the preferred member from the group's request to spread until the streams have moved there. */
  findSpreadTarget(): Node | undefined {
    return this.#isSpread && !this.hasSpreadStreams ? this.#members[0]?.node : undefined;
  }

  findPrimary(): Node | undefined {
    return this.#members.find(({ name }) => name === this.#primary)?.node;
  }

  /** Returns the member that would follow `current`, and keeps it connected, so that a failover needs no handshake. */
  maintainStandby(current: Node, now: number): Node | undefined {
    for (const node of this.listNodes()) {
      if (node === current || node.isStopping || this.isSick(node)) continue;
      node.connect(now);
      node.pingIfSilent(now, STANDBY_PING_DELAY_MS);
      if (!node.problem) return node;
    }
    return undefined;
  }

  /** Returns the most preferred usable member other than `excluded`, and starts to connect to a better one. */
  selectMember(now: number, excluded?: Node): Node | undefined {
    let mayConnect = true;
    for (const member of this.#listPreferredMembers(now)) {
      const node = member.node;
      if (!node || node === excluded) continue;
      if (member.isUsable(now)) return node;
      if (mayConnect) {
        node.connect(now);
        mayConnect = !node.connection || node.isReady || now - node.connectStartTime >= CONNECT_STAGGER_MS;
      }
    }
    return undefined;
  }

  #listPreferredMembers(now: number): Member[] {
    return this.#members.some((member) => member.getDemotionEnd(now) > now)
      ? this.#members.toSorted((left, right) => left.getDemotionEnd(now) - right.getDemotionEnd(now))
      : this.#members;
  }

  #findMember(node: Node): Member | undefined {
    return this.#members.find((member) => member.node === node);
  }
}
