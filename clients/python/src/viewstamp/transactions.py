"""Comparisons and operations that are applied atomically at one revision."""

from dataclasses import dataclass, replace
from typing import Self

from viewstamp import _proto as proto
from viewstamp._core.arguments import check_integer, encode_bytes
from viewstamp.errors import InvalidArgumentError
from viewstamp.grants import FencingToken, encode_fence
from viewstamp.keys import Entry, KeyRange, decode_entry, to_key_range


@dataclass(frozen=True)
class Condition:
    """A comparison with the state before the transaction."""

    _message: proto.Compare

    @classmethod
    def exists(cls, key: str | bytes) -> Self:
        key = encode_bytes("key", key)
        return cls(proto.Compare(key=key, operator=proto.Compare.GREATER, version=0))

    @classmethod
    def absent(cls, key: str | bytes) -> Self:
        return cls.mod_revision_equals(key, 0)

    @classmethod
    def mod_revision_equals(cls, key: str | bytes, mod_revision: int) -> Self:
        check_integer("mod_revision", mod_revision)
        return cls(proto.Compare(key=encode_bytes("key", key), mod_revision=mod_revision))

    @classmethod
    def version_equals(cls, key: str | bytes, version: int) -> Self:
        check_integer("version", version)
        return cls(proto.Compare(key=encode_bytes("key", key), version=version))

    @classmethod
    def value_equals(cls, key: str | bytes, value: str | bytes) -> Self:
        return cls(proto.Compare(key=encode_bytes("key", key), value=encode_bytes("value", value)))

    @classmethod
    def token_is_current(cls, token: FencingToken) -> Self:
        return cls(proto.Compare(fence=encode_fence(token)))


@dataclass(frozen=True)
class Operation:
    """One step of a transaction. A get sees the earlier steps."""

    _message: proto.TxnOperation

    @classmethod
    def get(cls, keys: str | bytes | KeyRange) -> Self:
        keys = to_key_range(keys)
        request = proto.RangeRequest(key=keys.start, range_end=keys.end, require_complete=True)
        return cls(proto.TxnOperation(range=request))

    @classmethod
    def put(cls, key: str | bytes, value: str | bytes) -> Self:
        request = proto.PutRequest(key=encode_bytes("key", key), value=encode_bytes("value", value))
        return cls(proto.TxnOperation(put=request))

    @classmethod
    def increment(cls, key: str | bytes, delta: int = 1) -> Self:
        """Adds `delta` to a decimal value. An absent key counts as 0; the session is unchanged."""
        check_integer("delta", delta, -(2**63), 2**63 - 1)
        request = proto.IncrementRequest(key=encode_bytes("key", key), delta=delta)
        return cls(proto.TxnOperation(increment=request))

    @classmethod
    def delete(cls, keys: str | bytes | KeyRange) -> Self:
        keys = to_key_range(keys)
        request = proto.DeleteRangeRequest(key=keys.start, range_end=keys.end)
        return cls(proto.TxnOperation(delete_range=request))


@dataclass(frozen=True)
class Transaction:
    """Runs the operations of `then` if all conditions hold, and else those of `otherwise`."""

    _conditions: tuple[Condition, ...] = ()
    _success: tuple[Operation, ...] = ()
    _failure: tuple[Operation, ...] = ()

    @classmethod
    def when(cls, *conditions: Condition) -> Self:
        return cls(conditions)

    @classmethod
    def of(cls, *operations: Operation) -> Self:
        return cls((), operations)

    def then(self, *operations: Operation) -> Self:
        return replace(self, _success=self._success + operations)

    def otherwise(self, *operations: Operation) -> Self:
        return replace(self, _failure=self._failure + operations)


@dataclass(frozen=True)
class TransactionResult:
    """True if all conditions held. An index refers to an operation of the branch that has run."""

    succeeded: bool
    revision: int
    _results: tuple[proto.TxnOperationResult, ...]

    def __bool__(self) -> bool:
        return self.succeeded

    def get_entries(self, operation_index: int) -> list[Entry]:
        result = self._get_result(operation_index, "range")
        return [decode_entry(message) for message in result.range.key_values]

    def get_deleted_count(self, operation_index: int) -> int:
        return self._get_result(operation_index, "delete_range").delete_range.deleted_count

    def get_incremented_value(self, operation_index: int) -> int:
        return self._get_result(operation_index, "increment").increment.value

    def _get_result(self, operation_index: int, expected_kind: str) -> proto.TxnOperationResult:
        check_integer("operation_index", operation_index, 0, len(self._results) - 1)
        kind = self._results[operation_index].WhichOneof("body")
        if kind != expected_kind:
            raise InvalidArgumentError(
                f"operation_index={operation_index} is a {kind}, not a {expected_kind}"
            )
        return self._results[operation_index]


def encode_transaction(transaction: Transaction, session_id: int) -> proto.TxnRequest:
    """With a `session_id` other than 0, the puts create ephemeral keys."""
    request = proto.TxnRequest(
        compares=[condition._message for condition in transaction._conditions],
        success=[operation._message for operation in transaction._success],
        failure=[operation._message for operation in transaction._failure],
    )
    for operation in (*request.success, *request.failure):
        if operation.HasField("put"):
            operation.put.session_id = session_id
    return request
