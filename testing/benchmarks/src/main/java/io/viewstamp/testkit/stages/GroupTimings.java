package io.viewstamp.testkit.stages;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** The delays of one group's members from a start time on. */
final class GroupTimings {
    private final List<ProcessTimings> members;
    private final NavigableMap<Long, ProcessTimings> primariesByStart = new TreeMap<>();
    private final long detectionEndNanos;
    private final long viewChangeEndNanos;

    /**
     * {@code primaryFailed} tells whether the first of {@code members} failed at {@code startNanos}. Its delays are then ignored,
     * because a paused node logs the whole pause as a late loop when it resumes.
     */
    GroupTimings(long groupId, List<ProcessTimings> members, long startNanos, boolean primaryFailed) {
        this.members = primaryFailed ? members.subList(1, members.size()) : members;
        NavigableSet<Long> viewChangeTimes = new TreeSet<>();
        for (ProcessTimings member : members) {
            member.servingTimes
                    .getOrDefault(groupId, new TreeSet<>())
                    .forEach(time -> primariesByStart.put(time, member));
            viewChangeTimes.addAll(member.viewChangeTimes.getOrDefault(groupId, new TreeSet<>()));
        }
        viewChangeEndNanos = primaryFailed
                ? Objects.requireNonNullElse(primariesByStart.ceilingKey(startNanos), Long.MAX_VALUE)
                : startNanos;
        detectionEndNanos = Math.min(
                viewChangeEndNanos, Objects.requireNonNullElse(viewChangeTimes.ceiling(startNanos), Long.MAX_VALUE));
    }

    Stage findStage(long timeNanos, boolean write) {
        if (timeNanos < viewChangeEndNanos) {
            return timeNanos < detectionEndNanos ? Stage.DETECTION : Stage.VIEW_CHANGE;
        }
        Map.Entry<Long, ProcessTimings> primary = primariesByStart.floorEntry(timeNanos);
        if (primary != null && primary.getValue().pauses.contains(timeNanos)) {
            return Stage.PRIMARY_PAUSE;
        }
        if (primary != null && primary.getValue().loopStalls.contains(timeNanos)) {
            return Stage.PRIMARY_LOOP;
        }
        if (members.stream().anyMatch(member -> member.pauses.contains(timeNanos))) {
            return Stage.BACKUP_PAUSE;
        }
        if (write && members.stream().anyMatch(member -> member.slowSyncs.contains(timeNanos))) {
            return Stage.SYNC;
        }
        return members.stream().anyMatch(member -> member.loopStalls.contains(timeNanos))
                ? Stage.BACKUP_LOOP
                : Stage.OTHER;
    }
}
