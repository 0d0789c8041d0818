from viewstamp._proto import elections_pb2 as _elections_pb2
from viewstamp._proto import failure_pb2 as _failure_pb2
from viewstamp._proto import keys_pb2 as _keys_pb2
from viewstamp._proto import lifecycle_pb2 as _lifecycle_pb2
from viewstamp._proto import sessions_pb2 as _sessions_pb2
from viewstamp._proto import shards_pb2 as _shards_pb2
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Write(_message.Message):
    __slots__ = ("client_id", "request_number", "lowest_pending_number", "command", "waits_only_as_release")
    CLIENT_ID_FIELD_NUMBER: _ClassVar[int]
    REQUEST_NUMBER_FIELD_NUMBER: _ClassVar[int]
    LOWEST_PENDING_NUMBER_FIELD_NUMBER: _ClassVar[int]
    COMMAND_FIELD_NUMBER: _ClassVar[int]
    WAITS_ONLY_AS_RELEASE_FIELD_NUMBER: _ClassVar[int]
    client_id: int
    request_number: int
    lowest_pending_number: int
    command: Command
    waits_only_as_release: bool
    def __init__(self, client_id: _Optional[int] = ..., request_number: _Optional[int] = ..., lowest_pending_number: _Optional[int] = ..., command: _Optional[_Union[Command, _Mapping]] = ..., waits_only_as_release: bool = ...) -> None: ...

class Command(_message.Message):
    __slots__ = ("put", "delete_range", "txn", "register_client", "unregister_client", "open_session", "close_session", "revoke_session", "campaign", "resign", "proclaim", "join_shard_set", "leave_shard_set", "compact", "import_keys", "activate", "seal", "start_leaving_shard_set", "clear_stuck_member", "manage_shard_set", "report_preparations", "resign_shards", "set_quota", "set_lock_wait", "configure", "bound_processes", "fence", "expected_settings_version", "max_acquisition_revision", "max_confirmation_number", "acquisition_delay_millis", "counts_overwrites", "exempts_ranges", "ignores_evicted_detachments")
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_RANGE_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    REGISTER_CLIENT_FIELD_NUMBER: _ClassVar[int]
    UNREGISTER_CLIENT_FIELD_NUMBER: _ClassVar[int]
    OPEN_SESSION_FIELD_NUMBER: _ClassVar[int]
    CLOSE_SESSION_FIELD_NUMBER: _ClassVar[int]
    REVOKE_SESSION_FIELD_NUMBER: _ClassVar[int]
    CAMPAIGN_FIELD_NUMBER: _ClassVar[int]
    RESIGN_FIELD_NUMBER: _ClassVar[int]
    PROCLAIM_FIELD_NUMBER: _ClassVar[int]
    JOIN_SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    LEAVE_SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    COMPACT_FIELD_NUMBER: _ClassVar[int]
    IMPORT_KEYS_FIELD_NUMBER: _ClassVar[int]
    ACTIVATE_FIELD_NUMBER: _ClassVar[int]
    SEAL_FIELD_NUMBER: _ClassVar[int]
    START_LEAVING_SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    CLEAR_STUCK_MEMBER_FIELD_NUMBER: _ClassVar[int]
    MANAGE_SHARD_SET_FIELD_NUMBER: _ClassVar[int]
    REPORT_PREPARATIONS_FIELD_NUMBER: _ClassVar[int]
    RESIGN_SHARDS_FIELD_NUMBER: _ClassVar[int]
    SET_QUOTA_FIELD_NUMBER: _ClassVar[int]
    SET_LOCK_WAIT_FIELD_NUMBER: _ClassVar[int]
    CONFIGURE_FIELD_NUMBER: _ClassVar[int]
    BOUND_PROCESSES_FIELD_NUMBER: _ClassVar[int]
    FENCE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_SETTINGS_VERSION_FIELD_NUMBER: _ClassVar[int]
    MAX_ACQUISITION_REVISION_FIELD_NUMBER: _ClassVar[int]
    MAX_CONFIRMATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    ACQUISITION_DELAY_MILLIS_FIELD_NUMBER: _ClassVar[int]
    COUNTS_OVERWRITES_FIELD_NUMBER: _ClassVar[int]
    EXEMPTS_RANGES_FIELD_NUMBER: _ClassVar[int]
    IGNORES_EVICTED_DETACHMENTS_FIELD_NUMBER: _ClassVar[int]
    put: _keys_pb2.PutRequest
    delete_range: _keys_pb2.DeleteRangeRequest
    txn: _keys_pb2.TxnRequest
    register_client: _failure_pb2.Empty
    unregister_client: _failure_pb2.Empty
    open_session: _sessions_pb2.OpenSessionRequest
    close_session: _sessions_pb2.SessionRef
    revoke_session: _sessions_pb2.SessionRef
    campaign: _elections_pb2.CampaignRequest
    resign: _elections_pb2.ResignRequest
    proclaim: _elections_pb2.ProclaimRequest
    join_shard_set: _shards_pb2.JoinShardSetRequest
    leave_shard_set: _shards_pb2.LeaveShardSetRequest
    compact: _keys_pb2.CompactRequest
    import_keys: _lifecycle_pb2.ImportRequest
    activate: _lifecycle_pb2.ActivateRequest
    seal: _failure_pb2.Empty
    start_leaving_shard_set: _shards_pb2.LeaveShardSetRequest
    clear_stuck_member: _shards_pb2.ClearStuckMemberRequest
    manage_shard_set: _shards_pb2.ManageShardSetRequest
    report_preparations: _shards_pb2.ReportPreparationsRequest
    resign_shards: _shards_pb2.ResignShardsRequest
    set_quota: _lifecycle_pb2.SetQuotaRequest
    set_lock_wait: _lifecycle_pb2.SetLockWaitRequest
    configure: _lifecycle_pb2.NamespaceConfiguration
    bound_processes: _shards_pb2.BoundProcessesRequest
    fence: _elections_pb2.Fence
    expected_settings_version: int
    max_acquisition_revision: int
    max_confirmation_number: int
    acquisition_delay_millis: int
    counts_overwrites: bool
    exempts_ranges: bool
    ignores_evicted_detachments: bool
    def __init__(self, put: _Optional[_Union[_keys_pb2.PutRequest, _Mapping]] = ..., delete_range: _Optional[_Union[_keys_pb2.DeleteRangeRequest, _Mapping]] = ..., txn: _Optional[_Union[_keys_pb2.TxnRequest, _Mapping]] = ..., register_client: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., unregister_client: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., open_session: _Optional[_Union[_sessions_pb2.OpenSessionRequest, _Mapping]] = ..., close_session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ..., revoke_session: _Optional[_Union[_sessions_pb2.SessionRef, _Mapping]] = ..., campaign: _Optional[_Union[_elections_pb2.CampaignRequest, _Mapping]] = ..., resign: _Optional[_Union[_elections_pb2.ResignRequest, _Mapping]] = ..., proclaim: _Optional[_Union[_elections_pb2.ProclaimRequest, _Mapping]] = ..., join_shard_set: _Optional[_Union[_shards_pb2.JoinShardSetRequest, _Mapping]] = ..., leave_shard_set: _Optional[_Union[_shards_pb2.LeaveShardSetRequest, _Mapping]] = ..., compact: _Optional[_Union[_keys_pb2.CompactRequest, _Mapping]] = ..., import_keys: _Optional[_Union[_lifecycle_pb2.ImportRequest, _Mapping]] = ..., activate: _Optional[_Union[_lifecycle_pb2.ActivateRequest, _Mapping]] = ..., seal: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., start_leaving_shard_set: _Optional[_Union[_shards_pb2.LeaveShardSetRequest, _Mapping]] = ..., clear_stuck_member: _Optional[_Union[_shards_pb2.ClearStuckMemberRequest, _Mapping]] = ..., manage_shard_set: _Optional[_Union[_shards_pb2.ManageShardSetRequest, _Mapping]] = ..., report_preparations: _Optional[_Union[_shards_pb2.ReportPreparationsRequest, _Mapping]] = ..., resign_shards: _Optional[_Union[_shards_pb2.ResignShardsRequest, _Mapping]] = ..., set_quota: _Optional[_Union[_lifecycle_pb2.SetQuotaRequest, _Mapping]] = ..., set_lock_wait: _Optional[_Union[_lifecycle_pb2.SetLockWaitRequest, _Mapping]] = ..., configure: _Optional[_Union[_lifecycle_pb2.NamespaceConfiguration, _Mapping]] = ..., bound_processes: _Optional[_Union[_shards_pb2.BoundProcessesRequest, _Mapping]] = ..., fence: _Optional[_Union[_elections_pb2.Fence, _Mapping]] = ..., expected_settings_version: _Optional[int] = ..., max_acquisition_revision: _Optional[int] = ..., max_confirmation_number: _Optional[int] = ..., acquisition_delay_millis: _Optional[int] = ..., counts_overwrites: bool = ..., exempts_ranges: bool = ..., ignores_evicted_detachments: bool = ...) -> None: ...

class CommandResult(_message.Message):
    __slots__ = ("revision", "put", "delete_range", "txn", "client_id", "session", "leader", "namespace_info", "membership")
    REVISION_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_RANGE_FIELD_NUMBER: _ClassVar[int]
    TXN_FIELD_NUMBER: _ClassVar[int]
    CLIENT_ID_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    LEADER_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_INFO_FIELD_NUMBER: _ClassVar[int]
    MEMBERSHIP_FIELD_NUMBER: _ClassVar[int]
    revision: int
    put: _keys_pb2.PutResponse
    delete_range: _keys_pb2.DeleteRangeResponse
    txn: _keys_pb2.TxnResponse
    client_id: int
    session: _sessions_pb2.SessionInfo
    leader: _elections_pb2.LeaderInfo
    namespace_info: _lifecycle_pb2.NamespaceInfo
    membership: _shards_pb2.ShardMembershipInfo
    def __init__(self, revision: _Optional[int] = ..., put: _Optional[_Union[_keys_pb2.PutResponse, _Mapping]] = ..., delete_range: _Optional[_Union[_keys_pb2.DeleteRangeResponse, _Mapping]] = ..., txn: _Optional[_Union[_keys_pb2.TxnResponse, _Mapping]] = ..., client_id: _Optional[int] = ..., session: _Optional[_Union[_sessions_pb2.SessionInfo, _Mapping]] = ..., leader: _Optional[_Union[_elections_pb2.LeaderInfo, _Mapping]] = ..., namespace_info: _Optional[_Union[_lifecycle_pb2.NamespaceInfo, _Mapping]] = ..., membership: _Optional[_Union[_shards_pb2.ShardMembershipInfo, _Mapping]] = ...) -> None: ...
