import { type Bytes, copyBytes, rejectArgument } from "./arguments.js";
import type { KeyValue } from "./wire/keys_pb.js";

const EMPTY = Buffer.alloc(0);
const ZERO_BYTE = Buffer.from([0]);

/** A key with its value. */
export interface Entry {
  /** The key, decoded as UTF-8. */
  readonly key: string;
  /** The exact key, which may contain any bytes. */
  readonly keyBytes: Buffer;
  readonly value: Buffer;
  readonly createRevision: bigint;
  readonly modRevision: bigint;
  readonly version: bigint;
  /** 0 unless the key is ephemeral. */
  readonly sessionId: bigint;
}

/** Entries in key order, as of `revision`. */
export interface Page {
  readonly entries: Entry[];
  readonly revision: bigint;
  readonly hasMore: boolean;
}

/** Selects keys. */
export class KeyRange {
  /** @internal */
  readonly key: Buffer;
  /** @internal As in the protocol: empty for `key` alone, and one zero byte for no upper limit. */
  readonly rangeEnd: Buffer;

  private constructor(key: Buffer, rangeEnd: Buffer) {
    this.key = key;
    this.rangeEnd = rangeEnd;
  }

  static key(key: Bytes): KeyRange {
    return new KeyRange(copyBytes("key", key), EMPTY);
  }

  /** The empty prefix selects all keys. */
  static prefix(prefix: Bytes): KeyRange {
    const start = copyBytes("prefix", prefix);
    const lastIndex = start.findLastIndex((byte) => byte !== 0xff);
    const end = Buffer.from([...start.subarray(0, Math.max(0, lastIndex)), (start[lastIndex] ?? -1) + 1]);
    return new KeyRange(start.length > 0 ? start : ZERO_BYTE, end);
  }

  /** Selects the keys from `start` up to, but without, `end`. */
  static between(start: Bytes, end: Bytes): KeyRange {
    const startBytes = copyBytes("start", start);
    const endBytes = copyBytes("end", end);
    // No key is below either of these ends, to which the protocol gives other meanings.
    if (endBytes.compare(ZERO_BYTE) <= 0) return new KeyRange(Buffer.from([1]), Buffer.from([1]));
    return new KeyRange(startBytes.length > 0 ? startBytes : ZERO_BYTE, endBytes);
  }

  /** @internal Returns the part of this range that follows `key`. */
  sliceAfter(key: Buffer): KeyRange {
    return new KeyRange(Buffer.concat([key, ZERO_BYTE]), this.rangeEnd);
  }
}

/** @internal A key stands for itself, and never for a prefix. */
export function toKeyRange(keys: Bytes | KeyRange): KeyRange {
  return keys instanceof KeyRange ? keys : KeyRange.key(keys);
}

/** @internal */
export function checkKeyRange(keys: KeyRange): KeyRange {
  return keys instanceof KeyRange ? keys : rejectArgument("keys", keys, "a KeyRange, such as KeyRange.prefix(prefix)");
}

/** @internal The copies keep an entry from retaining the socket's buffer. */
export function decodeEntry({ key, value, createRevision, modRevision, version, sessionId }: KeyValue): Entry {
  const keyBytes = Buffer.from(key);
  return {
    key: keyBytes.toString(),
    keyBytes,
    value: Buffer.from(value),
    createRevision,
    modRevision,
    version,
    sessionId,
  };
}
