import { getTime } from "../clock.js";
import { createError, getMessage, hasCode, type ViewstampError } from "../errors.js";
import { addAbortCallback, setTimeoutAfterIo } from "../waiting.js";
import { type Failure, FailureCode } from "../wire/failure_pb.js";
import type { Response } from "../wire/wire_pb.js";
import {
  Call,
  type CallLimits,
  type CallListener,
  type CommandInit,
  encodeCommand,
  encodeRequest,
  getBody,
  type StreamHandler,
} from "./call.js";
import { isFinal, isMemberRefusal } from "./codes.js";
import { type Node, type RequestBody, TICK_INTERVAL_MS } from "./node.js";
import type { Pool } from "./pool.js";
import { CallQueue } from "./queue.js";
import type { Renewer } from "./renewals.js";
import { type Group, Router } from "./router.js";
import { REGISTRATION, WriteQueue } from "./writes.js";

const MAX_FAILOVER_COUNT = 6;
/** How long the calls may lack a working member before any node is asked for the route. */
const RESOLVE_DELAY_MS = 500;
/** For this time after a failover, a transfer of the former member counts as an abandoned attempt. */
const FORMER_MEMBER_MS = 3000;
const FIRST_READ_RESPONSE_BYTES = 64 << 10;
const KEY_HASHING_LEVEL = 4;

export function createClosedError(): ViewstampError {
  return createError(FailureCode.UNAVAILABLE, "the client is closed");
}

/**
 * Sends the calls of one namespace to a member of its group, until each has a result. All calls in flight use one
 * member. An established stream stays where it was opened.
 */
export class Channel {
  readonly router: Router;
  readonly renewers = new Set<Renewer>();
  member: Node | undefined;
  readonly #pool: Pool;
  /** Streams of grants, and the registration. */
  readonly #urgentCalls = new CallQueue();
  readonly #reads = new CallQueue(FIRST_READ_RESPONSE_BYTES);
  readonly #writes = new WriteQueue();
  readonly #queues = [this.#urgentCalls, this.#reads, this.#writes];
  readonly #establishedStreams = new Set<Call>();
  /** The members that the calls have recently left in a failover, with its time. */
  readonly #formerMembers = new Map<Node, number>();
  #isRegistering = false;
  #lastRefusal = "";
  /** The moves since the last response. They lengthen the silence before a ping. */
  #failoverCount = 0;
  /** Since when the calls have had no result. */
  #unservedSince = Infinity;
  #lastServiceTime = -Infinity;
  #nextDeadline = Infinity;
  #timer: NodeJS.Timeout | undefined;
  #isScheduled = false;

  constructor(pool: Pool, namespace: string) {
    this.#pool = pool;
    this.router = new Router(pool, this, namespace);
  }

  /** Returns the call of a command, which executes at most once, and after all commands that have started earlier. */
  createWrite(command: CommandInit): Call {
    const call = new Call(this, this.#writes, encodeCommand(command));
    if (command.body?.case === "joinShardSet" && command.body.value.hashesKeys)
      call.minFeatureLevel = KEY_HASHING_LEVEL;
    return call;
  }

  /** Returns the call of a request that may be repeated. */
  createRead(body: RequestBody): Call {
    const queue = body.case === "watchGrants" ? this.#urgentCalls : this.#reads;
    return new Call(this, queue, encodeRequest(body));
  }

  createStream(handler: StreamHandler): Call {
    const call = this.createRead(handler.createRequest());
    call.stream = handler;
    return call;
  }

  /** Queues `call` before it returns. For a stream, the timeout and the signal apply until its first response. */
  execute(call: Call, { timeoutMs, signal, group }: CallLimits): Promise<Response> {
    return new Promise((resolve, reject) => {
      call.listener = { resolve, reject };
      call.group = group;
      call.startTime = getTime();
      if (timeoutMs !== undefined) call.deadline = call.startTime + timeoutMs;
      if (signal) {
        const abortCall = (): void =>
          this.#failCalls([call], this.#createWaitError(`aborted (${getMessage(signal.reason)})`, signal.reason));
        if (signal.aborted) return abortCall();
        call.removeAbortCallback = addAbortCallback(signal, abortCall);
      }
      this.#enqueueCall(call);
    });
  }

  write(command: CommandInit, limits: CallLimits): Promise<Response> {
    return this.execute(this.createWrite(command), limits);
  }

  read(body: RequestBody, limits: CallLimits): Promise<Response> {
    return this.execute(this.createRead(body), limits);
  }

  /** Opens a stream again if its handler has suspended it. */
  resumeStream(call: Call): void {
    if (!call.isSuspended) return;
    call.isSuspended = false;
    this.#enqueueCall(call);
  }

  /** Ends a stream. Its handler gets `error`. */
  closeStream(call: Call, error: ViewstampError): void {
    call.isSuspended = false;
    this.#failCalls([call], error);
  }

  /** Returns the likely reason why calls have no result. */
  describeProblem(): string {
    return (this.router.group && this.#lastRefusal) || this.router.describeProblem();
  }

  close(): void {
    if (this.#writes.clientId !== 0n && !this.#writes.first) {
      this.member?.sendRequest(this.#writes.createUnregistration(), () => {}, this.router.group?.id);
    }
    this.failAllCalls(createClosedError());
    for (const renewer of this.renewers) renewer.close();
    clearTimeout(this.#timer);
  }

  failAllCalls(error: ViewstampError): void {
    this.#failCalls(this.#listCalls(), error);
  }

  /** The calls that start in one tick, or that follow one batch of responses, are sent together. */
  scheduleSend(): void {
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    process.nextTick(() => {
      this.#isScheduled = false;
      this.#sendCalls();
    });
  }

  onNodeChanged(node: Node): void {
    if (!node.isReady) this.#retryCalls((call) => call.node === node);
    this.router.onNodeChanged(node);
    for (const renewer of this.renewers) renewer.onNodeChanged(node);
    this.scheduleSend();
  }

  /** Follows the group's changes, also while the client has only renewals. */
  updateMember(group: Group, now: number): void {
    this.#selectMember(group, now);
  }

  /** Asks for the route if the members refuse or are silent, but not if they are slow. */
  resolveIfUnserved(waitStartTime: number, now: number): void {
    const members = this.router.group?.members;
    if (members && now - Math.max(waitStartTime, this.#lastServiceTime) <= RESOLVE_DELAY_MS) return;
    if (!members || members.refusalCount > 0 || !members.listNodes().some((node) => node.isResponsive(now))) {
      this.router.pollResolver(now);
    }
  }

  recordService(now: number): void {
    this.#unservedSince = Infinity;
    this.#lastServiceTime = now;
    this.#lastRefusal = "";
    if (this.router.group) this.router.group.members.refusalCount = 0;
    this.router.stopResolver();
  }

  /** Applies what a failed attempt tells about the group and its members. */
  recordRefusal(node: Node, { code, message, route, retryDelayMillis }: Failure): void {
    this.#lastRefusal = message;
    if (code === FailureCode.NAMESPACE_NOT_FOUND) {
      this.router.retireGroup();
    } else if (isMemberRefusal(code)) {
      this.router.group?.members.recordRefusal(node.owner, code, getTime(), retryDelayMillis);
      if (route) this.router.offerRoute(route);
    }
  }

  /** Moves the channel and its streams away from a stopping, sick or silent node, once another member is usable. */
  leaveNode(node: Node, now: number): void {
    const group = this.router.group;
    if (!group?.members.listNodes().includes(node)) return;
    const best = this.#selectMember(group, now);
    if (best && best !== node && best === this.member && !best.isStopping && !group.members.isSick(best))
      this.retryCallsAt(node, false);
    this.scheduleSend();
  }

  /** Also runs periodically, because no other member may be connected at the notice. */
  leaveSickMembers(now: number): void {
    const members = this.router.group?.members;
    for (const node of members?.listNodes() ?? []) {
      if (members?.isSick(node)) this.leaveNode(node, now);
    }
  }

  /**
   * Moves the streams once to the member that the group's request to spread prefers. A client without calls, such as a
   * router, would otherwise stay at the primary.
   */
  spreadStreams(now: number): void {
    const group = this.router.group;
    const target = group?.members.findSpreadTarget();
    if (!group || !target || this.#selectMember(group, now) !== target || this.member !== target) return;
    group.members.hasSpreadStreams = true;
    this.#retryCalls((call) => call.node !== target && call.stream !== undefined);
  }

  /** Always includes the streams. */
  retryCallsAt(node: Node, includesAllCalls: boolean): void {
    this.#retryCalls((call) => call.node === node && (includesAllCalls || call.stream !== undefined));
  }

  /** Fails the calls that belong to the group. The others wait for its successor. */
  onGroupEnded(error: ViewstampError): void {
    for (const renewer of this.renewers) renewer.close();
    this.#discardClientId(error);
    const boundCalls = this.#listCalls().filter((call) => call.group);
    this.#failCalls(boundCalls, error);
    this.#retryCalls(() => true);
    this.member = undefined;
  }

  onResponse(call: Call, node: Node, response: Response): void {
    const isFirst = call.isQueued;
    const failure = response.body.case === "failure" ? response.body.value : undefined;
    const now = node.connection?.lastReceiveTime ?? getTime();
    if (isFirst) {
      this.#failoverCount = 0;
      call.queue.recordAttemptEnd(call, now);
      call.queue.restartWait(now);
      node.recordResult(call.sendTime, now);
      this.scheduleSend();
    }
    if (failure || !call.stream) {
      node.forgetRequest(call.attemptId);
      call.node = undefined;
    }
    if (failure) {
      this.#handleFailure(call, node, failure);
      return;
    }
    if (isFirst) {
      call.queue.removeCall(call);
      call.queue.recordResult(call, node.responseBytes, now);
      call.group = this.router.group;
      call.deadline = Infinity;
      if (call.stream) this.#establishedStreams.add(call);
      this.recordService(now);
    }
    call.complete(response);
    if (call.stream && !call.stream.handleResponse(response, isFirst)) {
      this.#removeCall(call);
      call.isSuspended = true;
    }
  }

  #enqueueCall(call: Call): void {
    const error = this.#pool.isClosed ? createClosedError() : call.group?.endError;
    if (error) {
      call.fail(error);
      return;
    }
    call.queue.addCall(call);
    this.#nextDeadline = Math.min(this.#nextDeadline, call.deadline);
    this.scheduleSend();
  }

  #listCalls(): Call[] {
    return [...this.#queues.flatMap((queue) => queue.listCalls()), ...this.#establishedStreams];
  }

  #sendCalls(): void {
    if (!this.#queues.some((queue) => queue.first)) {
      this.#unservedSince = this.#nextDeadline = Infinity;
      if (this.renewers.size === 0) this.router.stopResolver();
      return;
    }
    const now = getTime();
    const group = this.router.group;
    this.#unservedSince = Math.min(this.#unservedSince, now);
    this.#timer ??= setTimeoutAfterIo(() => this.#runTimer(), TICK_INTERVAL_MS);
    this.resolveIfUnserved(this.#unservedSince, now);
    const best = group && this.#selectMember(group, now);
    const member = this.member;
    if (!best || !member) return;
    if (this.#writes.first && this.#writes.clientId === 0n && !this.#isRegistering) this.#register(REGISTRATION);
    const isProbed = group.members.isProbed(member, now);
    for (const queue of this.#queues) {
      if (queue === this.#writes && member !== best) break;
      while (!isProbed || queue.inFlightCount === 0) {
        const call = queue.takeSendable(now);
        if (!call) break;
        if (queue.shouldShed(call, now)) {
          this.#failCalls([call], this.#createWaitError("timed out"));
        } else if (member.featureLevel >= call.minFeatureLevel) {
          call.sendAttempt(member, group, now);
        } else {
          const message = `keyHashing needs feature_level=${call.minFeatureLevel}, but node ${member.address} has ${member.featureLevel}`;
          this.#failCalls([call], createError(FailureCode.UNSUPPORTED, message));
        }
      }
    }
  }

  /**
   * Returns the best usable member, and makes it `member`. A move from a member that works waits for the writes in
   * flight, so that none is repeated. The caller sends no further writes meanwhile.
   */
  #selectMember({ members }: Group, now: number): Node | undefined {
    this.#stopAbandonedTransfers(now);
    const current = this.member;
    const progressTime = members.getProgressTime();
    const isStalled = this.#queues.some((queue) => queue.isStalled(now, progressTime));
    if (current && isStalled) members.recordStall(current, now);
    const best = members.selectMember(now);
    if (!best || best === current) return best;
    if (current && (isStalled || members.isSick(current) || !members.isUsable(current, now))) {
      this.#failoverCount = Math.min(this.#failoverCount + 1, MAX_FAILOVER_COUNT);
      this.#formerMembers.set(current, now);
      // The streams of grants move too. They must not wait until the connection to a silent member times out.
      this.#retryCalls((call) => call.node !== best && (call.isQueued || call.queue === this.#urgentCalls));
    } else if (this.#writes.inFlightCount > 0) {
      return best;
    }
    this.member = best;
    for (const queue of this.#queues) queue.restartWait(now);
    return best;
  }

  /** Such a transfer would take half of a slow link from the attempt that replaces it. */
  #stopAbandonedTransfers(now: number): void {
    for (const [node, leaveTime] of this.#formerMembers) {
      if (now - leaveTime > FORMER_MEMBER_MS) {
        this.#formerMembers.delete(node);
      } else if (node.getProgressTime() > leaveTime) {
        this.#formerMembers.delete(node);
        node.closeUnusedTransfer();
      }
    }
  }

  #runTimer(): void {
    const now = getTime();
    this.#timer = undefined;
    if (now >= this.#nextDeadline) this.#expireCalls(now);
    if (this.member) {
      const transferMs = this.member.getTransferDelay(this.#reads.inFlightBytes + this.#writes.inFlightBytes, now);
      const lateDelayMs = this.member.getLateDelay() * 2 ** Math.max(0, this.#failoverCount - 2) + transferMs;
      if (this.#queues.some((queue) => queue.getWait(now) > lateDelayMs)) this.member.pingIfSilent(now, lateDelayMs);
    }
    this.scheduleSend();
  }

  #expireCalls(now: number): void {
    const calls = this.#listCalls();
    const expiredCalls = calls.filter((call) => call.deadline <= now);
    const next = calls.reduce((time, { deadline }) => (deadline > now ? Math.min(time, deadline) : time), Infinity);
    // The scans of a long queue must not take most of the time.
    this.#nextDeadline = Math.max(next, now + calls.length / 1000);
    if (expiredCalls.length > 0) this.#failCalls(expiredCalls, this.#createWaitError("timed out"));
  }

  #createWaitError(event: string, cause?: unknown): ViewstampError {
    const message = `a call to namespace "${this.router.namespace}" ${event}: ${this.describeProblem()}`;
    return createError(FailureCode.UNAVAILABLE, message, cause);
  }

  #handleFailure(call: Call, node: Node, failure: Failure): void {
    const { code, message, retryDelayMillis } = failure;
    const now = getTime();
    this.#lastRefusal = message;
    if (isFinal(code)) {
      this.recordService(now);
      call.isUnresolved = false;
      this.#failCalls([call], createError(code, message));
    } else if (isMemberRefusal(code) || code === FailureCode.NAMESPACE_NOT_FOUND) {
      call.isUnresolved ||= code === FailureCode.OUTCOME_UNKNOWN && call.isWrite;
      this.#retryCall(call);
      this.recordRefusal(node, failure);
    } else if (code === FailureCode.OVERLOADED || code === FailureCode.OUT_OF_ORDER) {
      // No predecessor explains OUT_OF_ORDER for the first write, whose retries would otherwise have no delay.
      if (code === FailureCode.OVERLOADED || (call === call.queue.first && !this.#writes.isDraining)) {
        call.queue.recordOverload(call, now, retryDelayMillis);
      }
      this.#unservedSince = Infinity;
      this.#retryCall(call);
    } else if (code === FailureCode.CLIENT_EVICTED && call.isWrite) {
      // The pause keeps a full client table from causing a loop of registrations.
      call.queue.recordOverload(call, now, retryDelayMillis);
      this.#register(this.#writes.createUnregistration());
      this.#discardClientId(createError(code, message));
    } else {
      this.#failCalls([call], createError(code, message));
    }
  }

  /** Stops waiting for the call's attempt, which may still execute. */
  #endAttempt(call: Call): void {
    const node = call.node;
    if (!node) return;
    call.node = undefined;
    node.forgetRequest(call.attemptId);
    call.isUnresolved ||= call.isWrite;
    if (call.isQueued) call.queue.recordAttemptEnd(call, getTime());
    if (call.stream) node.sendMessage(call.attemptId, this.router.group?.id ?? 0n, { case: "cancelStream", value: {} });
  }

  #retryCall(call: Call): void {
    this.#endAttempt(call);
    if (this.#establishedStreams.delete(call)) call.queue.addCall(call);
    call.queue.rewind();
    this.#writes.isDraining ||= call.isWrite;
    this.scheduleSend();
  }

  #retryCalls(isSelected: (call: Call) => boolean): void {
    for (const call of this.#listCalls()) {
      if (call.node && isSelected(call)) this.#retryCall(call);
    }
  }

  #removeCall(call: Call): void {
    this.#endAttempt(call);
    this.#establishedStreams.delete(call);
    if (call.isQueued) call.queue.removeCall(call);
    this.scheduleSend();
  }

  #failCalls(calls: Call[], error: ViewstampError): void {
    // A failure can fail further calls, which must not include any of these.
    for (const call of calls) this.#removeCall(call);
    for (const call of calls) call.fail(error);
  }

  /** Sends a registration, or the unregistration that precedes one. Both may be repeated. */
  #register(request: RequestBody): void {
    const call = new Call(this, this.#urgentCalls, encodeRequest(request));
    // A promise would settle only after the later responses of the batch, which can replace the group.
    const listener: CallListener = {
      resolve: (response) => {
        this.#isRegistering = false;
        const { body } = getBody(response, "write");
        if (body.case === "clientId") this.#writes.setClientId(body.value);
      },
      reject: (error) => {
        this.#isRegistering = false;
        if (call.group?.endError || hasCode(error, FailureCode.CLIENT_EVICTED)) return;
        this.#failCalls(this.#writes.listCalls(), error);
      },
    };
    call.listener = listener;
    call.group = this.router.group;
    this.#isRegistering = true;
    this.#urgentCalls.addCall(call);
  }

  /** Fails the writes that may have executed with an unknown outcome. */
  #discardClientId(error: ViewstampError): void {
    const uncertainCalls = this.#writes.discardClientId();
    for (const call of this.#writes.listCalls()) {
      this.#endAttempt(call);
      call.isUnresolved = false;
    }
    for (const call of uncertainCalls) call.isUnresolved = true;
    this.#failCalls(uncertainCalls, error);
  }
}
