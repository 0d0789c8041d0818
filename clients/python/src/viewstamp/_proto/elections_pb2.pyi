from viewstamp._proto import sessions_pb2 as _sessions_pb2
from viewstamp._proto import shards_pb2 as _shards_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Fence(_message.Message):
    __slots__ = ("election", "token")
    ELECTION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    election: str
    token: int
    def __init__(self, election: _Optional[str] = ..., token: _Optional[int] = ...) -> None: ...

class CampaignRequest(_message.Message):
    __slots__ = ("election", "session", "value")
    ELECTION_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    election: str
    session: _sessions_pb2.SessionRef
    value: bytes
    def __init__(self, election: _Optional[str] = ..., session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ..., value: _Optional[bytes] = ...) -> None: ...

class ResignRequest(_message.Message):
    __slots__ = ("election", "session", "token", "reason")
    ELECTION_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    election: str
    session: _sessions_pb2.SessionRef
    token: int
    reason: _shards_pb2.ShardResignReason
    def __init__(self, election: _Optional[str] = ..., session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ..., token: _Optional[int] = ..., reason: _Optional[_Union[_shards_pb2.ShardResignReason, str]] = ...) -> None: ...

class ProclaimRequest(_message.Message):
    __slots__ = ("fence", "value")
    FENCE_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    fence: Fence
    value: bytes
    def __init__(self, fence: _Optional[_Union[Fence, _Mapping]] = ..., value: _Optional[bytes] = ...) -> None: ...

class GetLeaderRequest(_message.Message):
    __slots__ = ("election",)
    ELECTION_FIELD_NUMBER: _ClassVar[int]
    election: str
    def __init__(self, election: _Optional[str] = ...) -> None: ...

class ObserveLeaderRequest(_message.Message):
    __slots__ = ("election",)
    ELECTION_FIELD_NUMBER: _ClassVar[int]
    election: str
    def __init__(self, election: _Optional[str] = ...) -> None: ...

class LeaderInfo(_message.Message):
    __slots__ = ("revision", "token", "session_id", "value", "waiting_candidate_count")
    REVISION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    WAITING_CANDIDATE_COUNT_FIELD_NUMBER: _ClassVar[int]
    revision: int
    token: int
    session_id: int
    value: bytes
    waiting_candidate_count: int
    def __init__(self, revision: _Optional[int] = ..., token: _Optional[int] = ..., session_id: _Optional[int] = ..., value: _Optional[bytes] = ..., waiting_candidate_count: _Optional[int] = ...) -> None: ...

class ListElectionsRequest(_message.Message):
    __slots__ = ("after_election",)
    AFTER_ELECTION_FIELD_NUMBER: _ClassVar[int]
    after_election: str
    def __init__(self, after_election: _Optional[str] = ...) -> None: ...

class ListElectionsResponse(_message.Message):
    __slots__ = ("elections", "more")
    ELECTIONS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    elections: _containers.RepeatedCompositeFieldContainer[ElectionSummary]
    more: bool
    def __init__(self, elections: _Optional[_Iterable[_Union[ElectionSummary, _Mapping]]] = ..., more: bool = ...) -> None: ...

class ElectionSummary(_message.Message):
    __slots__ = ("election", "leader", "candidate_values")
    ELECTION_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    CANDIDATE_VALUES_FIELD_NUMBER: _ClassVar[int]
    election: str
    leader: LeaderInfo
    candidate_values: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, election: _Optional[str] = ..., leader: _Optional[_Union[LeaderInfo, _Mapping]] = ..., candidate_values: _Optional[_Iterable[bytes]] = ...) -> None: ...

class WatchGrantsRequest(_message.Message):
    __slots__ = ("session", "resume_revision")
    SESSION_FIELD_NUMBER: _ClassVar[int]
    RESUME_REVISION_FIELD_NUMBER: _ClassVar[int]
    session: _sessions_pb2.SessionRef
    resume_revision: int
    def __init__(self, session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ..., resume_revision: _Optional[int] = ...) -> None: ...

class Grant(_message.Message):
    __slots__ = ("election", "token", "release_requested", "release_reason", "kind")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        UNSPECIFIED: _ClassVar[Grant.Kind]
        ELECTION: _ClassVar[Grant.Kind]
        SHARD: _ClassVar[Grant.Kind]
    UNSPECIFIED: Grant.Kind
    ELECTION: Grant.Kind
    SHARD: Grant.Kind
    ELECTION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    RELEASE_REQUESTED_FIELD_NUMBER: _ClassVar[int]
    RELEASE_REASON_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    election: str
    token: int
    release_requested: bool
    release_reason: _shards_pb2.ShardReleaseReason
    kind: Grant.Kind
    def __init__(self, election: _Optional[str] = ..., token: _Optional[int] = ..., release_requested: bool = ..., release_reason: _Optional[_Union[_shards_pb2.ShardReleaseReason, str]] = ..., kind: _Optional[_Union[Grant.Kind, str]] = ...) -> None: ...

class ReplacedMembership(_message.Message):
    __slots__ = ("shard_set", "member_id")
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    MEMBER_ID_FIELD_NUMBER: _ClassVar[int]
    shard_set: str
    member_id: int
    def __init__(self, shard_set: _Optional[str] = ..., member_id: _Optional[int] = ...) -> None: ...

class GrantsUpdate(_message.Message):
    __slots__ = ("revision", "grants", "replaced_memberships", "resume_revision", "preparations", "lists_all_preparations", "accepts_resign_shards")
    REVISION_FIELD_NUMBER: _ClassVar[int]
    GRANTS_FIELD_NUMBER: _ClassVar[int]
    REPLACED_MEMBERSHIPS_FIELD_NUMBER: _ClassVar[int]
    RESUME_REVISION_FIELD_NUMBER: _ClassVar[int]
    PREPARATIONS_FIELD_NUMBER: _ClassVar[int]
    LISTS_ALL_PREPARATIONS_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_RESIGN_SHARDS_FIELD_NUMBER: _ClassVar[int]
    revision: int
    grants: _containers.RepeatedCompositeFieldContainer[Grant]
    replaced_memberships: _containers.RepeatedCompositeFieldContainer[ReplacedMembership]
    resume_revision: int
    preparations: _containers.RepeatedCompositeFieldContainer[_shards_pb2.PreparationList]
    lists_all_preparations: bool
    accepts_resign_shards: bool
    def __init__(self, revision: _Optional[int] = ..., grants: _Optional[_Iterable[_Union[Grant, _Mapping]]] = ..., replaced_memberships: _Optional[_Iterable[_Union[ReplacedMembership, _Mapping]]] = ..., resume_revision: _Optional[int] = ..., preparations: _Optional[_Iterable[_Union[_shards_pb2.PreparationList, _Mapping]]] = ..., lists_all_preparations: bool = ..., accepts_resign_shards: bool = ...) -> None: ...
