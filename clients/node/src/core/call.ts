import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { WireType } from "@bufbuild/protobuf/wire";
import { createError, type ViewstampError } from "../errors.js";
import { FailureCode } from "../wire/failure_pb.js";
import { CommandSchema } from "../wire/namespace_pb.js";
import { RequestSchema, type Response } from "../wire/wire_pb.js";
import type { Channel } from "./channel.js";
import type { Node, RequestBody, ResponseHandler } from "./node.js";
import type { CallQueue } from "./queue.js";
import type { Group } from "./router.js";
import { WriteQueue } from "./writes.js";

/** Leaves room for the ids and numbers of a request, whose size differs between attempts. */
const MAX_BODY_BYTES = (1536 << 10) - 128;
/** An upper bound of the fields that precede the body in an attempt. */
const HEADER_FIELD_COUNT = 8;
const ID_FIELD = RequestSchema.field.id.number;
const TIMEOUT_FIELD = RequestSchema.field.timeoutMillis.number;

export type CommandInit = MessageInitShape<typeof CommandSchema>;
export type CommandBody = NonNullable<CommandInit["body"]>;
type ResponseValues = { [Body in Response["body"] as Body["case"] & string]: Body["value"] };

export interface CallLimits {
  timeoutMs?: number | undefined;
  signal?: AbortSignal | undefined;
  /** The only group that may get the call. */
  group?: Group | undefined;
}

export interface CallListener {
  /** For a stream, this follows its first response. */
  resolve(response: Response): void;
  reject(error: ViewstampError): void;
}

export interface StreamHandler {
  /** Returns the request that opens the stream at its present position. */
  createRequest(): RequestBody;
  /** `isFirst` marks the first response of each attempt. False suspends the stream until `Channel.resumeStream`. */
  handleResponse(response: Response, isFirst: boolean): boolean;
  handleFailure(error: ViewstampError): void;
}

export function encodeRequest(body: RequestBody): Uint8Array {
  return checkSize(toBinary(RequestSchema, create(RequestSchema, { body })));
}

export function encodeCommand(command: CommandInit): Uint8Array {
  return checkSize(toBinary(CommandSchema, create(CommandSchema, command)));
}

function checkSize(body: Uint8Array): Uint8Array {
  if (body.length <= MAX_BODY_BYTES) return body;
  const message = `a request of ${body.length} bytes exceeds the limit of ${MAX_BODY_BYTES} bytes`;
  throw createError(FailureCode.LIMIT_EXCEEDED, message);
}

/** The protocol fixes the kind of each request's response. */
export function getBody<Kind extends keyof ResponseValues>(response: Response, kind: Kind): ResponseValues[Kind] {
  if (response.body.case === kind) return response.body.value as ResponseValues[Kind];
  throw createError(
    FailureCode.OUTCOME_UNKNOWN,
    `the node has sent a response of kind ${response.body.case}, not ${kind}`,
  );
}

/** One operation across all its attempts, of which at most one is awaited at a time. */
export class Call implements ResponseHandler {
  readonly queue: CallQueue;
  /** The encoded `Command` of a numbered write, or else the encoded `Request`. */
  body: Uint8Array;
  /** The only group that may get the call. The first response sets it. */
  group: Group | undefined;
  startTime = 0;
  deadline = Infinity;
  /** Undefined once the call has a result. */
  listener: CallListener | undefined;
  removeAbortCallback: (() => void) | undefined;
  isQueued = false;
  previous: Call | undefined;
  next: Call | undefined;
  /** The node of the awaited attempt. */
  node: Node | undefined;
  attemptId = 0;
  sendTime = 0;
  /** 0 before the first attempt of a write. */
  requestNumber = 0;
  /** An earlier attempt of this write may have executed. */
  isUnresolved = false;
  /** A node below this level would ignore a field that the write depends on. */
  minFeatureLevel = 0;
  stream: StreamHandler | undefined;
  isSuspended = false;
  readonly #channel: Channel;

  constructor(channel: Channel, queue: CallQueue, body: Uint8Array) {
    this.#channel = channel;
    this.queue = queue;
    this.body = body;
  }

  get isWrite(): boolean {
    return this.queue instanceof WriteQueue;
  }

  handleResponse(response: Response): void {
    if (this.node) this.#channel.onResponse(this, this.node, response);
  }

  complete(response: Response): void {
    this.#takeListener()?.resolve(response);
  }

  /** Reports `error`, or an unknown outcome if an attempt is unresolved. */
  fail(error: ViewstampError): void {
    this.stream?.handleFailure(error);
    this.#takeListener()?.reject(
      this.isUnresolved
        ? createError(FailureCode.OUTCOME_UNKNOWN, `the write may have been applied: ${error.message}`, error.cause)
        : error,
    );
  }

  /** Encodes only the fields that differ between attempts, and appends the body to them. */
  sendAttempt(node: Node, group: Group, now: number): void {
    if (this.stream) this.body = encodeRequest(this.stream.createRequest());
    this.queue.recordAttemptStart(this, now);
    this.node = node;
    this.attemptId = node.addHandler(this);
    this.sendTime = now;
    if (!node.connection) throw new Error(`node ${node.address} was selected without a connection`);
    const writer = node.connection.getWriter();
    const offset = writer.beginFrame(this.body.length, HEADER_FIELD_COUNT);
    writer.writeField(ID_FIELD, WireType.Varint, this.attemptId);
    writer.writeBytes(group.idField);
    if (this.deadline !== Infinity) {
      writer.writeField(TIMEOUT_FIELD, WireType.Varint, Math.max(1, Math.floor(this.deadline - now)));
    }
    if (this.queue instanceof WriteQueue) this.queue.writeHeader(writer, this);
    writer.writeBytes(this.body);
    writer.endFrame(offset);
  }

  #takeListener(): CallListener | undefined {
    const listener = this.listener;
    this.removeAbortCallback?.();
    this.listener = this.removeAbortCallback = undefined;
    return listener;
  }
}
