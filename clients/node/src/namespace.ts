import { createHash, randomBytes } from "node:crypto";
import {
  type Bytes,
  checkBytes,
  checkInt64,
  checkInteger,
  checkString,
  copyBytes,
  rejectArgument,
} from "./arguments.js";
import { type CallOptions, getCallLimits } from "./call-options.js";
import type { Client } from "./client.js";
import { leaseClock } from "./clock.js";
import { type CallLimits, type CommandBody, getBody } from "./core/call.js";
import { type Channel, createClosedError } from "./core/channel.js";
import { createArgumentError } from "./errors.js";
import { checkKeyRange, decodeEntry, type Entry, type KeyRange, type Page, toKeyRange } from "./keys.js";
import { decodeLeader, type Leader, LeaderObservation } from "./leaders.js";
import { checkFencingToken, type FencingToken } from "./leadership.js";
import { Lease } from "./lease.js";
import { type ShardOwners, ShardOwnersObservation } from "./owners.js";
import { Session } from "./session.js";
import type { Observation } from "./streams.js";
import {
  Condition,
  decodeTransactionResult,
  encodeTransaction,
  Operation,
  type Transaction,
  type TransactionResult,
} from "./transactions.js";
import { Watch } from "./watch.js";
import type { RangeResponse, TxnResponse } from "./wire/keys_pb.js";
import type { SessionInfo } from "./wire/sessions_pb.js";
import type { Response } from "./wire/wire_pb.js";
import { runWorker, type WorkerOptions } from "./worker.js";

export interface CompareAndSetResult {
  readonly succeeded: boolean;
  readonly revision: bigint;
  /** The key's entry after a mismatch, if the key exists. */
  readonly current: Entry | undefined;
}

export interface DeleteResult {
  readonly deletedCount: number;
  readonly revision: bigint;
}

interface ViewSettings {
  readonly timeoutMs: number;
  readonly fence?: FencingToken;
  readonly session?: Session;
  readonly revision?: bigint;
}

/**
 * A view of one namespace. Reads are linearizable, and are not ordered with pending writes. The writes of one client
 * take effect at most once each, in the order of the calls, also if the caller does not await each.
 */
export class Namespace {
  readonly #client: Client;
  readonly #channel: Channel;
  readonly #settings: ViewSettings;

  /** @internal */
  constructor(client: Client, channel: Channel, settings: ViewSettings) {
    this.#client = client;
    this.#channel = channel;
    this.#settings = settings;
  }

  get name(): string {
    return this.#channel.router.namespace;
  }

  /** Returns a view whose writes fail with a `FencedError` unless `token`, such as a `Leadership`, is current. */
  withFence(token: FencingToken): Namespace {
    return this.#createView({ fence: checkFencingToken(token) });
  }

  /** Returns a view whose puts create ephemeral keys, which are deleted with `session`. */
  withSession(session: Session): Namespace {
    if (!(session instanceof Session)) rejectArgument("session", session, "a Session");
    if (session.lease.channel !== this.#channel) {
      throw createArgumentError(`session ${session.id} was not opened by this client in namespace "${this.name}"`);
    }
    return this.#createView({ session });
  }

  /** Returns a view whose `get`, `getRange` and `list` read a past revision. */
  atRevision(revision: bigint): Namespace {
    return this.#createView({ revision: checkInt64("revision", revision) });
  }

  async get(key: Bytes, options?: CallOptions): Promise<Entry | undefined> {
    const value = { key: copyBytes("key", key), revision: this.#settings.revision };
    const response = await this.#channel.read({ case: "range", value }, this.#getLimits(options));
    const [keyValue] = getBody(response, "range").keyValues;
    return keyValue && decodeEntry(keyValue);
  }

  /** Returns one page of about 2 MiB at most. A `limit` other than 0 also limits the number of its entries. */
  async getRange(keys: KeyRange, limit = 0, options?: CallOptions): Promise<Page> {
    const { key, rangeEnd } = checkKeyRange(keys);
    checkInteger("limit", limit, 0, Number.MAX_SAFE_INTEGER);
    const value = { key, rangeEnd, limit: BigInt(limit), revision: this.#settings.revision };
    const page = getBody(await this.#channel.read({ case: "range", value }, this.#getLimits(options)), "range");
    return { entries: page.keyValues.map(decodeEntry), revision: value.revision || page.revision, hasMore: page.more };
  }

  /** Returns all entries of `keys`, at one revision. The timeout applies to each page. */
  async list(keys: KeyRange, options?: CallOptions): Promise<Page> {
    const limits = this.#getLimits(options);
    const entries: Entry[] = [];
    let revision = this.#settings.revision ?? 0n;
    for (let rest = checkKeyRange(keys); ;) {
      const call = this.#channel.createRead({
        case: "range",
        value: { key: rest.key, rangeEnd: rest.rangeEnd, revision },
      });
      const page: RangeResponse = getBody(await this.#channel.execute(call, limits), "range");
      // The revision of the first page has no meaning in a successor of its group.
      limits.group = call.group;
      revision ||= page.revision;
      for (const keyValue of page.keyValues) entries.push(decodeEntry(keyValue));
      const last = entries.at(-1);
      if (!page.more || !last) return { entries, revision, hasMore: false };
      rest = rest.sliceAfter(last.keyBytes);
    }
  }

  /** Returns the revision of the write. */
  async put(key: Bytes, value: Bytes, options?: CallOptions): Promise<bigint> {
    const put = {
      key: checkBytes("key", key),
      value: checkBytes("value", value),
      sessionId: this.#settings.session?.id,
    };
    return getBody(await this.#write({ case: "put", value: put }, options), "write").revision;
  }

  /** Writes `key` if its `modRevision` is `expectedRevision`, which is 0 for an absent key. A mismatch is no error. */
  async compareAndSet(
    key: Bytes,
    value: Bytes,
    expectedRevision: bigint,
    options?: CallOptions,
  ): Promise<CompareAndSetResult> {
    const transaction = {
      conditions: [Condition.modRevisionEquals(key, checkInt64("expectedRevision", expectedRevision))],
      onSuccess: [Operation.put(key, value)],
      onFailure: [Operation.get(key)],
    };
    const { succeeded, revision, results } = await this.commit(transaction, options);
    return { succeeded, revision, current: results[0]?.entries?.[0] };
  }

  /** Deletes one key or a range. */
  async delete(keys: Bytes | KeyRange, options?: CallOptions): Promise<DeleteResult> {
    const { key, rangeEnd } = toKeyRange(keys);
    const response = await this.#write({ case: "deleteRange", value: { key, rangeEnd } }, options);
    const { revision, body } = getBody(response, "write");
    return { revision, deletedCount: body.case === "deleteRange" ? Number(body.value.deletedCount) : 0 };
  }

  /** A condition that does not hold is no error. A transaction that only reads, and has no fence, is a read. */
  async commit(transaction: Transaction, options?: CallOptions): Promise<TransactionResult> {
    const value = encodeTransaction(transaction, this.#settings.session?.id ?? 0n);
    if (!this.#settings.fence && [...value.success, ...value.failure].every(({ body }) => body.case === "range")) {
      const result = getBody(await this.#channel.read({ case: "readTxn", value }, this.#getLimits(options)), "readTxn");
      return decodeTransactionResult(result, result.revision);
    }
    const { revision, body } = getBody(await this.#write({ case: "txn", value }, options), "write");
    return decodeTransactionResult(body.value as TxnResponse, revision);
  }

  /** Returns an established watch from `startRevision` or, with 0, from the next revision. `options` limit the opening. */
  async watch(keys: KeyRange, startRevision = 0n, options?: CallOptions): Promise<Watch> {
    const watch = new Watch(this.#channel, checkKeyRange(keys), checkInt64("startRevision", startRevision));
    await watch.open(this.#getLimits(options));
    return watch;
  }

  async getLeader(election: string, options?: CallOptions): Promise<Leader | undefined> {
    const value = { election: checkString("election", election) };
    return decodeLeader(await this.#channel.read({ case: "getLeader", value }, this.#getLimits(options)));
  }

  /** Follows the leader of `election`, which is undefined while it has none. `options` limit the opening. */
  async observeLeader(election: string, options?: CallOptions): Promise<Observation<Leader | undefined>> {
    const observation = new LeaderObservation(this.#channel, checkString("election", election));
    await observation.open(this.#getLimits(options));
    return observation;
  }

  /** Follows the owners of a set, which need not exist. `options` limit the wait for the first table. */
  async observeShardSet(shardSet: string, options?: CallOptions): Promise<Observation<ShardOwners>> {
    const observation = new ShardOwnersObservation(this.#channel, checkString("shardSet", shardSet));
    await observation.open(this.#getLimits(options));
    return observation;
  }

  /** `ttlMs` is at least 500, and at most 60,000 for elections and shard sets. */
  async openSession(ttlMs: number, options?: CallOptions): Promise<Session> {
    const client = this.#client;
    const ttlMillis = BigInt(checkInteger("ttlMs", ttlMs, 0, Number.MAX_SAFE_INTEGER));
    const secret = randomBytes(32);
    const secretHash = client.registrar && createHash("sha256").update(secret).digest();
    const call = this.#channel.createWrite({ body: { case: "openSession", value: { ttlMillis, secretHash } } });
    // A retry may return the result of the first attempt, so the TTL counts from before that.
    const sendTime = leaseClock.readMs();
    const info = getBody(await this.#channel.execute(call, this.#getLimits(options)), "write").body
      .value as SessionInfo;
    if (client.isClosing || !call.group) throw createClosedError();
    return new Session(new Lease(client, this.#channel, call.group, info, sendTime), secret);
  }

  /**
   * Opens a session, joins a shard set, and runs `options.serve` for each grant. If the session ends, it joins with a new
   * one. It hands the shards over and resolves when `options.signal` is aborted, when the client is closed, and when a
   * later process has taken over the instance id. It fails if its first join does, or if a later one is refused.
   */
  runWorker(shardSet: string, shardCount: number, workerName: string, options: WorkerOptions): Promise<void> {
    return runWorker(this.#client, this, [shardSet, shardCount, workerName], options);
  }

  /** Ends any client's session, and returns the revision. The successors of its grants wait for the rest of its TTL. */
  async revokeSession(sessionId: bigint, options?: CallOptions): Promise<bigint> {
    const value = { sessionId: checkInt64("sessionId", sessionId) };
    return getBody(await this.#write({ case: "revokeSession", value }, options), "write").revision;
  }

  #createView(changes: Partial<ViewSettings>): Namespace {
    return new Namespace(this.#client, this.#channel, { ...this.#settings, ...changes });
  }

  #getLimits(options: CallOptions | undefined): CallLimits & { timeoutMs: number } {
    return getCallLimits(options, this.#settings.timeoutMs);
  }

  #write(body: CommandBody, options: CallOptions | undefined): Promise<Response> {
    const limits = this.#getLimits(options);
    // The same id can name another session in another group.
    limits.group = this.#settings.session?.lease.group;
    return this.#channel.write({ body, fence: this.#settings.fence }, limits);
  }
}
