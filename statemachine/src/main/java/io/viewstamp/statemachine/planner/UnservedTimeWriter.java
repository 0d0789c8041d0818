package io.viewstamp.statemachine.planner;

import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.UnservedShards;
import io.viewstamp.statemachine.format.UnservedTimeUpdate;
import io.viewstamp.statemachine.log.LogWriter;
import io.viewstamp.statemachine.log.LoggedClock;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * Logs the start of each lasting interruption, so that later primaries continue its time. While shards are unserved, it also
 * sets the {@link LoggedClock} at growing intervals, for the replicas that have loaded their state since.
 */
final class UnservedTimeWriter {
    /** An ordinary handoff ends sooner, and needs no entry. */
    private static final long LOG_DELAY_MILLIS = 1000;

    private static final long MIN_REFRESH_INTERVAL_MILLIS = 5000;

    /** The clock of a replica that has just loaded its state lacks at most this fraction of an interruption. */
    private static final int REFRESH_INTERVAL_DIVISOR = 8;

    private static final int MAX_SHARDS_PER_ENTRY = 4096;

    private final LogWriter log;
    private final SequencedSet<SetFollower> unservedSets = new LinkedHashSet<>();

    /** The logged clock minus the clock of the callers. */
    private long clockOffsetMillis;

    private long lastInterruptionMillis;
    private long nextWriteMillis = SetPlanner.NEVER;

    UnservedTimeWriter(LogWriter log) {
        this.log = log;
    }

    void startClock(long loggedClockMillis, long nowMillis) {
        clockOffsetMillis = loggedClockMillis - nowMillis;
        lastInterruptionMillis = nowMillis;
    }

    long toLocalMillis(long loggedClockMillis) {
        return loggedClockMillis - clockOffsetMillis;
    }

    /** Call this after the unserved shards of {@code follower} may have changed. */
    void updateSet(SetFollower follower, long nowMillis) {
        if (!follower.unservedTimes.hasUnservedShards()) {
            removeSet(follower);
        } else if (unservedSets.add(follower) || follower.unservedTimes.hasUnloggedShards()) {
            nextWriteMillis = Math.min(nextWriteMillis, nowMillis + LOG_DELAY_MILLIS);
        }
    }

    void removeSet(SetFollower follower) {
        if (unservedSets.remove(follower) && unservedSets.isEmpty()) {
            nextWriteMillis = SetPlanner.NEVER;
        }
    }

    long getNextWriteMillis() {
        return nextWriteMillis;
    }

    void writeIfDue(long nowMillis) {
        if (nowMillis < nextWriteMillis) {
            return;
        }
        UnservedTimeUpdate.Builder update =
                UnservedTimeUpdate.newBuilder().setClockMillis(nowMillis + clockOffsetMillis);
        List<UnservedTimes> includedTimes = new ArrayList<>();
        int remainingCount = MAX_SHARDS_PER_ENTRY;
        for (SetFollower follower : unservedSets) {
            if (remainingCount > 0 && follower.unservedTimes.hasUnloggedShards()) {
                UnservedShards.Builder shards = update.addShardSetsBuilder().setShardSet(follower.shardSet.name);
                follower.unservedTimes.addUnloggedShards(shards, remainingCount, nowMillis);
                remainingCount -= shards.getShardsCount();
                includedTimes.add(follower.unservedTimes);
            }
        }
        if (!log.submit(LogEntry.newBuilder().setUnservedTimes(update))) {
            nextWriteMillis = nowMillis + LOG_DELAY_MILLIS;
            return;
        }
        for (int position = 0; position < includedTimes.size(); position++) {
            includedTimes.get(position).markLogged(update.getShardSets(position));
            lastInterruptionMillis = nowMillis;
        }
        long intervalMillis =
                Math.max(MIN_REFRESH_INTERVAL_MILLIS, (nowMillis - lastInterruptionMillis) / REFRESH_INTERVAL_DIVISOR);
        nextWriteMillis = remainingCount == 0 ? nowMillis : nowMillis + intervalMillis;
    }
}
