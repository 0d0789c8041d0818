import { type Bytes, checkInteger, checkString, copyBytes, MAX_SHARD_COUNT } from "./arguments.js";
import { type CallOptions, getCallLimits } from "./call-options.js";
import { Candidacy } from "./candidacy.js";
import { type Call, getBody } from "./core/call.js";
import { createError, getMessage, NamespaceNotFoundError, SessionEndedError } from "./errors.js";
import type { Leadership } from "./leadership.js";
import type { Lease } from "./lease.js";
import { LoadCursor } from "./loads.js";
import { ShardMembership } from "./membership.js";
import { checkListener, completeOptions, type ShardListener, type ShardOptions } from "./shard-options.js";
import { addAbortCallback, sleep } from "./waiting.js";
import { Grant_Kind, type GrantsUpdate } from "./wire/elections_pb.js";
import { FailureCode } from "./wire/failure_pb.js";

const CLOSE_CAUSE = "it was closed";
/** The attempts to open a refused stream of grants, which span one TTL. */
const MAX_REFUSAL_COUNT = 10;

/** A lease that owns ephemeral keys and grants. The client renews it until its close, also through an outage. */
export class Session {
  /** @internal */
  readonly lease: Lease;
  /** The latest candidacy in each election. */
  readonly #candidacies = new Map<string, Candidacy>();
  /** The latest membership in each set, until it has left. */
  readonly #memberships = new Map<string, ShardMembership>();
  /** The memberships that have not left, which may include the predecessor of the latest. */
  readonly #updateReceivers = new Set<ShardMembership>();
  #grantStream: Call | undefined;
  #closeResult: Promise<void> | undefined;

  /** @internal */
  constructor(lease: Lease, secret: Buffer) {
    this.lease = lease;
    const { client, channel, group, reference } = lease;
    const namespace = channel.router.namespace;
    const unregister = client.registrar?.register(namespace, group.id, this.id, reference.generation, secret);
    client.sessions.add(this);
    addAbortCallback(lease.signal, () => {
      unregister?.();
      if (this.#closeResult) return;
      client.logWarning(getMessage(lease.signal.reason));
      // A close of the client must still wait for the session's callbacks.
      void this.close();
    });
    lease.onRecovery = () => {
      for (const candidacy of this.#candidacies.values()) candidacy.changed.notify();
      for (const membership of this.#updateReceivers) membership.receiver.onRenewed();
    };
    lease.start(
      new LoadCursor(this.id, () => [...this.#updateReceivers].flatMap((entry) => entry.listHoldersWithLoad())),
    );
  }

  /** Unique in the namespace. */
  get id(): bigint {
    return this.lease.reference.sessionId;
  }

  /** The time after its last renewal at which the session expires. */
  get ttlMs(): number {
    return this.lease.ttlMs;
  }

  /** Is aborted with a `SessionEndedError` once the session is known to have ended. Open another one then. */
  get signal(): AbortSignal {
    return this.lease.signal;
  }

  /**
   * Waits until this session leads `election`, by default without a timeout. Observers see `value`. The signal or the
   * timeout of `options` withdraws a candidacy, but does not end a leadership.
   */
  async campaign(election: string, value: Bytes = "", options?: CallOptions): Promise<Leadership> {
    const { timeoutMs, signal } = getCallLimits(options, Infinity);
    const valueBytes = copyBytes("value", value);
    const predecessor = this.#candidacies.get(checkString("election", election));
    const createWithdrawalError = (): Error => {
      const cause = signal?.aborted ? getMessage(signal.reason) : `timeoutMs=${timeoutMs} has elapsed`;
      return createError(
        FailureCode.UNAVAILABLE,
        `the campaign in "${election}" is withdrawn: ${cause}`,
        signal?.reason,
      );
    };
    if (signal?.aborted) throw createWithdrawalError();
    if (predecessor?.isActive()) {
      throw createError(FailureCode.ALREADY_EXISTS, `session ${this.id} already campaigns in or leads "${election}"`);
    }
    this.#openGrantStream();
    let timer: NodeJS.Timeout | undefined;
    let removeAbortCallback: (() => void) | undefined;
    try {
      return await new Promise((resolve, reject) => {
        const candidacy = new Candidacy(this.lease, election, valueBytes, { resolve, reject }, predecessor);
        const withdraw = (): void => candidacy.withdraw(createWithdrawalError());
        this.#candidacies.set(election, candidacy);
        void candidacy.finished.then(() => {
          if (this.#candidacies.get(election) === candidacy) this.#candidacies.delete(election);
        });
        timer = timeoutMs === Infinity ? undefined : setTimeout(withdraw, timeoutMs);
        removeAbortCallback = signal && addAbortCallback(signal, withdraw);
      });
    } finally {
      clearTimeout(timer);
      removeAbortCallback?.();
    }
  }

  /**
   * Joins a set as the worker `workerName`, and creates the set if it does not exist. Callbacks may precede the result.
   * After an error, the client leaves the set again.
   */
  async joinShardSet(
    shardSet: string,
    shardCount: number,
    workerName: string,
    listener: ShardListener,
    options: ShardOptions = {},
  ): Promise<ShardMembership> {
    checkInteger("shardCount", shardCount, 1, MAX_SHARD_COUNT);
    checkString("workerName", workerName);
    const settings = completeOptions(options, checkListener(listener));
    const limits = getCallLimits({ signal: options.signal, timeoutMs: options.timeoutMs }, this.lease.client.timeoutMs);
    const predecessor = this.#memberships.get(checkString("shardSet", shardSet));
    if (predecessor && !predecessor.isLeaving) {
      throw createError(FailureCode.ALREADY_EXISTS, `session ${this.id} is already a member of "${shardSet}"`);
    }
    this.#openGrantStream();
    const membership = new ShardMembership(this.lease, shardSet, workerName, listener, settings);
    this.#memberships.set(shardSet, membership);
    this.#updateReceivers.add(membership);
    void membership.left.wait().then(() => {
      this.#updateReceivers.delete(membership);
      if (this.#memberships.get(shardSet) === membership) this.#memberships.delete(shardSet);
    });
    await membership.join(shardCount, predecessor, limits);
    return membership;
  }

  /**
   * Resigns the leaderships and leaves the shard sets, waits for the shard callbacks, and ends the session, so that its
   * successors start at once. If the cluster does not confirm that within the client's timeout, the session expires.
   */
  close(): Promise<void> {
    if (!this.#closeResult) {
      // The listeners of the grants' signals, which run below, may call this method.
      this.#closeResult = Promise.resolve().then(() => this.#finishClose());
      const error = this.signal.reason ?? this.lease.createEndedError(CLOSE_CAUSE);
      for (const candidacy of this.#candidacies.values()) candidacy.withdraw(error);
      for (const membership of this.#memberships.values()) membership.startLeave();
    }
    return this.#closeResult;
  }

  async #finishClose(): Promise<void> {
    const lease = this.lease;
    const { client, channel, group, signal } = lease;
    for (const membership of this.#memberships.values()) await membership.stopped.wait();
    // The command grants the successors at once, so no grant may be valid from here on.
    lease.endGrants("resigned");
    try {
      const limits = { timeoutMs: client.timeoutMs, signal, group };
      await channel.write({ body: { case: "closeSession", value: lease.reference } }, limits);
    } catch (error) {
      if (!(signal.aborted || error instanceof SessionEndedError || error instanceof NamespaceNotFoundError)) {
        lease.endAfterFailure(`its close has failed: ${getMessage(error)}`, error);
        throw error;
      }
    } finally {
      lease.end(CLOSE_CAUSE);
      if (this.#grantStream) channel.closeStream(this.#grantStream, signal.reason);
      client.sessions.delete(this);
    }
  }

  /** Throws once the session is closing. */
  #openGrantStream(): void {
    const lease = this.lease;
    if (this.#closeResult) throw lease.signal.reason ?? lease.createEndedError(CLOSE_CAUSE);
    if (!this.#grantStream) this.#startGrantStream(0n, 0);
  }

  #startGrantStream(resumeRevision: bigint, refusalCount: number): void {
    const lease = this.lease;
    this.#grantStream = lease.channel.createStream({
      createRequest: () => ({ case: "watchGrants", value: { session: lease.reference, resumeRevision } }),
      handleResponse: (response) => {
        const update = getBody(response, "watchGrants");
        resumeRevision = update.resumeRevision;
        refusalCount = 0;
        lease.acceptsResignShards = update.acceptsResignShards;
        // The application's code must not run within a call of the channel.
        queueMicrotask(() => this.#applyUpdate(update));
        return true;
      },
      handleFailure: (error) =>
        queueMicrotask(() => void this.#reopenGrantStream(error, resumeRevision, refusalCount + 1)),
    });
    lease.channel.execute(this.#grantStream, { group: lease.group }).catch(() => {});
  }

  /** Ends a session that lacks its stream for a TTL, because it would keep grants that it does not know of. */
  async #reopenGrantStream(error: Error, resumeRevision: bigint, refusalCount: number): Promise<void> {
    const lease = this.lease;
    if (
      error instanceof SessionEndedError ||
      error instanceof NamespaceNotFoundError ||
      refusalCount > MAX_REFUSAL_COUNT
    ) {
      const isClosed = this.#closeResult && error instanceof SessionEndedError;
      lease.endAfterFailure(isClosed ? CLOSE_CAUSE : error.message, error);
      return;
    }
    await sleep(lease.ttlMs / MAX_REFUSAL_COUNT, lease.signal);
    if (!lease.signal.aborted) this.#startGrantStream(resumeRevision, refusalCount);
  }

  #applyUpdate(update: GrantsUpdate): void {
    for (const { kind, election, token } of update.grants) {
      if (kind === Grant_Kind.ELECTION) this.#candidacies.get(election)?.onGrant(token);
    }
    for (const membership of this.#updateReceivers) membership.receiver.addUpdate(update);
  }
}
