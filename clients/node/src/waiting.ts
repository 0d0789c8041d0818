// Primitives for waiting that leave nothing behind on a long-lived signal or promise.

const abortCallbacks = new WeakMap<AbortSignal, Set<() => void>>();

function runAbortCallbacks(this: AbortSignal): void {
  for (const callback of abortCallbacks.get(this) ?? []) callback();
}

/**
 * Runs `callback` when `signal` is aborted later, and returns the function that removes it. All callbacks of a signal
 * share one listener, because an EventTarget scans its listeners at each change, and warns of more than ten.
 */
export function addAbortCallback(signal: AbortSignal, callback: () => void): () => void {
  const callbacks = abortCallbacks.get(signal) ?? new Set();
  if (callbacks.size === 0) {
    abortCallbacks.set(signal, callbacks);
    signal.addEventListener("abort", runAbortCallbacks);
  }
  callbacks.add(callback);
  return () => {
    if (callbacks.delete(callback) && callbacks.size === 0) signal.removeEventListener("abort", runAbortCallbacks);
  };
}

/** A flag that is set once, and can be awaited. */
export class Latch {
  isSet = false;
  #resolve: (() => void) | undefined;
  #promise: Promise<void> | undefined;

  set(): void {
    this.isSet = true;
    this.#resolve?.();
  }

  wait(): Promise<void> {
    this.#promise ??= new Promise((resolve) => {
      this.#resolve = resolve;
      if (this.isSet) resolve();
    });
    return this.#promise;
  }
}

/** Wakes the tasks that wait for a change of state. */
export class Notifier {
  readonly #waiters = new Set<() => void>();

  notify(): void {
    for (const wake of this.#waiters) wake();
  }

  /** Resolves at the next `notify`, or after `timeoutMs`. */
  wait(timeoutMs = Infinity): Promise<void> {
    return new Promise((resolve) => {
      const wake = (): void => {
        clearTimeout(timer);
        this.#waiters.delete(wake);
        resolve();
      };
      const timer = timeoutMs === Infinity ? undefined : setTimeout(wake, Math.ceil(timeoutMs));
      this.#waiters.add(wake);
    });
  }
}

/** Returns false if `timeoutMs` elapses or `signal` is aborted first. `promise` must never reject. */
export function waitForPromise(promise: Promise<unknown>, timeoutMs: number, signal?: AbortSignal): Promise<boolean> {
  if (signal?.aborted) return Promise.resolve(false);
  return new Promise((resolve) => {
    const finish = (isFulfilled: boolean): void => {
      clearTimeout(timer);
      removeCallback?.();
      resolve(isFulfilled);
    };
    const timer = timeoutMs === Infinity ? undefined : setTimeout(finish, timeoutMs, false);
    const removeCallback = signal && addAbortCallback(signal, () => finish(false));
    void promise.then(() => finish(true));
  });
}

/** Ends early when `signal` is aborted. */
export function sleep(durationMs: number, signal: AbortSignal | undefined): Promise<unknown> {
  return waitForPromise(new Latch().wait(), durationMs, signal);
}

/**
 * Runs `callback` after `delayMs`, and after the sockets have been read once more. After a blocked event loop, timers
 * run before I/O, and would take the responses that wait in a socket for silence.
 */
export function setTimeoutAfterIo(callback: () => void, delayMs: number): NodeJS.Timeout {
  return setTimeout(() => setImmediate(callback), delayMs);
}

export function blockThread(durationMs: number): void {
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, durationMs);
}

/** Returns a jittered delay that doubles with each failure. */
export function computeBackoff(failureCount: number, firstMs: number, limitMs: number): number {
  return (Math.min(limitMs, firstMs * 2 ** failureCount) * (1 + Math.random())) / 2;
}
