package io.viewstamp.cli.backup;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.NamespaceSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds a state in a {@link HistoryDirectory}, and writes it as an ordinary backup. Reads only the files that this state needs. */
public final class HistoryReader {
    /**
     * A state of the namespace.
     *
     * @param logRevision the first revision of the log that has it
     * @param time the latest mark at or before it
     * @param isDeleted for the latest state: the namespace has been deleted since
     */
    public record RestorePoint(
            long revision, long logRevision, NamespaceSettings settings, Instant time, boolean isDeleted) {}

    private final HistoryDirectory directory;
    private final NavigableMap<Long, Path> logFiles;

    public HistoryReader(HistoryDirectory directory) throws IOException {
        this.directory = directory;
        this.logFiles = directory.listLogFiles();
        if (logFiles.isEmpty()) {
            throw createRefusal("has no change log; its first full backup may be incomplete");
        }
    }

    public RestorePoint findLatestState() throws IOException {
        ChangeLog log = ChangeLog.readLog(logFiles.lastEntry().getValue());
        if (log.header().hasSuccessor()) {
            throw createRefusal("lacks the log after " + log.file().getFileName() + ", which ends at revision "
                    + log.getEndRevision());
        }
        return findRevision(log.getEndRevision());
    }

    public RestorePoint findRevision(long revision) throws IOException {
        Map.Entry<Long, Path> file = logFiles.floorEntry(revision);
        if (file == null) {
            throw createRefusal("begins at revision " + logFiles.firstKey() + ", after revision " + revision);
        }
        ChangeLog log = ChangeLog.readLog(file.getValue());
        if (revision > log.getEndRevision()) {
            throw createGapRefusal(log, "revision " + revision);
        }
        MarkSearch search = new MarkSearch(log, mark -> mark.revision() <= revision);
        return new RestorePoint(
                revision,
                file.getKey(),
                search.settings,
                Instant.ofEpochMilli(search.found.endMillis()),
                log.header().deletedMillis() != 0);
    }

    /** Returns the last state that the follower saw by {@code time}, or nothing if the namespace did not exist then. */
    public Optional<RestorePoint> findTime(Instant time) throws IOException {
        long timeMillis = time.toEpochMilli();
        ChangeLog next = null;
        CommandException damage = null;
        for (Path file : logFiles.descendingMap().values()) {
            ChangeLog log;
            try {
                log = ChangeLog.readLog(file);
            } catch (CommandException e) {
                damage = e;
                continue;
            }
            if (log.header().first().endMillis() <= timeMillis) {
                if (damage != null && !log.header().last().covers(timeMillis)) {
                    throw damage;
                }
                return findTime(log, next, time);
            }
            next = log;
            damage = null;
        }
        if (damage != null || next == null) {
            throw Objects.requireNonNull(damage);
        }
        if (isAbsentBefore(next, timeMillis)) {
            return Optional.empty();
        }
        throw createRefusal(
                "begins at " + Instant.ofEpochMilli(next.header().first().endMillis()) + ", after " + time);
    }

    private Optional<RestorePoint> findTime(ChangeLog log, @Nullable ChangeLog next, Instant time) throws IOException {
        long timeMillis = time.toEpochMilli();
        long deletedMillis = log.header().deletedMillis();
        if (deletedMillis != 0 && timeMillis >= deletedMillis && (next == null || isAbsentBefore(next, timeMillis))) {
            return Optional.empty();
        }
        MarkSearch search = new MarkSearch(log, mark -> mark.endMillis() <= timeMillis);
        Mark found = search.found;
        if (!found.covers(timeMillis) && !search.isUnchangedUntilNext) {
            if (search.next == null) {
                throw createGapRefusal(log, time.toString());
            }
            throw createRefusal("does not show the revision at " + time + ": it was " + describeMark(found) + " and "
                    + describeMark(search.next) + "; use --at-revision");
        }
        return Optional.of(new RestorePoint(
                found.revision(),
                log.getStartRevision(),
                search.settings,
                Instant.ofEpochMilli(found.endMillis()),
                false));
    }

    private static boolean isAbsentBefore(ChangeLog log, long timeMillis) {
        return log.header().absence().covers(timeMillis);
    }

    /** Writes the backup {@code file} with the state of {@code point}. The changes since the last full backup are kept in memory. */
    public void writeBackup(RestorePoint point, Path file) throws IOException {
        Map.Entry<Long, Path> base = directory.listBases().floorEntry(point.logRevision());
        if (base == null) {
            throw createRefusal("lacks the full backup "
                    + directory.getBasePath(logFiles.firstKey()).getFileName());
        }
        NavigableMap<ByteString, Event> changes = new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        long completeRevision = base.getKey();
        LogHeader header = null;
        for (Path logFile :
                logFiles.subMap(base.getKey(), true, point.logRevision(), true).values()) {
            ChangeLog log = ChangeLog.readLog(logFile);
            if (log.getStartRevision() != completeRevision
                    || (header != null && !header.mayBelongTo(log.header().groupId()))) {
                throw createRefusal("has a gap between revision " + completeRevision + " and " + logFile.getFileName()
                        + ", and no full backup "
                        + directory.getBasePath(log.getStartRevision()).getFileName());
            }
            log.visitRecords(new ChangeLog.Visitor() {
                @Override
                public void visitEvent(Event event) {
                    if (event.getKeyValue().getModRevision() <= point.revision()) {
                        changes.put(event.getKeyValue().getKey(), event);
                    }
                }
            });
            header = log.header();
            completeRevision = log.getEndRevision();
        }
        BackupMerger.mergeChanges(base.getValue(), base.getKey(), changes, point, Objects.requireNonNull(header), file);
    }

    private CommandException createGapRefusal(ChangeLog log, String target) {
        Map.Entry<Long, Path> next = logFiles.higherEntry(log.getStartRevision());
        return createRefusal(
                "does not have the state at " + target + ": " + log.file().getFileName() + " ends with "
                        + describeMark(log.header().last())
                        + (next == null
                                ? ""
                                : ", and a gap follows until " + next.getValue().getFileName()));
    }

    private static String describeMark(Mark mark) {
        return "revision " + mark.revision() + " at " + Instant.ofEpochMilli(mark.endMillis());
    }

    private CommandException createRefusal(String problem) {
        return CommandException.ofUsage("backup " + directory.path() + " " + problem);
    }

    /** The last mark of a log before the first that fails a condition, which the log's first mark must meet. */
    private static final class MarkSearch implements ChangeLog.Visitor {
        private final Predicate<Mark> condition;
        private Mark found;
        private NamespaceSettings settings = NamespaceSettings.getDefaultInstance();
        private @Nullable Mark next;
        private boolean isUnchangedUntilNext;

        MarkSearch(ChangeLog log, Predicate<Mark> condition) throws IOException {
            this.condition = condition;
            found = log.header().first();
            log.visitRecords(this);
        }

        @Override
        public void visitMark(Mark mark, NamespaceSettings markSettings) {
            if (next == null && condition.test(mark)) {
                found = mark;
                settings = markSettings;
            } else if (next == null) {
                next = mark;
                isUnchangedUntilNext = mark.revision() == found.revision() && markSettings.equals(settings);
            }
        }
    }
}
