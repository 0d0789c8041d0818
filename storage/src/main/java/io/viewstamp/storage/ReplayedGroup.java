package io.viewstamp.storage;

import io.viewstamp.storage.StoredGroup.Condition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one group during replay. It starts as corrupt: appends mean nothing without a rewrite before them. */
final class ReplayedGroup {
    private final long groupId;
    private Condition condition = Condition.CORRUPT;
    private boolean logValid;
    private byte @Nullable [] metadata;
    private long checkpointOpNumber;
    private String checkpointFileName = "";
    private List<byte[]> entries = new ArrayList<>();
    private long commitNumber;
    private String rewriteFileName = "";

    ReplayedGroup(long groupId) {
        this.groupId = groupId;
    }

    /** @param segmentFileName the segment in which {@code rewrite} begins */
    void applyRewrite(WalRecord.Rewrite rewrite, String segmentFileName) {
        rewriteFileName = segmentFileName;
        condition = rewrite.condition();
        logValid = true;
        metadata = rewrite.metadata();
        checkpointOpNumber = rewrite.checkpointOpNumber();
        checkpointFileName = rewrite.checkpointFileName();
        entries = new ArrayList<>(rewrite.entries());
        commitNumber = rewrite.commitNumber();
    }

    void applyAppend(WalRecord.Append append) {
        if (append.metadata() != null) {
            metadata = append.metadata();
            condition = logValid ? Condition.CURRENT : Condition.CORRUPT;
        }
        long keptCount = append.firstOpNumber() - checkpointOpNumber - 1;
        if (!logValid || keptCount < 0 || keptCount > entries.size()) {
            discardState();
            return;
        }
        entries.subList((int) keptCount, entries.size()).clear();
        entries.addAll(append.entries());
        commitNumber = append.commitNumber();
    }

    String getRewriteFileName() {
        return rewriteFileName;
    }

    boolean isCurrent() {
        return condition == Condition.CURRENT;
    }

    /** Adds the verdict on the whole directory to the one that an earlier start recorded. */
    void applyVerdict(Condition verdict) {
        condition = Collections.max(List.of(condition, verdict));
        long opNumber = checkpointOpNumber + entries.size();
        if (condition == Condition.CORRUPT || checkpointOpNumber < 0 || opNumber < 0) {
            discardState();
        }
    }

    void discardState() {
        condition = Condition.CORRUPT;
        logValid = false;
        checkpointOpNumber = 0;
        checkpointFileName = "";
        entries = new ArrayList<>();
        commitNumber = 0;
    }

    @Nullable
    CheckpointFile createCheckpointFile() {
        return checkpointOpNumber == 0 ? null : new CheckpointFile(checkpointFileName, groupId, checkpointOpNumber);
    }

    /** Returns null if not even metadata survived. */
    WalRecord.@Nullable Rewrite createRewrite() {
        return metadata == null
                ? null
                : new WalRecord.Rewrite(
                        groupId, condition, metadata, checkpointOpNumber, checkpointFileName, entries, commitNumber);
    }
}
