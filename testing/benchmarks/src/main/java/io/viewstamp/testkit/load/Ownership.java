package io.viewstamp.testkit.load;

import static io.viewstamp.testkit.load.GrantRecorder.LOST;
import static io.viewstamp.testkit.load.GrantRecorder.OPEN;
import static io.viewstamp.testkit.load.GrantRecorder.RESIGNED;

import io.viewstamp.testkit.driver.DriverSession;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.util.concurrent.CompletableFuture;

/**
 * One grant of an election or of a shard in a set.
 *
 * <p>While it lasts, the history has an interval that ends at its deadline. If the process is killed, that record
 * remains, and the checker verifies that no successor started earlier.
 */
final class Ownership {
    private final LoopContext context;
    private final WorkerHandle handle;
    private final String election;
    private final DriverSession.Grant grant;
    private final GrantRecorder recorder;

    private boolean active;
    private long recordedEndNanos;

    private Ownership(LoopContext context, WorkerHandle handle, String election, DriverSession.Grant grant) {
        this.context = context;
        this.handle = handle;
        this.election = election;
        this.grant = grant;
        recorder = new GrantRecorder(context.history, handle.clientName, getNamespace(), election, grant.getToken());
    }

    /** Records {@code grant} and offers it for fenced writes until it ends, unless its deadline has already passed. */
    static Ownership startRecording(
            LoopContext context, WorkerHandle handle, String election, DriverSession.Grant grant) {
        Ownership ownership = new Ownership(context, handle, election, grant);
        if (grant.getDeadlineNanos() > ownership.recorder.getStartNanos()) {
            ownership.active = true;
            ownership.recordInterval(grant.getDeadlineNanos(), OPEN);
            if (!handle.isRetired()) {
                context.ownerships.addGrant(ownership);
            }
            grant.onLost(voluntary -> ownership.endInterval(context.closing ? OPEN : voluntary ? RESIGNED : LOST));
        }
        return ownership;
    }

    boolean isActive() {
        return active;
    }

    boolean isHeldBy(WorkerHandle worker) {
        return handle == worker;
    }

    boolean isInShardSet() {
        return NamespacePlan.isShardElection(election);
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
            recordInterval(grant.getDeadlineNanos(), OPEN);
        }
    }

    /** Completes normally also if the resignation fails. */
    CompletableFuture<Void> resignAndTestFence() {
        endInterval(RESIGNED);
        return grant.resign().handle((_, _) -> {
            // The checker reports this write if it succeeds after the next grant.
            if (context.loadRunning) {
                sendFencedPut(LoopContext.UNSCHEDULED, () -> {});
            }
            return null;
        });
    }

    private void endInterval(String reason) {
        if (active) {
            active = false;
            long endNanos = Math.min(System.nanoTime(), grant.getDeadlineNanos());
            recordInterval(endNanos, reason);
            context.ownerships.removeGrant(this);
        }
    }

    private void recordInterval(long endNanos, String reason) {
        recordedEndNanos = endNanos;
        recorder.recordInterval(endNanos, reason, endNanos);
    }
}
