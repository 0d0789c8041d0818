package io.viewstamp.testkit.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The current grants of one event loop, of which there may be tens of thousands. No step visits all of them. */
final class OwnershipTable {
    static final int REFRESH_STEPS_PER_SECOND = 10;

    /** Bounds the growth of the history, and the time for which a step delays the loop's operations. */
    private static final int MAX_REFRESHES_PER_STEP = 200;

    private final List<Ownership> grants = new ArrayList<>();
    private final Map<Ownership, Integer> indexes = new HashMap<>();
    private int refreshIndex;

    void addGrant(Ownership grant) {
        indexes.put(grant, grants.size());
        grants.add(grant);
    }

    /** Does nothing if {@code grant} is absent. */
    void removeGrant(Ownership grant) {
        Integer index = indexes.remove(grant);
        if (index != null) {
            Ownership last = grants.removeLast();
            if (index < grants.size()) {
                grants.set(index, last);
                indexes.put(last, index);
            }
        }
    }

    /** Returns a view, in no particular order. */
    List<Ownership> getGrants() {
        return Collections.unmodifiableList(grants);
    }

    /** Extends the next recorded intervals, so that each is extended every second unless there are very many. */
    void refreshNextIntervals() {
        int count = Math.min(MAX_REFRESHES_PER_STEP, Math.ceilDiv(grants.size(), REFRESH_STEPS_PER_SECOND));
        for (int i = 0; i < count; i++) {
            refreshIndex = (refreshIndex + 1) % grants.size();
            grants.get(refreshIndex).updateInterval();
        }
    }
}
