import { createHash } from "node:crypto";
import { type Bytes, checkInteger, copyBytes, MAX_SHARD_COUNT } from "./arguments.js";
import { getBody } from "./core/call.js";
import type { Channel } from "./core/channel.js";
import type { RequestBody } from "./core/node.js";
import { Observation } from "./streams.js";
import type { PackedShardOwners, PackedShardOwners_Worker, ShardOwnersPosition } from "./wire/shards_pb.js";
import type { Response } from "./wire/wire_pb.js";

/** An update copies only the chunks of the table that it changes. */
const CHUNK_LENGTH = 256;

/** The current grant of a shard. */
export interface ShardOwner {
  readonly workerName: string;
  readonly instanceId: string;
  readonly sessionId: bigint;
  readonly token: bigint;
}

type Chunks = ((ShardOwner | undefined)[] | undefined)[];

/**
 * Maps a key to a shard, with the hash that the clients of all languages share. All processes must pass the same
 * `shardCount`, or one key has two owners. So take it from the application's configuration, and not from
 * {@link ShardOwners}, whose count follows a resize.
 */
export function getShardIndex(key: Bytes, shardCount: number): number {
  checkInteger("shardCount", shardCount, 1, MAX_SHARD_COUNT);
  return createHash("sha256").update(copyBytes("key", key)).digest().readUInt32BE(0) % shardCount;
}

/** An immutable table of a shard set's owners. */
export class ShardOwners {
  readonly revision: bigint;
  /** 0 while the set does not exist. */
  readonly shardCount: number;
  /** @internal */
  readonly chunks: Chunks;

  /** @internal */
  constructor(revision: bigint, shardCount: number, chunks: Chunks) {
    this.revision = revision;
    this.shardCount = shardCount;
    this.chunks = chunks;
  }

  getOwner(shard: number): ShardOwner | undefined {
    return this.chunks[Math.floor(shard / CHUNK_LENGTH)]?.[shard % CHUNK_LENGTH];
  }

  /** Returns, in ascending order, the shards whose owner differs in `previous`, or else all that have an owner. */
  getChangedShards(previous?: ShardOwners): number[] {
    const shards = [];
    for (let index = 0; index < Math.max(this.chunks.length, previous?.chunks.length ?? 0); index++) {
      if (this.chunks[index] === previous?.chunks[index]) continue;
      for (let shard = index * CHUNK_LENGTH; shard < (index + 1) * CHUNK_LENGTH; shard++) {
        const owner = this.getOwner(shard);
        const previousOwner = previous?.getOwner(shard);
        if (owner?.token !== previousOwner?.token || owner?.workerName !== previousOwner?.workerName)
          shards.push(shard);
      }
    }
    return shards;
  }
}

function decodeWorker({ value, instanceId, sessionId }: Omit<PackedShardOwners_Worker, "$typeName">) {
  return { workerName: Buffer.from(value).toString(), instanceId, sessionId };
}

/** @internal Turns batches of updates into tables. */
export class ShardOwnersObservation extends Observation<ShardOwners> {
  readonly #shardSet: string;
  #position: ShardOwnersPosition | undefined;
  #table: ShardOwners | undefined;
  /** The table of the current batch. It shares the unchanged chunks with the published one. */
  #nextChunks: Chunks = [];

  constructor(channel: Channel, shardSet: string) {
    super(channel);
    this.#shardSet = shardSet;
  }

  createRequest(): RequestBody {
    const value = { shardSet: this.#shardSet, acceptPackedOwners: true, position: this.#position };
    return { case: "observeShardSet", value };
  }

  protected applyResponse(response: Response, isFirst: boolean): boolean {
    const update = getBody(response, "observeShardSet");
    const published = this.#table;
    // The entries of an interrupted batch are void.
    if (isFirst) this.#nextChunks = update.resumed && published ? [...published.chunks] : [];
    // Release 0.3.0 sends this form.
    for (const entry of update.owners) {
      this.#setOwner(entry.shard, entry.token === 0n ? undefined : { ...decodeWorker(entry), token: entry.token });
    }
    if (update.packedOwners) this.#applyPackedOwners(update.packedOwners);
    if (update.more) return true;
    this.#position = update.position;
    const table = new ShardOwners(update.revision, update.shardCount, [...this.#nextChunks]);
    if (table.shardCount !== published?.shardCount || table.getChangedShards(published).length > 0) {
      this.#table = table;
      this.publish(table);
    }
    return true;
  }

  #applyPackedOwners({ workers, workerNumbers, shardDeltas, tokenDeltas }: PackedShardOwners): void {
    const decodedWorkers = workers.map(decodeWorker);
    let shard = 0;
    let token = 0n;
    workerNumbers.forEach((number, index) => {
      shard += shardDeltas[index] ?? 0;
      token += tokenDeltas[index] ?? 0n;
      const worker = number === 0 ? undefined : decodedWorkers[number - 1];
      this.#setOwner(shard, worker && { ...worker, token });
    });
  }

  #setOwner(shard: number, owner: ShardOwner | undefined): void {
    const index = Math.floor(shard / CHUNK_LENGTH);
    let chunk = this.#nextChunks[index] ?? [];
    if (chunk === this.#table?.chunks[index]) chunk = [...chunk];
    chunk[shard % CHUNK_LENGTH] = owner;
    this.#nextChunks[index] = chunk;
  }
}
