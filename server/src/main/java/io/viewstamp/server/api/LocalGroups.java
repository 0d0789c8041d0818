package io.viewstamp.server.api;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.replication.Configuration;
import io.viewstamp.statemachine.GroupService;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The part of the {@link DataPlane} that the catalog uses to create, call, copy and delete groups. */
public interface LocalGroups {
    /** Durably stores the control plane's record under {@code key}. */
    void storeRecord(String key, byte[] value, Runnable onDurable);

    /** Starts a member of a new group; does nothing if the node hosts the group. Calls back once it is durable. */
    void startInitialReplica(long groupId, Configuration configuration, Runnable onDurable);

    /** Handles a unary group request on this node with a node's rights. The callback runs exactly once. */
    void callLocalGroup(Request request, Consumer<Response> callback);

    /** Executes the uncommitted commands of a replica, or some of them, on a copy of its state. Runs off the event loops. */
    interface LogExecutor {
        void executeCommands(GroupService copy, NavigableMap<Long, byte[]> commandsByOpNumber);
    }

    /**
     * Builds a private copy of the local replica's state, in any status, and passes it to {@code executor}. That of a
     * set-aside replica has its whole log applied instead. Passes null if the node has no replica of the group.
     */
    void copyState(long groupId, LogExecutor executor, Consumer<@Nullable GroupService> callback);

    /**
     * Digests the longest suffix of the entries from {@code firstOpNumber} to {@code lastOpNumber} that the local replica
     * holds in memory. Passes null if it does not hold the last one.
     */
    void digestLog(long groupId, long firstOpNumber, long lastOpNumber, Consumer<@Nullable LogDigest> callback);

    /** The SHA-256 digest of consecutive log entries. */
    record LogDigest(long firstOpNumber, ByteString digest) {}

    /** Stops the replica and deletes its data. From now on requests to the group fail with NAMESPACE_NOT_FOUND. */
    void deleteGroup(long groupId);

    /** Like {@link #deleteGroup}, but keeps the data of the replica until {@link #deleteSetAsideGroup}. */
    void setGroupAside(long groupId, String namespace);

    void deleteSetAsideGroup(long groupId, Runnable onDurable);
}
