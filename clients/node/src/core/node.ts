import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { getTime } from "../clock.js";
import { computeBackoff, setTimeoutAfterIo } from "../waiting.js";
import { FailureCode } from "../wire/failure_pb.js";
import { type HelloReply, HelloSchema, RequestSchema, type Response } from "../wire/wire_pb.js";
import { Connection, type ConnectionListener, parseAddress, SEGMENT_BYTES } from "./connection.js";
import { HostResolver } from "./hosts.js";
import type { Pool } from "./pool.js";

export const TICK_INTERVAL_MS = 10;
const PROTOCOL_VERSION = 1;
const FEATURE_LEVEL = 5;
const IDLE_PING_DELAY_MS = 1000;
/** After this time without an answer to a ping, the streams move to another member. */
const STREAM_PING_TIMEOUT_MS = 400;
const PING_TIMEOUT_MS = 3000;
/** The least time before a connection to a node that has stopped. */
const RESTART_DELAY_MS = 1000;
const UNUSED_TIMEOUT_MS = 60_000;
/** Exceeds the usual pause of a healthy node, and its backlog after a failover, which pings would lengthen. */
const MIN_LATE_DELAY_MS = 40;
/** The usual latency of results lengthens that delay. A longer one is a stall, and is ignored. */
const MAX_USUAL_LATENCY_MS = 150;
const PEAK_DECAY = 0.98;
/** A connection counts as transferring for this time after its progress. */
const TRANSFER_MEMORY_MS = 1000;
/** The time of one segment on the slowest link on which a transfer is not taken for silence. */
const SEGMENT_MS = 250;
/** A result after this time shows a backlog, behind which the connection's other calls wait too. */
const BACKLOG_DELAY_MS = 250;
// A connection that has delivered only abandoned responses beyond both limits is replaced.
const MAX_ABANDONED_BYTES = 256 << 10;
const MAX_ABANDONED_MS = 1000;

export type RequestBody = NonNullable<MessageInitShape<typeof RequestSchema>["body"]>;

export interface ResponseHandler {
  handleResponse(response: Response): void;
}

export interface Problem {
  code: FailureCode;
  message: string;
}

/**
 * One address, and the client's current connection to it. When the connection fails, the handlers of its requests are
 * dropped without a call. Channels learn of that in `onNodeChanged`.
 */
export class Node implements ConnectionListener {
  readonly address: string;
  connection: Connection | undefined;
  connectStartTime = 0;
  isReady = false;
  /** The node has sent `node_stopping` on the current connection. */
  isStopping = false;
  featureLevel = 0;
  /** Why the last connection has ended. Undefined while it works, and before the first has ended. */
  problem: Problem | undefined;
  /** A second connection to the address, which carries only renewals. Its `owner` is this node. */
  renewalNode: Node | undefined;
  readonly owner: Node;
  /** The size of the response that a handler is given. */
  responseBytes = 0;
  readonly #pool: Pool;
  readonly #resolver = new HostResolver();
  readonly #handlers = new Map<number, ResponseHandler>();
  #lastRequestId = 0;
  #livenessTimer: NodeJS.Timeout | undefined;
  #nextConnectTime = 0;
  #failureCount = 0;
  #pingTime = 0;
  #roundTripMs = 0;
  #peakLatencyMs = 0;
  #abandonedBytes = 0;
  #abandonedSince = 0;

  constructor(pool: Pool, address: string, owner?: Node) {
    this.owner = owner ?? this;
    this.#pool = pool;
    this.address = address;
  }

  /** Starts to connect, unless the node has a connection or is in its backoff. */
  connect(now: number): void {
    const pool = this.#pool;
    if (this.connection || now < this.#nextConnectTime || pool.isClosed || !pool.handshakes.allowsAttempt(now)) return;
    const address = parseAddress(this.address);
    if (!address) {
      this.problem = { code: FailureCode.UNAVAILABLE, message: `node ${this.address}: the address is not HOST:PORT` };
      return;
    }
    const hello = create(HelloSchema, {
      protocolVersion: PROTOCOL_VERSION,
      clusterId: pool.clusterId,
      featureLevel: FEATURE_LEVEL,
    });
    const target = { ...address, resolver: this.#resolver, failureCount: this.#failureCount };
    this.connection = new Connection(target, pool.tls, hello, this);
    this.connectStartTime = now;
  }

  openRenewalConnection(now: number): void {
    if (this.owner !== this) return;
    this.renewalNode ??= new Node(this.#pool, this.address, this);
    this.renewalNode.connect(now);
  }

  getRenewalNode(): Node {
    return this.renewalNode?.isReady && !this.renewalNode.isStopping ? this.renewalNode : this;
  }

  /** Returns a new request id, whose responses `handler` gets until `forgetRequest`. */
  addHandler(handler: ResponseHandler): number {
    this.#handlers.set(++this.#lastRequestId, handler);
    return this.#lastRequestId;
  }

  forgetRequest(id: number): void {
    this.#handlers.delete(id);
  }

  /** Sends a request that has one response. */
  sendRequest(body: RequestBody, onResponse: (response: Response) => void, groupId = 0n, timeoutMillis = 0): number {
    const id = this.addHandler({
      handleResponse: (response) => {
        this.forgetRequest(id);
        onResponse(response);
      },
    });
    this.sendMessage(id, groupId, body, timeoutMillis);
    return id;
  }

  sendMessage(id: number, groupId: bigint, body: RequestBody, timeoutMillis = 0): void {
    if (!this.isReady) return;
    this.connection?.sendFrame(
      toBinary(RequestSchema, create(RequestSchema, { id: BigInt(id), groupId, body, timeoutMillis })),
    );
  }

  /** Returns the time after which a response counts as late. */
  getLateDelay(): number {
    return Math.max(MIN_LATE_DELAY_MS, 3 * this.#roundTripMs, 1.5 * this.#peakLatencyMs);
  }

  getProgressTime(): number {
    return this.connection?.progressTime ?? -Infinity;
  }

  isTransferring(now: number): boolean {
    return now - this.getProgressTime() < TRANSFER_MEMORY_MS;
  }

  recordResult(sendTime: number, now: number): void {
    const latencyMs = now - sendTime;
    if (latencyMs < MAX_USUAL_LATENCY_MS) this.#peakLatencyMs = Math.max(latencyMs, this.#peakLatencyMs * PEAK_DECAY);
    if (this.connection && latencyMs > BACKLOG_DELAY_MS) this.connection.progressTime = now;
  }

  /** Returns the silence that a slow link explains. */
  getTransferDelay(inFlightBytes: number, now: number): number {
    return SEGMENT_MS * (this.isTransferring(now) ? 1 : Math.min(1, inFlightBytes / SEGMENT_BYTES));
  }

  /** Ends the connection unless a channel has chosen it. Nothing else stops a transfer. */
  closeUnusedTransfer(): void {
    if ([...this.#pool.channels.values()].some((channel) => channel.member === this)) return;
    this.onFailure(FailureCode.UNAVAILABLE, "the connection carries an abandoned transfer");
  }

  isSilent(now: number): boolean {
    return now - this.#getLastReceiveTime() > this.getLateDelay();
  }

  isResponsive(now: number): boolean {
    return this.isReady && this.#getPingAge(now) < this.getLateDelay();
  }

  pingIfSilent(now: number, silenceMs: number): void {
    const lastReceiveTime = this.#getLastReceiveTime();
    if (!this.isReady || this.#pingTime > lastReceiveTime || now - lastReceiveTime < silenceMs) return;
    this.#pingTime = now;
    this.sendRequest({ case: "ping", value: {} }, () => {
      // The limit keeps a pause of either process from hiding the node's next failure.
      this.#roundTripMs += (Math.min(getTime() - now, this.getLateDelay()) - this.#roundTripMs) / 4;
    });
  }

  describeProblem(): string {
    return this.problem?.message ?? `no response from node ${this.address}`;
  }

  disconnect(): void {
    this.connection?.close();
    clearTimeout(this.#livenessTimer);
    this.connection = undefined;
    this.isReady = this.isStopping = false;
    this.#handlers.clear();
    this.#abandonedBytes = 0;
  }

  onAccepted(): void {
    this.#pool.handshakes.recordAccept(this, getTime());
  }

  onHelloReply({ failure, protocolVersion, clusterId, featureLevel }: HelloReply): void {
    const pool = this.#pool;
    if (failure) {
      this.onFailure(failure.code, failure.message);
    } else if (protocolVersion !== PROTOCOL_VERSION) {
      this.onFailure(
        FailureCode.HANDSHAKE_MISMATCH,
        `protocol_version=${protocolVersion}, expected ${PROTOCOL_VERSION}`,
      );
    } else if (pool.clusterId && clusterId && clusterId !== pool.clusterId) {
      const message = `cluster_id=${clusterId.toString(16)}, expected ${pool.clusterId.toString(16)}`;
      this.onFailure(FailureCode.HANDSHAKE_MISMATCH, message);
    } else {
      pool.clusterId ||= clusterId;
      pool.handshakes.recordCompletion();
      this.isReady = true;
      this.problem = undefined;
      this.featureLevel = featureLevel;
      this.#scheduleLivenessCheck(IDLE_PING_DELAY_MS / 2);
      this.#notifyChannels();
    }
  }

  onResponse(response: Response, frameBytes: number): void {
    const handler = this.#handlers.get(Number(response.id));
    this.#failureCount = 0;
    if (handler) {
      this.responseBytes = frameBytes;
      this.#abandonedBytes = 0;
      handler.handleResponse(response);
    } else if (response.id !== 0n) {
      this.#recordAbandonedResponse(frameBytes);
    } else if (response.body.case === "uploadProgress" && this.connection) {
      this.connection.progressTime = this.connection.lastReceiveTime;
    } else if (response.body.case === "nodeStopping") {
      this.isStopping = true;
      this.#scheduleLivenessCheck(0);
    } else if (this.owner === this) {
      for (const channel of this.#pool.channels.values()) channel.router.onNotice(this, response);
    }
  }

  onFailure(code: FailureCode, message: string): void {
    this.disconnect();
    this.problem = { code, message: `node ${this.address}: ${message}` };
    this.#nextConnectTime = getTime() + computeBackoff(this.#failureCount++, 50, 2000);
    this.#pool.handshakes.recordFailure(this, getTime());
    this.#notifyChannels();
  }

  /** Only the end of the connection stops the responses to calls that have timed out. */
  #recordAbandonedResponse(responseBytes: number): void {
    const now = getTime();
    if (this.#abandonedBytes === 0) this.#abandonedSince = now;
    this.#abandonedBytes += responseBytes;
    if (this.#abandonedBytes > MAX_ABANDONED_BYTES && now - this.#abandonedSince > MAX_ABANDONED_MS) {
      this.onFailure(FailureCode.UNAVAILABLE, "the connection carries only abandoned responses");
    }
  }

  #getLastReceiveTime(): number {
    return this.connection?.lastReceiveTime ?? 0;
  }

  /** Returns the time since a ping after which no byte has arrived, or 0. */
  #getPingAge(now: number): number {
    return this.#pingTime > this.#getLastReceiveTime() ? now - this.#pingTime : 0;
  }

  #scheduleLivenessCheck(delayMs: number): void {
    clearTimeout(this.#livenessTimer);
    this.#livenessTimer = setTimeoutAfterIo(() => this.#checkLiveness(), delayMs);
  }

  #checkLiveness(): void {
    if (!this.isReady) return;
    const now = getTime();
    let hasUsers = false;
    for (const channel of this.#pool.channels.values()) {
      if (this.isStopping || this.#getPingAge(now) > STREAM_PING_TIMEOUT_MS) {
        channel.leaveNode(this, now);
      } else if (channel.member === this) {
        channel.router.maintainStandby(this, now);
        channel.spreadStreams(now);
        channel.leaveSickMembers(now);
      }
      hasUsers ||= channel.member === this;
    }
    this.#scheduleLivenessCheck(this.isStopping ? TICK_INTERVAL_MS : IDLE_PING_DELAY_MS / 2);
    if (this.#getPingAge(now) > PING_TIMEOUT_MS) {
      this.onFailure(FailureCode.UNAVAILABLE, `no response within ${PING_TIMEOUT_MS} ms`);
    } else if (this.#handlers.size > 0) {
      this.pingIfSilent(now, IDLE_PING_DELAY_MS);
    } else if (this.isStopping && !hasUsers) {
      this.disconnect();
      this.#nextConnectTime = now + RESTART_DELAY_MS;
    } else if (now - this.#getLastReceiveTime() > UNUSED_TIMEOUT_MS) {
      this.disconnect();
    }
  }

  #notifyChannels(): void {
    for (const channel of this.#pool.channels.values()) channel.onNodeChanged(this);
  }
}
