package io.viewstamp.testkit.load;

import io.viewstamp.testkit.driver.DriverSession;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import java.util.concurrent.CompletableFuture;

/**
 * One grant of an election or of a shard in a set.
 *
 * <p>While it lasts, the history has an interval that ends at its deadline. If the process is killed, that record
 * remains, and the checker verifies that no successor started earlier.
 */
final class Ownership {
    /** Why an interval ended, stored as the error of its result. */
    static final String RESIGNED = "RESIGNED";

    static final String LOST = "LOST";

    private final LoopContext context;
    private final WorkerHandle handle;
    private final String election;
    private final DriverSession.Grant grant;
    private final long startNanos = System.nanoTime();

    private boolean active;
    private long recordedEndNanos;
    private long recordOffset;

    private Ownership(LoopContext context, WorkerHandle handle, String election, DriverSession.Grant grant) {
        this.context = context;
        this.handle = handle;
        this.election = election;
        this.grant = grant;
    }

    /** Records {@code grant} and offers it for fenced writes until it ends, unless its deadline has already passed. */
    static Ownership startRecording(
            LoopContext context, WorkerHandle handle, String election, DriverSession.Grant grant) {
        Ownership ownership = new Ownership(context, handle, election, grant);
        if (grant.getDeadlineNanos() > ownership.startNanos) {
            ownership.active = true;
            ownership.recordOffset = context.history.append(ownership.createInterval(grant.getDeadlineNanos(), ""));
            if (!handle.isRetired()) {
                context.leaders.add(ownership);
            }
            grant.onLost(voluntary -> ownership.endInterval(context.closing ? "" : voluntary ? RESIGNED : LOST));
        }
        return ownership;
    }

    boolean isActive() {
        return active;
    }

    boolean isHeldBy(WorkerHandle worker) {
        return handle == worker;
    }

    String getNamespace() {
        return handle.namespace.name();
    }

    void sendFencedPut(long scheduledNanos, Runnable onDone) {
        handle.sendFencedPut(election, grant.getToken(), scheduledNanos, onDone);
    }

    /** Extends the recorded interval to the current deadline. */
    void updateInterval() {
        if (grant.getDeadlineNanos() != recordedEndNanos) {
            recordOffset = context.history.replace(recordOffset, createInterval(grant.getDeadlineNanos(), ""));
        }
    }

    CompletableFuture<Void> resign() {
        endInterval(RESIGNED);
        return grant.resign();
    }

    private void endInterval(String reason) {
        if (active) {
            active = false;
            long endNanos = Math.min(System.nanoTime(), grant.getDeadlineNanos());
            context.history.replace(recordOffset, createInterval(endNanos, reason));
            context.leaders.remove(this);
        }
    }

    /** The scheduled time is the end, so that a query by time finds an interval that ends then and its successor. */
    private Operation createInterval(long endNanos, String reason) {
        recordedEndNanos = endNanos;
        return Operation.invoke(
                        handle.clientName,
                        getNamespace(),
                        0,
                        Call.lead(election, grant.getToken()),
                        endNanos,
                        startNanos)
                .complete(Outcome.OK, Result.failure(reason), endNanos);
    }
}
