from viewstamp._proto import keys_pb2 as _keys_pb2
from viewstamp._proto import shards_pb2 as _shards_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ImportRequest(_message.Message):
    __slots__ = ("key_values", "shard_set", "sequence_number", "deleted_keys", "sessions")
    KEY_VALUES_FIELD_NUMBER: _ClassVar[int]
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_NUMBER_FIELD_NUMBER: _ClassVar[int]
    DELETED_KEYS_FIELD_NUMBER: _ClassVar[int]
    SESSIONS_FIELD_NUMBER: _ClassVar[int]
    key_values: _containers.RepeatedCompositeFieldContainer[_keys_pb2.KeyValue]
    shard_set: StoredShardSet
    sequence_number: int
    deleted_keys: _containers.RepeatedScalarFieldContainer[bytes]
    sessions: _containers.RepeatedCompositeFieldContainer[ImportedSession]
    def __init__(self, key_values: _Optional[_Iterable[_Union[_keys_pb2.KeyValue, _Mapping]]] = ..., shard_set: _Optional[_Union[StoredShardSet, _Mapping]] = ..., sequence_number: _Optional[int] = ..., deleted_keys: _Optional[_Iterable[bytes]] = ..., sessions: _Optional[_Iterable[_Union[ImportedSession, _Mapping]]] = ...) -> None: ...

class ImportedSession(_message.Message):
    __slots__ = ("session_id", "ttl_millis")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    session_id: int
    ttl_millis: int
    def __init__(self, session_id: _Optional[int] = ..., ttl_millis: _Optional[int] = ...) -> None: ...

class NamespaceSettings(_message.Message):
    __slots__ = ("quota_bytes", "shard_sets", "configuration")
    QUOTA_BYTES_FIELD_NUMBER: _ClassVar[int]
    SHARD_SETS_FIELD_NUMBER: _ClassVar[int]
    CONFIGURATION_FIELD_NUMBER: _ClassVar[int]
    quota_bytes: int
    shard_sets: _containers.RepeatedCompositeFieldContainer[StoredShardSet]
    configuration: NamespaceConfiguration
    def __init__(self, quota_bytes: _Optional[int] = ..., shard_sets: _Optional[_Iterable[_Union[StoredShardSet, _Mapping]]] = ..., configuration: _Optional[_Union[NamespaceConfiguration, _Mapping]] = ...) -> None: ...

class NamespaceConfiguration(_message.Message):
    __slots__ = ("history_millis", "required_labels", "primary_zone", "chosen_nodes", "read_lease_millis", "writes_per_second", "reads_per_second", "watches_per_client", "sessions_per_client")
    class Names(_message.Message):
        __slots__ = ("names",)
        NAMES_FIELD_NUMBER: _ClassVar[int]
        names: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, names: _Optional[_Iterable[str]] = ...) -> None: ...
    HISTORY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    REQUIRED_LABELS_FIELD_NUMBER: _ClassVar[int]
    PRIMARY_ZONE_FIELD_NUMBER: _ClassVar[int]
    CHOSEN_NODES_FIELD_NUMBER: _ClassVar[int]
    READ_LEASE_MILLIS_FIELD_NUMBER: _ClassVar[int]
    WRITES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    READS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    WATCHES_PER_CLIENT_FIELD_NUMBER: _ClassVar[int]
    SESSIONS_PER_CLIENT_FIELD_NUMBER: _ClassVar[int]
    history_millis: int
    required_labels: NamespaceConfiguration.Names
    primary_zone: str
    chosen_nodes: NamespaceConfiguration.Names
    read_lease_millis: int
    writes_per_second: int
    reads_per_second: int
    watches_per_client: int
    sessions_per_client: int
    def __init__(self, history_millis: _Optional[int] = ..., required_labels: _Optional[_Union[NamespaceConfiguration.Names, _Mapping]] = ..., primary_zone: _Optional[str] = ..., chosen_nodes: _Optional[_Union[NamespaceConfiguration.Names, _Mapping]] = ..., read_lease_millis: _Optional[int] = ..., writes_per_second: _Optional[int] = ..., reads_per_second: _Optional[int] = ..., watches_per_client: _Optional[int] = ..., sessions_per_client: _Optional[int] = ...) -> None: ...

class StoredShardSet(_message.Message):
    __slots__ = ("shard_set", "settings", "shard_count", "former_shard_counts", "hashes_keys", "workers")
    class Worker(_message.Message):
        __slots__ = ("instance_id", "value", "drained", "pinned_shards")
        INSTANCE_ID_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        DRAINED_FIELD_NUMBER: _ClassVar[int]
        PINNED_SHARDS_FIELD_NUMBER: _ClassVar[int]
        instance_id: str
        value: bytes
        drained: bool
        pinned_shards: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, instance_id: _Optional[str] = ..., value: _Optional[bytes] = ..., drained: bool = ..., pinned_shards: _Optional[_Iterable[int]] = ...) -> None: ...
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    FORMER_SHARD_COUNTS_FIELD_NUMBER: _ClassVar[int]
    HASHES_KEYS_FIELD_NUMBER: _ClassVar[int]
    WORKERS_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    settings: _shards_pb2.ShardSetSettings
    shard_count: int
    former_shard_counts: _containers.RepeatedScalarFieldContainer[int]
    hashes_keys: bool
    workers: _containers.RepeatedCompositeFieldContainer[StoredShardSet.Worker]
    def __init__(self, shard_set: _Optional[str] = ..., settings: _Optional[_Union[_shards_pb2.ShardSetSettings, _Mapping]] = ..., shard_count: _Optional[int] = ..., former_shard_counts: _Optional[_Iterable[int]] = ..., hashes_keys: bool = ..., workers: _Optional[_Iterable[_Union[StoredShardSet.Worker, _Mapping]]] = ...) -> None: ...

class ActivateRequest(_message.Message):
    __slots__ = ("start_revision", "grant_delay_millis", "quota_bytes", "lock_delay_millis", "lock_wait", "configuration")
    START_REVISION_FIELD_NUMBER: _ClassVar[int]
    GRANT_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    QUOTA_BYTES_FIELD_NUMBER: _ClassVar[int]
    LOCK_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    LOCK_WAIT_FIELD_NUMBER: _ClassVar[int]
    CONFIGURATION_FIELD_NUMBER: _ClassVar[int]
    start_revision: int
    grant_delay_millis: int
    quota_bytes: int
    lock_delay_millis: int
    lock_wait: LockWaitInfo
    configuration: NamespaceConfiguration
    def __init__(self, start_revision: _Optional[int] = ..., grant_delay_millis: _Optional[int] = ..., quota_bytes: _Optional[int] = ..., lock_delay_millis: _Optional[int] = ..., lock_wait: _Optional[_Union[LockWaitInfo, _Mapping]] = ..., configuration: _Optional[_Union[NamespaceConfiguration, _Mapping]] = ...) -> None: ...

class LockWaitInfo(_message.Message):
    __slots__ = ("state", "wait_millis", "known_ttl_millis", "namespace", "group_id", "version", "remaining_millis")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        NONE: _ClassVar[LockWaitInfo.State]
        UNSTATED: _ClassVar[LockWaitInfo.State]
        RUNNING: _ClassVar[LockWaitInfo.State]
    NONE: LockWaitInfo.State
    UNSTATED: LockWaitInfo.State
    RUNNING: LockWaitInfo.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    WAIT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    KNOWN_TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MILLIS_FIELD_NUMBER: _ClassVar[int]
    state: LockWaitInfo.State
    wait_millis: int
    known_ttl_millis: int
    namespace: str
    group_id: int
    version: int
    remaining_millis: int
    def __init__(self, state: _Optional[_Union[LockWaitInfo.State, str]] = ..., wait_millis: _Optional[int] = ..., known_ttl_millis: _Optional[int] = ..., namespace: _Optional[str] = ..., group_id: _Optional[int] = ..., version: _Optional[int] = ..., remaining_millis: _Optional[int] = ...) -> None: ...

class LockWaitStatement(_message.Message):
    __slots__ = ("wait_millis", "overrides_known_ttl")
    WAIT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    OVERRIDES_KNOWN_TTL_FIELD_NUMBER: _ClassVar[int]
    wait_millis: int
    overrides_known_ttl: bool
    def __init__(self, wait_millis: _Optional[int] = ..., overrides_known_ttl: bool = ...) -> None: ...

class SetLockWaitRequest(_message.Message):
    __slots__ = ("statement", "group_id", "version")
    STATEMENT_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    statement: LockWaitStatement
    group_id: int
    version: int
    def __init__(self, statement: _Optional[_Union[LockWaitStatement, _Mapping]] = ..., group_id: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class SetQuotaRequest(_message.Message):
    __slots__ = ("quota_bytes",)
    QUOTA_BYTES_FIELD_NUMBER: _ClassVar[int]
    quota_bytes: int
    def __init__(self, quota_bytes: _Optional[int] = ...) -> None: ...

class NamespaceInfo(_message.Message):
    __slots__ = ("lifecycle", "revision", "compact_revision", "key_count", "stored_bytes", "quota_bytes", "session_count", "longest_grant_ttl_millis", "shard_sets", "shard_totals", "shard_statistics", "feature_level", "settings_version", "longest_ttl_millis", "lock_wait", "longest_key_ttl_millis", "longest_election_ttl_millis", "group_id", "configuration", "unbounded_join_id")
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
    SHARD_STATISTICS_FIELD_NUMBER: _ClassVar[int]
    FEATURE_LEVEL_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_VERSION_FIELD_NUMBER: _ClassVar[int]
    LONGEST_TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    LOCK_WAIT_FIELD_NUMBER: _ClassVar[int]
    LONGEST_KEY_TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    LONGEST_ELECTION_TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    CONFIGURATION_FIELD_NUMBER: _ClassVar[int]
    UNBOUNDED_JOIN_ID_FIELD_NUMBER: _ClassVar[int]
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
    shard_statistics: _shards_pb2.ShardStatistics
    feature_level: int
    settings_version: int
    longest_ttl_millis: int
    lock_wait: LockWaitInfo
    longest_key_ttl_millis: int
    longest_election_ttl_millis: int
    group_id: int
    configuration: NamespaceConfiguration
    unbounded_join_id: int
    def __init__(self, lifecycle: _Optional[_Union[NamespaceInfo.Lifecycle, str]] = ..., revision: _Optional[int] = ..., compact_revision: _Optional[int] = ..., key_count: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., quota_bytes: _Optional[int] = ..., session_count: _Optional[int] = ..., longest_grant_ttl_millis: _Optional[int] = ..., shard_sets: _Optional[_Iterable[str]] = ..., shard_totals: _Optional[_Union[_shards_pb2.ShardSetSummary, _Mapping]] = ..., shard_statistics: _Optional[_Union[_shards_pb2.ShardStatistics, _Mapping]] = ..., feature_level: _Optional[int] = ..., settings_version: _Optional[int] = ..., longest_ttl_millis: _Optional[int] = ..., lock_wait: _Optional[_Union[LockWaitInfo, _Mapping]] = ..., longest_key_ttl_millis: _Optional[int] = ..., longest_election_ttl_millis: _Optional[int] = ..., group_id: _Optional[int] = ..., configuration: _Optional[_Union[NamespaceConfiguration, _Mapping]] = ..., unbounded_join_id: _Optional[int] = ...) -> None: ...
