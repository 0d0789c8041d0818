// Checks of arguments, which callers in plain JavaScript can pass with any type.
import { inspect, types } from "node:util";
import { createArgumentError } from "./errors.js";

/** A string stands for its UTF-8 encoding. */
export type Bytes = string | Uint8Array;

export const MAX_SHARD_COUNT = 65_536;
/** The longest delay of a timer. */
export const MAX_TIMEOUT_MS = 2 ** 31 - 1;

export function rejectArgument(parameter: string, value: unknown, expected: string): never {
  const text = inspect(value, { depth: 0, maxStringLength: 80, maxArrayLength: 8, breakLength: Infinity });
  throw createArgumentError(`${parameter}=${text} is not ${expected}`);
}

/** A lone surrogate has no UTF-8 encoding, and its replacement would make different strings equal. */
export function checkString(parameter: string, value: string): string {
  return typeof value === "string" && value.isWellFormed()
    ? value
    : rejectArgument(parameter, value, "a well-formed string");
}

/** Returns a copy, so that the caller may reuse `value`. */
/** For bytes that are encoded before the application's code runs again. */
export function checkBytes(parameter: string, value: Bytes): Uint8Array {
  return types.isUint8Array(value) ? value : copyBytes(parameter, value);
}

export function copyBytes(parameter: string, value: Bytes): Buffer {
  if (typeof value === "string") return Buffer.from(checkString(parameter, value));
  return types.isUint8Array(value) ? Buffer.from(value) : rejectArgument(parameter, value, "a string or a Uint8Array");
}

export function checkInteger(parameter: string, value: number, minimum: number, maximum: number): number {
  return Number.isInteger(value) && value >= minimum && value <= maximum
    ? value
    : rejectArgument(parameter, value, `an integer from ${minimum} to ${maximum}`);
}

export function checkInt64(parameter: string, value: bigint): bigint {
  return typeof value === "bigint" && BigInt.asIntN(64, value) === value
    ? value
    : rejectArgument(parameter, value, "a bigint of 64 bits");
}

export function checkSignal(signal: AbortSignal | undefined): AbortSignal | undefined {
  return signal === undefined || signal instanceof AbortSignal
    ? signal
    : rejectArgument("signal", signal, "an AbortSignal");
}

/** Rejects unknown names, because an ignored option such as `fence` would silently drop a guarantee. */
export function checkOptions<T extends object>(parameter: string, options: T, names: readonly (keyof T)[]): T {
  if (typeof options !== "object" || options === null || options instanceof AbortSignal) {
    rejectArgument(parameter, options, "an object of options");
  }
  for (const name in options) {
    if (!names.includes(name)) {
      throw createArgumentError(`${parameter} has the unknown property "${name}"; expected ${names.join(", ")}`);
    }
  }
  return options;
}
