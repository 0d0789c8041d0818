import { getTime } from "./clock.js";
import type { Call, CallLimits } from "./core/call.js";
import type { Channel } from "./core/channel.js";
import type { RequestBody } from "./core/node.js";
import { createError, type ViewstampError } from "./errors.js";
import { checkTimeSlice } from "./time-slices.js";
import { Latch, Notifier, waitForPromise } from "./waiting.js";
import { FailureCode } from "./wire/failure_pb.js";
import type { Response } from "./wire/wire_pb.js";

/**
 * A stream that continues across failovers. Its iteration ends at `close`, and throws at any other end, after the
 * items that precede it. Leaving a `for await` loop closes the stream.
 */
export abstract class Stream<T> implements AsyncIterableIterator<T> {
  /** @internal */
  protected error: ViewstampError | undefined;
  readonly #channel: Channel;
  readonly #changed = new Notifier();
  #call: Call | undefined;
  #isClosed = false;

  /** @internal */
  constructor(channel: Channel) {
    this.#channel = channel;
  }

  /** @internal */
  abstract createRequest(): RequestBody;

  /** @internal False suspends the stream until `resume`. */
  protected abstract applyResponse(response: Response, isFirst: boolean): boolean;

  /** @internal */
  protected abstract takeItem(): { value: T } | undefined;

  /** @internal Resolves after the first response. */
  async open(limits: CallLimits & { timeoutMs: number }): Promise<void> {
    this.#call = this.#channel.createStream(this);
    await this.#channel.execute(this.#call, limits);
  }

  /** @internal */
  handleResponse(response: Response, isFirst: boolean): boolean {
    this.#changed.notify();
    return this.applyResponse(response, isFirst);
  }

  /** @internal */
  handleFailure(error: ViewstampError): void {
    this.error ??= error;
    this.#changed.notify();
  }

  /** @internal */
  protected resume(): void {
    if (this.#call) this.#channel.resumeStream(this.#call);
  }

  /** Waits for the next item, without the client's timeout. */
  async next(): Promise<IteratorResult<T, undefined>> {
    while (!this.#isClosed) {
      // A loop over a backlog would otherwise consist only of microtasks.
      const nextSlice = checkTimeSlice();
      if (nextSlice) {
        await nextSlice;
        continue;
      }
      const item = this.takeItem();
      if (item) return { done: false, value: item.value };
      if (this.error) throw this.error;
      await this.#changed.wait();
    }
    return { done: true, value: undefined };
  }

  async return(): Promise<IteratorResult<T, undefined>> {
    this.close();
    return { done: true, value: undefined };
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  close(): void {
    this.#isClosed = true;
    if (this.#call) this.#channel.closeStream(this.#call, createError(FailureCode.UNAVAILABLE, "the stream is closed"));
  }
}

/** Follows a value. Iteration yields the first value and then each change. A slow reader gets only the latest. */
export abstract class Observation<T> extends Stream<T> {
  readonly #started = new Latch();
  #latest: { value: T } | undefined;
  #isUnread = false;

  /** Returns the latest value from memory, which may lag. Once the stream has ended, it throws the reason. */
  getCurrent(): T {
    if (this.error || !this.#latest) throw this.error;
    return this.#latest.value;
  }

  /** @internal Resolves after the first value, which can span several responses. */
  override async open(limits: CallLimits & { timeoutMs: number }): Promise<void> {
    const deadline = getTime() + limits.timeoutMs;
    await super.open(limits);
    if (!this.#started.isSet && !(await waitForPromise(this.#started.wait(), deadline - getTime(), limits.signal))) {
      this.close();
      const message = "the wait for the first value has timed out or was aborted";
      throw createError(FailureCode.UNAVAILABLE, message, limits.signal?.reason);
    }
    if (this.error) throw this.error;
  }

  /** @internal */
  override handleFailure(error: ViewstampError): void {
    super.handleFailure(error);
    this.#started.set();
  }

  /** @internal */
  protected publish(value: T): void {
    this.#latest = { value };
    this.#isUnread = true;
    this.#started.set();
  }

  /** @internal */
  protected takeItem(): { value: T } | undefined {
    if (!this.#isUnread) return undefined;
    this.#isUnread = false;
    return this.#latest;
  }
}
