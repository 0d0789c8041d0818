package io.viewstamp.statemachine;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The confirmed reads whose cost depends on the state; one confirmation may release thousands. Each sees the state at
 * its first step, which is committed and no older than that at its confirmation, so it stays linearizable.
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

        @Nullable
        ResumableTask<Response.Builder> task;

        int stepCount;

        Scan(Request request, Caller caller, Function<KeyReader, ResumableTask<Response.Builder>> taskFactory) {
            this.request = request;
            this.caller = caller;
            this.taskFactory = taskFactory;
        }
    }

    private final NamespaceOptions options;
    private final NamespaceState state;
    private final HistoryPins pins;
    private final ArrayDeque<Scan> queue = new ArrayDeque<>(0);
    private final List<Scan> startedScans = new ArrayList<>();
    private final TimeSlicer<Scan> slicer;

    Scans(ServiceContext context, NamespaceOptions options, NamespaceState state, HistoryPins pins) {
        this.options = options;
        this.state = state;
        this.pins = pins;
        this.slicer = new TimeSlicer<>(context, queue, () -> !state.isSuspended(), this::runStep);
    }

    int getScanCount() {
        return queue.size();
    }

    void addScan(Request request, Caller caller, Function<KeyReader, ResumableTask<Response.Builder>> taskFactory) {
        queue.add(new Scan(request, caller, taskFactory));
        resumeScans();
    }

    void resumeScans() {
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
            queue.addLast(scan);
        } else {
            queue.addFirst(scan);
        }
    }

    private void finishScan(Scan scan, Response.Builder response) {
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
