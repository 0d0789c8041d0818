package io.viewstamp.statemachine.elections;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ShardResignReason;
import io.viewstamp.statemachine.sessions.Session;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard set, as {@link Elections} sees it: the owner of a group of elections, which decides their grants. */
public interface ElectionGroup {
    String getName();

    /** Returns the shards by index, including those that a resize has removed and that are not released yet. */
    List<Election> getShards();

    /** Returns true if a join with another count, or a campaign for the name of a shard, drops the group. */
    boolean isReplaceable();

    /** Frees the names and the heap of a group that is idle. */
    void drop();

    ByteString getMemberValue(Session session);

    /** Ends the grant of {@code election}; {@code reason} is null if the owner's membership ends too. */
    void endGrant(Election election, @Nullable ShardResignReason reason);

    void onHoldEnded(Election election);

    /** Schedules an update of the group's grants for the end of the current log entry. */
    void markDirty();
}
