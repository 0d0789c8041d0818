import { type Bytes, checkInt64, checkString, copyBytes, rejectArgument } from "./arguments.js";
import { type CallOptions, getCallLimits } from "./call-options.js";
import { getBody } from "./core/call.js";
import type { Lease, ValidityPeriod } from "./lease.js";
import { Latch } from "./waiting.js";

/** Identifies one grant. Each later grant of the election has a greater token. */
export interface FencingToken {
  /** `S/i` for shard `i` of set `S`. */
  readonly election: string;
  readonly token: bigint;
}

/**
 * Why a grant has ended.
 *
 * - `resigned`: the holder has resigned, left the shard set, or closed its session or client.
 * - `release_requested`: the shard set has asked for the shard, in order to move it.
 * - `deadline_passed`: no renewal was acknowledged in time, or a shard has moved at its release timeout.
 * - `session_ended`: the session has expired or was revoked, or its namespace was deleted or replaced.
 */
export type LossReason = "resigned" | "release_requested" | "deadline_passed" | "session_ended";

/** Whether the holder gives the grant up itself, so that no successor exists yet. */
export function isHandoff(reason: LossReason): boolean {
  return reason === "resigned" || reason === "release_requested";
}

/** Returns the fencing token of a shard's grant. */
export function getShardToken(shardSet: string, shard: number, token: bigint): FencingToken {
  return { election: `${shardSet}/${shard}`, token };
}

/** @internal */
export function checkFencingToken(value: FencingToken): FencingToken {
  if (typeof value !== "object" || value === null)
    rejectArgument("token", value, "a Leadership or { election, token }");
  return { election: checkString("election", value.election), token: checkInt64("token", value.token) };
}

/** The reason of a grant's aborted signal. */
export class GrantLostError extends Error {
  override readonly name = "AbortError";
  readonly lossReason: LossReason;

  /** @internal */
  constructor({ election, token }: FencingToken, lossReason: LossReason) {
    super(`the grant of "${election}" with token ${token} is lost: ${lossReason}`);
    this.lossReason = lossReason;
  }
}

/** Makes the accessors of `signal` call `check` first. A timer alone would be late after a blocked event loop. */
function addCheckToAccessors(signal: AbortSignal, check: () => void): void {
  for (const name of ["aborted", "reason", "throwIfAborted"]) {
    Object.defineProperty(signal, name, {
      get() {
        check();
        return Reflect.get(AbortSignal.prototype, name, signal);
      },
    });
  }
}

/** One grant of an election or a shard. Once it is lost, it stays lost. */
export class Leadership implements FencingToken {
  readonly election: string;
  readonly token: bigint;
  /** @internal Set once the cluster has ended the grant, or the session has ended. */
  readonly released = new Latch();
  /** @internal */
  isResignRequested = false;
  readonly #lease: Lease;
  readonly #period: ValidityPeriod;
  readonly #onChange: () => void;
  #lossReason: LossReason | undefined;
  #controller: AbortController | undefined;

  /** @internal `lease.period` must be valid. `onChange` runs at the loss, and at each `resign`. */
  constructor(lease: Lease, election: string, token: bigint, onChange: () => void) {
    this.election = election;
    this.token = token;
    this.#lease = lease;
    this.#period = lease.period;
    this.#onChange = onChange;
    this.#period.grants.add(this);
  }

  /** Compares the clock with the leadership deadline. The process can pause right after this, so fence each effect. */
  isLeader(): boolean {
    return this.getLossReason() === undefined;
  }

  /** Returns undefined while the grant is valid. */
  getLossReason(): LossReason | undefined {
    return this.#lossReason ?? this.#period.getEndReason();
  }

  /** Is aborted at the loss, with a {@link GrantLostError}. Its accessors read the clock, like `isLeader`. */
  get signal(): AbortSignal {
    if (!this.#controller) {
      this.#controller = new AbortController();
      addCheckToAccessors(this.#controller.signal, () => this.#applyLoss(this.getLossReason()));
      if (this.#lossReason) this.#controller.abort(new GrantLostError(this, this.#lossReason));
    }
    return this.#controller.signal;
  }

  /** Changes the value that observers see, and returns the revision. */
  async proclaim(value: Bytes, options?: CallOptions): Promise<bigint> {
    const { client, channel, group } = this.#lease;
    const request = { fence: checkFencingToken(this), value: copyBytes("value", value) };
    const limits = { ...getCallLimits(options, client.timeoutMs), group };
    return getBody(await channel.write({ body: { case: "proclaim", value: request } }, limits), "write").revision;
  }

  /**
   * Ends the grant at once, and waits until the cluster has confirmed that. For a shard this follows its callbacks, so
   * they must not await it. After an error the client goes on sending the resignation.
   */
  async resign(options?: CallOptions): Promise<void> {
    const limits = getCallLimits(options, this.#lease.client.timeoutMs);
    this.isResignRequested = true;
    this.lose("resigned");
    this.#onChange();
    await this.#lease.confirmRelease(this.released, `the resignation of "${this.election}"`, limits);
  }

  /** @internal A deadline that has passed unnoticed takes precedence over `reason`. */
  lose(reason: LossReason): void {
    this.#applyLoss(this.getLossReason() ?? reason);
  }

  /** @internal Whether the leadership deadline has passed since the grant, even if a handoff had started before. */
  hasDeadlinePassed(): boolean {
    return this.#period.getEndReason() === "deadline_passed";
  }

  #applyLoss(reason: LossReason | undefined): void {
    if (!reason || this.#lossReason) return;
    this.#lossReason = reason;
    this.#period.grants.delete(this);
    this.#onChange();
    this.#controller?.abort(new GrantLostError(this, reason));
  }
}
