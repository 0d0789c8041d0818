package io.viewstamp.statemachine.namespace;

import io.viewstamp.statemachine.elections.Election;
import io.viewstamp.statemachine.elections.Hold;
import io.viewstamp.statemachine.sessions.Session;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the last log entry changed, for the timers and streams of the primary. */
public final class Effects {
    /** The number of changes at the end of the {@code History} that the entry made. */
    public int keyChangeCount;

    /** Elections whose leader, value or release request changed. */
    public Set<Election> changedElections = new LinkedHashSet<>();

    /** Shards whose owner or value changed; may repeat one. */
    public final List<Election> shardsWithNewOwner = new ArrayList<>();

    /** The names of the sets whose owners, count or existence may have changed. */
    public final Set<String> changedShardSets = new TreeSet<>();

    /** A successor has taken over an instance id of this session. */
    public @Nullable Session replacedSession;

    public final List<Session> endedSessions = new ArrayList<>();

    public @Nullable Session openedSession;

    public @Nullable Hold addedHold;

    public void clear() {
        keyChangeCount = 0;
        if (!changedElections.isEmpty()) {
            // Clearing a hash set takes time proportional to the largest size that it ever had.
            changedElections = new LinkedHashSet<>();
        }
        shardsWithNewOwner.clear();
        changedShardSets.clear();
        replacedSession = null;
        endedSessions.clear();
        openedSession = null;
        addedHold = null;
    }
}
