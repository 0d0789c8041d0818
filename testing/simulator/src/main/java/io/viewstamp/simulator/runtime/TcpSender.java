package io.viewstamp.simulator.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Passes one socket's writes through the packet queues of both hosts, with a simplified TCP Reno. A loss halves the window,
 * and costs a retransmission timeout unless enough packets are in flight for a fast retransmission.
 */
final class TcpSender {
    private static final int PACKET_BYTES = 1448;
    private static final int INITIAL_WINDOW_PACKETS = 10;
    private static final int FAST_RETRANSMISSION_PACKETS = 3;
    static final long MIN_TIMEOUT_NANOS = 200 * Scheduler.MILLISECOND;
    private static final int MAX_DOUBLING_COUNT = 4;

    /** Receives what has entered the queues. {@code last} marks the end of the stream. */
    interface Output {
        void addSegment(long queueDelayNanos, List<byte[]> frames, boolean last);
    }

    private final Scheduler scheduler;
    private final PacketQueue localQueue;
    private final PacketQueue remoteQueue;
    private final Output output;
    private final Queue<byte[]> unsentFrames = new ArrayDeque<>();
    private boolean ending;
    private double windowPackets = INITIAL_WINDOW_PACKETS;
    private boolean slowStart = true;
    private int inFlightPackets;
    private int timeoutCount;
    private boolean awaitingTimeout;

    TcpSender(Scheduler scheduler, PacketQueue localQueue, PacketQueue remoteQueue, Output output) {
        this.scheduler = scheduler;
        this.localQueue = localQueue;
        this.remoteQueue = remoteQueue;
        this.output = output;
    }

    void write(List<byte[]> frames, boolean last) {
        // Frames from before the end of a limit must not be overtaken.
        if (localQueue.isUnlimited() && remoteQueue.isUnlimited() && unsentFrames.isEmpty()) {
            output.addSegment(0, frames, last);
        } else {
            unsentFrames.addAll(frames);
            ending |= last;
            sendPackets();
        }
    }

    void discardUnsentFrames() {
        unsentFrames.clear();
    }

    private void sendPackets() {
        if (!unsentFrames.isEmpty() && !awaitingTimeout && inFlightPackets + 1 <= windowPackets) {
            if (localQueue.isFull() || remoteQueue.isFull()) {
                onLoss();
            } else {
                sendSegment();
            }
        }
        if (ending && unsentFrames.isEmpty()) {
            ending = false;
            output.addSegment(0, List.of(), true);
        }
    }

    private void sendSegment() {
        List<byte[]> frames = new ArrayList<>();
        int payloadBytes = 0;
        while (!unsentFrames.isEmpty() && payloadBytes < (windowPackets - inFlightPackets) * PACKET_BYTES) {
            frames.add(unsentFrames.remove());
            payloadBytes += Integer.BYTES + frames.getLast().length;
        }
        int packetCount = Math.ceilDiv(payloadBytes, PACKET_BYTES);
        long delayNanos = Math.max(localQueue.addPackets(packetCount), remoteQueue.addPackets(packetCount));
        inFlightPackets += packetCount;
        timeoutCount = 0;
        output.addSegment(delayNanos, frames, false);
        scheduler.schedule(delayNanos, () -> onAcknowledged(packetCount));
    }

    private void onAcknowledged(int packetCount) {
        inFlightPackets -= packetCount;
        if (!unsentFrames.isEmpty()) {
            windowPackets += slowStart ? packetCount : packetCount / windowPackets;
        }
        sendPackets();
    }

    private void onLoss() {
        scheduler.incrementCounter("network.packet_lost");
        slowStart = false;
        windowPackets = Math.max(2, inFlightPackets / 2);
        if (inFlightPackets < FAST_RETRANSMISSION_PACKETS) {
            awaitingTimeout = true;
            scheduler.schedule(MIN_TIMEOUT_NANOS << Math.min(timeoutCount++, MAX_DOUBLING_COUNT), () -> {
                awaitingTimeout = false;
                sendPackets();
            });
        }
    }
}
