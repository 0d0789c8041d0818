from viewstamp._proto import sessions_pb2 as _sessions_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ShardReleaseReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    SHARD_RELEASE_REASON_UNSPECIFIED: _ClassVar[ShardReleaseReason]
    SHARD_RELEASE_REASON_HANDOFF: _ClassVar[ShardReleaseReason]
    SHARD_RELEASE_REASON_REPLACED: _ClassVar[ShardReleaseReason]
    SHARD_RELEASE_REASON_REMOVED: _ClassVar[ShardReleaseReason]
    SHARD_RELEASE_REASON_LEAVING: _ClassVar[ShardReleaseReason]

class ShardResignReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    SHARD_RESIGN_REASON_UNSPECIFIED: _ClassVar[ShardResignReason]
    SHARD_RESIGN_REASON_DEADLINE_PASSED: _ClassVar[ShardResignReason]
    SHARD_RESIGN_REASON_ACQUIRE_FAILED: _ClassVar[ShardResignReason]
    SHARD_RESIGN_REASON_RELEASE_TIMED_OUT: _ClassVar[ShardResignReason]
    SHARD_RESIGN_REASON_DECLINED: _ClassVar[ShardResignReason]
SHARD_RELEASE_REASON_UNSPECIFIED: ShardReleaseReason
SHARD_RELEASE_REASON_HANDOFF: ShardReleaseReason
SHARD_RELEASE_REASON_REPLACED: ShardReleaseReason
SHARD_RELEASE_REASON_REMOVED: ShardReleaseReason
SHARD_RELEASE_REASON_LEAVING: ShardReleaseReason
SHARD_RESIGN_REASON_UNSPECIFIED: ShardResignReason
SHARD_RESIGN_REASON_DEADLINE_PASSED: ShardResignReason
SHARD_RESIGN_REASON_ACQUIRE_FAILED: ShardResignReason
SHARD_RESIGN_REASON_RELEASE_TIMED_OUT: ShardResignReason
SHARD_RESIGN_REASON_DECLINED: ShardResignReason

class JoinShardSetRequest(_message.Message):
    __slots__ = ("shard_set", "shard_count", "session", "value", "instance_id", "incarnation", "rejoin_timeout_millis", "weight", "max_shards", "accepts_resize", "release_timeout_millis", "start_micros", "started_elsewhere", "process", "hashes_keys", "hashes_no_keys", "prepares", "preparation_timeout_millis", "zone", "version")
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    INSTANCE_ID_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    REJOIN_TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    WEIGHT_FIELD_NUMBER: _ClassVar[int]
    MAX_SHARDS_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_RESIZE_FIELD_NUMBER: _ClassVar[int]
    RELEASE_TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    START_MICROS_FIELD_NUMBER: _ClassVar[int]
    STARTED_ELSEWHERE_FIELD_NUMBER: _ClassVar[int]
    PROCESS_FIELD_NUMBER: _ClassVar[int]
    HASHES_KEYS_FIELD_NUMBER: _ClassVar[int]
    HASHES_NO_KEYS_FIELD_NUMBER: _ClassVar[int]
    PREPARES_FIELD_NUMBER: _ClassVar[int]
    PREPARATION_TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    shard_count: int
    session: _sessions_pb2.SessionRef
    value: bytes
    instance_id: str
    incarnation: int
    rejoin_timeout_millis: int
    weight: int
    max_shards: int
    accepts_resize: bool
    release_timeout_millis: int
    start_micros: int
    started_elsewhere: bool
    process: ProcessIdentity
    hashes_keys: bool
    hashes_no_keys: bool
    prepares: bool
    preparation_timeout_millis: int
    zone: str
    version: str
    def __init__(self, shard_set: _Optional[str] = ..., shard_count: _Optional[int] = ..., session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ..., value: _Optional[bytes] = ..., instance_id: _Optional[str] = ..., incarnation: _Optional[int] = ..., rejoin_timeout_millis: _Optional[int] = ..., weight: _Optional[int] = ..., max_shards: _Optional[int] = ..., accepts_resize: bool = ..., release_timeout_millis: _Optional[int] = ..., start_micros: _Optional[int] = ..., started_elsewhere: bool = ..., process: _Optional[_Union[ProcessIdentity, _Mapping]] = ..., hashes_keys: bool = ..., hashes_no_keys: bool = ..., prepares: bool = ..., preparation_timeout_millis: _Optional[int] = ..., zone: _Optional[str] = ..., version: _Optional[str] = ...) -> None: ...

class ProcessIdentity(_message.Message):
    __slots__ = ("id", "number", "start_generation", "predecessor_id")
    ID_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    START_GENERATION_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_ID_FIELD_NUMBER: _ClassVar[int]
    id: int
    number: int
    start_generation: int
    predecessor_id: int
    def __init__(self, id: _Optional[int] = ..., number: _Optional[int] = ..., start_generation: _Optional[int] = ..., predecessor_id: _Optional[int] = ...) -> None: ...

class BoundProcessesRequest(_message.Message):
    __slots__ = ("join_id", "number")
    JOIN_ID_FIELD_NUMBER: _ClassVar[int]
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    join_id: int
    number: int
    def __init__(self, join_id: _Optional[int] = ..., number: _Optional[int] = ...) -> None: ...

class ShardMembershipInfo(_message.Message):
    __slots__ = ("member_id", "incarnation", "start_micros", "predecessor_id")
    MEMBER_ID_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    START_MICROS_FIELD_NUMBER: _ClassVar[int]
    PREDECESSOR_ID_FIELD_NUMBER: _ClassVar[int]
    member_id: int
    incarnation: int
    start_micros: int
    predecessor_id: int
    def __init__(self, member_id: _Optional[int] = ..., incarnation: _Optional[int] = ..., start_micros: _Optional[int] = ..., predecessor_id: _Optional[int] = ...) -> None: ...

class LeaveShardSetRequest(_message.Message):
    __slots__ = ("shard_set", "session", "failed")
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    FAILED_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    session: _sessions_pb2.SessionRef
    failed: bool
    def __init__(self, shard_set: _Optional[str] = ..., session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ..., failed: bool = ...) -> None: ...

class ResignShardsRequest(_message.Message):
    __slots__ = ("shard_set", "session", "shards", "tokens", "reasons")
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    REASONS_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    session: _sessions_pb2.SessionRef
    shards: _containers.RepeatedScalarFieldContainer[int]
    tokens: _containers.RepeatedScalarFieldContainer[int]
    reasons: _containers.RepeatedScalarFieldContainer[ShardResignReason]
    def __init__(self, shard_set: _Optional[str] = ..., session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ..., shards: _Optional[_Iterable[int]] = ..., tokens: _Optional[_Iterable[int]] = ..., reasons: _Optional[_Iterable[_Union[ShardResignReason, str]]] = ...) -> None: ...

class ClearStuckMemberRequest(_message.Message):
    __slots__ = ("shard_set", "session")
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    session: _sessions_pb2.SessionRef
    def __init__(self, shard_set: _Optional[str] = ..., session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ...) -> None: ...

class PreparationList(_message.Message):
    __slots__ = ("shard_set", "shards", "ids")
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    shards: _containers.RepeatedScalarFieldContainer[int]
    ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, shard_set: _Optional[str] = ..., shards: _Optional[_Iterable[int]] = ..., ids: _Optional[_Iterable[int]] = ...) -> None: ...

class ReportPreparationsRequest(_message.Message):
    __slots__ = ("shard_set", "session", "results")
    class Result(_message.Message):
        __slots__ = ("shard", "id", "failed")
        SHARD_FIELD_NUMBER: _ClassVar[int]
        ID_FIELD_NUMBER: _ClassVar[int]
        FAILED_FIELD_NUMBER: _ClassVar[int]
        shard: int
        id: int
        failed: bool
        def __init__(self, shard: _Optional[int] = ..., id: _Optional[int] = ..., failed: bool = ...) -> None: ...
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    session: _sessions_pb2.SessionRef
    results: _containers.RepeatedCompositeFieldContainer[ReportPreparationsRequest.Result]
    def __init__(self, shard_set: _Optional[str] = ..., session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ..., results: _Optional[_Iterable[_Union[ReportPreparationsRequest.Result, _Mapping]]] = ...) -> None: ...

class ShardSetSettings(_message.Message):
    __slots__ = ("standby_count", "max_moves")
    STANDBY_COUNT_FIELD_NUMBER: _ClassVar[int]
    MAX_MOVES_FIELD_NUMBER: _ClassVar[int]
    standby_count: int
    max_moves: int
    def __init__(self, standby_count: _Optional[int] = ..., max_moves: _Optional[int] = ...) -> None: ...

class ManageShardSetRequest(_message.Message):
    __slots__ = ("shard_set", "resize", "move", "unpin", "drain", "resume", "evict", "configure")
    class Move(_message.Message):
        __slots__ = ("shard", "worker", "pin")
        SHARD_FIELD_NUMBER: _ClassVar[int]
        WORKER_FIELD_NUMBER: _ClassVar[int]
        PIN_FIELD_NUMBER: _ClassVar[int]
        shard: int
        worker: str
        pin: bool
        def __init__(self, shard: _Optional[int] = ..., worker: _Optional[str] = ..., pin: bool = ...) -> None: ...
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    RESIZE_FIELD_NUMBER: _ClassVar[int]
    MOVE_FIELD_NUMBER: _ClassVar[int]
    UNPIN_FIELD_NUMBER: _ClassVar[int]
    DRAIN_FIELD_NUMBER: _ClassVar[int]
    RESUME_FIELD_NUMBER: _ClassVar[int]
    EVICT_FIELD_NUMBER: _ClassVar[int]
    CONFIGURE_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    resize: int
    move: ManageShardSetRequest.Move
    unpin: int
    drain: str
    resume: str
    evict: str
    configure: ShardSetSettings
    def __init__(self, shard_set: _Optional[str] = ..., resize: _Optional[int] = ..., move: _Optional[_Union[ManageShardSetRequest.Move, _Mapping]] = ..., unpin: _Optional[int] = ..., drain: _Optional[str] = ..., resume: _Optional[str] = ..., evict: _Optional[str] = ..., configure: _Optional[_Union[ShardSetSettings, _Mapping]] = ...) -> None: ...

class GetShardSetRequest(_message.Message):
    __slots__ = ("shard_set", "with_statistics")
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    WITH_STATISTICS_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    with_statistics: bool
    def __init__(self, shard_set: _Optional[str] = ..., with_statistics: bool = ...) -> None: ...

class ShardSetInfo(_message.Message):
    __slots__ = ("revision", "members", "shards", "shard_count", "absent_workers", "statistics", "hashes_keys", "settings")
    class Member(_message.Message):
        __slots__ = ("session_id", "value", "instance_id", "state", "weight", "max_shards", "rejoin_timeout_millis", "owned_shard_count", "assigned_shard_count", "failure_count", "accepted_shard_count", "drained", "load", "prepares", "zone", "version", "standby_shard_count", "preparing_shard_count")
        class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
            __slots__ = ()
            ACTIVE: _ClassVar[ShardSetInfo.Member.State]
            DRAINED: _ClassVar[ShardSetInfo.Member.State]
            BACKING_OFF: _ClassVar[ShardSetInfo.Member.State]
            STUCK: _ClassVar[ShardSetInfo.Member.State]
            LEAVING: _ClassVar[ShardSetInfo.Member.State]
            REPLACED: _ClassVar[ShardSetInfo.Member.State]
            ABSENT: _ClassVar[ShardSetInfo.Member.State]
        ACTIVE: ShardSetInfo.Member.State
        DRAINED: ShardSetInfo.Member.State
        BACKING_OFF: ShardSetInfo.Member.State
        STUCK: ShardSetInfo.Member.State
        LEAVING: ShardSetInfo.Member.State
        REPLACED: ShardSetInfo.Member.State
        ABSENT: ShardSetInfo.Member.State
        SESSION_ID_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        INSTANCE_ID_FIELD_NUMBER: _ClassVar[int]
        STATE_FIELD_NUMBER: _ClassVar[int]
        WEIGHT_FIELD_NUMBER: _ClassVar[int]
        MAX_SHARDS_FIELD_NUMBER: _ClassVar[int]
        REJOIN_TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
        OWNED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
        ASSIGNED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
        FAILURE_COUNT_FIELD_NUMBER: _ClassVar[int]
        ACCEPTED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
        DRAINED_FIELD_NUMBER: _ClassVar[int]
        LOAD_FIELD_NUMBER: _ClassVar[int]
        PREPARES_FIELD_NUMBER: _ClassVar[int]
        ZONE_FIELD_NUMBER: _ClassVar[int]
        VERSION_FIELD_NUMBER: _ClassVar[int]
        STANDBY_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
        PREPARING_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
        session_id: int
        value: bytes
        instance_id: str
        state: ShardSetInfo.Member.State
        weight: int
        max_shards: int
        rejoin_timeout_millis: int
        owned_shard_count: int
        assigned_shard_count: int
        failure_count: int
        accepted_shard_count: int
        drained: bool
        load: float
        prepares: bool
        zone: str
        version: str
        standby_shard_count: int
        preparing_shard_count: int
        def __init__(self, session_id: _Optional[int] = ..., value: _Optional[bytes] = ..., instance_id: _Optional[str] = ..., state: _Optional[_Union[ShardSetInfo.Member.State, str]] = ..., weight: _Optional[int] = ..., max_shards: _Optional[int] = ..., rejoin_timeout_millis: _Optional[int] = ..., owned_shard_count: _Optional[int] = ..., assigned_shard_count: _Optional[int] = ..., failure_count: _Optional[int] = ..., accepted_shard_count: _Optional[int] = ..., drained: bool = ..., load: _Optional[float] = ..., prepares: bool = ..., zone: _Optional[str] = ..., version: _Optional[str] = ..., standby_shard_count: _Optional[int] = ..., preparing_shard_count: _Optional[int] = ...) -> None: ...
    class Shard(_message.Message):
        __slots__ = ("session_id", "token", "release_requested", "state", "assigned_worker_index", "pinned_worker_index", "load", "oversized", "unserved_millis", "preparations")
        class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
            __slots__ = ()
            UNSPECIFIED: _ClassVar[ShardSetInfo.Shard.State]
            OWNED: _ClassVar[ShardSetInfo.Shard.State]
            RELEASING: _ClassVar[ShardSetInfo.Shard.State]
            STUCK: _ClassVar[ShardSetInfo.Shard.State]
            UNASSIGNED: _ClassVar[ShardSetInfo.Shard.State]
            RESERVED: _ClassVar[ShardSetInfo.Shard.State]
            WAITING: _ClassVar[ShardSetInfo.Shard.State]
        UNSPECIFIED: ShardSetInfo.Shard.State
        OWNED: ShardSetInfo.Shard.State
        RELEASING: ShardSetInfo.Shard.State
        STUCK: ShardSetInfo.Shard.State
        UNASSIGNED: ShardSetInfo.Shard.State
        RESERVED: ShardSetInfo.Shard.State
        WAITING: ShardSetInfo.Shard.State
        class Preparation(_message.Message):
            __slots__ = ("worker_index", "complete")
            WORKER_INDEX_FIELD_NUMBER: _ClassVar[int]
            COMPLETE_FIELD_NUMBER: _ClassVar[int]
            worker_index: int
            complete: bool
            def __init__(self, worker_index: _Optional[int] = ..., complete: bool = ...) -> None: ...
        SESSION_ID_FIELD_NUMBER: _ClassVar[int]
        TOKEN_FIELD_NUMBER: _ClassVar[int]
        RELEASE_REQUESTED_FIELD_NUMBER: _ClassVar[int]
        STATE_FIELD_NUMBER: _ClassVar[int]
        ASSIGNED_WORKER_INDEX_FIELD_NUMBER: _ClassVar[int]
        PINNED_WORKER_INDEX_FIELD_NUMBER: _ClassVar[int]
        LOAD_FIELD_NUMBER: _ClassVar[int]
        OVERSIZED_FIELD_NUMBER: _ClassVar[int]
        UNSERVED_MILLIS_FIELD_NUMBER: _ClassVar[int]
        PREPARATIONS_FIELD_NUMBER: _ClassVar[int]
        session_id: int
        token: int
        release_requested: bool
        state: ShardSetInfo.Shard.State
        assigned_worker_index: int
        pinned_worker_index: int
        load: float
        oversized: bool
        unserved_millis: int
        preparations: _containers.RepeatedCompositeFieldContainer[ShardSetInfo.Shard.Preparation]
        def __init__(self, session_id: _Optional[int] = ..., token: _Optional[int] = ..., release_requested: bool = ..., state: _Optional[_Union[ShardSetInfo.Shard.State, str]] = ..., assigned_worker_index: _Optional[int] = ..., pinned_worker_index: _Optional[int] = ..., load: _Optional[float] = ..., oversized: bool = ..., unserved_millis: _Optional[int] = ..., preparations: _Optional[_Iterable[_Union[ShardSetInfo.Shard.Preparation, _Mapping]]] = ...) -> None: ...
    REVISION_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    ABSENT_WORKERS_FIELD_NUMBER: _ClassVar[int]
    STATISTICS_FIELD_NUMBER: _ClassVar[int]
    HASHES_KEYS_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    revision: int
    members: _containers.RepeatedCompositeFieldContainer[ShardSetInfo.Member]
    shards: _containers.RepeatedCompositeFieldContainer[ShardSetInfo.Shard]
    shard_count: int
    absent_workers: _containers.RepeatedCompositeFieldContainer[ShardSetInfo.Member]
    statistics: ShardStatistics
    hashes_keys: bool
    settings: ShardSetSettings
    def __init__(self, revision: _Optional[int] = ..., members: _Optional[_Iterable[_Union[ShardSetInfo.Member, _Mapping]]] = ..., shards: _Optional[_Iterable[_Union[ShardSetInfo.Shard, _Mapping]]] = ..., shard_count: _Optional[int] = ..., absent_workers: _Optional[_Iterable[_Union[ShardSetInfo.Member, _Mapping]]] = ..., statistics: _Optional[_Union[ShardStatistics, _Mapping]] = ..., hashes_keys: bool = ..., settings: _Optional[_Union[ShardSetSettings, _Mapping]] = ...) -> None: ...

class ShardStatistics(_message.Message):
    __slots__ = ("load_ratio", "oversized_shard_count", "load_move_count", "unserved_millis", "max_unserved_millis")
    LOAD_RATIO_FIELD_NUMBER: _ClassVar[int]
    OVERSIZED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    LOAD_MOVE_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNSERVED_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MAX_UNSERVED_MILLIS_FIELD_NUMBER: _ClassVar[int]
    load_ratio: float
    oversized_shard_count: int
    load_move_count: int
    unserved_millis: int
    max_unserved_millis: int
    def __init__(self, load_ratio: _Optional[float] = ..., oversized_shard_count: _Optional[int] = ..., load_move_count: _Optional[int] = ..., unserved_millis: _Optional[int] = ..., max_unserved_millis: _Optional[int] = ...) -> None: ...

class ShardSetSummary(_message.Message):
    __slots__ = ("shard_set", "shard_count", "member_count", "unowned_shard_count", "reserved_shard_count", "releasing_shard_count", "stuck_shard_count", "stuck_member_count", "preparing_shard_count", "missing_standby_shard_count")
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    MEMBER_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNOWNED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    RESERVED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    RELEASING_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    STUCK_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    STUCK_MEMBER_COUNT_FIELD_NUMBER: _ClassVar[int]
    PREPARING_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    MISSING_STANDBY_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    shard_count: int
    member_count: int
    unowned_shard_count: int
    reserved_shard_count: int
    releasing_shard_count: int
    stuck_shard_count: int
    stuck_member_count: int
    preparing_shard_count: int
    missing_standby_shard_count: int
    def __init__(self, shard_set: _Optional[str] = ..., shard_count: _Optional[int] = ..., member_count: _Optional[int] = ..., unowned_shard_count: _Optional[int] = ..., reserved_shard_count: _Optional[int] = ..., releasing_shard_count: _Optional[int] = ..., stuck_shard_count: _Optional[int] = ..., stuck_member_count: _Optional[int] = ..., preparing_shard_count: _Optional[int] = ..., missing_standby_shard_count: _Optional[int] = ...) -> None: ...

class ListShardSetsResponse(_message.Message):
    __slots__ = ("revision", "shard_sets")
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SHARD_SETS_FIELD_NUMBER: _ClassVar[int]
    revision: int
    shard_sets: _containers.RepeatedCompositeFieldContainer[ShardSetSummary]
    def __init__(self, revision: _Optional[int] = ..., shard_sets: _Optional[_Iterable[_Union[ShardSetSummary, _Mapping]]] = ...) -> None: ...

class ObserveShardSetRequest(_message.Message):
    __slots__ = ("shard_set", "accept_packed_owners", "position")
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    ACCEPT_PACKED_OWNERS_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    accept_packed_owners: bool
    position: ShardOwnersPosition
    def __init__(self, shard_set: _Optional[str] = ..., accept_packed_owners: bool = ..., position: _Optional[_Union[ShardOwnersPosition, _Mapping]] = ...) -> None: ...

class ShardOwnersPosition(_message.Message):
    __slots__ = ("group_id", "revision", "table_size")
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    TABLE_SIZE_FIELD_NUMBER: _ClassVar[int]
    group_id: int
    revision: int
    table_size: int
    def __init__(self, group_id: _Optional[int] = ..., revision: _Optional[int] = ..., table_size: _Optional[int] = ...) -> None: ...

class ShardOwnersUpdate(_message.Message):
    __slots__ = ("revision", "shard_count", "owners", "more", "packed_owners", "resumed", "position")
    class Owner(_message.Message):
        __slots__ = ("shard", "token", "session_id", "value", "instance_id")
        SHARD_FIELD_NUMBER: _ClassVar[int]
        TOKEN_FIELD_NUMBER: _ClassVar[int]
        SESSION_ID_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        INSTANCE_ID_FIELD_NUMBER: _ClassVar[int]
        shard: int
        token: int
        session_id: int
        value: bytes
        instance_id: str
        def __init__(self, shard: _Optional[int] = ..., token: _Optional[int] = ..., session_id: _Optional[int] = ..., value: _Optional[bytes] = ..., instance_id: _Optional[str] = ...) -> None: ...
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    OWNERS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    PACKED_OWNERS_FIELD_NUMBER: _ClassVar[int]
    RESUMED_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    revision: int
    shard_count: int
    owners: _containers.RepeatedCompositeFieldContainer[ShardOwnersUpdate.Owner]
    more: bool
    packed_owners: PackedShardOwners
    resumed: bool
    position: ShardOwnersPosition
    def __init__(self, revision: _Optional[int] = ..., shard_count: _Optional[int] = ..., owners: _Optional[_Iterable[_Union[ShardOwnersUpdate.Owner, _Mapping]]] = ..., more: bool = ..., packed_owners: _Optional[_Union[PackedShardOwners, _Mapping]] = ..., resumed: bool = ..., position: _Optional[_Union[ShardOwnersPosition, _Mapping]] = ...) -> None: ...

class PackedShardOwners(_message.Message):
    __slots__ = ("workers", "shard_deltas", "worker_numbers", "token_deltas")
    class Worker(_message.Message):
        __slots__ = ("session_id", "value", "instance_id")
        SESSION_ID_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        INSTANCE_ID_FIELD_NUMBER: _ClassVar[int]
        session_id: int
        value: bytes
        instance_id: str
        def __init__(self, session_id: _Optional[int] = ..., value: _Optional[bytes] = ..., instance_id: _Optional[str] = ...) -> None: ...
    WORKERS_FIELD_NUMBER: _ClassVar[int]
    SHARD_DELTAS_FIELD_NUMBER: _ClassVar[int]
    WORKER_NUMBERS_FIELD_NUMBER: _ClassVar[int]
    TOKEN_DELTAS_FIELD_NUMBER: _ClassVar[int]
    workers: _containers.RepeatedCompositeFieldContainer[PackedShardOwners.Worker]
    shard_deltas: _containers.RepeatedScalarFieldContainer[int]
    worker_numbers: _containers.RepeatedScalarFieldContainer[int]
    token_deltas: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, workers: _Optional[_Iterable[_Union[PackedShardOwners.Worker, _Mapping]]] = ..., shard_deltas: _Optional[_Iterable[int]] = ..., worker_numbers: _Optional[_Iterable[int]] = ..., token_deltas: _Optional[_Iterable[int]] = ...) -> None: ...
