import { checkInteger, checkOptions, checkSignal, MAX_TIMEOUT_MS } from "./arguments.js";
import type { CallLimits } from "./core/call.js";

const OPTION_NAMES = ["signal", "timeoutMs"] as const;

export interface CallOptions {
  /** Ends the wait. The error says whether a write may have been applied, and has the signal's reason as its cause. */
  signal?: AbortSignal | undefined;
  /** Replaces the client's timeout. */
  timeoutMs?: number | undefined;
}

/** @internal */
export function getCallLimits(
  options: CallOptions | undefined,
  defaultTimeoutMs: number,
): CallLimits & { timeoutMs: number } {
  const { signal, timeoutMs } = options === undefined ? {} : checkOptions("options", options, OPTION_NAMES);
  return {
    timeoutMs: timeoutMs === undefined ? defaultTimeoutMs : checkInteger("timeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS),
    signal: checkSignal(signal),
    group: undefined,
  };
}
