package io.viewstamp.storage;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Tracks the oldest segment that each group and the node records need. WAL executor only. */
final class LiveRecords {
    /** An unanswered rewrite request is repeated after this many segments. */
    private static final int REQUEST_INTERVAL_SEGMENTS = 8;

    /** In order of {@link Pin#segmentIndex}. */
    private final Map<Long, Pin> groupPins = new LinkedHashMap<>();

    private final Map<String, WalRecord> nodeRecords = new TreeMap<>();
    private long nodeRecordsSegmentIndex;
    private long groupSizeBytes;

    /** A group's records since its last rewrite. */
    private static final class Pin {
        final long segmentIndex;
        long sizeBytes;
        long nextRequestSegmentIndex;

        Pin(long segmentIndex) {
            this.segmentIndex = segmentIndex;
        }
    }

    /** Accounts for a record that begins in segment {@code segmentIndex}. */
    void addRecord(WalRecord record, long sizeBytes, long segmentIndex) {
        switch (record) {
            case WalRecord.Append append -> addBytes(append.groupId(), sizeBytes);
            case WalRecord.Rewrite rewrite -> {
                removePin(rewrite.groupId());
                groupPins.put(rewrite.groupId(), new Pin(segmentIndex));
                addBytes(rewrite.groupId(), sizeBytes);
            }
            case WalRecord.Deletion deletion -> removePin(deletion.groupId());
            case WalRecord.Verdict _ -> {}
            case WalRecord.NodeRecord node -> nodeRecords.put(node.key(), node);
        }
    }

    private void addBytes(long groupId, long sizeBytes) {
        Pin pin = groupPins.get(groupId);
        if (pin == null) {
            throw new IllegalStateException("groupId=" + groupId + " appended before its first rewrite");
        }
        pin.sizeBytes += sizeBytes;
        groupSizeBytes += sizeBytes;
    }

    private void removePin(long groupId) {
        Pin pin = groupPins.remove(groupId);
        if (pin != null) {
            groupSizeBytes -= pin.sizeBytes;
        }
    }

    /** Returns an upper bound on the bytes that a rewrite of every group would write. */
    long getGroupSizeBytes() {
        return groupSizeBytes;
    }

    long getOldestSegmentIndex() {
        return groupPins.isEmpty()
                ? nodeRecordsSegmentIndex
                : Math.min(
                        nodeRecordsSegmentIndex, groupPins.values().iterator().next().segmentIndex);
    }

    /** Asks the groups that need a segment before {@code limitIndex} to rewrite. */
    void requestRewrites(long limitIndex, long currentIndex, LongConsumer requestRewrite) {
        for (Map.Entry<Long, Pin> entry : groupPins.entrySet()) {
            Pin pin = entry.getValue();
            if (pin.segmentIndex >= limitIndex) {
                return;
            }
            if (currentIndex >= pin.nextRequestSegmentIndex) {
                pin.nextRequestSegmentIndex = currentIndex + REQUEST_INTERVAL_SEGMENTS;
                requestRewrite.accept(entry.getKey());
            }
        }
    }

    /** If the node records need a segment before {@code limitIndex}, returns them; the caller writes them again. */
    List<WalRecord> relocateNodeRecords(long limitIndex, long currentIndex) {
        if (nodeRecordsSegmentIndex >= limitIndex) {
            return List.of();
        }
        nodeRecordsSegmentIndex = currentIndex;
        return new ArrayList<>(nodeRecords.values());
    }
}
