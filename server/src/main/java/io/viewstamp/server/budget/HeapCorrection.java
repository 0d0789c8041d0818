package io.viewstamp.server.budget;

import com.sun.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices estimates that are too low, from the live heap after full collections. Those occur only when the heap is nearly
 * exhausted. The difference counts as state, so it causes delays and logged refusals, and influences no execution.
 */
public final class HeapCorrection {
    /** Returned by a probe if there has been no full collection since its previous call. */
    public static final long NO_MEASUREMENT = -1;

    private static final Logger LOG = LoggerFactory.getLogger(HeapCorrection.class);

    /** Of the collectors that leave no garbage. */
    private static final Set<String> FULL_COLLECTOR_NAMES =
            Set.of("G1 Old Generation", "MarkSweepCompact", "PS MarkSweep");

    private static final long DECAY_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** @param bytes the live heap beyond the accounted heap */
    private record Excess(long bytes, long nanos) {
        static final Excess NONE = new Excess(0, 0);

        long getDecayedBytes(long nowNanos) {
            return (long) (bytes * Math.clamp(1 - (double) (nowNanos - nanos) / DECAY_NANOS, 0, 1));
        }
    }

    private final LongSupplier probe;
    private final long thresholdBytes;
    private Excess lastExcess = Excess.NONE;
    private Excess previousExcess = Excess.NONE;

    /** @param thresholdBytes a live heap up to this size needs no correction */
    HeapCorrection(LongSupplier probe, long thresholdBytes) {
        this.probe = probe;
        this.thresholdBytes = thresholdBytes;
    }

    /** Returns a probe of this JVM's live heap beyond that of an empty node. It is inactive if several nodes share the heap. */
    public static LongSupplier createProbe(ResourceLimits limits) {
        List<GarbageCollectorMXBean> collectors =
                ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                        .filter(collector -> FULL_COLLECTOR_NAMES.contains(collector.getName()))
                        .toList();
        if (collectors.isEmpty() || limits.heapBytes() <= Runtime.getRuntime().maxMemory() / 2) {
            return () -> NO_MEASUREMENT;
        }
        GarbageCollectorMXBean collector = collectors.getFirst();
        AtomicLong collectionCount = new AtomicLong(collector.getCollectionCount());
        return () -> {
            long count = collector.getCollectionCount();
            if (collectionCount.getAndSet(count) == count) {
                return NO_MEASUREMENT;
            }
            Map<String, MemoryUsage> usageByPool = collector.getLastGcInfo().getMemoryUsageAfterGc();
            long liveBytes = Arrays.stream(collector.getMemoryPoolNames())
                    .map(usageByPool::get)
                    .mapToLong(MemoryUsage::getUsed)
                    .sum();
            return Math.max(0, liveBytes - ResourceLimits.EMPTY_NODE_HEAP_BYTES);
        };
    }

    /** Returns the bytes to add to {@code accountedBytes}. One measurement alone may include a short-lived allocation. */
    long updateCorrection(long accountedBytes, long nowNanos) {
        long liveBytes = probe.getAsLong();
        if (liveBytes != NO_MEASUREMENT) {
            boolean wasCorrecting = getCorrectionBytes(nowNanos) > 0;
            previousExcess = lastExcess;
            lastExcess = new Excess(liveBytes > thresholdBytes ? Math.max(0, liveBytes - accountedBytes) : 0, nowNanos);
            if (!wasCorrecting && getCorrectionBytes(nowNanos) > 0) {
                LOG.warn(
                        "The live heap of {} bytes exceeds the accounted {} bytes; the difference counts as memory_bytes",
                        liveBytes,
                        accountedBytes);
            }
        }
        return getCorrectionBytes(nowNanos);
    }

    private long getCorrectionBytes(long nowNanos) {
        return Math.min(lastExcess.getDecayedBytes(nowNanos), previousExcess.getDecayedBytes(nowNanos));
    }
}
