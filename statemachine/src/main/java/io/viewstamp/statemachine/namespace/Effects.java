package io.viewstamp.statemachine.namespace;

import io.viewstamp.statemachine.elections.GrantChanges;
import io.viewstamp.statemachine.format.HoldLimit;
import io.viewstamp.statemachine.sessions.Session;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the last log entry changed, for the timers and streams of the primary. */
public final class Effects {
    /** The number of changes at the end of the {@code History} that the entry made. */
    public int keyChangeCount;

    public final GrantChanges grants = new GrantChanges();

    public final List<Session> endedSessions = new ArrayList<>();

    public final List<Session> openedSessions = new ArrayList<>();

    public @Nullable HoldLimit holdLimit;

    /** Set if the write has not executed, and its client must repeat it after the allocation has grown. */
    public AllocationLimit.@Nullable Shortfall shortfall;

    public void clear() {
        shortfall = null;
        holdLimit = null;
        keyChangeCount = 0;
        grants.clear();
        endedSessions.clear();
        openedSessions.clear();
    }
}
