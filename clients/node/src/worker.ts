import { checkInteger, checkSignal, MAX_TIMEOUT_MS, rejectArgument } from "./arguments.js";
import type { Client } from "./client.js";
import { getMessage, OutcomeUnknownError, SessionEndedError, UnavailableError } from "./errors.js";
import type { FencingToken, LossReason } from "./leadership.js";
import type { Namespace } from "./namespace.js";
import type { ShardHolder } from "./shard-holder.js";
import type { ShardListener, ShardOptions } from "./shard-options.js";
import { sleep, waitForPromise } from "./waiting.js";

const DEFAULT_TTL_MS = 10_000;
const REJOIN_DELAY_MS = 500;

/** The options of `runWorker`. The functions of one shard never overlap. `signal` stops the worker. */
export interface WorkerOptions extends ShardOptions {
  /**
   * Works on a shard until it is lost. The shard moves when this has finished, or at the release timeout after the
   * loss. If it finishes before the loss, another worker gets the shard.
   */
  serve(shard: OwnedShard): Promise<unknown>;
  /** As `ShardListener.onPrepare`. */
  prepare?: ShardListener["onPrepare"] | undefined;
  /** As `ShardListener.onDiscard`. */
  discard?: ShardListener["onDiscard"] | undefined;
  /** The TTL of each session. The default is 10,000. */
  ttlMs?: number | undefined;
}

/** One grant of a shard. */
export class OwnedShard implements FencingToken {
  readonly index: number;
  readonly election: string;
  readonly token: bigint;
  /** Fences its writes with this grant. In a handoff they succeed until `serve` has finished. */
  readonly namespace: Namespace;
  readonly #holder: ShardHolder;

  /** @internal */
  constructor(holder: ShardHolder, namespace: Namespace) {
    this.index = holder.shard;
    this.election = holder.ownership.election;
    this.token = holder.ownership.token;
    this.namespace = namespace.withFence(this);
    this.#holder = holder;
  }

  /** As `Leadership.signal`. */
  get signal(): AbortSignal {
    return this.#holder.ownership.signal;
  }

  /** As `Leadership.isLeader`. */
  isOwner(): boolean {
    return this.#holder.ownership.isLeader();
  }

  /** Returns undefined while the grant is valid. */
  getLossReason(): LossReason | undefined {
    return this.isOwner() ? undefined : this.#holder.getReleaseReason();
  }

  /** As `ShardMembership.reportLoad`. */
  reportLoad(load: number): void {
    if (this.isOwner()) this.#holder.membership.reportLoad(this.index, load);
  }

  /** Resolves to false if the grant is still valid after `timeoutMs`. */
  async waitUntilLost(timeoutMs?: number): Promise<boolean> {
    await sleep(
      timeoutMs === undefined ? Infinity : checkInteger("timeoutMs", timeoutMs, 0, MAX_TIMEOUT_MS),
      this.signal,
    );
    return !this.isOwner();
  }
}

function isTransient(error: unknown): boolean {
  return [UnavailableError, OutcomeUnknownError, SessionEndedError].some((type) => error instanceof type);
}

/** @internal */
export async function runWorker(
  client: Client,
  namespace: Namespace,
  [shardSet, shardCount, workerName]: [string, number, string],
  options: WorkerOptions,
): Promise<void> {
  if (typeof options !== "object" || options === null) rejectArgument("options", options, "an object with serve");
  const { serve, prepare, discard, ttlMs = DEFAULT_TTL_MS, ...shardOptions } = options;
  if (typeof serve !== "function") rejectArgument("serve", serve, "a function");
  const signal = checkSignal(options.signal);
  const listener: ShardListener = {
    ...(prepare && { onPrepare: prepare }),
    ...(discard && { onDiscard: discard }),
    async serveGrant(holder) {
      await serve(new OwnedShard(holder, namespace));
      if (holder.ownership.isLeader()) throw new Error("serve has finished before the loss of the grant");
    },
  };
  const isStopped = (): boolean => signal?.aborted || client.isClosing;
  for (let hasJoined = false; !isStopped();) {
    try {
      const session = await namespace.openSession(ttlMs, { signal, timeoutMs: options.timeoutMs });
      try {
        const membership = await session.joinShardSet(shardSet, shardCount, workerName, listener, shardOptions);
        hasJoined = true;
        await waitForPromise(membership.waitUntilLeft(), Infinity, signal);
        if (membership.isReplaced()) return;
      } finally {
        await session
          .close()
          .catch((error) => client.logWarning(`the close of a session is unconfirmed: ${getMessage(error)}`));
      }
    } catch (error) {
      if (isStopped()) return;
      if (!hasJoined || !isTransient(error)) throw error;
      client.logWarning(`cannot rejoin shard set "${shardSet}": ${getMessage(error)}`);
      await sleep(REJOIN_DELAY_MS, signal);
    }
  }
}
