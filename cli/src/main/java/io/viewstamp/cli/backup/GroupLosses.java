package io.viewstamp.cli.backup;

import io.viewstamp.cli.backup.HistoryReader.RestorePoint;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.client.internal.admin.BackupFile;
import io.viewstamp.protocol.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Detects that the latest state of a history is only the empty successor of a namespace that has lost its data. */
public final class GroupLosses {
    /** The successor of a lost group starts at least this far above the last known revision, and that of a deleted one 2 above it. */
    private static final long MIN_SKIPPED_REVISION_COUNT = 1_000_000;

    /**
     * More revisions than a group uses before its first full backup: those of 11 days at 100,000 a second. A key that is this much older
     * was imported or restored, because a successor starts at the wall clock in microseconds, and etcd at 1.
     */
    private static final long MAX_UNSEEN_REVISION_COUNT = 100_000_000_000L;

    private GroupLosses() {}

    /** Must precede the publication of the log with {@code next}, which follows that with {@code previous} after a gap. */
    static void recordPossibleLoss(HistoryDirectory directory, LogHeader previous, LogHeader next) throws IOException {
        if ((next.groupId() == 0 || next.groupId() != previous.groupId())
                && next.first().revision() - previous.last().revision() >= MIN_SKIPPED_REVISION_COUNT) {
            BackupFiles.createMarkerFile(directory.getSuccessorPath(next.first().revision()));
        }
    }

    /** Fails if the group of {@code latest} began with no key of its predecessor or of another source, and its first log has not expired. */
    public static void checkLatestState(HistoryDirectory directory, RestorePoint latest) throws IOException {
        NavigableMap<Long, Path> logFiles = directory.listLogFiles();
        Long startRevision = directory.listSuccessorFiles().floorKey(latest.logRevision());
        Path firstFile = startRevision == null ? null : logFiles.get(startRevision);
        Map.Entry<Long, Path> previousFile = startRevision == null ? null : logFiles.lowerEntry(startRevision);
        if (firstFile == null || previousFile == null) {
            return;
        }
        LogHeader first = LogHeader.readHeader(firstFile);
        ChangeLog previous = ChangeLog.readLog(previousFile.getValue());
        long lostRevision = previous.getEndRevision();
        long lastCopiedRevision = Math.max(lostRevision, first.first().revision() - MAX_UNSEEN_REVISION_COUNT);
        if (first.mayBelongTo(LogHeader.readHeader(directory.getLogPath(latest.logRevision()))
                        .groupId())
                && !hasKeyCreatedBy(directory.getBasePath(first.first().revision()), lastCopiedRevision)
                && mayHaveKeys(directory, previous)) {
            throw CommandException.ofUsage("backup " + directory.path()
                    + " ends with a namespace that has replaced a lost one, and has none of its keys; restore the lost one with"
                    + " --at-revision " + lostRevision + ", or its successor with --at-revision " + latest.revision());
        }
    }

    private static boolean mayHaveKeys(HistoryDirectory directory, ChangeLog log) throws IOException {
        AtomicBoolean hasPut = new AtomicBoolean();
        log.visitRecords(new ChangeLog.Visitor() {
            @Override
            public void visitEvent(Event event) {
                hasPut.compareAndSet(false, !event.getDeleted());
            }
        });
        Path base = directory.listBases().get(log.getStartRevision());
        return hasPut.get() || base == null || hasKeyCreatedBy(base, Long.MAX_VALUE);
    }

    private static boolean hasKeyCreatedBy(Path base, long revision) throws IOException {
        AtomicBoolean isFound = new AtomicBoolean();
        BackupFile.readBlocks(
                base,
                (block, _) -> isFound.compareAndSet(
                        false, block.getKeyValuesList().stream().anyMatch(key -> key.getCreateRevision() <= revision)));
        return isFound.get();
    }
}
