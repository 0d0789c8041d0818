package io.viewstamp.statemachine.planner;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Defers balancing towards new workers while the members' versions differ. A worker of the other version is then about to
 * leave, and its shards go straight to the new ones, with one move each.
 */
final class Rollout {
    static final long MAX_WAIT_MILLIS = 30_000;

    private final Map<String, Integer> memberCountsByVersion = new HashMap<>(2);

    /** The workers with {@link PlannedWorker#awaitsLeave}, each with the end of its wait, in ascending order. */
    private SequencedMap<PlannedWorker, Long> waitEndsMillis = new LinkedHashMap<>(0);

    boolean hasMixedVersions() {
        return memberCountsByVersion.size() > 1;
    }

    /** Adds {@code increment} to the members that have the version of {@code worker}, if that has a member. */
    void countMember(PlannedWorker worker, int increment) {
        if (worker.view.memberId() != 0) {
            memberCountsByVersion.merge(
                    worker.view.options().version(),
                    increment,
                    (count, added) -> count + added == 0 ? null : count + added);
        }
    }

    void startWait(PlannedWorker worker, long nowMillis) {
        waitEndsMillis.putLast(worker, nowMillis + MAX_WAIT_MILLIS);
        setWaiting(worker, true);
    }

    void endWait(PlannedWorker worker) {
        waitEndsMillis.remove(worker);
        setWaiting(worker, false);
    }

    /** Ends the waits that have elapsed, or all if the versions are equal. Returns the time at which the next one ends. */
    long endWaits(long nowMillis) {
        if (waitEndsMillis.isEmpty()) {
            return SetPlanner.NEVER;
        }
        while (!waitEndsMillis.isEmpty()) {
            Map.Entry<PlannedWorker, Long> first = waitEndsMillis.firstEntry();
            if (hasMixedVersions() && nowMillis < first.getValue()) {
                return first.getValue();
            }
            endWait(first.getKey());
        }
        // A hash map keeps the largest table that it ever had.
        waitEndsMillis = new LinkedHashMap<>(0);
        return SetPlanner.NEVER;
    }

    private static void setWaiting(PlannedWorker worker, boolean isWaiting) {
        WorkerOrder.invalidate(worker);
        worker.awaitsLeave = isWaiting;
    }
}
