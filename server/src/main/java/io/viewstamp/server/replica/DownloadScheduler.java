package io.viewstamp.server.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Lets the largest of a loop's recovering replicas download first. With equal shares, most of the node's data would lack
 * a replica until the very end. Smaller replicas finish later, but the last one does not. See journal/experiments/recovery-time.md.
 */
public final class DownloadScheduler {
    /** A download that takes longer is limited by its link or its source, and gains nothing from its precedence. */
    private static final long MAX_PRECEDENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final double MIN_SIZE_RATIO = 1.5;

    /** A download that takes less time at the full rate delays no other. */
    private static final double MIN_TRANSFER_SECONDS = 0.15;

    private record Download(long sizeBytes, long startNanos, BooleanSupplier recovering) {}

    private final long minSizeBytes;
    private final List<Download> largeDownloads = new ArrayList<>();

    public DownloadScheduler(long bulkBytesPerSecond) {
        this.minSizeBytes = (long) (bulkBytesPerSecond * MIN_TRANSFER_SECONDS);
    }

    /** The download keeps its precedence while {@code recovering} holds, which includes the transfer of the log. */
    void addDownload(long sizeBytes, BooleanSupplier recovering, long nowNanos) {
        if (sizeBytes >= minSizeBytes) {
            largeDownloads.add(new Download(sizeBytes, nowNanos, recovering));
        }
    }

    /** Also limits the wait since {@code startNanos}, because a large download may fail and restart without end. */
    boolean mustWait(long sizeBytes, long startNanos, long nowNanos) {
        largeDownloads.removeIf(download ->
                nowNanos - download.startNanos >= MAX_PRECEDENCE_NANOS || !download.recovering.getAsBoolean());
        return nowNanos - startNanos < MAX_PRECEDENCE_NANOS
                && largeDownloads.stream().anyMatch(download -> download.sizeBytes >= MIN_SIZE_RATIO * sizeBytes);
    }
}
