package io.viewstamp.statemachine.shards;

import io.viewstamp.protocol.ShardMembershipInfo;
import io.viewstamp.statemachine.format.MemberSettings;
import io.viewstamp.statemachine.log.LoggedTimers;
import io.viewstamp.statemachine.sessions.Session;
import org.jspecify.annotations.Nullable;

/** One session's membership in a {@link ManagedShardSet}. */
public final class ShardMember {
    final Session session;

    /** Changes only in {@link JoinCounts#beforeResize}. */
    public MemberSettings settings;

    /** Null once the member is leaving or replaced. It then only releases what it still owns. */
    @Nullable
    Worker worker;

    public boolean isReplaced;

    /** Reinstated after a takeover that has started below feature level 5: the worker keeps the order of the successor. */
    boolean isReinstated;

    /** The client has resigned a shard whose work had not stopped. */
    boolean hasTimedOutRelease;

    /** The member leaves because its application has failed. */
    boolean hasFailed;

    /** Set in the entry that removes the member, so no snapshot has it. */
    boolean isExpired;

    /** As {@link #isExpired}: an agent has reported the exit of the member's process. */
    boolean hasExited;

    int ownedShardCount;
    int releasingShardCount;
    int stuckShardCount;

    /** Runs from the member's last requested release while others are outstanding. Until it elapses, none becomes stuck. */
    LoggedTimers.@Nullable Timer progressTimer;

    ShardMember(Session session, MemberSettings settings) {
        this.session = session;
        this.settings = settings;
    }

    int getLabelBytes() {
        return settings.getZone().length() + settings.getVersion().length();
    }

    boolean isStuck() {
        return hasTimedOutRelease || stuckShardCount > 0;
    }

    ShardMembershipInfo toMembershipInfo() {
        return ShardMembershipInfo.newBuilder()
                .setMemberId(settings.getId())
                .setIncarnation(settings.getIncarnation())
                .setStartMicros(worker == null ? 0 : worker.startMicros)
                .setPredecessorId(worker == null || worker.process == null ? 0 : worker.process.getPredecessorId())
                .build();
    }
}
