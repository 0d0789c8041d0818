import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { getTime } from "../clock.js";
import { computeBackoff, setTimeoutAfterIo } from "../waiting.js";
import { FailureCode } from "../wire/failure_pb.js";
import { type HelloReply, HelloSchema, RequestSchema, type Response } from "../wire/wire_pb.js";
import { Connection, type ConnectionListener, parseAddress } from "./connection.js";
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
  readonly #pool: Pool;
  readonly #resolver = new HostResolver();
  readonly #handlers = new Map<number, ResponseHandler>();
  #lastRequestId = 0;
  #livenessTimer: NodeJS.Timeout | undefined;
  #nextConnectTime = 0;
  #failureCount = 0;
  #pingTime = 0;
  #roundTripMs = 0;

  constructor(pool: Pool, address: string) {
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

  /** Returns a new request id, whose responses `handler` gets until `forgetRequest`. */
  addHandler(handler: ResponseHandler): number {
    this.#handlers.set(++this.#lastRequestId, handler);
    return this.#lastRequestId;
  }

  forgetRequest(id: number): void {
    this.#handlers.delete(id);
  }

  /** Sends a request that has one response. */
  sendRequest(body: RequestBody, onResponse: (response: Response) => void, groupId = 0n): number {
    const id = this.addHandler({
      handleResponse: (response) => {
        this.forgetRequest(id);
        onResponse(response);
      },
    });
    this.sendMessage(id, groupId, body);
    return id;
  }

  sendMessage(id: number, groupId: bigint, body: RequestBody): void {
    if (!this.isReady) return;
    this.connection?.sendFrame(toBinary(RequestSchema, create(RequestSchema, { id: BigInt(id), groupId, body })));
  }

  /** Returns the time after which a response counts as late. */
  getLateDelay(): number {
    return Math.max(MIN_LATE_DELAY_MS, 3 * this.#roundTripMs);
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

  onResponse(response: Response): void {
    this.#failureCount = 0;
    if (response.id !== 0n) {
      this.#handlers.get(Number(response.id))?.handleResponse(response);
    } else if (response.body.case === "nodeStopping") {
      this.isStopping = true;
      this.#scheduleLivenessCheck(0);
    } else {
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
