package io.viewstamp.server.transport;

import io.viewstamp.timing.SharedUseDetector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Flushes the messages of session renewals on one loop's peer links. Such a message leaves with the next write of its link,
 * or at the end of the interval. Renewals therefore cost a link at most about one packet per interval, whatever their rate.
 * See journal/decisions/renewal-batches.md.
 */
final class DelayedFlushes {
    /** A forwarded renewal crosses four links, and should stay below the 40 ms after which TCP sends a bare acknowledgement. */
    static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

    private final Loop loop;
    private final SharedUseDetector groups;
    private final List<LinkFlusher.Output> outputs = new ArrayList<>();

    DelayedFlushes(Loop loop) {
        this.loop = loop;
        this.groups = new SharedUseDetector(loop.getNanoTime());
    }

    /**
     * Returns false while only one group of the loop has renewals. Those share its few links and are batched by the loop's
     * iterations, so a delay would mostly slow down a caller that waits for each.
     */
    boolean mayDelay(long groupId, long nowNanos) {
        groups.recordUse(groupId, nowNanos);
        return groups.isShared(nowNanos);
    }

    void addOutput(LinkFlusher.Output output) {
        if (outputs.isEmpty()) {
            loop.schedule(INTERVAL_NANOS, this::flushOutputs);
        }
        outputs.add(output);
    }

    private void flushOutputs() {
        outputs.forEach(LinkFlusher.Output::requestWrite);
        outputs.clear();
    }
}
