import { readFileSync, readlinkSync } from "node:fs";
import { connect, type Socket } from "node:net";
import { getMessage } from "./errors.js";

const RETRY_DELAY_MS = 250;
const REFUSAL_RETRY_DELAY_MS = 5000;
const MAX_LINE_LENGTH = 4096;

/** Registers sessions with an agent, which ends them as soon as this process has exited. It never waits for the agent. */
export class AgentRegistrar {
  readonly #socketPath: string;
  readonly #logWarning: (message: string) => void;
  /** The words that follow `register` for each open session. */
  readonly #registrations = new Set<string>();
  #socket: Socket | undefined;
  #retryTimer: NodeJS.Timeout | undefined;
  #hasLogged = false;

  constructor(socketPath: string, logWarning: (message: string) => void) {
    this.#socketPath = socketPath;
    this.#logWarning = logWarning;
  }

  /** Keeps a session registered, also across restarts of the agent. Returns the function that unregisters it. */
  register(namespace: string, groupId: bigint, sessionId: bigint, generation: bigint, secret: Buffer): () => void {
    const registration = `${namespace} ${groupId} ${sessionId} ${generation} ${secret.toString("hex")}`;
    this.#registrations.add(registration);
    if (this.#socket) this.#socket.write(`register ${registration}\n`);
    else if (!this.#retryTimer) this.#connect();
    return () => this.#unregister(registration);
  }

  #unregister(registration: string): void {
    const socket = this.#socket;
    this.#registrations.delete(registration);
    socket?.write(`unregister ${registration}\n`);
    if (this.#registrations.size > 0) return;
    clearTimeout(this.#retryTimer);
    this.#socket = this.#retryTimer = undefined;
    // A line that is still buffered is lost, so the agent may report a session that has ended. That has no effect.
    socket?.destroy();
  }

  #connect(): void {
    this.#retryTimer = undefined;
    let hello: string;
    try {
      const bootId = readFileSync("/proc/sys/kernel/random/boot_id", "ascii").trim();
      hello = `hello 1 ${bootId} ${readlinkSync("/proc/self/ns/pid")} ${process.pid}\n`;
    } catch (error) {
      this.#scheduleRetry(`cannot identify this process: ${getMessage(error)}`, REFUSAL_RETRY_DELAY_MS);
      return;
    }
    // Without allowHalfOpen, Node.js would call shutdown at the end of the input.
    const socket = connect({ path: this.#socketPath, allowHalfOpen: true }).setEncoding("ascii").unref();
    const fail = (problem: string, delayMs: number): void => {
      socket.destroy();
      if (this.#socket === socket) this.#scheduleRetry(problem, delayMs);
    };
    let partialLine = "";
    socket.on("data", (text: string) => {
      const lines = (partialLine + text).split("\n");
      partialLine = lines.pop()?.slice(0, MAX_LINE_LENGTH) ?? "";
      const refusal = lines.find((line) => line.startsWith("refused"));
      if (refusal) fail(refusal, REFUSAL_RETRY_DELAY_MS);
    });
    socket.on("error", (error) => fail(error.message, RETRY_DELAY_MS));
    socket.on("end", () => fail("the connection has ended", RETRY_DELAY_MS));
    socket.write(hello + [...this.#registrations].map((registration) => `register ${registration}\n`).join(""));
    this.#socket = socket;
  }

  #scheduleRetry(problem: string, delayMs: number): void {
    this.#socket = undefined;
    this.#retryTimer = setTimeout(() => this.#connect(), delayMs).unref();
    if (this.#hasLogged) return;
    this.#hasLogged = true;
    this.#logWarning(
      `without the agent at ${this.#socketPath}, sessions outlive this process by their TTL: ${problem}`,
    );
  }
}
