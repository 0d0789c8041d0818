package io.viewstamp.testkit.promises;

import io.viewstamp.client.FencingToken;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One immutable fact of a run. All times are {@link RunRecord#getNanos()}. */
sealed interface Event {
    /** The end of something that did not end, or whose end is unknown. */
    long NEVER = Long.MAX_VALUE;

    /** The start is taken before the call and the end after it, so the interval contains the real one. */
    record Call(String client, String namespace, long startNanos, long endNanos) {
        boolean isInside(Call window) {
            return startNanos >= window.startNanos
                    && endNanos <= window.endNanos
                    && client.equals(window.client)
                    && namespace.equals(window.namespace);
        }
    }

    enum Outcome {
        OK,
        /** A compare-and-set that did not match, or a deletion of an absent key. */
        NO_CHANGE,
        FENCED,
        NOT_APPLIED,
        UNKNOWN;

        boolean hasResponse() {
            return this == OK || this == NO_CHANGE || this == FENCED;
        }

        boolean mayBeApplied() {
            return this == OK || this == UNKNOWN;
        }
    }

    enum WriteKind {
        /** With several keys, one transaction. */
        PUT,
        COMPARE_AND_SET,
        DELETE
    }

    /**
     * A write and its result.
     *
     * @param sequence the index in the call order of this client and namespace
     * @param value unique in the run, so that it identifies the write; a deletion does not send it
     */
    record Write(
            Call call,
            long sequence,
            WriteKind kind,
            List<String> keys,
            String value,
            long expectedRevision,
            @Nullable FencingToken fence,
            Outcome outcome,
            long revision)
            implements Event {}

    enum ReadKind {
        KEY,
        /** The state that a {@link Outcome#NO_CHANGE} write reported. */
        WRITE_RESULT,
        TRANSACTION,
        PAGED,
        HISTORICAL,
        CACHE,
        /** All keys, after the load has stopped and all nodes have rebooted. */
        FINAL
    }

    record Item(String key, String value, long modRevision, long version) {}

    /** A read of all keys that start with prefix. No key is a prefix of another. */
    record Read(Call call, ReadKind kind, String prefix, Outcome outcome, long revision, List<Item> items)
            implements Event {}

    /** A watch event. The value of a deletion is {@link ChangeLog#DELETED}. */
    record Change(String key, String value, long revision) {}

    /** All that one watch delivered. It claims to be complete from startRevision to completeRevision. */
    record WatchStream(
            String client,
            String namespace,
            String prefix,
            long startRevision,
            long completeRevision,
            List<Change> changes)
            implements Event {}

    /**
     * A grant of an election or a shard.
     *
     * @param held lies inside the interval in which the client considered itself the leader
     * @param revoked true if the grant was ended by a third party, possibly during held
     * @param endAcknowledgedNanos when the cluster acknowledged the end of the grant
     */
    record Grant(Call held, String election, long token, boolean shard, boolean revoked, long endAcknowledgedNanos)
            implements Event {}

    /** The result of getLeader; token 0 stands for no leader. */
    record LeaderRead(Call call, String election, long token) implements Event {}

    record ShardCallback(String worker, int shard, boolean acquired) implements Event {}

    /** An interval in which one client could reach no quorum that is allowed to serve the namespace. */
    record RefusalWindow(Promise promise, Call interval) implements Event {}

    /** An interval in which one client could reach only one node, which was a backup of the namespace. */
    record BackupWindow(Call interval) implements Event {}

    /** An interval in which a watch received events. */
    record WatchDelivery(Call interval) implements Event {}

    /** An interval in which an acknowledged renewal advanced a leadership deadline. */
    record Renewal(Call interval) implements Event {}

    /** Summarizes a state that is too large to record. byteCount is the size of its keys and values. */
    record BulkSize(long keyCount, long byteCount) {
        static final BulkSize EMPTY = new BulkSize(0, 0);
    }

    /**
     * The keys of {@link BulkWriter} from revision until the next state.
     *
     * @param sizes has several elements, and acknowledgedNanos is {@link #NEVER}, if the revision of a change is unknown
     */
    record BulkState(long revision, long acknowledgedNanos, List<BulkSize> sizes, boolean ephemeral) implements Event {}

    enum BulkReadKind {
        LIST,
        TRANSACTION,
        CACHE,
        WATCH,
        BACKUP
    }

    record BulkRead(Call call, BulkReadKind kind, long revision, BulkSize size) implements Event {}

    /** The end of a reader. The interval idle starts no later than its last progress. */
    record ReaderEnd(Call idle, BulkReadKind kind, long idleTimeoutNanos, boolean compacted) implements Event {}

    /** The namespace was replaced by a new group, no earlier than startNanos. */
    record Replacement(Promise promise, String namespace, long startNanos) implements Event {}

    /** A result that is judged without reference to other events. */
    record Observation(Promise promise, String subject, List<String> allowed, String actual) implements Event {}

    /** Context for reading a record; no check uses it. */
    record Fault(long startNanos, String description) implements Event {}
}
