package io.viewstamp.server;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.api.RequestRecorder;
import io.viewstamp.server.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs, at the debug level, when an event loop was late, a sync was slow or a replica changed its status. Times are on
 * the monotonic clock, so that a benchmark on the same machine can relate them to its slowest operations.
 *
 * <p>Off by default, because it wakes each loop 1,000 times a second. Turn it on to find the cause of a latency tail;
 * see journal/experiments/steady-tail.md.
 */
final class TimingLog implements NodeObserver {
    private static final Logger LOG = LoggerFactory.getLogger(TimingLog.class);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MIN_LOGGED_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final NodeObserver delegate;

    private TimingLog(NodeObserver delegate) {
        this.delegate = delegate;
    }

    /** Returns the observer for the node, which is {@code observer} itself unless the log is enabled. */
    static NodeObserver startIfEnabled(NodeObserver observer, List<EventLoop> loops) {
        if (!LOG.isDebugEnabled()) {
            return observer;
        }
        loops.forEach(TimingLog::probeLoop);
        return new TimingLog(observer);
    }

    private static void probeLoop(EventLoop loop) {
        long dueNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
        loop.schedule(PROBE_INTERVAL_NANOS, () -> {
            probeLoop(loop);
            logDelay("loop", System.nanoTime() - dueNanos);
        });
    }

    private static void logDelay(String event, long durationNanos) {
        if (durationNanos >= MIN_LOGGED_NANOS) {
            LOG.debug("event={} time_ns={} duration_ns={}", event, System.nanoTime(), durationNanos);
        }
    }

    @Override
    public void onWalSynced(long durationNanos) {
        logDelay("sync", durationNanos);
        delegate.onWalSynced(durationNanos);
    }

    @Override
    public void onReplicaChanged(long groupId, ReplicaReport report) {
        if (report.serving() || report.status() == ReplicaStatus.VIEW_CHANGE) {
            LOG.debug(
                    "event={} time_ns={} group_id={}",
                    report.serving() ? "serving" : "view_change",
                    System.nanoTime(),
                    groupId);
        }
        delegate.onReplicaChanged(groupId, report);
    }

    @Override
    public void onCommandExecuted(long groupId, long opNumber, byte[] command) {
        delegate.onCommandExecuted(groupId, opNumber, command);
    }

    @Override
    public @Nullable RequestRecorder getRequestRecorder() {
        return delegate.getRequestRecorder();
    }

    @Override
    public void onRequestReceived(int loopIndex, Request.BodyCase kind, int sizeBytes) {
        delegate.onRequestReceived(loopIndex, kind, sizeBytes);
    }

    @Override
    public void onResponseSent(int loopIndex, @Nullable FailureCode failureCode, int sizeBytes) {
        delegate.onResponseSent(loopIndex, failureCode, sizeBytes);
    }

    @Override
    public void onProtocolEvent(long groupId, ProtocolEvent event) {
        delegate.onProtocolEvent(groupId, event);
    }

    @Override
    public void onReplicaFailed(long groupId, Throwable cause) {
        delegate.onReplicaFailed(groupId, cause);
    }

    @Override
    public void onStorageFailed(Throwable cause) {
        delegate.onStorageFailed(cause);
    }

    @Override
    public void onInternalError(Throwable cause) {
        delegate.onInternalError(cause);
    }

    @Override
    public void onOpened() {
        delegate.onOpened();
    }
}
