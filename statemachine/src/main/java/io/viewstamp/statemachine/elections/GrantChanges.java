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
    /** Elections whose leader, value or release request changed. */
    public Set<Election> changedElections = new LinkedHashSet<>();

    /** Shards whose owner or value changed; may repeat one. */
    public final List<Election> shardsWithNewOwner = new ArrayList<>();

    /** The names of the sets whose owners, count or existence may have changed. */
    public final Set<String> changedShardSets = new TreeSet<>();

    /** A successor has taken over an instance id of this session. */
    public @Nullable Session replacedSession;

    public @Nullable Hold addedHold;

    public void clear() {
        if (!changedElections.isEmpty()) {
            // Clearing a hash set takes time proportional to the largest size that it ever had.
            changedElections = new LinkedHashSet<>();
        }
        shardsWithNewOwner.clear();
        changedShardSets.clear();
        replacedSession = null;
        addedHold = null;
    }
}
