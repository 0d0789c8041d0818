export { type Bytes, MAX_SHARD_COUNT } from "./arguments.js";
export type { CallOptions } from "./call-options.js";
export { type Client, connect } from "./client.js";
export type { ClientOptions } from "./config.js";
export type { TlsFiles } from "./core/tls.js";
export {
  AlreadyExistsError,
  CompactedError,
  FailedPreconditionError,
  FencedError,
  InvalidArgumentError,
  NamespaceNotFoundError,
  NotAppliedError,
  OutcomeUnknownError,
  PermissionDeniedError,
  QuotaExceededError,
  SessionEndedError,
  UnauthenticatedError,
  UnavailableError,
  UnsupportedError,
  ViewstampError,
} from "./errors.js";
export { type Entry, KeyRange, type Page } from "./keys.js";
export type { Leader } from "./leaders.js";
export {
  type FencingToken,
  GrantLostError,
  getShardToken,
  isHandoff,
  type Leadership,
  type LossReason,
} from "./leadership.js";
export type { LeaveOptions, ShardMembership } from "./membership.js";
export type { CompareAndSetResult, DeleteResult, Namespace } from "./namespace.js";
export { getShardIndex, type ShardOwner, type ShardOwners } from "./owners.js";
export type { Session } from "./session.js";
export type { ShardListener, ShardOptions } from "./shard-options.js";
export type { Observation } from "./streams.js";
export {
  Condition,
  Operation,
  type OperationResult,
  type Transaction,
  type TransactionResult,
} from "./transactions.js";
export type { Watch, WatchEvent } from "./watch.js";
export type { OwnedShard, WorkerOptions } from "./worker.js";
