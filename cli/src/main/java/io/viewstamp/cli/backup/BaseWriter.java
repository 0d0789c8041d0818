package io.viewstamp.cli.backup;

import io.viewstamp.client.ViewstampException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Writes the full backups of a {@link HistoryDirectory}, and deletes the files that they make unnecessary. */
final class BaseWriter {
    private static final long MIN_LOG_BYTES = 16 << 20;
    private static final long RETRY_DELAY_MILLIS = 10_000;

    private final FollowerContext context;
    private final String namespace;
    private final HistoryDirectory directory;
    private long nextExpiryMillis;
    private long retryMillis;
    private @Nullable Future<?> periodicBase;

    BaseWriter(FollowerContext context, String namespace, HistoryDirectory directory) {
        this.context = context;
        this.namespace = namespace;
        this.directory = directory;
    }

    /**
     * Writes a full backup while the follower continues, and then releases the caller's permit. The caller holds it from before it has
     * read {@code revision}, which could otherwise be compacted.
     */
    Future<?> startBase(long revision) {
        FutureTask<?> task = new FutureTask<>(() -> BackupFiles.replaceFile(
                directory.getBasePath(revision),
                output -> context.client().getAdmin().backupNamespace(namespace, revision, output, _ -> {})));
        Thread.startVirtualThread(() -> {
            task.run();
            context.basePermits().release();
        });
        return task;
    }

    /** As {@link #startBase}; {@link #isBaseDue} handles the result. */
    void startPeriodicBase(long revision) {
        periodicBase = startBase(revision);
    }

    /** Returns true if {@code base} is complete, and throws its failure if it has one. */
    static boolean isComplete(Future<?> base) throws IOException {
        Future.State state = base.state();
        if (state != Future.State.FAILED) {
            return state == Future.State.SUCCESS;
        }
        switch (base.exceptionNow()) {
            case IOException e -> throw e;
            case RuntimeException e -> throw e;
            case Throwable e -> throw new IllegalStateException(e);
        }
    }

    /**
     * Returns true if the log with {@code header} lacks its full backup, is larger than that, or has changes and half the retention's age.
     *
     * @throws IOException if the last {@link #startPeriodicBase} could not write its file
     */
    boolean isBaseDue(LogHeader header) throws IOException {
        try {
            if (periodicBase != null && !isComplete(periodicBase)) {
                return false;
            }
        } catch (ViewstampException e) {
            retryMillis = context.clock().millis() + RETRY_DELAY_MILLIS;
            context.diagnostics().accept("namespace " + namespace + " needs another full backup: " + e.getMessage());
        }
        periodicBase = null;
        if (context.clock().millis() < retryMillis) {
            return false;
        }
        Path base = directory.getBasePath(header.first().revision());
        if (!Files.exists(base)) {
            return true;
        }
        long ageMillis = header.last().endMillis() - header.first().endMillis();
        return header.last().revision() > header.first().revision()
                && (header.committedBytes() > Math.max(MIN_LOG_BYTES, Files.size(base))
                        || ageMillis > context.retention().toMillis() / 2);
    }

    void deleteExpiredFilesIfDue() throws IOException {
        long nowMillis = context.clock().millis();
        if (nowMillis >= nextExpiryMillis) {
            nextExpiryMillis = nowMillis + context.retention().toMillis() / 10;
            directory.deleteExpiredFiles(nowMillis - context.retention().toMillis());
        }
    }
}
