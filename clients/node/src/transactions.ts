import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { type Bytes, checkInt64, checkOptions, copyBytes, rejectArgument } from "./arguments.js";
import { decodeEntry, type Entry, type KeyRange, toKeyRange } from "./keys.js";
import { checkFencingToken, type FencingToken } from "./leadership.js";
import {
  Compare_Operator,
  type CompareSchema,
  type TxnOperationSchema,
  type TxnRequest,
  TxnRequestSchema,
  type TxnResponse,
} from "./wire/keys_pb.js";

type CompareInit = MessageInitShape<typeof CompareSchema>;
type OperationInit = MessageInitShape<typeof TxnOperationSchema>;

/** Runs `onSuccess` if all conditions hold, and otherwise `onFailure`. It is atomic, and takes one revision. */
export interface Transaction {
  conditions?: readonly Condition[] | undefined;
  onSuccess?: readonly Operation[] | undefined;
  onFailure?: readonly Operation[] | undefined;
}

export interface TransactionResult {
  /** Whether all conditions have held. */
  readonly succeeded: boolean;
  readonly revision: bigint;
  /** One element for each operation of the branch that has run. */
  readonly results: OperationResult[];
}

export interface OperationResult {
  /** The result of {@link Operation.get}. */
  readonly entries?: Entry[];
  /** The result of {@link Operation.delete}. */
  readonly deletedCount?: number;
  /** The result of {@link Operation.increment}. */
  readonly incrementedValue?: bigint;
}

/** A comparison with the state before a transaction. */
export class Condition {
  readonly #message: CompareInit;

  private constructor(message: CompareInit) {
    this.#message = message;
  }

  static exists(key: Bytes): Condition {
    const target = { case: "version", value: 0n } as const;
    return new Condition({ key: copyBytes("key", key), operator: Compare_Operator.GREATER, target });
  }

  static absent(key: Bytes): Condition {
    return Condition.modRevisionEquals(key, 0n);
  }

  /** Holds if `key` was last written at `modRevision`. That of an absent key is 0. */
  static modRevisionEquals(key: Bytes, modRevision: bigint): Condition {
    const value = checkInt64("modRevision", modRevision);
    return new Condition({ key: copyBytes("key", key), target: { case: "modRevision", value } });
  }

  /** Holds if `key` has been written `version` times since its creation. */
  static versionEquals(key: Bytes, version: bigint): Condition {
    const value = checkInt64("version", version);
    return new Condition({ key: copyBytes("key", key), target: { case: "version", value } });
  }

  /** Holds if `key` is present and has `value`. */
  static valueEquals(key: Bytes, value: Bytes): Condition {
    return new Condition({ key: copyBytes("key", key), target: { case: "value", value: copyBytes("value", value) } });
  }

  /** Holds if `token` is that of its election's current grant. */
  static tokenIsCurrent(token: FencingToken): Condition {
    return new Condition({ target: { case: "fence", value: checkFencingToken(token) } });
  }

  /** @internal */
  encode(): CompareInit {
    return this.#message;
  }
}

/** One step of a transaction. */
export class Operation {
  readonly #encode: (sessionId: bigint) => OperationInit["body"];

  private constructor(encode: (sessionId: bigint) => OperationInit["body"]) {
    this.#encode = encode;
  }

  /** Reads one key or a range, and sees the earlier steps. */
  static get(keys: Bytes | KeyRange): Operation {
    const { key, rangeEnd } = toKeyRange(keys);
    return new Operation(() => ({ case: "range", value: { key, rangeEnd, requireComplete: true } }));
  }

  static put(key: Bytes, value: Bytes): Operation {
    const put = { key: copyBytes("key", key), value: copyBytes("value", value) };
    return new Operation((sessionId) => ({ case: "put", value: { ...put, sessionId } }));
  }

  /** Deletes one key or a range. */
  static delete(keys: Bytes | KeyRange): Operation {
    const { key, rangeEnd } = toKeyRange(keys);
    return new Operation(() => ({ case: "deleteRange", value: { key, rangeEnd } }));
  }

  /**
   * Adds `delta` to the value of `key`, a decimal integer of 64 bits. An absent key counts as 0, and an existing one
   * keeps its session. Any other value, or an overflow, fails the transaction with a `FailedPreconditionError`.
   */
  static increment(key: Bytes, delta: bigint): Operation {
    const value = { key: copyBytes("key", key), delta: checkInt64("delta", delta) };
    return new Operation(() => ({ case: "increment", value }));
  }

  /** @internal A put is ephemeral unless `sessionId` is 0. */
  encode(sessionId: bigint): OperationInit {
    return { body: this.#encode(sessionId) };
  }
}

function checkList<T extends object>(parameter: string, list: readonly T[], type: { name: string; prototype: T }) {
  const isValid = Array.isArray(list) && list.every((item) => item && Object.getPrototypeOf(item) === type.prototype);
  return isValid ? (list as readonly T[]) : rejectArgument(parameter, list, `an array of ${type.name}`);
}

/** @internal */
export function encodeTransaction(transaction: Transaction, sessionId: bigint): TxnRequest {
  checkOptions("transaction", transaction, ["conditions", "onSuccess", "onFailure"]);
  const { conditions = [], onSuccess = [], onFailure = [] } = transaction;
  return create(TxnRequestSchema, {
    compares: checkList("conditions", conditions, Condition).map((condition) => condition.encode()),
    success: checkList("onSuccess", onSuccess, Operation).map((operation) => operation.encode(sessionId)),
    failure: checkList("onFailure", onFailure, Operation).map((operation) => operation.encode(sessionId)),
  });
}

/** @internal */
export function decodeTransactionResult({ succeeded, results }: TxnResponse, revision: bigint): TransactionResult {
  return {
    succeeded,
    revision,
    results: results.map(({ body }) => {
      if (body.case === "range") return { entries: body.value.keyValues.map(decodeEntry) };
      if (body.case === "deleteRange") return { deletedCount: Number(body.value.deletedCount) };
      return body.case === "increment" ? { incrementedValue: body.value.value } : {};
    }),
  };
}
