package io.viewstamp.cli.backup;

import io.viewstamp.client.ViewstampException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Writes the full backups of a {@link HistoryDirectory}, and deletes the files that they make unnecessary. */
final class BaseWriter {
    private static final long MIN_LOG_BYTES = 16 << 20;
    private static final long RETRY_DELAY_MILLIS = 10_000;

    private final FollowerContext context;
    private final String namespace;
    private final HistoryDirectory directory;
    private long nextExpiryMillis;
    private volatile long retryMillis;
    private volatile boolean isRunning;
    private volatile @Nullable IOException failure;

    BaseWriter(FollowerContext context, String namespace, HistoryDirectory directory) {
        this.context = context;
        this.namespace = namespace;
        this.directory = directory;
    }

    /** The caller holds one of the context's permits from before it has read {@code revision}, which could otherwise be compacted. */
    void writeBase(long revision) throws IOException {
        BackupFiles.replaceFile(
                directory.getBasePath(revision),
                output -> context.client().getAdmin().backupNamespace(namespace, revision, output, _ -> {}));
    }

    /**
     * Returns true if the log with {@code header} lacks its full backup, is larger than that, or has changes and half the retention's age.
     *
     * @throws IOException if the last {@link #startBase} could not write its file
     */
    boolean isBaseDue(LogHeader header) throws IOException {
        if (failure != null) {
            throw failure;
        }
        if (isRunning || context.clock().millis() < retryMillis) {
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

    /** Writes a full backup while the follower continues, and then releases the caller's permit. */
    void startBase(long revision) {
        isRunning = true;
        Thread.startVirtualThread(() -> {
            try {
                writeBase(revision);
            } catch (ViewstampException e) {
                retryMillis = context.clock().millis() + RETRY_DELAY_MILLIS;
                context.diagnostics()
                        .accept("namespace " + namespace + " needs another full backup: " + e.getMessage());
            } catch (IOException e) {
                failure = e;
            } finally {
                context.basePermits().release();
                isRunning = false;
            }
        });
    }

    void deleteExpiredFilesIfDue() throws IOException {
        long nowMillis = context.clock().millis();
        if (nowMillis >= nextExpiryMillis) {
            nextExpiryMillis = nowMillis + context.retention().toMillis() / 10;
            directory.deleteExpiredFiles(nowMillis - context.retention().toMillis());
        }
    }
}
