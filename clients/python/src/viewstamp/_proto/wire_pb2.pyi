from viewstamp._proto import admin_pb2 as _admin_pb2
from viewstamp._proto import elections_pb2 as _elections_pb2
from viewstamp._proto import failure_pb2 as _failure_pb2
from viewstamp._proto import keys_pb2 as _keys_pb2
from viewstamp._proto import lifecycle_pb2 as _lifecycle_pb2
from viewstamp._proto import namespace_pb2 as _namespace_pb2
from viewstamp._proto import sessions_pb2 as _sessions_pb2
from viewstamp._proto import shards_pb2 as _shards_pb2
from viewstamp._proto import watch_pb2 as _watch_pb2
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Hello(_message.Message):
    __slots__ = ("protocol_version", "cluster_id", "expected_node_name", "peer", "access_token", "feature_level", "is_gateway")
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_NODE_NAME_FIELD_NUMBER: _ClassVar[int]
    PEER_FIELD_NUMBER: _ClassVar[int]
    ACCESS_TOKEN_FIELD_NUMBER: _ClassVar[int]
    FEATURE_LEVEL_FIELD_NUMBER: _ClassVar[int]
    IS_GATEWAY_FIELD_NUMBER: _ClassVar[int]
    protocol_version: int
    cluster_id: int
    expected_node_name: str
    peer: PeerHello
    access_token: str
    feature_level: int
    is_gateway: bool
    def __init__(self, protocol_version: _Optional[int] = ..., cluster_id: _Optional[int] = ..., expected_node_name: _Optional[str] = ..., peer: _Optional[_Union[PeerHello, _Mapping]] = ..., access_token: _Optional[str] = ..., feature_level: _Optional[int] = ..., is_gateway: bool = ...) -> None: ...

class PeerHello(_message.Message):
    __slots__ = ("node_name", "advertised_address", "purpose", "loop_index", "loop_count", "run_id", "deposit", "claim_id", "expected_node_removed", "disk", "expected_seeds_hash")
    class Purpose(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        CONTROL: _ClassVar[PeerHello.Purpose]
        REPLICATION: _ClassVar[PeerHello.Purpose]
        STATE_TRANSFER: _ClassVar[PeerHello.Purpose]
        RENEWAL: _ClassVar[PeerHello.Purpose]
    CONTROL: PeerHello.Purpose
    REPLICATION: PeerHello.Purpose
    STATE_TRANSFER: PeerHello.Purpose
    RENEWAL: PeerHello.Purpose
    NODE_NAME_FIELD_NUMBER: _ClassVar[int]
    ADVERTISED_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    PURPOSE_FIELD_NUMBER: _ClassVar[int]
    LOOP_INDEX_FIELD_NUMBER: _ClassVar[int]
    LOOP_COUNT_FIELD_NUMBER: _ClassVar[int]
    RUN_ID_FIELD_NUMBER: _ClassVar[int]
    DEPOSIT_FIELD_NUMBER: _ClassVar[int]
    CLAIM_ID_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_NODE_REMOVED_FIELD_NUMBER: _ClassVar[int]
    DISK_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_SEEDS_HASH_FIELD_NUMBER: _ClassVar[int]
    node_name: str
    advertised_address: str
    purpose: PeerHello.Purpose
    loop_index: int
    loop_count: int
    run_id: int
    deposit: bool
    claim_id: int
    expected_node_removed: bool
    disk: DiskVersion
    expected_seeds_hash: int
    def __init__(self, node_name: _Optional[str] = ..., advertised_address: _Optional[str] = ..., purpose: _Optional[_Union[PeerHello.Purpose, str]] = ..., loop_index: _Optional[int] = ..., loop_count: _Optional[int] = ..., run_id: _Optional[int] = ..., deposit: bool = ..., claim_id: _Optional[int] = ..., expected_node_removed: bool = ..., disk: _Optional[_Union[DiskVersion, _Mapping]] = ..., expected_seeds_hash: _Optional[int] = ...) -> None: ...

class DiskVersion(_message.Message):
    __slots__ = ("disk_id", "version")
    DISK_ID_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    disk_id: int
    version: int
    def __init__(self, disk_id: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class HelloReply(_message.Message):
    __slots__ = ("protocol_version", "cluster_id", "node_name", "failure", "feature_level", "witnessed", "disk", "successor_address", "advertised_address")
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    NODE_NAME_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    FEATURE_LEVEL_FIELD_NUMBER: _ClassVar[int]
    WITNESSED_FIELD_NUMBER: _ClassVar[int]
    DISK_FIELD_NUMBER: _ClassVar[int]
    SUCCESSOR_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    ADVERTISED_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    protocol_version: int
    cluster_id: int
    node_name: str
    failure: _failure_pb2.Failure
    feature_level: int
    witnessed: bool
    disk: DiskVersion
    successor_address: str
    advertised_address: str
    def __init__(self, protocol_version: _Optional[int] = ..., cluster_id: _Optional[int] = ..., node_name: _Optional[str] = ..., failure: _Optional[_Union[_failure_pb2.Failure, _Mapping]] = ..., feature_level: _Optional[int] = ..., witnessed: bool = ..., disk: _Optional[_Union[DiskVersion, _Mapping]] = ..., successor_address: _Optional[str] = ..., advertised_address: _Optional[str] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("id", "group_id", "write", "range", "read_txn", "renew_sessions", "get_session", "get_leader", "get_shard_set", "watch", "observe_leader", "watch_grants", "cancel_stream", "request_progress", "get_namespace_info", "ping", "locate_primary", "resolve", "admin", "list_sessions", "list_shard_sets", "get_settings", "observe_shard_set", "list_elections", "acquire_ticket", "return_ticket", "report_exit", "timeout_millis", "release_barrier", "release_ticket", "confirmed_revision")
    ID_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    READ_TXN_FIELD_NUMBER: _ClassVar[int]
    RENEW_SESSIONS_FIELD_NUMBER: _ClassVar[int]
    GET_SESSION_FIELD_NUMBER: _ClassVar[int]
    GET_LEADER_FIELD_NUMBER: _ClassVar[int]
    GET_SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    WATCH_FIELD_NUMBER: _ClassVar[int]
    OBSERVE_LEADER_FIELD_NUMBER: _ClassVar[int]
    WATCH_GRANTS_FIELD_NUMBER: _ClassVar[int]
    CANCEL_STREAM_FIELD_NUMBER: _ClassVar[int]
    REQUEST_PROGRESS_FIELD_NUMBER: _ClassVar[int]
    GET_NAMESPACE_INFO_FIELD_NUMBER: _ClassVar[int]
    PING_FIELD_NUMBER: _ClassVar[int]
    LOCATE_PRIMARY_FIELD_NUMBER: _ClassVar[int]
    RESOLVE_FIELD_NUMBER: _ClassVar[int]
    ADMIN_FIELD_NUMBER: _ClassVar[int]
    LIST_SESSIONS_FIELD_NUMBER: _ClassVar[int]
    LIST_SHARD_SETS_FIELD_NUMBER: _ClassVar[int]
    GET_SETTINGS_FIELD_NUMBER: _ClassVar[int]
    OBSERVE_SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    LIST_ELECTIONS_FIELD_NUMBER: _ClassVar[int]
    ACQUIRE_TICKET_FIELD_NUMBER: _ClassVar[int]
    RETURN_TICKET_FIELD_NUMBER: _ClassVar[int]
    REPORT_EXIT_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    RELEASE_BARRIER_FIELD_NUMBER: _ClassVar[int]
    RELEASE_TICKET_FIELD_NUMBER: _ClassVar[int]
    CONFIRMED_REVISION_FIELD_NUMBER: _ClassVar[int]
    id: int
    group_id: int
    write: _namespace_pb2.Write
    range: _keys_pb2.RangeRequest
    read_txn: _keys_pb2.TxnRequest
    renew_sessions: _sessions_pb2.RenewSessionsRequest
    get_session: _sessions_pb2.GetSessionRequest
    get_leader: _elections_pb2.GetLeaderRequest
    get_shard_set: _shards_pb2.GetShardSetRequest
    watch: _watch_pb2.WatchRequest
    observe_leader: _elections_pb2.ObserveLeaderRequest
    watch_grants: _elections_pb2.WatchGrantsRequest
    cancel_stream: _failure_pb2.Empty
    request_progress: _failure_pb2.Empty
    get_namespace_info: _failure_pb2.Empty
    ping: _failure_pb2.Empty
    locate_primary: _failure_pb2.Empty
    resolve: ResolveRequest
    admin: _admin_pb2.AdminRequest
    list_sessions: _sessions_pb2.ListSessionsRequest
    list_shard_sets: _failure_pb2.Empty
    get_settings: _failure_pb2.Empty
    observe_shard_set: _shards_pb2.ObserveShardSetRequest
    list_elections: _elections_pb2.ListElectionsRequest
    acquire_ticket: AcquireTicketRequest
    return_ticket: int
    report_exit: _sessions_pb2.ReportExitRequest
    timeout_millis: int
    release_barrier: int
    release_ticket: int
    confirmed_revision: int
    def __init__(self, id: _Optional[int] = ..., group_id: _Optional[int] = ..., write: _Optional[_Union[_namespace_pb2.Write, _Mapping]] = ..., range: _Optional[_Union[_keys_pb2.RangeRequest, _Mapping]] = ..., read_txn: _Optional[_Union[_keys_pb2.TxnRequest, _Mapping]] = ..., renew_sessions: _Optional[_Union[_sessions_pb2.RenewSessionsRequest, _Mapping]] = ..., get_session: _Optional[_Union[_sessions_pb2.GetSessionRequest, _Mapping]] = ..., get_leader: _Optional[_Union[_elections_pb2.GetLeaderRequest, _Mapping]] = ..., get_shard_set: _Optional[_Union[_shards_pb2.GetShardSetRequest, _Mapping]] = ..., watch: _Optional[_Union[_watch_pb2.WatchRequest, _Mapping]] = ..., observe_leader: _Optional[_Union[_elections_pb2.ObserveLeaderRequest, _Mapping]] = ..., watch_grants: _Optional[_Union[_elections_pb2.WatchGrantsRequest, _Mapping]] = ..., cancel_stream: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., request_progress: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., get_namespace_info: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., ping: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., locate_primary: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., resolve: _Optional[_Union[ResolveRequest, _Mapping]] = ..., admin: _Optional[_Union[_admin_pb2.AdminRequest, _Mapping]] = ..., list_sessions: _Optional[_Union[_sessions_pb2.ListSessionsRequest, _Mapping]] = ..., list_shard_sets: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., get_settings: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., observe_shard_set: _Optional[_Union[_shards_pb2.ObserveShardSetRequest, _Mapping]] = ..., list_elections: _Optional[_Union[_elections_pb2.ListElectionsRequest, _Mapping]] = ..., acquire_ticket: _Optional[_Union[AcquireTicketRequest, _Mapping]] = ..., return_ticket: _Optional[int] = ..., report_exit: _Optional[_Union[_sessions_pb2.ReportExitRequest, _Mapping]] = ..., timeout_millis: _Optional[int] = ..., release_barrier: _Optional[int] = ..., release_ticket: _Optional[int] = ..., confirmed_revision: _Optional[int] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ("id", "failure", "write", "range", "read_txn", "renew_sessions", "get_session", "leader", "get_shard_set", "watch", "watch_grants", "get_namespace_info", "ping", "route", "admin", "list_sessions", "list_shard_sets", "get_settings", "observe_shard_set", "list_elections", "acquire_ticket", "return_ticket", "report_exit", "address_change", "route_change", "upload_progress", "node_stopping", "server_delay_millis", "queue_delay_millis")
    ID_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    WRITE_FIELD_NUMBER: _ClassVar[int]
    RANGE_FIELD_NUMBER: _ClassVar[int]
    READ_TXN_FIELD_NUMBER: _ClassVar[int]
    RENEW_SESSIONS_FIELD_NUMBER: _ClassVar[int]
    GET_SESSION_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    GET_SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    WATCH_FIELD_NUMBER: _ClassVar[int]
    WATCH_GRANTS_FIELD_NUMBER: _ClassVar[int]
    GET_NAMESPACE_INFO_FIELD_NUMBER: _ClassVar[int]
    PING_FIELD_NUMBER: _ClassVar[int]
    ROUTE_FIELD_NUMBER: _ClassVar[int]
    ADMIN_FIELD_NUMBER: _ClassVar[int]
    LIST_SESSIONS_FIELD_NUMBER: _ClassVar[int]
    LIST_SHARD_SETS_FIELD_NUMBER: _ClassVar[int]
    GET_SETTINGS_FIELD_NUMBER: _ClassVar[int]
    OBSERVE_SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    LIST_ELECTIONS_FIELD_NUMBER: _ClassVar[int]
    ACQUIRE_TICKET_FIELD_NUMBER: _ClassVar[int]
    RETURN_TICKET_FIELD_NUMBER: _ClassVar[int]
    REPORT_EXIT_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_CHANGE_FIELD_NUMBER: _ClassVar[int]
    ROUTE_CHANGE_FIELD_NUMBER: _ClassVar[int]
    UPLOAD_PROGRESS_FIELD_NUMBER: _ClassVar[int]
    NODE_STOPPING_FIELD_NUMBER: _ClassVar[int]
    SERVER_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    QUEUE_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    id: int
    failure: _failure_pb2.Failure
    write: _namespace_pb2.CommandResult
    range: _keys_pb2.RangeResponse
    read_txn: _keys_pb2.TxnResponse
    renew_sessions: _sessions_pb2.RenewSessionsResponse
    get_session: _sessions_pb2.SessionInfo
    leader: _elections_pb2.LeaderInfo
    get_shard_set: _shards_pb2.ShardSetInfo
    watch: _watch_pb2.WatchResponse
    watch_grants: _elections_pb2.GrantsUpdate
    get_namespace_info: _lifecycle_pb2.NamespaceInfo
    ping: _failure_pb2.Empty
    route: _failure_pb2.Route
    admin: _admin_pb2.AdminResponse
    list_sessions: _sessions_pb2.ListSessionsResponse
    list_shard_sets: _shards_pb2.ListShardSetsResponse
    get_settings: _lifecycle_pb2.NamespaceSettings
    observe_shard_set: _shards_pb2.ShardOwnersUpdate
    list_elections: _elections_pb2.ListElectionsResponse
    acquire_ticket: int
    return_ticket: _failure_pb2.Empty
    report_exit: _sessions_pb2.ReportExitResponse
    address_change: _failure_pb2.RouteMember
    route_change: _failure_pb2.Route
    upload_progress: _failure_pb2.Empty
    node_stopping: _failure_pb2.Empty
    server_delay_millis: int
    queue_delay_millis: int
    def __init__(self, id: _Optional[int] = ..., failure: _Optional[_Union[_failure_pb2.Failure, _Mapping]] = ..., write: _Optional[_Union[_namespace_pb2.CommandResult, _Mapping]] = ..., range: _Optional[_Union[_keys_pb2.RangeResponse, _Mapping]] = ..., read_txn: _Optional[_Union[_keys_pb2.TxnResponse, _Mapping]] = ..., renew_sessions: _Optional[_Union[_sessions_pb2.RenewSessionsResponse, _Mapping]] = ..., get_session: _Optional[_Union[_sessions_pb2.SessionInfo, _Mapping]] = ..., leader: _Optional[_Union[_elections_pb2.LeaderInfo, _Mapping]] = ..., get_shard_set: _Optional[_Union[_shards_pb2.ShardSetInfo, _Mapping]] = ..., watch: _Optional[_Union[_watch_pb2.WatchResponse, _Mapping]] = ..., watch_grants: _Optional[_Union[_elections_pb2.GrantsUpdate, _Mapping]] = ..., get_namespace_info: _Optional[_Union[_lifecycle_pb2.NamespaceInfo, _Mapping]] = ..., ping: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., route: _Optional[_Union[_failure_pb2.Route, _Mapping]] = ..., admin: _Optional[_Union[_admin_pb2.AdminResponse, _Mapping]] = ..., list_sessions: _Optional[_Union[_sessions_pb2.ListSessionsResponse, _Mapping]] = ..., list_shard_sets: _Optional[_Union[_shards_pb2.ListShardSetsResponse, _Mapping]] = ..., get_settings: _Optional[_Union[_lifecycle_pb2.NamespaceSettings, _Mapping]] = ..., observe_shard_set: _Optional[_Union[_shards_pb2.ShardOwnersUpdate, _Mapping]] = ..., list_elections: _Optional[_Union[_elections_pb2.ListElectionsResponse, _Mapping]] = ..., acquire_ticket: _Optional[int] = ..., return_ticket: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., report_exit: _Optional[_Union[_sessions_pb2.ReportExitResponse, _Mapping]] = ..., address_change: _Optional[_Union[_failure_pb2.RouteMember, _Mapping]] = ..., route_change: _Optional[_Union[_failure_pb2.Route, _Mapping]] = ..., upload_progress: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., node_stopping: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., server_delay_millis: _Optional[int] = ..., queue_delay_millis: _Optional[int] = ...) -> None: ...

class ResolveRequest(_message.Message):
    __slots__ = ("namespace", "retired_group_id", "known_group_id")
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    RETIRED_GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    KNOWN_GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    retired_group_id: int
    known_group_id: int
    def __init__(self, namespace: _Optional[str] = ..., retired_group_id: _Optional[int] = ..., known_group_id: _Optional[int] = ...) -> None: ...

class AcquireTicketRequest(_message.Message):
    __slots__ = ("request_id", "command", "lifetime_millis")
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    COMMAND_FIELD_NUMBER: _ClassVar[int]
    LIFETIME_MILLIS_FIELD_NUMBER: _ClassVar[int]
    request_id: int
    command: _namespace_pb2.Command
    lifetime_millis: int
    def __init__(self, request_id: _Optional[int] = ..., command: _Optional[_Union[_namespace_pb2.Command, _Mapping]] = ..., lifetime_millis: _Optional[int] = ...) -> None: ...
