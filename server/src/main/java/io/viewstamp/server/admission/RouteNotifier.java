package io.viewstamp.server.admission;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Tells the idle clients of one loop's groups about new views. Each notice costs a system call while the loop is at its
 * busiest, so they leave at a limited rate. A client with a request gets its notice with the response.
 */
public final class RouteNotifier {
    private static final int MAX_NOTICES_PER_TICK = 64;

    private final SequencedSet<GroupCaller> callers = new LinkedHashSet<>();

    public void addCallers(Collection<GroupCaller> outdatedCallers) {
        callers.addAll(outdatedCallers);
    }

    public void sendNextNotices() {
        int noticeCount = 0;
        while (noticeCount < MAX_NOTICES_PER_TICK && !callers.isEmpty()) {
            GroupCaller caller = callers.removeFirst();
            noticeCount += !caller.staysAfterViewChange() && caller.sendRouteIfChanged() ? 1 : 0;
        }
    }
}
