import { FailureCode } from "./wire/failure_pb.js";

/** The base of all errors of this package. Each is a {@link NotAppliedError} or an {@link OutcomeUnknownError}. */
export class ViewstampError extends Error {
  /** The name of the protocol's failure code, such as `FENCED`. */
  readonly code: string;

  constructor(code: string, message: string, cause?: unknown) {
    super(message, cause === undefined ? undefined : { cause });
    this.name = new.target.name;
    this.code = code;
  }
}

/** A write has taken effect once or not at all, and may still do so, but never after a later write of this client. */
export class OutcomeUnknownError extends ViewstampError {}
/** Nothing has changed, and nothing will. */
export class NotAppliedError extends ViewstampError {}
/** The timeout has elapsed, the signal is aborted, or the client is closed. */
export class UnavailableError extends NotAppliedError {}
/** An argument is invalid or exceeds a fixed limit. */
export class InvalidArgumentError extends NotAppliedError {}
/** The fencing token is not that of the current grant. */
export class FencedError extends NotAppliedError {}
/** The session was closed or revoked, or has expired. */
export class SessionEndedError extends NotAppliedError {}
/** The revision is no longer in the namespace's history. */
export class CompactedError extends NotAppliedError {}
/** The namespace does not exist, or was deleted or replaced. */
export class NamespaceNotFoundError extends NotAppliedError {}
/** The namespace or one of its nodes is full. */
export class QuotaExceededError extends NotAppliedError {}
/** The client or a node has rejected the other's certificate or token. */
export class UnauthenticatedError extends NotAppliedError {}
/** The client's credential lacks the right. */
export class PermissionDeniedError extends NotAppliedError {}
/** A name is in use, as in a session's second campaign in one election. */
export class AlreadyExistsError extends NotAppliedError {}
/** The request is valid, but the present state forbids it. */
export class FailedPreconditionError extends NotAppliedError {}
/** The request needs a later release on the nodes. */
export class UnsupportedError extends NotAppliedError {}

const CLASSES_BY_CODE: Partial<Record<FailureCode, typeof ViewstampError>> = {
  [FailureCode.OUTCOME_UNKNOWN]: OutcomeUnknownError,
  [FailureCode.UNAVAILABLE]: UnavailableError,
  [FailureCode.INVALID_ARGUMENT]: InvalidArgumentError,
  [FailureCode.LIMIT_EXCEEDED]: InvalidArgumentError,
  [FailureCode.FENCED]: FencedError,
  [FailureCode.SESSION_NOT_FOUND]: SessionEndedError,
  [FailureCode.COMPACTED]: CompactedError,
  [FailureCode.NAMESPACE_NOT_FOUND]: NamespaceNotFoundError,
  [FailureCode.QUOTA_EXCEEDED]: QuotaExceededError,
  [FailureCode.UNAUTHENTICATED]: UnauthenticatedError,
  [FailureCode.PERMISSION_DENIED]: PermissionDeniedError,
  [FailureCode.ALREADY_EXISTS]: AlreadyExistsError,
  [FailureCode.FAILED_PRECONDITION]: FailedPreconditionError,
  [FailureCode.UNSUPPORTED]: UnsupportedError,
};

/** @internal */
export function createError(code: FailureCode, message: string, cause?: unknown): ViewstampError {
  return new (CLASSES_BY_CODE[code] ?? NotAppliedError)(FailureCode[code] ?? String(code), message, cause);
}

/** @internal */
export function createArgumentError(message: string, cause?: unknown): ViewstampError {
  return createError(FailureCode.INVALID_ARGUMENT, message, cause);
}

/** @internal */
export function hasCode(error: unknown, code: FailureCode): error is ViewstampError {
  return error instanceof ViewstampError && error.code === FailureCode[code];
}

/** @internal */
export function getMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
