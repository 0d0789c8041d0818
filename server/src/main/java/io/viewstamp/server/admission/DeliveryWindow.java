package io.viewstamp.server.admission;

import io.viewstamp.server.transport.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Limits the work that the streams of one loop's groups have handed to the node's loops, and shares it between the groups in
 * round-robin order. Most of a response's cost is a system call on its connection's loop, which the sending loop cannot time.
 * It therefore charges an estimate, and gets that back once every loop has flushed its connections and polled the network.
 * Renewals, grants and replication are not charged, and wait for at most one window. See journal/decisions/fan-out.md.
 */
public final class DeliveryWindow {
    private static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long MAX_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

    /** The window is a quarter of each loop's time in a round trip, so that busy loops do not starve the streams. */
    private static final int ROUND_TRIP_TO_WINDOW_RATIO = 4;

    /** A stalled loop must not stop the delivery to the connections of the others. */
    private static final long FLUSH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(64);

    private static final long TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final long SYSTEM_CALL_NANOS = TimeUnit.MICROSECONDS.toNanos(8);
    private static final long RESPONSE_NANOS = 500;
    private static final long BYTES_PER_NANOSECOND = 1;

    private final Loop loop;
    private final List<Loop> replicaLoops;
    private final RequestScheduler scheduler;
    private final ArrayDeque<BooleanSupplier> steps = new ArrayDeque<>();
    private long windowNanos = MIN_WINDOW_NANOS;
    private long chargedNanos;
    private boolean isAwaitingFlush;
    private boolean isDrainScheduled;

    public DeliveryWindow(Loop loop, List<Loop> replicaLoops, RequestScheduler scheduler) {
        this.scheduler = scheduler;
        this.loop = loop;
        this.replicaLoops = replicaLoops;
    }

    public boolean hasCapacity() {
        return chargedNanos < windowNanos;
    }

    /** Returns true while the streams compete with a lasting backlog of requests. */
    public boolean isLoopSaturated() {
        return scheduler.estimateWaitNanos(RequestScheduler.BURST_WEIGHT) > 0;
    }

    /** A connection's responses of one iteration share a system call, which the one that {@code isFirst} pays. */
    void chargeResponse(int sizeBytes, boolean isFirst) {
        chargeTime(RESPONSE_NANOS + sizeBytes / BYTES_PER_NANOSECOND + (isFirst ? SYSTEM_CALL_NANOS : 0));
    }

    /** Calls {@code step} until it returns false, from the end of this iteration on. */
    public void addSteps(BooleanSupplier step) {
        steps.add(step);
        if (!isDrainScheduled) {
            isDrainScheduled = true;
            loop.defer(() -> {
                isDrainScheduled = false;
                drainSteps();
            });
        }
    }

    private void drainSteps() {
        while (hasCapacity() && !steps.isEmpty()) {
            BooleanSupplier step = steps.remove();
            if (runTurn(step)) {
                steps.add(step);
            }
        }
    }

    private boolean runTurn(BooleanSupplier step) {
        long endNanos = Math.min(windowNanos, chargedNanos + TURN_NANOS);
        boolean hasNextStep = true;
        while (hasNextStep && chargedNanos < endNanos) {
            long startNanos = loop.getNanoTime();
            hasNextStep = step.getAsBoolean();
            chargeTime(loop.getNanoTime() - startNanos);
        }
        return hasNextStep;
    }

    private void chargeTime(long costNanos) {
        chargedNanos += costNanos;
        // The other half serves the events that occur during the round trip.
        if (!isAwaitingFlush && chargedNanos >= windowNanos / 2) {
            isAwaitingFlush = true;
            loop.defer(() -> new FlushBarrier().start());
        }
    }

    /** Follows the responses that have been posted so far through every loop. */
    private final class FlushBarrier {
        private final long coveredNanos = chargedNanos;
        private final long startNanos = loop.getNanoTime();
        private int pendingLoopCount = replicaLoops.size();
        private boolean isFinished;

        void start() {
            for (Loop target : replicaLoops) {
                loop.post(target, () -> target.runInNextIteration(() -> target.post(loop, this::onLoopFlushed)));
            }
            loop.schedule(FLUSH_TIMEOUT_NANOS, this::finish);
        }

        private void onLoopFlushed() {
            if (--pendingLoopCount == 0) {
                finish();
            }
        }

        private void finish() {
            if (isFinished) {
                return;
            }
            isFinished = true;
            isAwaitingFlush = false;
            windowNanos = Math.clamp(
                    (loop.getNanoTime() - startNanos) * replicaLoops.size() / ROUND_TRIP_TO_WINDOW_RATIO,
                    MIN_WINDOW_NANOS,
                    MAX_WINDOW_NANOS);
            chargeTime(-coveredNanos);
            // The waiting streams go before new events, which could otherwise use up every window.
            drainSteps();
        }
    }
}
