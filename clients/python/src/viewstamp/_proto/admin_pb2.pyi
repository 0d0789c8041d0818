from viewstamp._proto import failure_pb2 as _failure_pb2
from viewstamp._proto import lifecycle_pb2 as _lifecycle_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class AdminRequest(_message.Message):
    __slots__ = ("timeout_millis", "request_token", "returns_binding", "binding", "recovery_choice", "lock_wait", "init", "status", "create_namespace", "list_namespaces", "delete_namespace", "resize_namespace", "move_namespace", "transfer_primary", "drain_node", "remove_node", "set_balancer", "force_recovery", "import_keys", "finish_restore", "resume_node", "confirm_restart", "allocate_process_number", "preview_recovery", "export_replica", "delete_set_aside_replica")
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_TOKEN_FIELD_NUMBER: _ClassVar[int]
    RETURNS_BINDING_FIELD_NUMBER: _ClassVar[int]
    BINDING_FIELD_NUMBER: _ClassVar[int]
    RECOVERY_CHOICE_FIELD_NUMBER: _ClassVar[int]
    LOCK_WAIT_FIELD_NUMBER: _ClassVar[int]
    INIT_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    CREATE_NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    LIST_NAMESPACES_FIELD_NUMBER: _ClassVar[int]
    DELETE_NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    RESIZE_NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    MOVE_NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    TRANSFER_PRIMARY_FIELD_NUMBER: _ClassVar[int]
    DRAIN_NODE_FIELD_NUMBER: _ClassVar[int]
    REMOVE_NODE_FIELD_NUMBER: _ClassVar[int]
    SET_BALANCER_FIELD_NUMBER: _ClassVar[int]
    FORCE_RECOVERY_FIELD_NUMBER: _ClassVar[int]
    IMPORT_KEYS_FIELD_NUMBER: _ClassVar[int]
    FINISH_RESTORE_FIELD_NUMBER: _ClassVar[int]
    RESUME_NODE_FIELD_NUMBER: _ClassVar[int]
    CONFIRM_RESTART_FIELD_NUMBER: _ClassVar[int]
    ALLOCATE_PROCESS_NUMBER_FIELD_NUMBER: _ClassVar[int]
    PREVIEW_RECOVERY_FIELD_NUMBER: _ClassVar[int]
    EXPORT_REPLICA_FIELD_NUMBER: _ClassVar[int]
    DELETE_SET_ASIDE_REPLICA_FIELD_NUMBER: _ClassVar[int]
    timeout_millis: int
    request_token: int
    returns_binding: bool
    binding: RequestBinding
    recovery_choice: RecoveryChoice
    lock_wait: _lifecycle_pb2.LockWaitStatement
    init: InitRequest
    status: StatusRequest
    create_namespace: CreateNamespaceRequest
    list_namespaces: _failure_pb2.Empty
    delete_namespace: NamespaceName
    resize_namespace: ResizeNamespaceRequest
    move_namespace: MoveNamespaceRequest
    transfer_primary: TransferPrimaryRequest
    drain_node: NodeName
    remove_node: RemoveNodeRequest
    set_balancer: SetBalancerRequest
    force_recovery: NamespaceName
    import_keys: ImportKeysRequest
    finish_restore: FinishRestoreRequest
    resume_node: NodeName
    confirm_restart: _failure_pb2.Empty
    allocate_process_number: NamespaceName
    preview_recovery: NamespaceName
    export_replica: ExportReplicaRequest
    delete_set_aside_replica: ReplicaName
    def __init__(self, timeout_millis: _Optional[int] = ..., request_token: _Optional[int] = ..., returns_binding: bool = ..., binding: _Optional[_Union[RequestBinding, _Mapping]] = ..., recovery_choice: _Optional[_Union[RecoveryChoice, _Mapping]] = ..., lock_wait: _Optional[_Union[_lifecycle_pb2.LockWaitStatement, _Mapping]] = ..., init: _Optional[_Union[InitRequest, _Mapping]] = ..., status: _Optional[_Union[StatusRequest, _Mapping]] = ..., create_namespace: _Optional[_Union[CreateNamespaceRequest, _Mapping]] = ..., list_namespaces: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., delete_namespace: _Optional[_Union[NamespaceName, _Mapping]] = ..., resize_namespace: _Optional[_Union[ResizeNamespaceRequest, _Mapping]] = ..., move_namespace: _Optional[_Union[MoveNamespaceRequest, _Mapping]] = ..., transfer_primary: _Optional[_Union[TransferPrimaryRequest, _Mapping]] = ..., drain_node: _Optional[_Union[NodeName, _Mapping]] = ..., remove_node: _Optional[_Union[RemoveNodeRequest, _Mapping]] = ..., set_balancer: _Optional[_Union[SetBalancerRequest, _Mapping]] = ..., force_recovery: _Optional[_Union[NamespaceName, _Mapping]] = ..., import_keys: _Optional[_Union[ImportKeysRequest, _Mapping]] = ..., finish_restore: _Optional[_Union[FinishRestoreRequest, _Mapping]] = ..., resume_node: _Optional[_Union[NodeName, _Mapping]] = ..., confirm_restart: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., allocate_process_number: _Optional[_Union[NamespaceName, _Mapping]] = ..., preview_recovery: _Optional[_Union[NamespaceName, _Mapping]] = ..., export_replica: _Optional[_Union[ExportReplicaRequest, _Mapping]] = ..., delete_set_aside_replica: _Optional[_Union[ReplicaName, _Mapping]] = ...) -> None: ...

class RequestBinding(_message.Message):
    __slots__ = ("group_id", "intent_version", "process_id", "primary_state")
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    INTENT_VERSION_FIELD_NUMBER: _ClassVar[int]
    PROCESS_ID_FIELD_NUMBER: _ClassVar[int]
    PRIMARY_STATE_FIELD_NUMBER: _ClassVar[int]
    group_id: int
    intent_version: int
    process_id: int
    primary_state: PrimaryState
    def __init__(self, group_id: _Optional[int] = ..., intent_version: _Optional[int] = ..., process_id: _Optional[int] = ..., primary_state: _Optional[_Union[PrimaryState, _Mapping]] = ...) -> None: ...

class PrimaryState(_message.Message):
    __slots__ = ("epoch", "view", "settings_version")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    VIEW_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_VERSION_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    view: int
    settings_version: int
    def __init__(self, epoch: _Optional[int] = ..., view: _Optional[int] = ..., settings_version: _Optional[int] = ...) -> None: ...

class AdminResponse(_message.Message):
    __slots__ = ("done", "status", "namespaces", "route", "binding", "process_number", "recovery_preview", "exported_page", "lock_wait", "has_chosen_nodes")
    DONE_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    NAMESPACES_FIELD_NUMBER: _ClassVar[int]
    ROUTE_FIELD_NUMBER: _ClassVar[int]
    BINDING_FIELD_NUMBER: _ClassVar[int]
    PROCESS_NUMBER_FIELD_NUMBER: _ClassVar[int]
    RECOVERY_PREVIEW_FIELD_NUMBER: _ClassVar[int]
    EXPORTED_PAGE_FIELD_NUMBER: _ClassVar[int]
    LOCK_WAIT_FIELD_NUMBER: _ClassVar[int]
    HAS_CHOSEN_NODES_FIELD_NUMBER: _ClassVar[int]
    done: _failure_pb2.Empty
    status: ClusterStatus
    namespaces: NamespaceList
    route: _failure_pb2.Route
    binding: RequestBinding
    process_number: int
    recovery_preview: RecoveryPreview
    exported_page: ExportedPage
    lock_wait: _lifecycle_pb2.LockWaitInfo
    has_chosen_nodes: bool
    def __init__(self, done: _Optional[_Union[_failure_pb2.Empty, _Mapping]] = ..., status: _Optional[_Union[ClusterStatus, _Mapping]] = ..., namespaces: _Optional[_Union[NamespaceList, _Mapping]] = ..., route: _Optional[_Union[_failure_pb2.Route, _Mapping]] = ..., binding: _Optional[_Union[RequestBinding, _Mapping]] = ..., process_number: _Optional[int] = ..., recovery_preview: _Optional[_Union[RecoveryPreview, _Mapping]] = ..., exported_page: _Optional[_Union[ExportedPage, _Mapping]] = ..., lock_wait: _Optional[_Union[_lifecycle_pb2.LockWaitInfo, _Mapping]] = ..., has_chosen_nodes: bool = ...) -> None: ...

class SurvivingLog(_message.Message):
    __slots__ = ("group_id", "node", "commit_number", "op_number")
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    COMMIT_NUMBER_FIELD_NUMBER: _ClassVar[int]
    OP_NUMBER_FIELD_NUMBER: _ClassVar[int]
    group_id: int
    node: str
    commit_number: int
    op_number: int
    def __init__(self, group_id: _Optional[int] = ..., node: _Optional[str] = ..., commit_number: _Optional[int] = ..., op_number: _Optional[int] = ...) -> None: ...

class UncommittedChanges(_message.Message):
    __slots__ = ("changes", "total_count", "changes_settings")
    class Change(_message.Message):
        __slots__ = ("key", "is_deletion")
        KEY_FIELD_NUMBER: _ClassVar[int]
        IS_DELETION_FIELD_NUMBER: _ClassVar[int]
        key: bytes
        is_deletion: bool
        def __init__(self, key: _Optional[bytes] = ..., is_deletion: bool = ...) -> None: ...
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    TOTAL_COUNT_FIELD_NUMBER: _ClassVar[int]
    CHANGES_SETTINGS_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[UncommittedChanges.Change]
    total_count: int
    changes_settings: bool
    def __init__(self, changes: _Optional[_Iterable[_Union[UncommittedChanges.Change, _Mapping]]] = ..., total_count: _Optional[int] = ..., changes_settings: bool = ...) -> None: ...

class RecoveryPreview(_message.Message):
    __slots__ = ("log", "uncommitted", "absent_members")
    LOG_FIELD_NUMBER: _ClassVar[int]
    UNCOMMITTED_FIELD_NUMBER: _ClassVar[int]
    ABSENT_MEMBERS_FIELD_NUMBER: _ClassVar[int]
    log: SurvivingLog
    uncommitted: UncommittedChanges
    absent_members: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, log: _Optional[_Union[SurvivingLog, _Mapping]] = ..., uncommitted: _Optional[_Union[UncommittedChanges, _Mapping]] = ..., absent_members: _Optional[_Iterable[str]] = ...) -> None: ...

class RecoveryChoice(_message.Message):
    __slots__ = ("expected_log", "drop_uncommitted", "keep_uncommitted", "allow_stale_survivor")
    EXPECTED_LOG_FIELD_NUMBER: _ClassVar[int]
    DROP_UNCOMMITTED_FIELD_NUMBER: _ClassVar[int]
    KEEP_UNCOMMITTED_FIELD_NUMBER: _ClassVar[int]
    ALLOW_STALE_SURVIVOR_FIELD_NUMBER: _ClassVar[int]
    expected_log: SurvivingLog
    drop_uncommitted: bool
    keep_uncommitted: bool
    allow_stale_survivor: bool
    def __init__(self, expected_log: _Optional[_Union[SurvivingLog, _Mapping]] = ..., drop_uncommitted: bool = ..., keep_uncommitted: bool = ..., allow_stale_survivor: bool = ...) -> None: ...

class ReplicaName(_message.Message):
    __slots__ = ("node", "group_id")
    NODE_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    node: str
    group_id: int
    def __init__(self, node: _Optional[str] = ..., group_id: _Optional[int] = ...) -> None: ...

class SetAsideReplica(_message.Message):
    __slots__ = ("group_id", "namespace", "epoch", "op_number", "size_bytes", "is_running")
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    OP_NUMBER_FIELD_NUMBER: _ClassVar[int]
    SIZE_BYTES_FIELD_NUMBER: _ClassVar[int]
    IS_RUNNING_FIELD_NUMBER: _ClassVar[int]
    group_id: int
    namespace: str
    epoch: int
    op_number: int
    size_bytes: int
    is_running: bool
    def __init__(self, group_id: _Optional[int] = ..., namespace: _Optional[str] = ..., epoch: _Optional[int] = ..., op_number: _Optional[int] = ..., size_bytes: _Optional[int] = ..., is_running: bool = ...) -> None: ...

class ExportReplicaRequest(_message.Message):
    __slots__ = ("replica", "export_id", "from_key")
    REPLICA_FIELD_NUMBER: _ClassVar[int]
    EXPORT_ID_FIELD_NUMBER: _ClassVar[int]
    FROM_KEY_FIELD_NUMBER: _ClassVar[int]
    replica: ReplicaName
    export_id: int
    from_key: bytes
    def __init__(self, replica: _Optional[_Union[ReplicaName, _Mapping]] = ..., export_id: _Optional[int] = ..., from_key: _Optional[bytes] = ...) -> None: ...

class ExportedPage(_message.Message):
    __slots__ = ("keys", "revision", "source", "settings")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    keys: _lifecycle_pb2.ImportRequest
    revision: int
    source: BackupSource
    settings: _lifecycle_pb2.NamespaceSettings
    def __init__(self, keys: _Optional[_Union[_lifecycle_pb2.ImportRequest, _Mapping]] = ..., revision: _Optional[int] = ..., source: _Optional[_Union[BackupSource, _Mapping]] = ..., settings: _Optional[_Union[_lifecycle_pb2.NamespaceSettings, _Mapping]] = ...) -> None: ...

class NamespaceName(_message.Message):
    __slots__ = ("namespace",)
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    def __init__(self, namespace: _Optional[str] = ...) -> None: ...

class NodeName(_message.Message):
    __slots__ = ("node",)
    NODE_FIELD_NUMBER: _ClassVar[int]
    node: str
    def __init__(self, node: _Optional[str] = ...) -> None: ...

class InitRequest(_message.Message):
    __slots__ = ("endpoints", "cluster_id")
    ENDPOINTS_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    endpoints: _containers.RepeatedScalarFieldContainer[str]
    cluster_id: int
    def __init__(self, endpoints: _Optional[_Iterable[str]] = ..., cluster_id: _Optional[int] = ...) -> None: ...

class CreateNamespaceRequest(_message.Message):
    __slots__ = ("namespace", "replica_count", "quota_bytes", "request_token", "nodes", "restore", "restored_key_count", "restored_bytes", "configuration")
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    QUOTA_BYTES_FIELD_NUMBER: _ClassVar[int]
    REQUEST_TOKEN_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    RESTORE_FIELD_NUMBER: _ClassVar[int]
    RESTORED_KEY_COUNT_FIELD_NUMBER: _ClassVar[int]
    RESTORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    CONFIGURATION_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    replica_count: int
    quota_bytes: int
    request_token: int
    nodes: _containers.RepeatedScalarFieldContainer[str]
    restore: bool
    restored_key_count: int
    restored_bytes: int
    configuration: _lifecycle_pb2.NamespaceConfiguration
    def __init__(self, namespace: _Optional[str] = ..., replica_count: _Optional[int] = ..., quota_bytes: _Optional[int] = ..., request_token: _Optional[int] = ..., nodes: _Optional[_Iterable[str]] = ..., restore: bool = ..., restored_key_count: _Optional[int] = ..., restored_bytes: _Optional[int] = ..., configuration: _Optional[_Union[_lifecycle_pb2.NamespaceConfiguration, _Mapping]] = ...) -> None: ...

class ImportKeysRequest(_message.Message):
    __slots__ = ("group_id", "keys", "namespace", "abort")
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    ABORT_FIELD_NUMBER: _ClassVar[int]
    group_id: int
    keys: _lifecycle_pb2.ImportRequest
    namespace: str
    abort: bool
    def __init__(self, group_id: _Optional[int] = ..., keys: _Optional[_Union[_lifecycle_pb2.ImportRequest, _Mapping]] = ..., namespace: _Optional[str] = ..., abort: bool = ...) -> None: ...

class FinishRestoreRequest(_message.Message):
    __slots__ = ("namespace", "group_id", "backup_revision", "source", "is_from_etcd")
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    BACKUP_REVISION_FIELD_NUMBER: _ClassVar[int]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    IS_FROM_ETCD_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    group_id: int
    backup_revision: int
    source: BackupSource
    is_from_etcd: bool
    def __init__(self, namespace: _Optional[str] = ..., group_id: _Optional[int] = ..., backup_revision: _Optional[int] = ..., source: _Optional[_Union[BackupSource, _Mapping]] = ..., is_from_etcd: bool = ...) -> None: ...

class BackupSource(_message.Message):
    __slots__ = ("cluster_id", "namespace", "longest_ttl_millis", "group_id")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    LONGEST_TTL_MILLIS_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    namespace: str
    longest_ttl_millis: int
    group_id: int
    def __init__(self, cluster_id: _Optional[int] = ..., namespace: _Optional[str] = ..., longest_ttl_millis: _Optional[int] = ..., group_id: _Optional[int] = ...) -> None: ...

class ResizeNamespaceRequest(_message.Message):
    __slots__ = ("namespace", "replica_count")
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    replica_count: int
    def __init__(self, namespace: _Optional[str] = ..., replica_count: _Optional[int] = ...) -> None: ...

class MoveNamespaceRequest(_message.Message):
    __slots__ = ("namespace", "nodes", "sets_chosen_nodes")
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    SETS_CHOSEN_NODES_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    nodes: _containers.RepeatedScalarFieldContainer[str]
    sets_chosen_nodes: bool
    def __init__(self, namespace: _Optional[str] = ..., nodes: _Optional[_Iterable[str]] = ..., sets_chosen_nodes: bool = ...) -> None: ...

class TransferPrimaryRequest(_message.Message):
    __slots__ = ("namespace", "node")
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    node: str
    def __init__(self, namespace: _Optional[str] = ..., node: _Optional[str] = ...) -> None: ...

class RemoveNodeRequest(_message.Message):
    __slots__ = ("node", "lost", "without_majority")
    NODE_FIELD_NUMBER: _ClassVar[int]
    LOST_FIELD_NUMBER: _ClassVar[int]
    WITHOUT_MAJORITY_FIELD_NUMBER: _ClassVar[int]
    node: str
    lost: bool
    without_majority: bool
    def __init__(self, node: _Optional[str] = ..., lost: bool = ..., without_majority: bool = ...) -> None: ...

class SetBalancerRequest(_message.Message):
    __slots__ = ("paused",)
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    paused: bool
    def __init__(self, paused: bool = ...) -> None: ...

class NamespaceList(_message.Message):
    __slots__ = ("namespaces", "incomplete_reason")
    NAMESPACES_FIELD_NUMBER: _ClassVar[int]
    INCOMPLETE_REASON_FIELD_NUMBER: _ClassVar[int]
    namespaces: _containers.RepeatedCompositeFieldContainer[_failure_pb2.Route]
    incomplete_reason: str
    def __init__(self, namespaces: _Optional[_Iterable[_Union[_failure_pb2.Route, _Mapping]]] = ..., incomplete_reason: _Optional[str] = ...) -> None: ...

class StatusRequest(_message.Message):
    __slots__ = ("namespace", "local_only")
    NAMESPACE_FIELD_NUMBER: _ClassVar[int]
    LOCAL_ONLY_FIELD_NUMBER: _ClassVar[int]
    namespace: str
    local_only: bool
    def __init__(self, namespace: _Optional[str] = ..., local_only: bool = ...) -> None: ...

class ClusterStatus(_message.Message):
    __slots__ = ("cluster_id", "reporting_node", "balancer_paused", "nodes", "namespaces", "catalog", "pending_groups")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    REPORTING_NODE_FIELD_NUMBER: _ClassVar[int]
    BALANCER_PAUSED_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    NAMESPACES_FIELD_NUMBER: _ClassVar[int]
    CATALOG_FIELD_NUMBER: _ClassVar[int]
    PENDING_GROUPS_FIELD_NUMBER: _ClassVar[int]
    cluster_id: int
    reporting_node: str
    balancer_paused: bool
    nodes: _containers.RepeatedCompositeFieldContainer[NodeStatus]
    namespaces: _containers.RepeatedCompositeFieldContainer[NamespaceStatus]
    catalog: NamespaceStatus
    pending_groups: _containers.RepeatedCompositeFieldContainer[NamespaceStatus]
    def __init__(self, cluster_id: _Optional[int] = ..., reporting_node: _Optional[str] = ..., balancer_paused: bool = ..., nodes: _Optional[_Iterable[_Union[NodeStatus, _Mapping]]] = ..., namespaces: _Optional[_Iterable[_Union[NamespaceStatus, _Mapping]]] = ..., catalog: _Optional[_Union[NamespaceStatus, _Mapping]] = ..., pending_groups: _Optional[_Iterable[_Union[NamespaceStatus, _Mapping]]] = ...) -> None: ...

class NodeStatus(_message.Message):
    __slots__ = ("name", "address", "zone", "state", "replica_count", "primary_count", "stale_group_ids", "etcd_addresses", "set_aside_replicas", "http_address", "resources", "feature_level", "busiest_clients", "sick_reason", "faulty_links", "labels")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    ZONE_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    REPLICA_COUNT_FIELD_NUMBER: _ClassVar[int]
    PRIMARY_COUNT_FIELD_NUMBER: _ClassVar[int]
    STALE_GROUP_IDS_FIELD_NUMBER: _ClassVar[int]
    ETCD_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    SET_ASIDE_REPLICAS_FIELD_NUMBER: _ClassVar[int]
    HTTP_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    RESOURCES_FIELD_NUMBER: _ClassVar[int]
    FEATURE_LEVEL_FIELD_NUMBER: _ClassVar[int]
    BUSIEST_CLIENTS_FIELD_NUMBER: _ClassVar[int]
    SICK_REASON_FIELD_NUMBER: _ClassVar[int]
    FAULTY_LINKS_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    name: str
    address: str
    zone: str
    state: str
    replica_count: int
    primary_count: int
    stale_group_ids: _containers.RepeatedScalarFieldContainer[int]
    etcd_addresses: _containers.RepeatedScalarFieldContainer[str]
    set_aside_replicas: _containers.RepeatedCompositeFieldContainer[SetAsideReplica]
    http_address: str
    resources: _containers.RepeatedCompositeFieldContainer[ResourceUsage]
    feature_level: int
    busiest_clients: _containers.RepeatedCompositeFieldContainer[ClientRate]
    sick_reason: str
    faulty_links: _containers.RepeatedCompositeFieldContainer[FaultyLink]
    labels: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, name: _Optional[str] = ..., address: _Optional[str] = ..., zone: _Optional[str] = ..., state: _Optional[str] = ..., replica_count: _Optional[int] = ..., primary_count: _Optional[int] = ..., stale_group_ids: _Optional[_Iterable[int]] = ..., etcd_addresses: _Optional[_Iterable[str]] = ..., set_aside_replicas: _Optional[_Iterable[_Union[SetAsideReplica, _Mapping]]] = ..., http_address: _Optional[str] = ..., resources: _Optional[_Iterable[_Union[ResourceUsage, _Mapping]]] = ..., feature_level: _Optional[int] = ..., busiest_clients: _Optional[_Iterable[_Union[ClientRate, _Mapping]]] = ..., sick_reason: _Optional[str] = ..., faulty_links: _Optional[_Iterable[_Union[FaultyLink, _Mapping]]] = ..., labels: _Optional[_Iterable[str]] = ...) -> None: ...

class FaultyLink(_message.Message):
    __slots__ = ("peer", "reason")
    PEER_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    peer: str
    reason: str
    def __init__(self, peer: _Optional[str] = ..., reason: _Optional[str] = ...) -> None: ...

class ClientRate(_message.Message):
    __slots__ = ("name", "address", "requests_per_second")
    NAME_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    REQUESTS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    name: str
    address: str
    requests_per_second: int
    def __init__(self, name: _Optional[str] = ..., address: _Optional[str] = ..., requests_per_second: _Optional[int] = ...) -> None: ...

class ResourceUsage(_message.Message):
    __slots__ = ("resource", "used", "limit")
    RESOURCE_FIELD_NUMBER: _ClassVar[int]
    USED_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    resource: str
    used: int
    limit: int
    def __init__(self, resource: _Optional[str] = ..., used: _Optional[int] = ..., limit: _Optional[int] = ...) -> None: ...

class NamespaceStatus(_message.Message):
    __slots__ = ("name", "group_id", "epoch", "view", "primary", "members", "serving", "stored_bytes", "quota_bytes", "deleting", "waiting_for", "remedy", "notices", "repair_blocked_by", "feature_level", "requests_per_second", "lock_wait", "unowned_shard_count")
    NAME_FIELD_NUMBER: _ClassVar[int]
    GROUP_ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    VIEW_FIELD_NUMBER: _ClassVar[int]
    PRIMARY_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    SERVING_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    QUOTA_BYTES_FIELD_NUMBER: _ClassVar[int]
    DELETING_FIELD_NUMBER: _ClassVar[int]
    WAITING_FOR_FIELD_NUMBER: _ClassVar[int]
    REMEDY_FIELD_NUMBER: _ClassVar[int]
    NOTICES_FIELD_NUMBER: _ClassVar[int]
    REPAIR_BLOCKED_BY_FIELD_NUMBER: _ClassVar[int]
    FEATURE_LEVEL_FIELD_NUMBER: _ClassVar[int]
    REQUESTS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    LOCK_WAIT_FIELD_NUMBER: _ClassVar[int]
    UNOWNED_SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    name: str
    group_id: int
    epoch: int
    view: int
    primary: str
    members: _containers.RepeatedCompositeFieldContainer[MemberStatus]
    serving: bool
    stored_bytes: int
    quota_bytes: int
    deleting: bool
    waiting_for: str
    remedy: str
    notices: _containers.RepeatedScalarFieldContainer[str]
    repair_blocked_by: str
    feature_level: int
    requests_per_second: int
    lock_wait: _lifecycle_pb2.LockWaitInfo
    unowned_shard_count: int
    def __init__(self, name: _Optional[str] = ..., group_id: _Optional[int] = ..., epoch: _Optional[int] = ..., view: _Optional[int] = ..., primary: _Optional[str] = ..., members: _Optional[_Iterable[_Union[MemberStatus, _Mapping]]] = ..., serving: bool = ..., stored_bytes: _Optional[int] = ..., quota_bytes: _Optional[int] = ..., deleting: bool = ..., waiting_for: _Optional[str] = ..., remedy: _Optional[str] = ..., notices: _Optional[_Iterable[str]] = ..., repair_blocked_by: _Optional[str] = ..., feature_level: _Optional[int] = ..., requests_per_second: _Optional[int] = ..., lock_wait: _Optional[_Union[_lifecycle_pb2.LockWaitInfo, _Mapping]] = ..., unowned_shard_count: _Optional[int] = ...) -> None: ...

class MemberStatus(_message.Message):
    __slots__ = ("node", "status", "op_number", "commit_number", "epoch", "view", "loading")
    NODE_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    OP_NUMBER_FIELD_NUMBER: _ClassVar[int]
    COMMIT_NUMBER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    VIEW_FIELD_NUMBER: _ClassVar[int]
    LOADING_FIELD_NUMBER: _ClassVar[int]
    node: str
    status: str
    op_number: int
    commit_number: int
    epoch: int
    view: int
    loading: bool
    def __init__(self, node: _Optional[str] = ..., status: _Optional[str] = ..., op_number: _Optional[int] = ..., commit_number: _Optional[int] = ..., epoch: _Optional[int] = ..., view: _Optional[int] = ..., loading: bool = ...) -> None: ...
