package io.viewstamp.statemachine.elections;

import io.viewstamp.statemachine.sessions.Session;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the last log entry changed in elections and shard sets. */
public final class GrantChanges {
    /** The start of a member's preparation, or with an {@code id} of 0 its end. */
    public record PreparationChange(long sessionId, String shardSet, int shardIndex, long id) {}

    /** Elections whose leader, value or release request changed. */
    public Set<Election> changedElections = new LinkedHashSet<>();

    /** Shards whose owner or value changed; may repeat one. */
    public final List<Election> shardsWithNewOwner = new ArrayList<>();

    /** The names of the sets whose owners, count or existence may have changed. */
    public final Set<String> changedShardSets = new TreeSet<>();

    /** A successor has taken over an instance id of these sessions. */
    public final List<Session> replacedSessions = new ArrayList<>();

    /** In the order of execution. */
    public final List<PreparationChange> changedPreparations = new ArrayList<>();

    public @Nullable Hold addedHold;

    /** Returns true if a stream of a leader or of a session's grants may have something to report. */
    public boolean hasElectionUpdates() {
        return !changedElections.isEmpty() || !replacedSessions.isEmpty() || !changedPreparations.isEmpty();
    }

    public void clear() {
        if (!changedElections.isEmpty()) {
            // Clearing a hash set takes time proportional to the largest size that it ever had.
            changedElections = new LinkedHashSet<>();
        }
        shardsWithNewOwner.clear();
        changedShardSets.clear();
        replacedSessions.clear();
        changedPreparations.clear();
        addedHold = null;
    }
}
