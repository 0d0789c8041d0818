import { FailureCode } from "../wire/failure_pb.js";

const FINAL_CODES = new Set([
  FailureCode.FENCED,
  FailureCode.QUOTA_EXCEEDED,
  FailureCode.SESSION_NOT_FOUND,
  FailureCode.NOT_FOUND,
  FailureCode.ALREADY_EXISTS,
  FailureCode.INSTANCE_REPLACED,
  FailureCode.INSTANCE_IN_USE,
  FailureCode.COMPACTED,
  FailureCode.FUTURE_REVISION,
  FailureCode.FAILED_PRECONDITION,
  FailureCode.INVALID_ARGUMENT,
  FailureCode.LIMIT_EXCEEDED,
  FailureCode.SETTINGS_CHANGED,
]);

/** Whether a failure is the result of a request number, and so of all attempts of a write. */
export function isFinal(code: FailureCode): boolean {
  return FINAL_CODES.has(code);
}

/** Whether another member may serve the call. */
export function isMemberRefusal(code: FailureCode): boolean {
  return code === FailureCode.NOT_PRIMARY || code === FailureCode.UNAVAILABLE || code === FailureCode.OUTCOME_UNKNOWN;
}

export function isTemporary(code: FailureCode): boolean {
  return code === FailureCode.OVERLOADED || isMemberRefusal(code);
}
