package io.viewstamp.statemachine.serving;

import static java.util.Objects.requireNonNull;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.keys.KeyReader;
import io.viewstamp.statemachine.log.ApplyQueue;
import io.viewstamp.statemachine.log.TimeSlicer;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.work.ResumableTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The confirmed reads whose cost depends on the state; one confirmation may release thousands. Each sees the state at
 * its first step, which is committed and no older than that at its confirmation, so it stays linearizable. Callers
 * take turns, so that the backlog of one does not delay the others.
 */
final class Scans {
    /** A scan that needs more steps, which a full page does not, lets the others pass. */
    private static final int STEPS_PER_TURN = 64;

    /** Bounds the partial responses and the snapshots. */
    private static final int MAX_STARTED_SCAN_COUNT = 4;

    private final class Scan {
        final Request request;
        final Caller caller;
        final Function<KeyReader, ResumableTask<Response.Builder>> taskFactory;
        final KeyReader reader = new KeyReader(state.keys);
        final long arrivalNanos = context.getNanoTime();

        @Nullable
        ResumableTask<Response.Builder> task;

        int stepCount;
        boolean hasFinishedTurn;

        Scan(Request request, Caller caller, Function<KeyReader, ResumableTask<Response.Builder>> taskFactory) {
            this.request = request;
            this.caller = caller;
            this.taskFactory = taskFactory;
        }
    }

    private final ServiceContext context;
    private final NamespaceOptions options;
    private final NamespaceState state;
    private final HistoryPins pins;
    private final ApplyQueue applyQueue;
    private final ArrayDeque<Scan> queue = new ArrayDeque<>(0);
    private final List<Scan> startedScans = new ArrayList<>();
    private final TimeSlicer<Scan> slicer;
    /** For each caller with a scan in {@link #queue} whose first turn has not ended, the scans behind that one. */
    private final Map<Caller, ArrayDeque<Scan>> backlogs = new HashMap<>();

    private int scanCount;
    private boolean isDrainScheduled;

    Scans(
            ServiceContext context,
            NamespaceOptions options,
            NamespaceState state,
            HistoryPins pins,
            ApplyQueue applyQueue) {
        this.context = context;
        this.options = options;
        this.state = state;
        this.pins = pins;
        this.applyQueue = applyQueue;
        this.slicer = new TimeSlicer<>(context, queue, () -> !state.isSuspended(), this::runStep);
    }

    int getScanCount() {
        return scanCount;
    }

    void addScan(Request request, Caller caller, Function<KeyReader, ResumableTask<Response.Builder>> taskFactory) {
        Scan scan = new Scan(request, caller, taskFactory);
        scanCount++;
        ArrayDeque<Scan> backlog = backlogs.putIfAbsent(caller, new ArrayDeque<>(0));
        (backlog == null ? queue : backlog).add(scan);
        resumeScans();
    }

    /**
     * The callers are steps of {@link #applyQueue}, which yields after a long one. No scan runs in a step while others wait
     * there, because the backlog of scans would then stay in front of all reads and entries.
     */
    void resumeScans() {
        if (applyQueue.isEmpty()) {
            slicer.drainQueue();
        } else if (!isDrainScheduled && !queue.isEmpty()) {
            isDrainScheduled = true;
            context.runAtIterationEnd(this::drainQueue);
        }
    }

    private void drainQueue() {
        isDrainScheduled = false;
        slicer.drainQueue();
    }

    /** Must precede every change of the keys. */
    void freezeStartedScans() {
        for (int index = 0; index < startedScans.size(); index++) {
            startedScans.get(index).reader.freeze();
        }
    }

    private void runStep(Scan scan) {
        Response.Builder response;
        try {
            checkAwaited(scan);
            if (scan.task == null) {
                startedScans.add(scan);
                scan.task = scan.taskFactory.apply(scan.reader);
            }
            response = scan.task.advance(options.createWorkBudget());
        } catch (RequestException exception) {
            response = Response.newBuilder().setFailure(exception.getFailure());
        }
        if (response != null) {
            finishScan(scan, response);
            return;
        }
        slicer.chargeFullStep();
        if (scan.stepCount++ % STEPS_PER_TURN == 0) {
            pins.setPin(scan, scan.reader.getOldestReadRevision());
        }
        if (scan.stepCount % STEPS_PER_TURN == 0 && startedScans.size() < MAX_STARTED_SCAN_COUNT) {
            finishTurn(scan);
            queue.addLast(scan);
        } else {
            queue.addFirst(scan);
        }
    }

    private void checkAwaited(Scan scan) {
        if (!scan.caller.isRequestOpen(scan.request.getId())) {
            throw RequestException.newOverloaded("the connection has closed");
        }
        long timeoutMillis = Integer.toUnsignedLong(scan.request.getTimeoutMillis());
        if (timeoutMillis != 0
                && TimeUnit.NANOSECONDS.toMillis(context.getNanoTime() - scan.arrivalNanos) > timeoutMillis) {
            throw RequestException.newOverloaded("the scan did not finish within timeout_millis=" + timeoutMillis);
        }
    }

    private void finishTurn(Scan scan) {
        if (scan.hasFinishedTurn) {
            return;
        }
        scan.hasFinishedTurn = true;
        Scan next = requireNonNull(backlogs.get(scan.caller)).poll();
        if (next == null) {
            backlogs.remove(scan.caller);
        } else {
            queue.add(next);
        }
    }

    private void finishScan(Scan scan, Response.Builder response) {
        scanCount--;
        finishTurn(scan);
        startedScans.remove(scan);
        scan.reader.close();
        if (scan.stepCount > 0) {
            pins.setPin(scan, HistoryPins.NO_REVISION);
        }
        scan.caller.send(response.setId(scan.request.getId()).build());
    }

    void failAllScans(Failure failure) {
        while (!queue.isEmpty()) {
            finishScan(queue.remove(), Response.newBuilder().setFailure(failure));
        }
    }
}
