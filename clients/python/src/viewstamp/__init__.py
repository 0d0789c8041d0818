"""The Viewstamp client. `connect` returns the blocking form, `aio.connect` that for asyncio."""

from viewstamp import aio
from viewstamp.blocking.client import Client, Namespace, connect
from viewstamp.blocking.leadership import Leadership
from viewstamp.blocking.membership import ShardMembership
from viewstamp.blocking.session import Session
from viewstamp.blocking.streams import LeaderObservation, ShardSetObservation, Watch
from viewstamp.blocking.worker import OwnedShard
from viewstamp.errors import (
    CompactedError,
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
    ViewstampError,
)
from viewstamp.grants import FencingToken, Leader, LossReason
from viewstamp.keys import CasResult, DeleteResult, Entry, KeyRange, Page, WatchEvent
from viewstamp.shards import ShardListener, ShardOptions, ShardOwner, ShardOwners, get_shard_index
from viewstamp.tls import Tls
from viewstamp.transactions import Condition, Operation, Transaction, TransactionResult

__all__ = [
    "CasResult",
    "Client",
    "CompactedError",
    "Condition",
    "DeleteResult",
    "Entry",
    "FencedError",
    "FencingToken",
    "InvalidArgumentError",
    "KeyRange",
    "Leader",
    "LeaderObservation",
    "Leadership",
    "LossReason",
    "Namespace",
    "NamespaceNotFoundError",
    "NotAppliedError",
    "Operation",
    "OutcomeUnknownError",
    "OwnedShard",
    "Page",
    "PermissionDeniedError",
    "QuotaExceededError",
    "Session",
    "SessionEndedError",
    "ShardListener",
    "ShardMembership",
    "ShardOptions",
    "ShardOwner",
    "ShardOwners",
    "ShardSetObservation",
    "Tls",
    "Transaction",
    "TransactionResult",
    "UnauthenticatedError",
    "UnavailableError",
    "ViewstampError",
    "Watch",
    "WatchEvent",
    "aio",
    "connect",
    "get_shard_index",
]
