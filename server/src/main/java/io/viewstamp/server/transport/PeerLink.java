package io.viewstamp.server.transport;

import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.PeerHello.Purpose;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The messages of one loop to one peer for one purpose, and the choice of their connection.
 *
 * <p>After a partition TCP would stay silent for its whole retransmission backoff, on an established connection as
 * well as in a connect. So the link replaces a connection whose frames are not acknowledged, and starts another
 * attempt while earlier ones are still unanswered.
 *
 * <p>Two nodes may both have opened a duplex connection. The one with the smaller name then keeps its choice, and the
 * other one switches to the connection on which messages arrive.
 */
final class PeerLink {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);
    private static final int MAX_UNUSED_SWEEPS = 75;
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(600);
    private static final ExponentialBackoff BACKOFF_NANOS =
            new ExponentialBackoff(TimeUnit.MILLISECONDS.toNanos(10), MAX_BACKOFF_NANOS);

    /** What the messages of renewals may add to a full send buffer. */
    private static final int MAX_EXCESS_BYTES = 256 * 1024;

    private final Transport transport;
    private final Loop loop;
    private final String node;
    private final Purpose purpose;
    private final SendQueue queue;
    private final List<OutboundHandshake> attempts = new ArrayList<>();
    private String address = "";
    private boolean connectionNeeded;
    private int failureCount;
    private long lastAttemptNanos;
    private long lastRenewalMessageNanos;
    private int unusedSweepCount;

    /** Identifies the one retry timer that is valid; null if none is. */
    private @Nullable Object retryTimer;

    private @Nullable PeerChannel channel;
    private long excessBytes;
    private boolean drainScheduled;
    private boolean droppedAtFullQueue;

    PeerLink(Transport transport, Loop loop, String node, Purpose purpose) {
        this.transport = transport;
        this.loop = loop;
        this.node = node;
        this.purpose = purpose;
        this.lastRenewalMessageNanos = loop.getNanoTime() - DelayedFlushes.INTERVAL_NANOS;
        Transport.Settings settings = transport.getSettings();
        long bytesPerSecond =
                purpose == Purpose.STATE_TRANSFER ? settings.bulkBytesPerSecond() : SendQueue.UNLIMITED_RATE;
        this.queue = new SendQueue(settings.maxQueueBytes(), settings.peerQueues(), bytesPerSecond, loop.getNanoTime());
    }

    void send(byte[] buffer, int offset, int length) {
        keepConnected();
        if (channel != null && queue.canBypass() && channel.isWritable()) {
            channel.send(buffer, offset, length);
            return;
        }
        if (!queue.offer(buffer, offset, length)) {
            droppedAtFullQueue = true;
        }
        drainQueue();
    }

    /**
     * Sends a message of a renewal, which overtakes the queued frames. Leaves the write to {@code flushes}, unless the link
     * has had no such message for an interval.
     */
    void sendRenewalMessage(long groupId, byte[] buffer, int offset, int length, DelayedFlushes flushes) {
        if (channel == null || !tryExceedSendBuffer(channel, length)) {
            send(buffer, offset, length);
            return;
        }
        keepConnected();
        long nowNanos = loop.getNanoTime();
        boolean isBusy = nowNanos - lastRenewalMessageNanos < DelayedFlushes.INTERVAL_NANOS;
        lastRenewalMessageNanos = nowNanos;
        if (flushes.mayDelay(groupId, nowNanos) && isBusy) {
            channel.sendDelayed(buffer, offset, length, flushes);
        } else {
            channel.send(buffer, offset, length);
        }
    }

    /** See {@link PeerChannel#requestFlush}. */
    void requestFlush() {
        if (channel != null) {
            channel.requestFlush();
        }
    }

    private boolean tryExceedSendBuffer(PeerChannel target, int length) {
        excessBytes = target.isWritable() ? 0 : excessBytes + length;
        return excessBytes <= MAX_EXCESS_BYTES;
    }

    void keepConnected() {
        unusedSweepCount = 0;
        if (channel == null) {
            connectionNeeded = true;
            if (retryTimer == null) {
                startAttempt();
            }
        }
    }

    /** Returns true while frames wait for a full send buffer. */
    boolean isBacklogged() {
        return channel != null && !queue.isEmpty();
    }

    /** The peer is alive, or its address or this node's cluster id has changed. */
    void retryNow() {
        if (!address.equals(transport.getAddress(node))) {
            cancelAttempts();
            disconnect();
            failureCount = 0;
            startAttempt();
        } else if (channel == null
                && (attempts.isEmpty() || loop.getNanoTime() - lastAttemptNanos > MAX_BACKOFF_NANOS / 4)) {
            startAttempt();
        }
    }

    private void startAttempt() {
        address = transport.getAddress(node);
        lastAttemptNanos = loop.getNanoTime();
        if (!address.isEmpty() && (purpose == Purpose.CONTROL || transport.getClusterId() != 0)) {
            attempts.add(OutboundHandshake.start(transport, loop, node, address, purpose, this::onAttemptFinished));
        }
        scheduleRetry(MAX_BACKOFF_NANOS);
    }

    private void scheduleRetry(long maxDelayNanos) {
        Object timer = new Object();
        retryTimer = timer;
        loop.schedule(loop.getRandom().nextLong(maxDelayNanos / 2, maxDelayNanos), () -> {
            if (!timer.equals(retryTimer)) {
                return;
            }
            retryTimer = null;
            if (purpose != Purpose.CONTROL || address.isEmpty()) {
                // Senders send again what still matters once the connection is up.
                queue.clear();
            }
            if (connectionNeeded) {
                startAttempt();
            }
        });
    }

    private long getNextBackoffNanos() {
        return BACKOFF_NANOS.getDelay(++failureCount);
    }

    private void onAttemptFinished(OutboundHandshake.Outcome outcome) {
        attempts.removeIf(OutboundHandshake::isFinished);
        switch (outcome) {
            case OutboundHandshake.Accepted(FramedChannel accepted, HelloReply reply) -> onConnected(accepted, reply);
            case OutboundHandshake.Failed(boolean refused) -> {
                queue.clear();
                // A lost replication message is sent again only after a reconnect, so only control links stop retrying.
                connectionNeeded = purpose != Purpose.CONTROL;
                if (attempts.isEmpty()) {
                    scheduleRetry(getNextBackoffNanos());
                }
                if (refused && purpose == Purpose.CONTROL) {
                    transport.getListener().onControlRefused(node);
                }
            }
        }
    }

    private void onConnected(FramedChannel accepted, HelloReply reply) {
        PeerChannel opened = transport.getConnections(loop).addOutbound(accepted, address, purpose, reply);
        attachChannel(opened);
        drainQueue();
        if (purpose == Purpose.CONTROL) {
            transport.getListener().onControlConnected(node, address, reply.getClusterId());
        } else if (purpose != Purpose.RENEWAL) {
            transport.getListener().onReplicationConnected(loop, node);
        }
    }

    boolean isConnected() {
        return channel != null;
    }

    /** Returns true if this link now sends on {@code offered}, a duplex connection that the peer has opened or uses. */
    boolean trySwitchTo(PeerChannel offered) {
        boolean keepsChoice = (channel != null || !attempts.isEmpty())
                && transport.getNodeName().compareTo(node) < 0;
        // Another process with the peer's name must not attract its messages.
        if (keepsChoice || !offered.getAddress().equals(transport.getAddress(node))) {
            return false;
        }
        address = offered.getAddress();
        attachChannel(offered);
        offered.sendSwitchNotice();
        drainQueue();
        transport.getListener().onReplicationConnected(loop, node);
        return true;
    }

    private void attachChannel(PeerChannel attached) {
        cancelAttempts();
        retryTimer = null;
        if (channel != null) {
            channel.setLink(null);
        }
        channel = attached;
        attached.setLink(this);
        droppedAtFullQueue = false;
    }

    private void drainQueue() {
        if (channel == null || drainScheduled) {
            return;
        }
        long nowNanos = loop.getNanoTime();
        while (!queue.isEmpty() && channel.isWritable()) {
            long delayNanos = queue.getDelayNanos(nowNanos);
            if (delayNanos > 0) {
                drainScheduled = true;
                loop.schedule(delayNanos, () -> {
                    drainScheduled = false;
                    drainQueue();
                });
                return;
            }
            byte[] frame = queue.remove(nowNanos);
            channel.send(frame, 0, frame.length);
        }
        if (queue.isEmpty() && droppedAtFullQueue && purpose != Purpose.CONTROL) {
            droppedAtFullQueue = false;
            loop.execute(() -> transport.getListener().onReplicationConnected(loop, node));
        }
    }

    void onWritable() {
        excessBytes = 0;
        drainQueue();
    }

    void onAcknowledged() {
        failureCount = 0;
    }

    /** Reconnects at once, because a refusal is the fastest evidence of a killed process. */
    void onClosed(String detail) {
        LOG.debug("Lost the {} connection to {}: {}", purpose, node, detail);
        disconnect();
        connectionNeeded = true;
        long backoffNanos = getNextBackoffNanos();
        if (failureCount == 1) {
            startAttempt();
        } else {
            scheduleRetry(backoffNanos);
        }
    }

    /** Returns false if the link has been unused for long and is now closed permanently. */
    boolean sweep() {
        if (++unusedSweepCount > MAX_UNUSED_SWEEPS && (channel == null || queue.isEmpty())) {
            cancelAttempts();
            retryTimer = null;
            if (channel != null && channel.isDuplex()) {
                // The peer may still send on it.
                channel.setLink(null);
                channel = null;
            }
            disconnect();
            return false;
        }
        return true;
    }

    private void disconnect() {
        if (channel != null) {
            channel.setLink(null);
            channel.close();
            channel = null;
            queue.clear();
        }
    }

    private void cancelAttempts() {
        attempts.forEach(OutboundHandshake::cancel);
        attempts.clear();
    }
}
