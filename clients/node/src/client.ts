import { AgentRegistrar } from "./agent.js";
import { checkInteger, checkOptions, checkString, MAX_TIMEOUT_MS } from "./arguments.js";
import { CallbackOrder } from "./callback-order.js";
import { type ClientOptions, createPool } from "./config.js";
import type { Pool } from "./core/pool.js";
import { Namespace } from "./namespace.js";
import type { ProcessRecord } from "./process-record.js";
import type { Session } from "./session.js";
import { CallbackScheduler } from "./time-slices.js";

const DEFAULT_TIMEOUT_MS = 10_000;

/** Checks `options` and their files, and returns a client that contacts the cluster at its first call. */
export function connect(options: ClientOptions = {}): Client {
  return new Client(options);
}

/** Holds the connections to one cluster. Create one per process, and close it so that the process can exit. */
export class Client {
  /** @internal */
  readonly pool: Pool;
  /** @internal */
  readonly timeoutMs: number;
  /** @internal */
  readonly registrar: AgentRegistrar | undefined;
  /** @internal */
  readonly callbackOrder = new CallbackOrder();
  /** @internal */
  readonly scheduler = new CallbackScheduler();
  /** @internal */
  readonly sessions = new Set<Session>();
  /** @internal By instance id. */
  readonly processRecords = new Map<string, ProcessRecord>();
  /** @internal */
  isClosing = false;
  readonly #logger: { warn(message: string): void };

  /** @internal */
  constructor(options: ClientOptions) {
    checkOptions("options", options, ["endpoints", "tls", "accessToken", "timeoutMs", "agentSocket", "logger"]);
    this.timeoutMs = checkInteger("timeoutMs", options.timeoutMs ?? DEFAULT_TIMEOUT_MS, 1, MAX_TIMEOUT_MS);
    this.pool = createPool(options, (message) => this.logWarning(message));
    this.#logger = options.logger ?? console;
    const agentSocket = options.agentSocket ?? process.env.VIEWSTAMP_AGENT;
    this.registrar = agentSocket
      ? new AgentRegistrar(checkString("agentSocket", agentSocket), (message) => this.logWarning(message))
      : undefined;
  }

  /** Returns a handle without contacting the cluster. */
  getNamespace(name: string): Namespace {
    return new Namespace(this, this.pool.getChannel(checkString("name", name)), { timeoutMs: this.timeoutMs });
  }

  /**
   * Closes all sessions, which hands their shards over, and then fails the pending calls and closes the connections.
   * It waits for the shard callbacks, so a callback must not await it. An error means that the close of a session is
   * unconfirmed, so that its grants end only with its TTL.
   */
  async close(): Promise<void> {
    this.isClosing = true;
    const results = await Promise.allSettled([...this.sessions].map((session) => session.close()));
    this.pool.close();
    for (const result of results) {
      if (result.status === "rejected") throw result.reason;
    }
  }

  /** @internal */
  logWarning(message: string): void {
    this.#logger.warn(`viewstamp: ${message}`);
  }
}
