import { getTime } from "../clock.js";
import { createError, type ViewstampError } from "../errors.js";
import { FailureCode, type Route } from "../wire/failure_pb.js";
import { RequestSchema, type Response } from "../wire/wire_pb.js";
import type { Channel } from "./channel.js";
import type { Connection } from "./connection.js";
import { encodeUint64Field } from "./frames.js";
import { MemberSelector } from "./members.js";
import type { Node, Problem } from "./node.js";
import type { Pool } from "./pool.js";
import { Resolver } from "./resolver.js";

/** One group of a namespace. Client ids, sessions, grants and stream positions are valid in one group only. */
export interface Group {
  readonly id: bigint;
  /** The encoded field `Request.group_id`. */
  readonly idField: Uint8Array;
  readonly members: MemberSelector;
  /** Set once the group is known to be deleted or replaced. */
  endError?: ViewstampError;
  /** The standby connection on which `locate_primary` was sent last. */
  subscribedConnection?: Connection;
}

/** Finds the group of a channel's namespace, and notices its replacement. */
export class Router {
  readonly namespace: string;
  /** Undefined while no route is known. */
  group: Group | undefined;
  retiredGroupId = 0n;
  readonly #pool: Pool;
  readonly #channel: Channel;
  #resolver: Resolver | undefined;

  constructor(pool: Pool, channel: Channel, namespace: string) {
    this.#pool = pool;
    this.#channel = channel;
    this.namespace = namespace;
  }

  /** Addresses the group once per standby connection, which then reports each new view. */
  maintainStandby(current: Node, now: number): void {
    const group = this.group;
    const standby = group?.members.maintainStandby(current, now);
    if (!group || !standby?.isReady || standby.connection === group.subscribedConnection) return;
    group.subscribedConnection = standby.connection;
    standby.sendRequest({ case: "locatePrimary", value: {} }, (response) => this.onNotice(standby, response), group.id);
  }

  onNotice(sender: Node, { body }: Response): void {
    if (body.case === "routeChange" || body.case === "route") this.#onViewReported(sender, body.value);
    if (body.case === "routeChange" && body.value.groupId === this.group?.id) {
      this.group.members.updateSickMembers(sender, body.value);
      this.#channel.leaveSickMembers(getTime());
    }
    if (body.case === "addressChange") this.group?.members.updateAddress(body.value);
  }

  onNodeChanged(node: Node): void {
    this.#resolver?.onNodeChanged(node);
  }

  /** Ignores the routes of other namespaces and of earlier groups. */
  offerRoute(route: Route): void {
    const id = route.groupId;
    if (id !== this.group?.id) {
      if (route.namespace !== this.namespace || id <= (this.group?.id ?? this.retiredGroupId)) return;
      this.retireGroup();
      const idField = encodeUint64Field(RequestSchema.field.groupId.number, id);
      this.group = { id, idField, members: new MemberSelector(this.#pool) };
    }
    if (this.group.members.offerRoute(route)) {
      for (const renewer of this.#channel.renewers) renewer.onNewView();
    }
    this.#channel.scheduleSend();
  }

  retireGroup(): void {
    const group = this.group;
    this.stopResolver();
    if (!group) return;
    const message = `namespace "${this.namespace}" was deleted or replaced`;
    group.endError = createError(FailureCode.NAMESPACE_NOT_FOUND, message);
    this.#channel.onGroupEnded(group.endError);
    this.retiredGroupId = group.id;
    this.group = undefined;
  }

  pollResolver(now: number): void {
    this.#resolver ??= new Resolver(this, [...this.#pool.endpoints, ...(this.group?.members.listNodes() ?? [])], now);
    this.#resolver.poll(now);
  }

  stopResolver(): void {
    this.#resolver?.close();
    this.#resolver = undefined;
  }

  onResolveFailure({ code, message }: Problem): void {
    // With a route, the members decide whether the group still exists.
    if (this.group) return;
    this.stopResolver();
    this.#channel.failAllCalls(createError(code, message));
  }

  describeProblem(): string {
    if (!this.group) return this.#resolver?.describeProblem() ?? "no route is known";
    const messages = this.group.members.listNodes().flatMap((node) => node.problem?.message ?? []);
    return messages.join("; ") || "no member has answered";
  }

  /** Leaves a replaced primary, unless that is `sender`. It may be paused or cut off. */
  #onViewReported(sender: Node, route: Route): void {
    const members = this.group?.members;
    const former = members?.findPrimary();
    this.offerRoute(route);
    if (!members || !former || former === sender || former === members.findPrimary()) return;
    members.recordStall(former, getTime());
    this.#channel.retryCallsAt(former, former.isSilent(getTime()));
  }
}
