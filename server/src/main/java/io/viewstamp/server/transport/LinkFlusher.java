package io.viewstamp.server.transport;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which one loop writes to its peers. A packet costs both nodes more than the few messages that it carries,
 * and without a limit the packets grow with the number of peers. Below the rate, every connection is flushed in the iteration
 * of its first message. Above it, connections wait in FIFO order and collect further messages, so the delay is the least
 * that meets the rate. See journal/decisions/pacing.md.
 */
final class LinkFlusher {
    static final long WRITE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(400);
    static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(16);
    static final int MAX_BURST_WRITES = 64;

    /**
     * Further writes to a connection within this time are not counted while no connection waits. The four peers of one group
     * thus cannot exceed the rate, and a sequential caller is never delayed.
     */
    private static final long UNCOUNTED_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long TIMER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Output of this size gains nothing from a delay. */
    private static final int FULL_WRITE_BYTES = 32 * 1024;

    private final Loop loop;
    private final ArrayDeque<Output> waitingOutputs = new ArrayDeque<>();

    /** The rate permits a write from this time on. */
    private long nextWriteNanos;

    private boolean isTimerScheduled;

    LinkFlusher(Loop loop) {
        this.loop = loop;
        nextWriteNanos = loop.getNanoTime() - MAX_BURST_WRITES * WRITE_INTERVAL_NANOS;
    }

    Output createOutput(FramedChannel channel) {
        return new Output(channel);
    }

    private void countWrite(Output output, long nowNanos) {
        nextWriteNanos = nowNanos
                + Math.clamp(nextWriteNanos - nowNanos, -MAX_BURST_WRITES * WRITE_INTERVAL_NANOS, 0)
                + WRITE_INTERVAL_NANOS;
        output.countedNanos = nowNanos;
    }

    private void scheduleTimer() {
        if (!isTimerScheduled) {
            isTimerScheduled = true;
            loop.schedule(TIMER_INTERVAL_NANOS, this::flushWaitingOutputs);
        }
    }

    private void flushWaitingOutputs() {
        isTimerScheduled = false;
        long nowNanos = loop.getNanoTime();
        while (!waitingOutputs.isEmpty()) {
            Output output = waitingOutputs.getFirst();
            if (output.channel.hasUnflushedFrames()) {
                if (nextWriteNanos - nowNanos > 0 && nowNanos - output.waitStartNanos < MAX_DELAY_NANOS) {
                    scheduleTimer();
                    return;
                }
                countWrite(output, nowNanos);
                output.channel.requestFlush();
            }
            waitingOutputs.removeFirst().isWaiting = false;
        }
    }

    /** The delayable frames of one connection. */
    final class Output {
        private final FramedChannel channel;
        private long countedNanos = loop.getNanoTime() - UNCOUNTED_PERIOD_NANOS;
        private long waitStartNanos;
        private boolean isWaiting;
        private int waitingBytes;

        private Output(FramedChannel channel) {
            this.channel = channel;
        }

        void send(byte[] buffer, int offset, int length) {
            channel.sendWithoutFlush(buffer, offset, length);
            requestWrite();
            waitingBytes = isWaiting ? waitingBytes + length : 0;
            if (waitingBytes >= FULL_WRITE_BYTES) {
                waitingBytes = 0;
                channel.requestFlush();
            }
        }

        /** Adds a frame that leaves with the next write. Returns true if the caller must call {@link #requestWrite} later. */
        boolean sendWithoutWrite(byte[] buffer, int offset, int length) {
            boolean isFirst = !channel.hasUnflushedFrames();
            channel.sendWithoutFlush(buffer, offset, length);
            return isFirst && !isWaiting && channel.hasUnflushedFrames();
        }

        void requestWrite() {
            if (isWaiting || !channel.hasUnflushedFrames()) {
                return;
            }
            long nowNanos = loop.getNanoTime();
            if (waitingOutputs.isEmpty() && nowNanos - countedNanos < UNCOUNTED_PERIOD_NANOS) {
                channel.requestFlush();
            } else if (waitingOutputs.isEmpty() && nextWriteNanos - nowNanos <= 0) {
                countWrite(this, nowNanos);
                channel.requestFlush();
            } else {
                isWaiting = true;
                waitStartNanos = nowNanos;
                waitingBytes = 0;
                waitingOutputs.add(this);
                scheduleTimer();
            }
        }
    }
}
