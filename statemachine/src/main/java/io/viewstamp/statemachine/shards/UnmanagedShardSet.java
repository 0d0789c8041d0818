package io.viewstamp.statemachine.shards;

import com.google.protobuf.ByteString;
import io.viewstamp.statemachine.sessions.Session;
import java.util.List;

/** A shard set below {@link FeatureLevel#MANAGED_SHARD_SETS}, as needed to join it and to convert it. */
public abstract non-sealed class UnmanagedShardSet extends ShardSet {
    public interface Factory {
        UnmanagedShardSet createShardSet(String name, int shardCount, ShardSets table);
    }

    protected UnmanagedShardSet(String name, ShardSets table) {
        super(name, table);
    }

    /** Returns the members in the order in which the conversion adds them. */
    public abstract List<Session> getSessions();

    public abstract void addMember(Session session, ByteString value);
}
