package io.viewstamp.testkit.load;

import io.viewstamp.testkit.driver.DriverSession;
import java.util.concurrent.CompletableFuture;

/** One session's candidacy in one election: it leads, resigns after a random time, and campaigns again. */
final class Candidate {
    private final LoopContext context;
    private final WorkerHandle handle;
    private final DriverSession session;
    private final String election;
    private final CompletableFuture<Void> firstGrant = new CompletableFuture<>();

    Candidate(LoopContext context, WorkerHandle handle, DriverSession session, String election) {
        this.context = context;
        this.handle = handle;
        this.session = session;
        this.election = election;
    }

    /** Completes on the first grant, or when the session ends. */
    CompletableFuture<Void> start() {
        campaign();
        return firstGrant;
    }

    private void campaign() {
        if (context.closing || handle.isRetired() || session.whenEnded().isDone()) {
            firstGrant.complete(null);
            return;
        }
        session.campaign(election)
                .handle((granted, error) -> {
                    if (error == null) {
                        startLeading(granted);
                    } else {
                        context.schedule(this::campaign, LoopContext.RETRY_DELAY_NANOS);
                    }
                    return (Void) null;
                })
                .exceptionally(Futures::exitOnFailure);
    }

    private void startLeading(DriverSession.Grant grant) {
        firstGrant.complete(null);
        scheduleResignation(Ownership.startRecording(context, handle, election, grant));
        grant.onLost(voluntary -> {
            if (!voluntary) {
                context.schedule(this::campaign, 0);
            }
        });
    }

    /** Exponential terms make the resignations of all elections one Poisson process at the workload's rate. */
    private void scheduleResignation(Ownership ownership) {
        double changesPerMinute = context.workload.leadershipChangesPerMinute();
        if (changesPerMinute > 0) {
            double meanNanos = 60e9 * context.plan.getElectionCount() / changesPerMinute;
            context.schedule(() -> resign(ownership), (long) (meanNanos * context.random.nextExponential()));
        }
    }

    private void resign(Ownership ownership) {
        if (!ownership.isActive()) {
            return;
        }
        if (!context.loadRunning) {
            scheduleResignation(ownership);
            return;
        }
        ownership.resignAndTestFence().thenRun(this::campaign).exceptionally(Futures::exitOnFailure);
    }
}
