package io.viewstamp.storage;

import io.viewstamp.storage.StoredGroup.Condition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * What a new run of the WAL begins with. A replay of {@code inheritedSegments}, {@code tailRecords} and {@code records},
 * in this order, yields the state that the start has returned. See journal/decisions/inherited-runs.md.
 *
 * @param formatVersion of the manifest
 * @param inheritedGroups the groups that {@code records} does not rewrite, in order of their segment index
 * @param tailRecords complete the inherited segments; {@code inheritedGroups} already includes their effect
 */
record RunStart(
        int formatVersion,
        InheritedSegments inheritedSegments,
        List<InheritedGroup> inheritedGroups,
        List<WalRecord> tailRecords,
        List<WalRecord> records) {

    /** A replay from segment {@code segmentIndex} on yields {@code state}. */
    record InheritedGroup(WalRecord.Rewrite state, long segmentIndex) {}

    /** Returns a start that writes every group again, and needs no earlier run. */
    static RunStart copyGroups(int formatVersion, List<WalRecord> nodeRecords, List<WalRecord.Rewrite> groups) {
        List<WalRecord> records = new ArrayList<>(nodeRecords);
        records.addAll(groups);
        return new RunStart(formatVersion, new InheritedSegments(), List.of(), List.of(), records);
    }

    /**
     * Returns a start that leaves the logs in {@code segments}.
     *
     * @param unsyncedRecords the replayed records that end after the last frame of {@code segments}
     * @param rewriteFileNames by group id, the segment in which the group's last rewrite begins
     */
    static RunStart inheritGroups(
            InheritedSegments segments,
            List<WalRecord> unsyncedRecords,
            Condition verdict,
            List<WalRecord> nodeRecords,
            List<WalRecord.Rewrite> groups,
            LongFunction<String> rewriteFileNames) {
        Map<String, Long> indexesByFileName = new HashMap<>();
        long nextIndex = -segments.getSegments().size();
        for (InheritedSegments.Segment segment : segments.getSegments()) {
            indexesByFileName.put(segment.getFileName(), nextIndex++);
        }

        // The verdict follows the unsynced records, because metadata in one of them would clear it.
        List<WalRecord> tailRecords = new ArrayList<>(unsyncedRecords);
        tailRecords.add(new WalRecord.Verdict(verdict));

        List<WalRecord> records = new ArrayList<>(nodeRecords);
        List<InheritedGroup> inheritedGroups = new ArrayList<>();
        for (WalRecord.Rewrite group : groups) {
            if (group.condition() == Condition.CORRUPT) {
                // Its earlier records still describe the log and the checkpoint that this start has discarded.
                records.add(group);
            } else {
                // A rewrite that begins in no inherited segment is among the tail records, from segment 0 on.
                long segmentIndex = indexesByFileName.getOrDefault(rewriteFileNames.apply(group.groupId()), 0L);
                inheritedGroups.add(new InheritedGroup(group, segmentIndex));
            }
        }
        inheritedGroups.sort(Comparator.comparingLong(InheritedGroup::segmentIndex));
        return new RunStart(Manifest.INHERITING_VERSION, segments, inheritedGroups, tailRecords, records);
    }
}
