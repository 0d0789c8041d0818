package io.viewstamp.cli.backup;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.CompactedException;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.QuotaExceededException;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.client.Watch;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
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
    private final HistoryDirectory directory;
    private final BaseWriter bases;
    private final SettingsTracker settings;

    /** Null if the directory has no log that can be continued. */
    private @Nullable ChangeLogWriter log;

    private long absentMillis;
    private long lastGroupId;
    private boolean needsNewSequence;
    private boolean isFailing;

    /** @param absentMillis when the namespace was last seen not to exist, or 0 */
    NamespaceFollower(FollowerContext context, String name, long absentMillis) {
        this.context = context;
        this.namespace = context.client().getNamespace(name);
        this.directory = HistoryDirectory.forNamespace(context.directory(), name);
        this.bases = new BaseWriter(context, name, directory);
        this.settings = new SettingsTracker(context, name);
        this.absentMillis = absentMillis;
    }

    /** Follows the namespace for ever, or until it does not exist if {@code returnsIfAbsent}. Any failure that a retry cannot cure is thrown. */
    void followNamespace(boolean returnsIfAbsent) throws IOException, InterruptedException {
        BackupFiles.createPrivateDirectory(directory.path());
        int notFoundCount = 0;
        while (true) {
            bases.deleteExpiredFilesIfDue();
            openLastLog();
            long startMillis = context.clock().millis();
            boolean isAbsent = false;
            try {
                NamespaceInfo info = namespace.getInfo();
                notFoundCount = 0;
                isAbsent = info.getLifecycle() == NamespaceInfo.Lifecycle.SEALED;
                if (info.getLifecycle() == NamespaceInfo.Lifecycle.ACTIVE) {
                    followGroup(info.getGroupId());
                }
            } catch (NamespaceNotFoundException _) {
                // The first failure may be the replacement of the name's group. The next attempt looks the name up.
                isAbsent = ++notFoundCount > 1;
            } catch (CompactedException _) {
                needsNewSequence = true;
            } catch (ViewstampException e) {
                if (!isTemporary(e)) {
                    throw e;
                }
                if (!isFailing) {
                    isFailing = true;
                    report("is not being backed up: " + e.getMessage());
                }
                checkCredential();
            }
            if (isAbsent) {
                recordAbsence(startMillis);
                if (returnsIfAbsent) {
                    // From now on, the time of the last list says how long the name has been absent.
                    Files.deleteIfExists(directory.getAbsenceFile().path());
                    directory.deleteIfEmpty();
                    return;
                }
                directory.getAbsenceFile().writeMillis(startMillis);
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    /** A full node refuses watches and large reads until it has room, and an outdated one some requests until its upgrade. */
    private static boolean isTemporary(ViewstampException failure) {
        return failure instanceof UnavailableException
                || failure instanceof QuotaExceededException
                || failure.getCode() == FailureCode.UNSUPPORTED;
    }

    /** The calls of a namespace only time out once its nodes refuse the credential. An administrative call fails with that refusal. */
    private void checkCredential() {
        try {
            var _ = context.client().getAdmin().getClusterId();
        } catch (UnavailableException _) {
            // An outage says nothing about the credential.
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
        settings.invalidate();
        if (log != null && !needsNewSequence && log.getHeader().mayBelongTo(groupId)) {
            long revision = log.getHeader().last().revision();
            try (EventQueue queue = new EventQueue(revision);
                    Watch watch = namespace.watch(KeyRange.all(), revision + 1, queue)) {
                followLog(queue, watch);
            }
        } else {
            followNewSequence();
        }
    }

    /**
     * Logs the changes while the full backup is being written, because the namespace may not keep them for that long. Restores see
     * the new log only once that backup is complete.
     */
    private void followNewSequence() throws IOException, InterruptedException {
        context.basePermits().acquire();
        ChangeLogWriter pending;
        try {
            pending = createPendingLog();
        } catch (IOException | RuntimeException e) {
            context.basePermits().release();
            throw e;
        }
        long revision = pending.getHeader().first().revision();
        Future<?> base = bases.startBase(revision);
        try (EventQueue queue = new EventQueue(revision);
                Watch watch = namespace.watch(KeyRange.all(), revision + 1, queue)) {
            while (!BaseWriter.isComplete(base)) {
                queue.waitForBatch(BUSY_INTERVAL);
                if (!commitChanges(pending, queue, watch)) {
                    return;
                }
                bases.deleteExpiredFilesIfDue();
            }
            publishPendingLog(pending);
            followLog(queue, watch);
        } finally {
            base.cancel(true);
            Files.deleteIfExists(directory.getPendingLogPath());
        }
    }

    private void followLog(EventQueue queue, Watch watch) throws IOException, InterruptedException {
        report("is followed from revision " + getLog().getHeader().last().revision());
        absentMillis = 0;
        Files.deleteIfExists(directory.getAbsenceFile().path());
        while (commitChanges(getLog(), queue, watch)) {
            isFailing = false;
            rotateLogIfDue();
            queue.waitForBatch(BUSY_INTERVAL);
            queue.waitForEvent(IDLE_INTERVAL.minus(BUSY_INTERVAL));
        }
    }

    private ChangeLogWriter createPendingLog() throws IOException {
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
        settings.refreshSettings(info);
        return ChangeLogWriter.createLog(
                directory.getPendingLogPath(),
                info.getGroupId(),
                findAbsence(),
                mark,
                settings.getSettings(),
                info.getLongestTtlMillis());
    }

    private void publishPendingLog(ChangeLogWriter pending) throws IOException {
        long revision = pending.getHeader().first().revision();
        if (log != null && revision > log.getHeader().last().revision()) {
            GroupLosses.recordPossibleLoss(directory, log.getHeader(), pending.getHeader());
            report("has a gap in its backup between the revisions "
                    + log.getHeader().last().revision() + " and " + revision);
        }
        replaceLog(pending.moveTo(directory.getLogPath(revision)));
        needsNewSequence = false;
    }

    /** Each full backup has the first revision of a log, so that all earlier files can expire together. */
    private void rotateLogIfDue() throws IOException {
        bases.deleteExpiredFilesIfDue();
        LogHeader header = getLog().getHeader();
        if (bases.isBaseDue(header) && context.basePermits().tryAcquire()) {
            if (header.last().revision() > header.first().revision()) {
                replaceLog(ChangeLogWriter.createLog(
                        directory.getLogPath(header.last().revision()),
                        header.groupId() == 0 ? lastGroupId : header.groupId(),
                        Absence.NONE,
                        header.last(),
                        settings.getSettings(),
                        header.longestTtlMillis()));
            }
            bases.startPeriodicBase(header.last().revision());
        }
    }

    private void replaceLog(ChangeLogWriter next) throws IOException {
        ChangeLogWriter previous = log;
        log = next;
        if (previous != null
                && previous.getHeader().first().revision()
                        != next.getHeader().first().revision()) {
            previous.recordSuccessor();
        }
    }

    /** The next log stores both ends of the interval, because the log with the deletion can be removed or lost. */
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
    private boolean commitChanges(ChangeLogWriter target, EventQueue queue, Watch watch)
            throws IOException, InterruptedException {
        long startMillis = context.clock().millis();
        NamespaceInfo info = namespace.getInfo();
        Mark mark = new Mark(startMillis, context.clock().millis(), info.getRevision());
        if (!target.getHeader().mayBelongTo(info.getGroupId())) {
            return false;
        }
        boolean hasNewSettings = settings.refreshSettings(info);
        // Grants and sessions take revisions without an event, which only a progress report shows.
        for (Duration timeout = Duration.ZERO; !queue.isDrainedTo(mark.revision()); ) {
            Event event = queue.pollEvent(mark.revision(), timeout);
            if (event != null) {
                target.appendEvent(event);
            } else if (!queue.isDrainedTo(mark.revision())) {
                watch.requestProgress();
                timeout = BUSY_INTERVAL;
            }
        }
        target.commit(mark, hasNewSettings ? settings.getSettings() : null, info.getLongestTtlMillis());
        lastGroupId = info.getGroupId();
        return true;
    }

    private ChangeLogWriter getLog() {
        return Objects.requireNonNull(log);
    }

    private void report(String message) {
        context.diagnostics().accept("namespace " + namespace.getName() + " " + message);
    }
}
