package io.viewstamp.protocol;

/**
 * Numbers the additions to the wire formats and to the state machine. Each end of a connection announces its level in
 * the handshake, and is sent nothing above it. A group logs its level once all nodes support it.
 */
public final class FeatureLevel {
    /** Of a node that has completed no handshake with this process. */
    public static final int UNKNOWN = 0;

    /** Of the first release, which announces no level. */
    public static final int INITIAL = 1;

    /** A client of this level understands route notices, and can therefore be served by a backup. */
    public static final int ROUTE_NOTICES = 2;

    /** A client of this level understands the notices of a slow upload's progress. */
    public static final int UPLOAD_NOTICES = 3;

    /** A group of this level orders the processes of an instance id by their {@code ProcessIdentity}. */
    public static final int PROCESS_IDENTITIES = 4;

    /** After the replacement of a namespace, leased keys wait for as long as an operator states. */
    public static final int STATED_LOCK_WAIT = 4;

    /** Of release 0.3.0, the oldest release whose nodes can run beside this one. */
    public static final int MIN_SUPPORTED = 3;

    /** Of release 0.4.0. */
    public static final int PREVIOUS = 4;

    /** A node of this level accepts confirm_restart, sets replaced replicas aside, and can drop uncommitted entries. */
    public static final int DISK_IDENTITY = 4;

    /** A node with a group of this level cannot be downgraded, so its WAL may use a format that 0.4.0 cannot read. */
    public static final int INHERITED_WAL_RUNS = 5;

    public static final int CURRENT = 5;

    // The features of a namespace, each with the level that introduced it.

    /** Shard sets with instance ids, weights, graceful leaves and operators' commands. */
    public static final int MANAGED_SHARD_SETS = 2;

    /** The command set_quota. */
    public static final int QUOTA_CHANGES = 2;

    /** The request list_elections. */
    public static final int ELECTION_LISTS = 2;

    /** A log entry can carry the failure with which the primary refused its write. */
    public static final int LOGGED_REFUSALS = 2;

    /** The state records when keys were deleted, beyond compactions. */
    public static final int DELETION_SUMMARY = 2;

    /** The entry advance_revision, which lets a compaction discard the last revision. */
    public static final int REVISION_ADVANCE = 2;

    /** A new primary marks only the sessions that miss a renewal as idle. */
    public static final int LATE_SESSION_MARKS = 2;

    /** The events of one revision may span several responses. */
    public static final int WATCH_FRAGMENTS = 2;

    /** The grant delay of an activation also refuses ephemeral keys and chosen session ids. */
    public static final int DELAYED_EPHEMERAL_KEYS = 2;

    /** The state records the TTLs of locks, and an activation can delay locks for longer than grants. */
    public static final int LOCK_HOLDS = 3;

    /** A deletion can be conditional on the last acquisitions of its ephemeral keys. */
    public static final int ACQUISITION_LIMITS = 3;

    /** New state counts with the heap estimates of release 0.3.0. */
    public static final int REVISED_HEAP_SIZES = 3;

    /** The client table records each client's timeout, after which its results can be discarded. */
    public static final int LOGGED_CLIENT_TIMEOUTS = 3;

    /** Incarnations and start times order the processes of one instance id across sets, groups and namespaces. */
    public static final int MONOTONIC_INCARNATIONS = 3;

    /** A shard set without members keeps its former counts, pins and drains. */
    public static final int SHARD_SET_RETENTION = 3;

    /** The records of a worker without an instance id are merged after its restart. */
    public static final int DUPLICATE_WORKER_MERGES = 3;

    /** Shards return to a worker after its backoff, and chains of moves place shards that only full workers accept. */
    public static final int REVISED_SHARD_ASSIGNMENT = 3;

    /** The primary's planner logs where shards go, and execution no longer computes an assignment. */
    public static final int SHARD_DECISIONS = 4;

    /** A shard is stuck only once its owner has released no other shard for the release timeout. */
    public static final int RELEASE_PROGRESS = 4;

    /** A member can report that it leaves because its application has failed. */
    public static final int FAILED_LEAVES = 4;

    /** A shard set whose workers hash keys keeps its count while it has members or grants. */
    public static final int KEY_HASHING = 4;

    /** Members prepare shards and have a zone and a version, and a set has settings. */
    public static final int SHARD_PREPARATIONS = 4;

    /** The progress of reservation timers is logged, so a view change does not restart them. */
    public static final int TIMER_PROGRESS = 3;

    /** A client's compaction succeeds although an automatic one has passed its revision. */
    public static final int OVERTAKEN_COMPACTIONS = 4;

    /** A shard records the revision of its proclaimed value, so that any member can resume a stream of owners. */
    public static final int OWNER_POSITIONS = 4;

    /** The settings of shard sets can be read for a backup, and imported. */
    public static final int STORED_SETTINGS = 4;

    /** A transaction can increment a key. */
    public static final int INCREMENTS = 4;

    /** The primary grants release tickets, and execution no longer records acquisitions. */
    public static final int RELEASE_TICKETS = 4;

    /** Administrative commands raise the settings version, and can be conditional on it. */
    public static final int SETTINGS_VERSIONS = 4;

    /** A quorum records each renewal in memory, and the entry hold_limit shortens the wait after a revocation. */
    public static final int RENEWAL_RECORDS = 4;

    /** A session stores the hash of a secret, with which report_exit ends it. */
    public static final int EXIT_REPORTS = 4;

    /** A client is told that its node is stopping. */
    public static final int NODE_NOTICES = 4;

    /** The entry allocation limits the heap of the state, and nodes exchange reservations and receive windows. */
    public static final int MEMORY_ALLOCATIONS = 4;

    /** The entry of a client's first write can register that client. */
    public static final int DEFERRED_REGISTRATIONS = 5;

    /** A namespace has a logged {@code NamespaceConfiguration}. */
    public static final int CONFIGURATIONS = 5;

    /** A key records whether a failed etcd Lock or Campaign may withdraw it. */
    public static final int KEY_ADOPTIONS = 5;

    /** An import can be a numbered sequence of changes, with deletions and sessions. */
    public static final int SEQUENCED_IMPORTS = 5;

    /** A put that keeps its session may use the memory reserve, and large results are displaced first. */
    public static final int REVISED_RESERVE = 5;

    /** The namespace assigns no session id that a client has chosen before. */
    public static final int UNIQUE_SESSION_IDS = 5;

    /** A node confirms the views of all its backups with one message. */
    public static final int LINK_ROUNDS = 5;

    /** A node accepts peer connections with the purpose RENEWAL. */
    public static final int RENEWAL_CONNECTIONS = 5;

    /** Both nodes may send on a peer connection with the purpose REPLICATION. */
    public static final int DUPLEX_CONNECTIONS = 5;

    /** A renewal summary lists the gaps in its record, instead of subtracting them from the ages. */
    public static final int SERVING_GAPS = 5;

    /** A client of this level knows the failure reasons RATE_LIMITED and CLIENT_LIMITED. */
    public static final int LIMIT_REASONS = 5;

    /** Members of a shard set have different counts only if all have declared that they hash no keys. */
    public static final int SINGLE_JOIN_COUNT = 5;

    /** A worker's probation lasts until its preparations have ended. */
    public static final int PROBATION_TRIALS = 5;

    /** A declined shard loses the target of an operator's move without a pin. */
    public static final int DECLINED_MOVES = 5;

    /** A takeover keeps to max_moves, and one that fails leaves the order of the worker's processes as it was. */
    public static final int REVERSIBLE_TAKEOVERS = 5;

    /** The entry unserved_times. */
    public static final int UNSERVED_TIMES = 5;

    /** A worker also backs off if it is absent between its crashes. */
    public static final int ABSENT_CRASH_LOOPS = 5;

    /** A worker keeps the bounds that order its process against one without a number; the command bound_processes. */
    public static final int PROCESS_BOUNDS = 5;

    /** The command resign_shards. A shard that is resigned for its deadline is granted again by the same entry. */
    public static final int BATCHED_RESIGNATIONS = 5;

    /** A node of this level exports and imports all settings in a forced recovery, and refuses one that may be unsafe. */
    public static final int COMPLETE_RECOVERY = 5;

    private FeatureLevel() {}

    /** Returns the lowest level of a node with which a node of {@code ownLevel} works. */
    public static int getMinNodeLevel(int ownLevel) {
        return Math.min(ownLevel - 1, MIN_SUPPORTED);
    }

    /** Returns the level that both ends support, given the {@code feature_level} of the other end's handshake. */
    public static int negotiate(int announcedLevel) {
        return (int) Math.max(INITIAL, Math.min(Integer.toUnsignedLong(announcedLevel), CURRENT));
    }
}
