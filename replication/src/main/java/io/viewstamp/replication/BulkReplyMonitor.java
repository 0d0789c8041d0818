package io.viewstamp.replication;

import io.viewstamp.replication.Message.TransferProbe;
import io.viewstamp.replication.Message.TransferProbeReply;

/**
 * Tells a lost reply of a state transfer from one that waits behind other data on a slow link. Repeating a request on a
 * timer would queue a duplicate of a large reply, which delays the next reply further, until no transfer completes.
 *
 * <p>So the timer sends a small probe, which the source answers twice. The ordinary answer shows that the source is
 * alive. The bulk answer queues behind all earlier replies, so it shows that any reply still missing is lost.
 */
final class BulkReplyMonitor {
    private final ReplicaContext context;
    private final String source;
    private final RetryTimer probeTimer;

    /** 0 if no probe has been sent since the last request. */
    private long probeId;

    private boolean replyLost;
    private long progressMillis;
    private long lastObservationMillis;

    BulkReplyMonitor(ReplicaContext context, String source, long firstProbeMillis) {
        this.context = context;
        this.source = source;
        probeTimer = new RetryTimer(context.clock, firstProbeMillis, Timeouts.MAX_TRANSFER_PROBE_MILLIS);
        recordProgress();
    }

    void recordProgress() {
        progressMillis = context.clock.getMillis();
        lastObservationMillis = progressMillis;
        probeTimer.reset();
    }

    /** Voids earlier probes, whose bulk answers precede the reply to this request. */
    void sendRequest(Message request) {
        probeId = 0;
        replyLost = false;
        context.send(source, request);
    }

    /** Returns the time since the last progress or, while a reply is still queued, since the source last answered. */
    long getResponseDelayMillis() {
        return context.clock.getMillisSince(lastObservationMillis);
    }

    /** Sends a probe if one is due. Returns true if the caller must repeat its unanswered requests. */
    boolean pollLoss() {
        if (replyLost) {
            replyLost = false;
            return true;
        }
        if (probeTimer.pollExpired()) {
            while (probeId == 0) {
                probeId = context.host.getRandom().nextLong();
            }
            context.probingMonitor = this;
            context.send(source, new TransferProbe(probeId));
        }
        return false;
    }

    void onProbeReply(TransferProbeReply reply) {
        if (reply.probeId() != probeId) {
            return;
        }
        if (reply.isBulk()) {
            // A source that answers probes but no requests must still cause a stall.
            lastObservationMillis = progressMillis;
            probeId = 0;
            replyLost = true;
        } else {
            lastObservationMillis = context.clock.getMillis();
        }
    }
}
