import { getBody } from "./core/call.js";
import type { Channel } from "./core/channel.js";
import type { RequestBody } from "./core/node.js";
import { FifoQueue } from "./fifo-queue.js";
import { decodeEntry, type Entry, type KeyRange } from "./keys.js";
import { Stream } from "./streams.js";
import type { Response } from "./wire/wire_pb.js";

const MAX_BACKLOG_BYTES = 4 << 20;
/** The memory of a queued event beyond its key and value. */
const EVENT_OVERHEAD_BYTES = 400;

/** A put or a deletion. The entry of a deletion has only its key and, as the deletion's revision, `modRevision`. */
export interface WatchEvent {
  readonly deleted: boolean;
  readonly entry: Entry;
}

function estimateBytes({ entry }: WatchEvent): number {
  return entry.keyBytes.length + entry.value.length + EVENT_OVERHEAD_BYTES;
}

/**
 * Delivers every change of a range once and in order. While 4 MiB of events wait for the reader, the watch is
 * suspended. It fails with a `CompactedError` if its position has left the namespace's history when it resumes.
 */
export class Watch extends Stream<WatchEvent> {
  readonly #keys: KeyRange;
  // The position at which to resume.
  #startRevision: bigint;
  #startChangeIndex = 0;
  readonly #events = new FifoQueue<WatchEvent>();
  #backlogBytes = 0;

  /** @internal */
  constructor(channel: Channel, keys: KeyRange, startRevision: bigint) {
    super(channel);
    this.#keys = keys;
    this.#startRevision = startRevision;
  }

  /** @internal */
  createRequest(): RequestBody {
    const { key, rangeEnd } = this.#keys;
    const position = { startRevision: this.#startRevision, startChangeIndex: this.#startChangeIndex };
    return { case: "watch", value: { key, rangeEnd, ...position, acceptFragments: true } };
  }

  /** @internal */
  protected applyResponse(response: Response): boolean {
    const { completeRevision, nextChangeIndex, events } = getBody(response, "watch");
    if ((completeRevision + 1n - this.#startRevision || nextChangeIndex - this.#startChangeIndex) > 0) {
      this.#startRevision = completeRevision + 1n;
      this.#startChangeIndex = nextChangeIndex;
    }
    for (const { deleted, keyValue } of events) {
      if (!keyValue) continue;
      const event = { deleted, entry: decodeEntry(keyValue) };
      this.#events.push(event);
      this.#backlogBytes += estimateBytes(event);
    }
    return this.#backlogBytes <= MAX_BACKLOG_BYTES;
  }

  /** @internal */
  protected takeItem(): { value: WatchEvent } | undefined {
    const value = this.#events.shift();
    if (!value) return undefined;
    this.#backlogBytes -= estimateBytes(value);
    if (this.#backlogBytes < MAX_BACKLOG_BYTES / 4) this.resume();
    return { value };
  }
}
