package io.viewstamp.cli.backup;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.Admin;
import io.viewstamp.client.CompactedException;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.Watch;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link HistoryDirectory} of one namespace current. Each cycle reads the namespace's revision, appends the watch's events up
 * to it, and commits them with a {@link Mark}. Where the watch cannot continue, a full backup starts a new sequence of logs.
 */
final class NamespaceFollower {
    private static final Duration BUSY_INTERVAL = Duration.ofMillis(200);
    private static final Duration IDLE_INTERVAL = Duration.ofMillis(800);
    private static final Duration RETRY_DELAY = Duration.ofMillis(250);

    private final FollowerContext context;
    private final Namespace namespace;
    private final Admin admin;
    private final HistoryDirectory directory;
    private final BaseWriter bases;

    /** Null if the directory has no log that can be continued. */
    private @Nullable ChangeLogWriter log;

    private long absentMillis;
    private boolean needsNewSequence;
    private boolean isFailing;
    private NamespaceSettings settings = NamespaceSettings.getDefaultInstance();
    private List<?> settingsFingerprint = List.of();

    /** @param absentMillis when the namespace was last seen not to exist, or 0 */
    NamespaceFollower(FollowerContext context, String name, long absentMillis) {
        this.context = context;
        this.namespace = context.client().getNamespace(name);
        this.admin = context.client().getAdmin();
        this.directory = HistoryDirectory.forNamespace(context.directory(), name);
        this.bases = new BaseWriter(context, name, directory);
        this.absentMillis = absentMillis;
    }

    /** Follows the namespace for ever, or until it does not exist if {@code returnsIfAbsent}. Any failure that a retry cannot cure is thrown. */
    void followNamespace(boolean returnsIfAbsent) throws IOException, InterruptedException {
        BackupFiles.createPrivateDirectory(directory.path());
        directory.deletePartialFiles();
        int notFoundCount = 0;
        while (true) {
            openLastLog();
            long startMillis = context.clock().millis();
            try {
                NamespaceInfo info = namespace.getInfo();
                notFoundCount = 0;
                if (info.getLifecycle() == NamespaceInfo.Lifecycle.ACTIVE) {
                    followGroup(info.getGroupId());
                }
            } catch (NamespaceNotFoundException _) {
                // The first failure may be the replacement of the name's group. The next attempt looks the name up.
                if (++notFoundCount > 1) {
                    recordAbsence(startMillis);
                    if (returnsIfAbsent) {
                        directory.deleteIfEmpty();
                        return;
                    }
                }
            } catch (CompactedException _) {
                needsNewSequence = true;
            } catch (UnavailableException e) {
                if (!isFailing) {
                    isFailing = true;
                    report("is not being backed up: " + e.getMessage());
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** Drops uncommitted records. The log is verified once, so that no change is appended to a damaged one. */
    private void openLastLog() throws IOException {
        if (log != null) {
            log = log.rollBack();
            return;
        }
        Map.Entry<Long, Path> last = directory.listLogFiles().lastEntry();
        if (last != null && !needsNewSequence) {
            try {
                ChangeLog stored = ChangeLog.readLog(last.getValue());
                stored.visitRecords(new ChangeLog.Visitor() {});
                log = new ChangeLogWriter(stored);
            } catch (CommandException e) {
                needsNewSequence = true;
                report("needs a full backup: " + e.getMessage());
            }
        }
    }

    private void recordAbsence(long startMillis) throws IOException {
        if (log != null && log.getHeader().deletedMillis() == 0) {
            log.recordDeletion(context.clock().millis());
            report("has been deleted; its backup stays");
        }
        absentMillis = startMillis;
    }

    /** Returns if the name has another group. */
    private void followGroup(long groupId) throws IOException, InterruptedException {
        settingsFingerprint = List.of();
        if (log == null || needsNewSequence || log.getHeader().groupId() != groupId) {
            context.basePermits().acquire();
            try {
                startSequence();
            } finally {
                context.basePermits().release();
            }
        }
        long revision = getLog().getHeader().last().revision();
        try (EventQueue queue = new EventQueue(revision);
                Watch watch = namespace.watch(KeyRange.all(), revision + 1, queue)) {
            report("is followed from revision " + revision);
            isFailing = false;
            absentMillis = 0;
            while (commitChanges(queue, watch)) {
                rotateLogIfDue();
                queue.waitForBatch(BUSY_INTERVAL);
                queue.waitForEvent(IDLE_INTERVAL.minus(BUSY_INTERVAL));
            }
        }
    }

    private void startSequence() throws IOException {
        long startMillis = context.clock().millis();
        NamespaceInfo info = namespace.getInfo();
        Mark mark = new Mark(startMillis, context.clock().millis(), info.getRevision());
        long lastRevision = log == null ? 0 : log.getHeader().last().revision();
        if (info.getRevision() < lastRevision) {
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    "namespace " + namespace.getName() + " has revision " + info.getRevision() + ", and "
                            + directory.path() + " has the later revision " + lastRevision + "; use a new directory");
        }
        readChangedSettings(info);
        bases.writeBase(mark.revision());
        if (lastRevision > 0 && mark.revision() > lastRevision) {
            report("has a gap in its backup between the revisions " + lastRevision + " and " + mark.revision());
        }
        startLog(info.getGroupId(), mark, info.getLongestTtlMillis());
        needsNewSequence = false;
    }

    /** Each full backup has the first revision of a log, so that all earlier files can expire together. */
    private void rotateLogIfDue() throws IOException {
        LogHeader header = getLog().getHeader();
        if (bases.isBaseDue(header) && context.basePermits().tryAcquire()) {
            if (header.last().revision() > header.first().revision()) {
                startLog(header.groupId(), header.last(), header.longestTtlMillis());
            }
            bases.startBase(header.last().revision());
        }
        bases.deleteExpiredFilesIfDue();
    }

    private void startLog(long groupId, Mark first, long ttlMillis) throws IOException {
        ChangeLogWriter previous = log;
        log = ChangeLogWriter.createLog(
                directory.getLogPath(first.revision()), groupId, findAbsence(), first, settings, ttlMillis);
        absentMillis = 0;
        if (previous != null && previous.getHeader().first().revision() != first.revision()) {
            previous.recordSuccessor();
        }
    }

    /** The next log stores both ends of the interval, because the log with the deletion can expire or be lost. */
    private Absence findAbsence() throws IOException {
        if (absentMillis == 0) {
            return Absence.NONE;
        }
        if (log != null && log.getHeader().deletedMillis() != 0) {
            return new Absence(log.getHeader().deletedMillis(), absentMillis);
        }
        return new Absence(directory.listLogFiles().isEmpty() ? 0 : absentMillis, absentMillis);
    }

    /** Returns false if the name has another group. */
    private boolean commitChanges(EventQueue queue, Watch watch) throws IOException, InterruptedException {
        long startMillis = context.clock().millis();
        NamespaceInfo info = namespace.getInfo();
        Mark mark = new Mark(startMillis, context.clock().millis(), info.getRevision());
        if (info.getGroupId() != getLog().getHeader().groupId()) {
            return false;
        }
        boolean hasNewSettings = readChangedSettings(info);
        // Grants and sessions take revisions without an event, which only a progress report shows.
        for (Duration timeout = Duration.ZERO; !queue.isDrainedTo(mark.revision()); ) {
            Event event = queue.pollEvent(mark.revision(), timeout);
            if (event != null) {
                getLog().appendEvent(event);
            } else if (!queue.isDrainedTo(mark.revision())) {
                watch.requestProgress();
                timeout = BUSY_INTERVAL;
            }
        }
        getLog().commit(mark, hasNewSettings ? settings : null, info.getLongestTtlMillis());
        return true;
    }

    private boolean readChangedSettings(NamespaceInfo info) {
        List<?> fingerprint = List.of(
                info.getSettingsVersion(),
                info.getQuotaBytes(),
                info.getShardSetsList(),
                info.getShardTotals().getShardCount());
        if (fingerprint.equals(settingsFingerprint)) {
            return false;
        }
        settings = admin.getSettings(namespace.getName());
        settingsFingerprint = fingerprint;
        return true;
    }

    private ChangeLogWriter getLog() {
        return Objects.requireNonNull(log);
    }

    private void report(String message) {
        context.diagnostics().accept("namespace " + namespace.getName() + " " + message);
    }
}
