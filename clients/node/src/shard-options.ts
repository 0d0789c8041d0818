import type { MessageInitShape } from "@bufbuild/protobuf";
import { checkInteger, checkOptions, checkString, MAX_SHARD_COUNT, rejectArgument } from "./arguments.js";
import type { CallOptions } from "./call-options.js";
import { createArgumentError } from "./errors.js";
import type { Leadership, LossReason } from "./leadership.js";
import type { ShardHolder } from "./shard-holder.js";
import type { JoinShardSetRequestSchema } from "./wire/shards_pb.js";

const MAX_WEIGHT = 10_000;
const MAX_SHARD_TIMEOUT_MS = 24 * 3_600_000;
const CALLBACK_NAMES = ["onAcquired", "onReleased", "onPrepare", "onDiscard", "onReplaced"] as const;

/**
 * The callbacks of a worker. Each may return a promise. Those of one shard never overlap, also across the sessions of
 * a client that use the same listener or worker name. Those of different shards run concurrently.
 */
export interface ShardListener {
  /**
   * Starts the work on a shard. It may return at once, or do the work until `grant.signal` is aborted. An error before
   * the loss gives the shard to another worker.
   */
  onAcquired?(shard: number, grant: Leadership): unknown;
  /**
   * Follows each `onAcquired`, once that has finished and the grant is lost. The shard moves when it finishes, so it
   * must wait for all work that `onAcquired` has left running. In a handoff, fenced writes succeed until then.
   */
  onReleased?(shard: number, grant: Leadership, reason: LossReason): unknown;
  /**
   * Loads a shard's state while another worker still serves it, before a handoff or as a standby. It gives no right to
   * write, and `onAcquired` must catch up with the owner's later changes. After an error the owner keeps the shard.
   * `signal` is aborted before `onAcquired` or `onDiscard`, one of which follows. A shard without an owner is granted
   * without a preparation.
   */
  onPrepare?(shard: number, signal: AbortSignal): unknown;
  /** Drops the state of a preparation that no `onAcquired` follows. A leave does not wait for it. */
  onDiscard?(shard: number): unknown;
  /** A later process has taken over the instance id, and this worker has left the set. */
  onReplaced?(): unknown;
  /** @internal Replaces `onAcquired` in `runWorker`. */
  serveGrant?(holder: ShardHolder): Promise<void>;
}

/** How a worker joins a shard set. `signal` and `timeoutMs` limit only the join. */
export interface ShardOptions extends CallOptions {
  /** Stable across restarts. A new process with this id takes over its predecessor's shards. */
  instanceId?: string | undefined;
  /** How long the shards stay reserved after the worker has left or failed. It needs `instanceId`. */
  rejoinTimeoutMs?: number | undefined;
  /** Sets the worker's share, from 1, the default, to 10,000. */
  weight?: number | undefined;
  maxShards?: number | undefined;
  /** The time after a loss at which a shard moves although its callbacks still run. The default is 30,000. */
  releaseTimeoutMs?: number | undefined;
  /** With false, the worker keeps a shard beyond `releaseTimeoutMs`, until its callbacks have finished. */
  forcedRelease?: boolean | undefined;
  /** With false, the worker refuses the indexes beyond the count with which it has joined. */
  acceptsResize?: boolean | undefined;
  /**
   * Declares that the worker maps keys to shards with `getShardIndex` and the join's count. While the set has workers
   * or grants, it then refuses a resize and any join with another count.
   */
  keyHashing?: boolean | undefined;
  /**
   * Declares that the worker maps no keys to shards with the join's count. Workers with different counts can be in a set
   * together only if all declare this.
   */
  noKeyHashing?: boolean | undefined;
  /** How long the worker may take to complete its next preparation. The default is 60,000. */
  preparationTimeoutMs?: number | undefined;
  /**
   * How long a leave or a close goes on serving the shards whose successors are still preparing. The default is 20,000
   * if the listener has `onPrepare`, and otherwise 0.
   */
  leaveTimeoutMs?: number | undefined;
  /** The worker's failure domain. The standbys of its shards are in another one, if there is one. */
  zone?: string | undefined;
  /**
   * The application's version. While those of a set differ, a new worker waits up to 30 s for the shards of one that
   * leaves before balancing gives it any, so that a deploy moves each shard once.
   */
  version?: string | undefined;
}

/** @internal */
export type JoinRequest = Omit<MessageInitShape<typeof JoinShardSetRequestSchema>, "$typeName" | "session" | "process">;

/** @internal The checked options, with their defaults. */
export interface ShardSettings {
  readonly releaseTimeoutMs: number;
  readonly preparationTimeoutMs: number;
  readonly leaveTimeoutMs: number;
  readonly forcedRelease: boolean;
  readonly request: JoinRequest;
}

/** @internal */
export function checkListener(listener: ShardListener): ShardListener {
  if (typeof listener !== "object" || listener === null) rejectArgument("listener", listener, "an object of callbacks");
  // With a misspelled onReleased, a shard would move while its work still runs.
  for (const [name, value] of Object.entries(listener)) {
    if (/^on[A-Z]/.test(name) && typeof value === "function" && !CALLBACK_NAMES.some((known) => known === name)) {
      throw createArgumentError(`listener has the unknown callback "${name}"; expected ${CALLBACK_NAMES.join(", ")}`);
    }
  }
  for (const name of CALLBACK_NAMES) {
    const callback = listener[name];
    if (callback !== undefined && typeof callback !== "function") rejectArgument(name, callback, "a function");
  }
  return listener;
}

/** @internal */
export function completeOptions(options: ShardOptions, listener: ShardListener): ShardSettings {
  checkOptions("options", options, [
    "instanceId",
    "rejoinTimeoutMs",
    "weight",
    "maxShards",
    "releaseTimeoutMs",
    "forcedRelease",
    "acceptsResize",
    "keyHashing",
    "noKeyHashing",
    "preparationTimeoutMs",
    "leaveTimeoutMs",
    "zone",
    "version",
    "signal",
    "timeoutMs",
  ]);
  const getTimeout = (name: keyof ShardOptions & `${string}TimeoutMs`, defaultMs: number, minimumMs: number): number =>
    checkInteger(name, options[name] ?? defaultMs, minimumMs, MAX_SHARD_TIMEOUT_MS);
  const getFlag = (
    name: "forcedRelease" | "acceptsResize" | "keyHashing" | "noKeyHashing",
    defaultValue: boolean,
  ): boolean => {
    const value = options[name] ?? defaultValue;
    return typeof value === "boolean" ? value : rejectArgument(name, value, "a boolean");
  };
  const prepares = listener.onPrepare !== undefined;
  const releaseTimeoutMs = getTimeout("releaseTimeoutMs", 30_000, 1);
  const preparationTimeoutMs = getTimeout("preparationTimeoutMs", 60_000, 1);
  const rejoinTimeoutMs = getTimeout("rejoinTimeoutMs", 0, 0);
  if (rejoinTimeoutMs && !options.instanceId) {
    throw createArgumentError(`rejoinTimeoutMs=${rejoinTimeoutMs} needs an instanceId`);
  }
  const { maxShards } = options;
  return {
    releaseTimeoutMs,
    preparationTimeoutMs,
    leaveTimeoutMs: getTimeout("leaveTimeoutMs", prepares ? 20_000 : 0, 0),
    forcedRelease: getFlag("forcedRelease", true),
    request: {
      instanceId: checkString("instanceId", options.instanceId ?? ""),
      rejoinTimeoutMillis: BigInt(rejoinTimeoutMs),
      weight: checkInteger("weight", options.weight ?? 1, 1, MAX_WEIGHT),
      maxShards: maxShards === undefined ? undefined : checkInteger("maxShards", maxShards, 1, MAX_SHARD_COUNT),
      acceptsResize: getFlag("acceptsResize", true),
      releaseTimeoutMillis: BigInt(releaseTimeoutMs),
      hashesKeys: getFlag("keyHashing", false),
      hashesNoKeys: getFlag("noKeyHashing", false),
      prepares,
      preparationTimeoutMillis: BigInt(preparationTimeoutMs),
      zone: checkString("zone", options.zone ?? ""),
      version: checkString("version", options.version ?? ""),
    },
  };
}
