package io.viewstamp.testkit.load;

import io.viewstamp.testkit.driver.DriverSession;
import io.viewstamp.testkit.driver.DriverSession.Grant;
import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One session's candidacy for one shard: it leads, resigns after a random time, and campaigns again.
 *
 * <p>While it leads, the history has an interval that ends at its deadline. If the process is killed, that record
 * remains, and the checker verifies that no successor started earlier.
 */
final class Candidate {
    /** Why an interval ended, stored as the error of its result. */
    static final String RESIGNED = "RESIGNED";

    static final String LOST = "LOST";

    private final LoopContext context;
    private final WorkerHandle handle;
    private final DriverSession session;
    private final String election;
    private final CompletableFuture<Void> firstGrant = new CompletableFuture<>();

    private @Nullable Grant grant;
    private long token;
    private long startNanos;
    private long recordedEndNanos;
    private long recordOffset;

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

    String getNamespace() {
        return handle.namespace.name();
    }

    void sendFencedPut(long scheduledNanos, Runnable onDone) {
        handle.sendFencedPut(election, token, scheduledNanos, onDone);
    }

    /** Extends the recorded interval to the current deadline. */
    void updateInterval() {
        if (grant != null && grant.getDeadlineNanos() != recordedEndNanos) {
            recordOffset = context.history.replace(recordOffset, createInterval(grant.getDeadlineNanos(), ""));
        }
    }

    private void campaign() {
        if (context.closing || session.whenEnded().isDone()) {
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
                .exceptionally(LoopContext::exitOnFailure);
    }

    private void startLeading(Grant granted) {
        firstGrant.complete(null);
        startNanos = System.nanoTime();
        if (granted.getDeadlineNanos() <= startNanos) {
            granted.onLost(() -> context.schedule(this::campaign, 0));
            return;
        }
        grant = granted;
        token = granted.getToken();
        recordOffset = context.history.append(createInterval(granted.getDeadlineNanos(), ""));
        context.leaders.add(this);
        scheduleResignation(token);
        granted.onLost(() -> {
            if (stopLeading(granted.getToken(), context.closing ? "" : LOST)) {
                context.schedule(this::campaign, 0);
            }
        });
    }

    /** Exponential terms make the resignations of all shards one Poisson process at the workload's rate. */
    private void scheduleResignation(long grantedToken) {
        double changesPerMinute = context.workload.leadershipChangesPerMinute();
        if (changesPerMinute > 0) {
            double meanNanos = 60e9 * context.workload.shardCount() / changesPerMinute;
            context.schedule(() -> resign(grantedToken), (long) (meanNanos * context.random.nextExponential()));
        }
    }

    private void resign(long grantedToken) {
        Grant current = grant;
        if (current == null || token != grantedToken) {
            return;
        }
        if (!context.loadRunning) {
            scheduleResignation(grantedToken);
            return;
        }
        stopLeading(grantedToken, RESIGNED);
        current.resign()
                .handle((_, _) -> {
                    // This write tests the fence: the checker reports it if it succeeds after the next grant.
                    if (context.loadRunning) {
                        handle.sendFencedPut(election, grantedToken, LoopContext.UNSCHEDULED, () -> {});
                    }
                    campaign();
                    return (Void) null;
                })
                .exceptionally(LoopContext::exitOnFailure);
    }

    private boolean stopLeading(long grantedToken, String reason) {
        if (grant == null || token != grantedToken) {
            return false;
        }
        long endNanos = Math.min(System.nanoTime(), grant.getDeadlineNanos());
        context.history.replace(recordOffset, createInterval(endNanos, reason));
        context.leaders.remove(this);
        grant = null;
        return true;
    }

    /** The scheduled time is the end, so that a query by time finds an interval that ends then and its successor. */
    private Operation createInterval(long endNanos, String reason) {
        recordedEndNanos = endNanos;
        return Operation.invoke(
                        handle.clientName, handle.namespace.name(), 0, Call.lead(election, token), endNanos, startNanos)
                .complete(Outcome.OK, Result.failure(reason), endNanos);
    }
}
