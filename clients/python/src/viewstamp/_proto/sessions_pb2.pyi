from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class OpenSessionRequest(_message.Message):
    __slots__ = ("ttl_millis", "session_id", "secret_hash", "gateway_client_id")
    TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    SECRET_HASH_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_CLIENT_ID_FIELD_NUMBER: _ClassVar[int]
    ttl_millis: int
    session_id: int
    secret_hash: bytes
    gateway_client_id: int
    def __init__(self, ttl_millis: _Optional[int] = ..., session_id: _Optional[int] = ..., secret_hash: _Optional[bytes] = ..., gateway_client_id: _Optional[int] = ...) -> None: ...

class ReportExitRequest(_message.Message):
    __slots__ = ("namespace", "group_id", "session", "secret")
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SECRET_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    group_id: int
    session: SessionRef
    secret: bytes
    def __init__(self, namespace: _Optional[str] = ..., group_id: _Optional[int] = ..., session: _Optional[_Union[SessionRef, _Mapping]] = ..., secret: _Optional[bytes] = ...) -> None: ...

class ReportExitResponse(_message.Message):
    __slots__ = ("ended",)
    ENDED_FIELD_NUMBER: _ClassVar[int]
    ended: bool
    def __init__(self, ended: bool = ...) -> None: ...

class SessionRef(_message.Message):
    __slots__ = ("session_id", "generation")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    session_id: int
    generation: int
    def __init__(self, session_id: _Optional[int] = ..., generation: _Optional[int] = ...) -> None: ...

class RenewSessionsRequest(_message.Message):
    __slots__ = ("sessions", "delay_millis", "shard_loads")
    SESSIONS_FIELD_NUMBER: _ClassVar[int]
    DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    SHARD_LOADS_FIELD_NUMBER: _ClassVar[int]
    sessions: _containers.RepeatedCompositeFieldContainer[SessionRef]
    delay_millis: int
    shard_loads: _containers.RepeatedCompositeFieldContainer[ShardLoadReport]
    def __init__(self, sessions: _Optional[_Iterable[_Union[SessionRef, _Mapping]]] = ..., delay_millis: _Optional[int] = ..., shard_loads: _Optional[_Iterable[_Union[ShardLoadReport, _Mapping]]] = ...) -> None: ...

class ShardLoadReport(_message.Message):
    __slots__ = ("session_id", "shard_set", "shards", "loads")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    LOADS_FIELD_NUMBER: _ClassVar[int]
    session_id: int
    shard_set: str
    shards: _containers.RepeatedScalarFieldContainer[int]
    loads: _containers.RepeatedScalarFieldContainer[float]
    def __init__(self, session_id: _Optional[int] = ..., shard_set: _Optional[str] = ..., shards: _Optional[_Iterable[int]] = ..., loads: _Optional[_Iterable[float]] = ...) -> None: ...

class RenewSessionsResponse(_message.Message):
    __slots__ = ("ttl_millis", "revision", "load_error")
    TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    LOAD_ERROR_FIELD_NUMBER: _ClassVar[int]
    ttl_millis: _containers.RepeatedScalarFieldContainer[int]
    revision: int
    load_error: str
    def __init__(self, ttl_millis: _Optional[_Iterable[int]] = ..., revision: _Optional[int] = ..., load_error: _Optional[str] = ...) -> None: ...

class GetSessionRequest(_message.Message):
    __slots__ = ("session_id", "with_keys")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    WITH_KEYS_FIELD_NUMBER: _ClassVar[int]
    session_id: int
    with_keys: bool
    def __init__(self, session_id: _Optional[int] = ..., with_keys: bool = ...) -> None: ...

class SessionInfo(_message.Message):
    __slots__ = ("session_id", "generation", "ttl_millis", "remaining_millis", "keys", "revision")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MILLIS_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    session_id: int
    generation: int
    ttl_millis: int
    remaining_millis: int
    keys: _containers.RepeatedScalarFieldContainer[bytes]
    revision: int
    def __init__(self, session_id: _Optional[int] = ..., generation: _Optional[int] = ..., ttl_millis: _Optional[int] = ..., remaining_millis: _Optional[int] = ..., keys: _Optional[_Iterable[bytes]] = ..., revision: _Optional[int] = ...) -> None: ...

class ListSessionsRequest(_message.Message):
    __slots__ = ("with_details", "after_generation")
    WITH_DETAILS_FIELD_NUMBER: _ClassVar[int]
    AFTER_GENERATION_FIELD_NUMBER: _ClassVar[int]
    with_details: bool
    after_generation: int
    def __init__(self, with_details: bool = ..., after_generation: _Optional[int] = ...) -> None: ...

class SessionSummary(_message.Message):
    __slots__ = ("session_id", "generation", "ttl_millis", "election_count", "shard_sets", "value")
    SESSION_ID_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    ELECTION_COUNT_FIELD_NUMBER: _ClassVar[int]
    SHARD_SETS_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    session_id: int
    generation: int
    ttl_millis: int
    election_count: int
    shard_sets: _containers.RepeatedScalarFieldContainer[str]
    value: bytes
    def __init__(self, session_id: _Optional[int] = ..., generation: _Optional[int] = ..., ttl_millis: _Optional[int] = ..., election_count: _Optional[int] = ..., shard_sets: _Optional[_Iterable[str]] = ..., value: _Optional[bytes] = ...) -> None: ...

class ListSessionsResponse(_message.Message):
    __slots__ = ("session_ids", "revision", "sessions", "more")
    SESSION_IDS_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SESSIONS_FIELD_NUMBER: _ClassVar[int]
    MORE_FIELD_NUMBER: _ClassVar[int]
    session_ids: _containers.RepeatedScalarFieldContainer[int]
    revision: int
    sessions: _containers.RepeatedCompositeFieldContainer[SessionSummary]
    more: bool
    def __init__(self, session_ids: _Optional[_Iterable[int]] = ..., revision: _Optional[int] = ..., sessions: _Optional[_Iterable[_Union[SessionSummary, _Mapping]]] = ..., more: bool = ...) -> None: ...
