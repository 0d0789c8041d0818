import { WireType } from "@bufbuild/protobuf/wire";
import { WriteSchema } from "../wire/namespace_pb.js";
import { RequestSchema } from "../wire/wire_pb.js";
import type { Call } from "./call.js";
import { encodeUint64Field, type FrameWriter, getVarintLength } from "./frames.js";
import type { RequestBody } from "./node.js";
import { CallQueue } from "./queue.js";

const MAX_PENDING_WRITES = 4096;
const WRITE_FIELD = RequestSchema.field.write.number;
const REQUEST_NUMBER_FIELD = WriteSchema.field.requestNumber.number;
const LOWEST_PENDING_FIELD = WriteSchema.field.lowestPendingNumber.number;
const COMMAND_FIELD = WriteSchema.field.command.number;

export const REGISTRATION: RequestBody = {
  case: "write",
  value: { command: { body: { case: "registerClient", value: {} } } },
};

/** Numbers the writes to one group, so that each executes once and in order. The numbered writes are a prefix. */
export class WriteQueue extends CallQueue {
  /** 0 while unregistered. */
  clientId = 0n;
  /**
   * After a refusal, the later writes in flight can only fail as out of order. So the queue sends nothing until they
   * have ended, and then sends all pending writes again in order.
   */
  isDraining = false;
  #clientIdField: Uint8Array = new Uint8Array();
  #lastNumber = 0;

  setClientId(clientId: bigint): void {
    this.clientId = clientId;
    this.#clientIdField = encodeUint64Field(WriteSchema.field.clientId.number, clientId);
  }

  override takeSendable(now: number): Call | undefined {
    this.isDraining &&= this.inFlightCount > 0;
    const call = this.clientId === 0n || this.isDraining ? undefined : super.takeSendable(now);
    const isBeyondLimit = this.#lastNumber + 1 >= this.#getLowestPendingNumber() + MAX_PENDING_WRITES;
    return call?.requestNumber === 0 && isBeyondLimit ? undefined : call;
  }

  /** Writes `Request.write` up to the bytes of the command. A write that is never sent gets no number. */
  writeHeader(writer: FrameWriter, call: Call): void {
    call.requestNumber ||= ++this.#lastNumber;
    const lowestNumber = this.#getLowestPendingNumber();
    const commandLength = call.body.length;
    // Each of the three tags takes one byte.
    const fieldsLength =
      3 + getVarintLength(call.requestNumber) + getVarintLength(lowestNumber) + getVarintLength(commandLength);
    writer.writeField(WRITE_FIELD, WireType.LengthDelimited, this.#clientIdField.length + fieldsLength + commandLength);
    writer.writeBytes(this.#clientIdField);
    writer.writeField(REQUEST_NUMBER_FIELD, WireType.Varint, call.requestNumber);
    writer.writeField(LOWEST_PENDING_FIELD, WireType.Varint, lowestNumber);
    writer.writeField(COMMAND_FIELD, WireType.LengthDelimited, commandLength);
  }

  /** Returns the request that abandons all numbers so far, and frees the client id. */
  createUnregistration(): RequestBody {
    const number = BigInt(this.#lastNumber + 1);
    return {
      case: "write",
      value: {
        clientId: this.clientId,
        requestNumber: number,
        lowestPendingNumber: number,
        command: { body: { case: "unregisterClient", value: {} } },
      },
    };
  }

  /** Returns the writes that may have executed under the id. The others get new numbers. */
  discardClientId(): Call[] {
    const uncertainCalls = [];
    // No write executes before a lower pending one, so a refused write covers all later attempts in flight.
    let followsRefusedWrite = false;
    for (const call of this.listCalls()) {
      followsRefusedWrite ||= !call.isUnresolved && !call.node;
      if (call.isUnresolved || !followsRefusedWrite) uncertainCalls.push(call);
      call.requestNumber = 0;
    }
    this.clientId = 0n;
    this.#lastNumber = 0;
    this.rewind();
    return uncertainCalls;
  }

  #getLowestPendingNumber(): number {
    return this.first?.requestNumber || this.#lastNumber + 1;
  }
}
