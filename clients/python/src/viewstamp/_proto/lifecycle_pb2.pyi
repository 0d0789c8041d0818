from viewstamp._proto import keys_pb2 as _keys_pb2
from viewstamp._proto import shards_pb2 as _shards_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ImportRequest(_message.Message):
    __slots__ = ("key_values",)
    KEY_VALUES_FIELD_NUMBER: _ClassVar[int]
    key_values: _containers.RepeatedCompositeFieldContainer[_keys_pb2.KeyValue]
    def __init__(self, key_values: _Optional[_Iterable[_Union[_keys_pb2.KeyValue, _Mapping]]] = ...) -> None: ...

class ActivateRequest(_message.Message):
    __slots__ = ("start_revision", "grant_delay_millis", "quota_bytes", "lock_delay_millis")
    START_REVISION_FIELD_NUMBER: _ClassVar[int]
    GRANT_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    QUOTA_BYTES_FIELD_NUMBER: _ClassVar[int]
    LOCK_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    start_revision: int
    grant_delay_millis: int
    quota_bytes: int
    lock_delay_millis: int
    def __init__(self, start_revision: _Optional[int] = ..., grant_delay_millis: _Optional[int] = ..., quota_bytes: _Optional[int] = ..., lock_delay_millis: _Optional[int] = ...) -> None: ...

class SetQuotaRequest(_message.Message):
    __slots__ = ("quota_bytes",)
    QUOTA_BYTES_FIELD_NUMBER: _ClassVar[int]
    quota_bytes: int
    def __init__(self, quota_bytes: _Optional[int] = ...) -> None: ...

class NamespaceInfo(_message.Message):
    __slots__ = ("lifecycle", "revision", "compact_revision", "key_count", "stored_bytes", "quota_bytes", "session_count", "longest_grant_ttl_millis", "shard_sets", "shard_totals", "feature_level", "successor_delay_millis", "lock_delay_elapsed", "pending_lock_delay_millis")
    class Lifecycle(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        CREATED: _ClassVar[NamespaceInfo.Lifecycle]
        ACTIVE: _ClassVar[NamespaceInfo.Lifecycle]
        SEALED: _ClassVar[NamespaceInfo.Lifecycle]
    CREATED: NamespaceInfo.Lifecycle
    ACTIVE: NamespaceInfo.Lifecycle
    SEALED: NamespaceInfo.Lifecycle
    LIFECYCLE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    COMPACT_REVISION_FIELD_NUMBER: _ClassVar[int]
    KEY_COUNT_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    QUOTA_BYTES_FIELD_NUMBER: _ClassVar[int]
    SESSION_COUNT_FIELD_NUMBER: _ClassVar[int]
    LONGEST_GRANT_TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SHARD_SETS_FIELD_NUMBER: _ClassVar[int]
    SHARD_TOTALS_FIELD_NUMBER: _ClassVar[int]
    FEATURE_LEVEL_FIELD_NUMBER: _ClassVar[int]
    SUCCESSOR_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    LOCK_DELAY_ELAPSED_FIELD_NUMBER: _ClassVar[int]
    PENDING_LOCK_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    lifecycle: NamespaceInfo.Lifecycle
    revision: int
    compact_revision: int
    key_count: int
    stored_bytes: int
    quota_bytes: int
    session_count: int
    longest_grant_ttl_millis: int
    shard_sets: _containers.RepeatedScalarFieldContainer[str]
    shard_totals: _shards_pb2.ShardSetSummary
    feature_level: int
    successor_delay_millis: int
    lock_delay_elapsed: bool
    pending_lock_delay_millis: int
    def __init__(self, lifecycle: _Optional[_Union[NamespaceInfo.Lifecycle, str]] = ..., revision: _Optional[int] = ..., compact_revision: _Optional[int] = ..., key_count: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., quota_bytes: _Optional[int] = ..., session_count: _Optional[int] = ..., longest_grant_ttl_millis: _Optional[int] = ..., shard_sets: _Optional[_Iterable[str]] = ..., shard_totals: _Optional[_Union[_shards_pb2.ShardSetSummary, _Mapping]] = ..., feature_level: _Optional[int] = ..., successor_delay_millis: _Optional[int] = ..., lock_delay_elapsed: bool = ..., pending_lock_delay_millis: _Optional[int] = ...) -> None: ...
