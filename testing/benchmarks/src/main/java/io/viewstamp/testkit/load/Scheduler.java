package io.viewstamp.testkit.load;

import io.viewstamp.testkit.workload.AliasTable;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Issues one event loop's share of the operations: at Poisson times, or with a fixed number pending. */
final class Scheduler {
    // The errors of operations that were never sent.
    static final String TOO_MANY_PENDING = "TOO_MANY_PENDING";
    static final String GENERATOR_LATE = "GENERATOR_LATE";

    /** Bounds timer wake-ups. An operation waits up to this long to be sent, and its latency includes the wait. */
    private static final long MIN_TICK_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private static final int MAX_OPERATIONS_PER_TICK = 512;
    private static final int MAX_PENDING_OPERATIONS = 200_000;
    /** In a capacity search, a backlog of this size in all loops has failed the step and only delays the next. */
    private static final int MAX_PENDING_IN_SEARCH = 200_000;

    private static final int CLOSED_LOOP_PENDING_OPERATIONS = 16_384;

    private final LoopContext context;
    private final WorkerHandle[] handles;
    private final double[] workloadRates;
    private final double[] rates;
    private final int maxPendingCount;
    private final long timeoutNanos;
    private final Runnable onOperationDone = this::completeOperation;
    private final Runnable tickTask = this::runTick;

    private AliasTable handleSampler;

    /** The namespace whose rate differs from its share of the workload; empty if none does. */
    private String rescaledNamespace = "";

    private boolean closedLoop;
    private boolean ticking;
    private double meanGapNanos;
    private long nextScheduledNanos;
    private long endNanos;
    private int pendingCount;
    private CompletableFuture<Void> drained = new CompletableFuture<>();

    /** {@code rates} has the operations per second of each handle. */
    Scheduler(LoopContext context, List<WorkerHandle> handles, double[] rates) {
        this.context = context;
        this.handles = handles.toArray(WorkerHandle[]::new);
        handleSampler = new AliasTable(rates);
        workloadRates = rates.clone();
        this.rates = rates.clone();
        maxPendingCount = context.workload.capacitySearch()
                ? MAX_PENDING_IN_SEARCH / context.settings.countLoops()
                : MAX_PENDING_OPERATIONS;
        timeoutNanos = TimeUnit.MILLISECONDS.toNanos(context.workload.timeoutMillis());
    }

    void replaceHandle(int index, WorkerHandle handle) {
        handles[index] = handle;
    }

    void startOpenLoop(double rateFactor) {
        closedLoop = false;
        setRateFactor("", rateFactor);
        startTicking();
    }

    /** Applies to all namespaces if {@code namespace} is empty. */
    void setRateFactor(String namespace, double rateFactor) {
        for (int i = 0; i < handles.length; i++) {
            if (namespace.isEmpty() || namespace.equals(handles[i].namespace.name())) {
                rates[i] = workloadRates[i] * rateFactor;
            }
        }
        rescaledNamespace = namespace;
        handleSampler = new AliasTable(rates);
        meanGapNanos = 1e9 / Arrays.stream(rates).sum();
    }

    void startClosedLoop() {
        closedLoop = true;
        startTicking();
    }

    /** Completes when every operation that was scheduled before this call has an outcome. */
    CompletableFuture<Void> stop() {
        context.loadRunning = false;
        endNanos = System.nanoTime();
        completeIfDrained();
        return drained;
    }

    private void startTicking() {
        context.loadRunning = true;
        drained = new CompletableFuture<>();
        nextScheduledNanos = System.nanoTime();
        endNanos = Long.MAX_VALUE;
        ticking = Arrays.stream(workloadRates).sum() > 0;
        if (ticking) {
            context.schedule(tickTask, 0);
        }
    }

    private void runTick() {
        long nowNanos = System.nanoTime();
        int sentCount = 0;
        while (sentCount < MAX_OPERATIONS_PER_TICK && isOperationDue(nowNanos)) {
            sentCount++;
            if (closedLoop) {
                sendOperation(nowNanos, nowNanos);
            } else {
                sendOperation(nextScheduledNanos, nowNanos);
                nextScheduledNanos += Math.round(meanGapNanos * context.random.nextExponential());
            }
        }
        if (closedLoop ? !context.loadRunning : nextScheduledNanos >= endNanos) {
            ticking = false;
            completeIfDrained();
        } else if (sentCount == MAX_OPERATIONS_PER_TICK) {
            context.schedule(tickTask, 0);
        } else {
            long wakeNanos = Math.max(nextScheduledNanos, nowNanos + MIN_TICK_NANOS);
            context.schedule(tickTask, wakeNanos - System.nanoTime());
        }
    }

    private boolean isOperationDue(long nowNanos) {
        return closedLoop
                ? context.loadRunning && pendingCount < CLOSED_LOOP_PENDING_OPERATIONS / context.settings.countLoops()
                : nextScheduledNanos <= nowNanos && nextScheduledNanos < endNanos;
    }

    private void sendOperation(long scheduledNanos, long nowNanos) {
        WorkerHandle handle = handles[handleSampler.sampleIndex(context.random)];
        boolean write = context.random.nextDouble() < handle.namespace.writeFraction();
        if (pendingCount >= maxPendingCount || nowNanos - scheduledNanos > timeoutNanos) {
            handle.recordDropped(
                    write, scheduledNanos, pendingCount >= maxPendingCount ? TOO_MANY_PENDING : GENERATOR_LATE);
            return;
        }
        pendingCount++;
        if (write) {
            sendWrite(handle, scheduledNanos);
        } else {
            handle.sendGet(scheduledNanos, onOperationDone);
        }
    }

    private void sendWrite(WorkerHandle handle, long scheduledNanos) {
        double choice = context.random.nextDouble();
        if (choice < context.workload.casFraction()) {
            handle.sendCompareAndSet(scheduledNanos, onOperationDone);
            return;
        }
        Ownership leader = 1 - choice <= context.workload.fencedFraction() ? chooseLeader(handle.namespace) : null;
        if (leader != null) {
            leader.sendFencedPut(scheduledNanos, onOperationDone);
        } else {
            handle.sendPut(scheduledNanos, onOperationDone);
        }
    }

    /**
     * Shards are distributed over namespaces like operations, so any leader keeps that distribution. No write may
     * move into or out of a rescaled namespace.
     */
    private @Nullable Ownership chooseLeader(NamespacePlan namespace) {
        boolean rescaled = namespace.name().equals(rescaledNamespace);
        List<Ownership> leaders = rescaledNamespace.isEmpty()
                ? context.ownerships.getGrants()
                : context.ownerships.getGrants().stream()
                        .filter(leader -> leader.getNamespace().equals(rescaledNamespace) == rescaled)
                        .toList();
        return namespace.shardCount() == 0 || leaders.isEmpty()
                ? null
                : leaders.get(context.random.nextInt(leaders.size()));
    }

    private void completeOperation() {
        pendingCount--;
        completeIfDrained();
    }

    private void completeIfDrained() {
        if (pendingCount == 0 && !ticking) {
            drained.complete(null);
        }
    }
}
