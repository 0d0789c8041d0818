import { connect as connectTcp, type LookupFunction, type Socket } from "node:net";
import { connect as connectTls, TLSSocket } from "node:tls";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { getTime } from "../clock.js";
import { getMessage } from "../errors.js";
import { setTimeoutAfterIo } from "../waiting.js";
import { FailureCode } from "../wire/failure_pb.js";
import {
  type Hello,
  type HelloReply,
  HelloReplySchema,
  HelloSchema,
  type Response,
  ResponseSchema,
} from "../wire/wire_pb.js";
import { FrameReader, FrameWriter } from "./frames.js";
import type { HostResolver } from "./hosts.js";
import type { TlsHandshake, TlsState } from "./tls.js";

const HANDSHAKE_TIMEOUT_MS = 10_000;
/** Applies until each of a host's several addresses has had an attempt. */
const FIRST_ROUND_TIMEOUT_MS = 3000;
/** Limits the write of a connection's last frames. */
const CLOSE_TIMEOUT_MS = 100;
const TRUST_CHECK_INTERVAL_MS = 500;
const MAX_HELLO_REPLY_BYTES = 64 << 10;
const MAX_RESPONSE_BYTES = 1 << 30;
/** The size of a TLS record, and so the least progress that either end can observe. */
export const SEGMENT_BYTES = 16 << 10;

export interface ConnectionTarget {
  host: string;
  port: number;
  resolver: HostResolver;
  /** The consecutive failures of earlier connections. */
  failureCount: number;
}

export interface ConnectionListener {
  onAccepted(): void;
  onHelloReply(reply: HelloReply): void;
  onResponse(response: Response, frameBytes: number): void;
  onFailure(code: FailureCode, message: string): void;
}

/** Returns undefined unless `address` is HOST:PORT. An IPv6 host is in brackets. */
export function parseAddress(address: string): { host: string; port: number } | undefined {
  const match = /^(?:\[([^\]\s/]+)\]|([^\s/:[\]]+)):(\d{1,5})$/.exec(address);
  const host = match?.[1] ?? match?.[2];
  const port = Number(match?.[3]);
  return host && port >= 1 && port <= 65_535 ? { host, port } : undefined;
}

/** One socket with its handshake. The listener gets no call during the constructor or after `close`. */
export class Connection {
  /** The time of the last read, so that a large response does not count as silence. */
  lastReceiveTime = 0;
  /** When the connection has last been seen to carry a backlog or a large frame. */
  progressTime = -Infinity;
  readonly #listener: ConnectionListener;
  readonly #socket: Socket;
  readonly #reader = new FrameReader();
  readonly #writer = new FrameWriter();
  #handshakeTimer: NodeJS.Timeout | undefined;
  #trustTimer: NodeJS.Timeout | undefined;
  #hasHelloReply = false;
  #isClosed = false;

  constructor(target: ConnectionTarget, tls: TlsState | undefined, hello: Hello, listener: ConnectionListener) {
    this.#listener = listener;
    const handshake = tls?.prepareHandshake();
    // With TLS, this callback follows the verification of the chain. The access token must precede no check.
    const sendHello = (): void => {
      if (!tls || !handshake || this.#checkCertificate(tls, handshake)) {
        this.sendFrame(toBinary(HelloSchema, { ...hello, accessToken: tls?.getAccessToken() ?? "" }));
      }
    };
    const lookup: LookupFunction = (host, _, callback) => {
      target.resolver.listAddresses(host).then(
        (addresses) => {
          if (addresses.length > Math.max(1, target.failureCount)) this.#startHandshakeTimer(FIRST_ROUND_TIMEOUT_MS);
          callback(null, addresses);
        },
        (error) => callback(error, []),
      );
    };
    const options = { host: target.host, port: target.port, lookup, autoSelectFamily: true };
    this.#socket = handshake
      ? connectTls({ ...options, ...handshake.options }, sendHello)
      : connectTcp(options, sendHello);
    this.#socket.setNoDelay(true);
    this.#socket.once("connect", () => this.#isClosed || listener.onAccepted());
    this.#socket.on("data", (chunk) => this.#readFrames(chunk));
    this.#socket.on("error", (error) => this.#handleError(error));
    this.#socket.on("end", () => this.#handleError(new Error("the node has closed the connection")));
    this.#startHandshakeTimer(HANDSHAKE_TIMEOUT_MS);
  }

  /** The frames that the caller adds are sent with all others of this tick. */
  getWriter(): FrameWriter {
    if (this.#writer.isEmpty) process.nextTick(() => this.flush());
    return this.#writer;
  }

  sendFrame(body: Uint8Array): void {
    const writer = this.getWriter();
    const offset = writer.beginFrame(body.length, 0);
    writer.writeBytes(body);
    writer.endFrame(offset);
  }

  flush(): void {
    if (!this.#writer.isEmpty && this.#socket.writable) this.#socket.write(this.#writer.takeFrames());
  }

  close(): void {
    this.flush();
    this.#isClosed = true;
    clearInterval(this.#trustTimer);
    clearTimeout(this.#handshakeTimer);
    if (this.#hasHelloReply) {
      this.#socket.destroySoon();
      setTimeout(() => this.#socket.destroy(), CLOSE_TIMEOUT_MS).unref();
    } else {
      this.#socket.destroy();
    }
  }

  /** Returns false and fails if the node is not trusted. Otherwise repeats the check after each change of the files. */
  #checkCertificate(tls: TlsState, handshake: TlsHandshake): boolean {
    const leaf = (this.#socket as TLSSocket).getPeerX509Certificate();
    const rejection = tls.findRejection(leaf, handshake);
    if (rejection) this.#fail(FailureCode.UNAUTHENTICATED, `the node's certificate is rejected: ${rejection}`);
    if (rejection || this.#isClosed) return false;
    let checkedVersion = 0;
    this.#trustTimer = setInterval(() => {
      const version = tls.pollTrustVersion();
      const reason = version !== checkedVersion && tls.findRejection(leaf, handshake);
      checkedVersion = version;
      // Calls are retried, because the node may have a new certificate by now.
      if (reason) this.#fail(FailureCode.UNAVAILABLE, `the node's certificate is no longer trusted: ${reason}`);
    }, TRUST_CHECK_INTERVAL_MS).unref();
    return true;
  }

  #startHandshakeTimer(timeoutMs: number): void {
    if (this.#isClosed) return;
    clearTimeout(this.#handshakeTimer);
    this.#handshakeTimer = setTimeoutAfterIo(() => {
      if (!this.#hasHelloReply) this.#fail(FailureCode.UNAVAILABLE, `no handshake within ${timeoutMs} ms`);
    }, timeoutMs);
  }

  #readFrames(chunk: Buffer): void {
    this.lastReceiveTime = getTime();
    let reply: HelloReply | undefined;
    let responses: [Response, number][];
    try {
      const frames = this.#reader.addChunk(chunk, this.#hasHelloReply ? MAX_RESPONSE_BYTES : MAX_HELLO_REPLY_BYTES);
      const replyFrame = this.#hasHelloReply ? undefined : frames.shift();
      reply = replyFrame && fromBinary(HelloReplySchema, replyFrame);
      responses = frames.map((frame) => [fromBinary(ResponseSchema, frame), frame.length]);
    } catch (error) {
      this.#handleError(error as Error);
      return;
    }
    if (this.#reader.getIncompleteBytes() > SEGMENT_BYTES) this.progressTime = this.lastReceiveTime;
    if (reply && !this.#isClosed) {
      this.#hasHelloReply = true;
      clearTimeout(this.#handshakeTimer);
      this.#listener.onHelloReply(reply);
    }
    for (const [response, frameBytes] of responses) {
      if (!this.#isClosed) this.#listener.onResponse(response, frameBytes);
    }
  }

  #handleError(error: NodeJS.ErrnoException): void {
    // The error of a host with several addresses has a code but no message.
    const cause = getMessage(error).trim() || error.code;
    if (this.#hasHelloReply) {
      this.#fail(FailureCode.UNAVAILABLE, `the connection has failed: ${cause}`);
    } else if (this.#socket instanceof TLSSocket && this.#socket.authorizationError) {
      this.#fail(FailureCode.UNAUTHENTICATED, `the node's certificate is rejected: ${cause}`);
    } else if (/^ERR_SSL_.*ALERT/.test(error.code ?? "")) {
      this.#fail(FailureCode.UNAUTHENTICATED, `the node has rejected TLS or the client's certificate: ${error.code}`);
    } else if (error instanceof AggregateError || error.syscall === "connect" || error.syscall === "getaddrinfo") {
      this.#fail(FailureCode.UNAVAILABLE, `cannot connect: ${cause}`);
    } else {
      this.#fail(
        FailureCode.UNAVAILABLE,
        `the handshake has failed (${cause}); check that both ends use TLS, or neither`,
      );
    }
  }

  #fail(code: FailureCode, message: string): void {
    if (!this.#isClosed) this.#listener.onFailure(code, message);
  }
}
