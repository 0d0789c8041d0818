from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class FailureReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    FAILURE_REASON_UNSPECIFIED: _ClassVar[FailureReason]
    REQUEST_TOO_LARGE: _ClassVar[FailureReason]
    DUPLICATE_KEY: _ClassVar[FailureReason]
    BUDGET_EXHAUSTED: _ClassVar[FailureReason]
    RATE_LIMITED: _ClassVar[FailureReason]
    CLIENT_LIMITED: _ClassVar[FailureReason]

class FailureCode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    FAILURE_CODE_UNSPECIFIED: _ClassVar[FailureCode]
    NOT_PRIMARY: _ClassVar[FailureCode]
    OUTCOME_UNKNOWN: _ClassVar[FailureCode]
    OVERLOADED: _ClassVar[FailureCode]
    UNAVAILABLE: _ClassVar[FailureCode]
    OUT_OF_ORDER: _ClassVar[FailureCode]
    CLIENT_EVICTED: _ClassVar[FailureCode]
    NAMESPACE_NOT_FOUND: _ClassVar[FailureCode]
    INVALID_ARGUMENT: _ClassVar[FailureCode]
    LIMIT_EXCEEDED: _ClassVar[FailureCode]
    QUOTA_EXCEEDED: _ClassVar[FailureCode]
    COMPACTED: _ClassVar[FailureCode]
    FUTURE_REVISION: _ClassVar[FailureCode]
    SESSION_NOT_FOUND: _ClassVar[FailureCode]
    FENCED: _ClassVar[FailureCode]
    ALREADY_EXISTS: _ClassVar[FailureCode]
    NOT_FOUND: _ClassVar[FailureCode]
    FAILED_PRECONDITION: _ClassVar[FailureCode]
    HANDSHAKE_MISMATCH: _ClassVar[FailureCode]
    UNAUTHENTICATED: _ClassVar[FailureCode]
    PERMISSION_DENIED: _ClassVar[FailureCode]
    UNSUPPORTED: _ClassVar[FailureCode]
    SETTINGS_CHANGED: _ClassVar[FailureCode]
    INSTANCE_REPLACED: _ClassVar[FailureCode]
    INSTANCE_IN_USE: _ClassVar[FailureCode]
FAILURE_REASON_UNSPECIFIED: FailureReason
REQUEST_TOO_LARGE: FailureReason
DUPLICATE_KEY: FailureReason
BUDGET_EXHAUSTED: FailureReason
RATE_LIMITED: FailureReason
CLIENT_LIMITED: FailureReason
FAILURE_CODE_UNSPECIFIED: FailureCode
NOT_PRIMARY: FailureCode
OUTCOME_UNKNOWN: FailureCode
OVERLOADED: FailureCode
UNAVAILABLE: FailureCode
OUT_OF_ORDER: FailureCode
CLIENT_EVICTED: FailureCode
NAMESPACE_NOT_FOUND: FailureCode
INVALID_ARGUMENT: FailureCode
LIMIT_EXCEEDED: FailureCode
QUOTA_EXCEEDED: FailureCode
COMPACTED: FailureCode
FUTURE_REVISION: FailureCode
SESSION_NOT_FOUND: FailureCode
FENCED: FailureCode
ALREADY_EXISTS: FailureCode
NOT_FOUND: FailureCode
FAILED_PRECONDITION: FailureCode
HANDSHAKE_MISMATCH: FailureCode
UNAUTHENTICATED: FailureCode
PERMISSION_DENIED: FailureCode
UNSUPPORTED: FailureCode
SETTINGS_CHANGED: FailureCode
INSTANCE_REPLACED: FailureCode
INSTANCE_IN_USE: FailureCode

class Empty(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Failure(_message.Message):
    __slots__ = ("code", "message", "route", "retry_delay_millis", "reason", "compact_revision", "compacted_changes", "last_confirmation_number", "release_barrier", "unadopted_key")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    ROUTE_FIELD_NUMBER: _ClassVar[int]
    RETRY_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    COMPACT_REVISION_FIELD_NUMBER: _ClassVar[int]
    COMPACTED_CHANGES_FIELD_NUMBER: _ClassVar[int]
    LAST_CONFIRMATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    RELEASE_BARRIER_FIELD_NUMBER: _ClassVar[int]
    UNADOPTED_KEY_FIELD_NUMBER: _ClassVar[int]
    code: FailureCode
    message: str
    route: Route
    retry_delay_millis: int
    reason: FailureReason
    compact_revision: int
    compacted_changes: CompactedChanges
    last_confirmation_number: int
    release_barrier: int
    unadopted_key: bytes
    def __init__(self, code: _Optional[_Union[FailureCode, str]] = ..., message: _Optional[str] = ..., route: _Optional[_Union[Route, _Mapping]] = ..., retry_delay_millis: _Optional[int] = ..., reason: _Optional[_Union[FailureReason, str]] = ..., compact_revision: _Optional[int] = ..., compacted_changes: _Optional[_Union[CompactedChanges, _Mapping]] = ..., last_confirmation_number: _Optional[int] = ..., release_barrier: _Optional[int] = ..., unadopted_key: _Optional[bytes] = ...) -> None: ...

class CompactedChanges(_message.Message):
    __slots__ = ("start_revision", "max_deletion_revision")
    START_REVISION_FIELD_NUMBER: _ClassVar[int]
    MAX_DELETION_REVISION_FIELD_NUMBER: _ClassVar[int]
    start_revision: int
    max_deletion_revision: int
    def __init__(self, start_revision: _Optional[int] = ..., max_deletion_revision: _Optional[int] = ...) -> None: ...

class Route(_message.Message):
    __slots__ = ("namespace", "group_id", "epoch", "view", "members", "primary", "spread_clients", "sick_nodes")
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    VIEW_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    PRIMARY_FIELD_NUMBER: _ClassVar[int]
    SPREAD_CLIENTS_FIELD_NUMBER: _ClassVar[int]
    SICK_NODES_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    group_id: int
    epoch: int
    view: int
    members: _containers.RepeatedCompositeFieldContainer[RouteMember]
    primary: str
    spread_clients: bool
    sick_nodes: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, namespace: _Optional[str] = ..., group_id: _Optional[int] = ..., epoch: _Optional[int] = ..., view: _Optional[int] = ..., members: _Optional[_Iterable[_Union[RouteMember, _Mapping]]] = ..., primary: _Optional[str] = ..., spread_clients: bool = ..., sick_nodes: _Optional[_Iterable[str]] = ...) -> None: ...

class RouteMember(_message.Message):
    __slots__ = ("node", "address")
    NODE_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    node: str
    address: str
    def __init__(self, node: _Optional[str] = ..., address: _Optional[str] = ...) -> None: ...
