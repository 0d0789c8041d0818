package io.viewstamp.protocol;

/** Fixed limits of the wire protocol, shared by clients and nodes. */
public final class Limits {
    public static final int PROTOCOL_VERSION = 1;

    public static final int MAX_KEY_BYTES = 4 * 1024;
    public static final int MAX_REQUEST_BYTES = 1536 * 1024;

    /** Leaves room for the key and the other fields of any request that carries one value, such as that of a restore. */
    public static final int MAX_VALUE_BYTES = MAX_REQUEST_BYTES - 16 * 1024;

    public static final int MAX_TXN_OPERATIONS = 128;

    public static final long MIN_SESSION_TTL_MILLIS = 500;

    /** The limit of etcd. */
    public static final long MAX_SESSION_TTL_MILLIS = 9_000_000_000_000L;

    /** Only a session with at most this TTL may campaign or join a shard set. */
    public static final long MAX_CANDIDATE_TTL_MILLIS = 60_000;

    public static final int MAX_SHARD_COUNT = 65_536;

    /** Of one resign_shards, which executes in one step. */
    public static final int MAX_RESIGNED_SHARDS = 1024;

    /** A worker whose renewals have been acknowledged late for this long gives its shards to other workers. */
    public static final long MAX_LATE_MILLIS = 15_000;

    public static final int MAX_WORKER_WEIGHT = 10_000;
    public static final int MAX_INSTANCE_ID_CHARS = 256;

    /** Keeps a renewal within the frame size that a node reads without waiting for a buffer. */
    public static final int MAX_LOADS_PER_RENEWAL = 512;

    /** The limit of a shard set member's rejoin timeout and of its release timeout. */
    public static final long MAX_SHARD_TIMEOUT_MILLIS = 24 * 60 * 60 * 1000;

    public static final long DEFAULT_PREPARATION_TIMEOUT_MILLIS = 60_000;

    /** Ends within the default grace period of Kubernetes, which is 30 s. */
    public static final long DEFAULT_LEAVE_TIMEOUT_MILLIS = 20_000;

    public static final int MAX_STANDBY_COUNT = 4;

    /** Of a worker's zone, and of its version. */
    public static final int MAX_WORKER_LABEL_CHARS = 256;

    public static final long DEFAULT_RELEASE_TIMEOUT_MILLIS = 30_000;

    /** A deletion waits for locks for at most this long. It leaves a longer wait to the next group of the name. */
    public static final long MAX_DELETION_WAIT_MILLIS = 300_000;

    /** 100 years, which still fits a deadline in nanoseconds. */
    public static final long MAX_LOCK_WAIT_MILLIS = 36_500L * 24 * 60 * 60 * 1000;

    /** A client sends request number n only when n is below its lowest pending number plus this count. */
    public static final int MAX_PENDING_WRITES_PER_CLIENT = 4096;

    public static final long DEFAULT_QUOTA_BYTES = 256L * 1024 * 1024;

    /** From the time at which a node accepts a connection to its valid {@code Hello}. */
    public static final int HANDSHAKE_TIMEOUT_SECONDS = 10;

    private Limits() {}
}
