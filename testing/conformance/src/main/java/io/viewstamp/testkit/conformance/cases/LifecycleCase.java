package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.sleepFor;

import io.viewstamp.client.SessionEndedException;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.conformance.fixture.CallbackMonitor;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import io.viewstamp.testkit.conformance.proxy.TtlExtender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seeded sequence of a worker's calls, followed by a fault and another join. No timeout of the client ends a leave,
 * a preparation or a release, so a release that waits for one of them is overtaken by the successor.
 */
final class LifecycleCase {
    private enum Step {
        LEAVE,
        JOIN,
        LEAVE_AND_JOIN,
        CLOSE_SESSION,
        REPLACE_SESSION,
        HOLD_CALLBACKS,
        FINISH_CALLBACK,
        FAIL_CALLBACK,
        FINISH_PREPARATION_OF_SUCCESSOR
    }

    private static final int SEQUENCE_COUNT = 12;

    /** Every such sequence ends with the program's exit, which needs an adapter of its own. */
    private static final int EXIT_INTERVAL = 6;

    private static final int MAX_STEP_COUNT = 7;
    private static final int MAX_STEP_DELAY_MILLIS = 400;
    private static final int SHARD_COUNT = 4;
    private static final int LONG_TIMEOUT_MILLIS = 600_000;
    private static final Duration TTL = Duration.ofSeconds(6);

    /** The time that a release has between the worker's deadline and the successor's grant. */
    private static final Duration TTL_EXTENSION = Duration.ofSeconds(6);

    private static final String WORKER = "worker";
    private static final String SUCCESSOR = "successor";
    private static final List<String> CALLBACK_TYPES = List.of("prepare", "discard", "acquired", "released");

    private static final Interceptor CUT = new Interceptor() {
        @Override
        public void onRequest(ProxiedConnection connection, Request request) {}

        @Override
        public void onResponse(ProxiedConnection connection, Request request, Response response) {}
    };

    private final CaseContext context;
    private final int seed;
    private final boolean exits;
    private final SplittableRandom random;
    private final RecordingClient client;
    private final CallbackMonitor monitor = new CallbackMonitor();
    private final List<Invocation> sessions = new ArrayList<>();
    private final List<Invocation> joins = new ArrayList<>();
    private final List<String> log = new ArrayList<>();

    private LifecycleCase(CaseContext context, int seed) {
        this.context = context;
        this.seed = seed;
        this.exits = seed % EXIT_INTERVAL == 0;
        this.random = new SplittableRandom(seed);
        this.client = exits ? context.connectThroughProxy(context.startAdapter()) : context.connectThroughProxy();
    }

    static void checkSequences(CaseContext context) {
        Invocation successorSession = context.connect().openSession();
        List<CompletableFuture<List<String>>> runs = IntStream.range(0, SEQUENCE_COUNT)
                .mapToObj(seed -> CompletableFuture.supplyAsync(
                        () -> new LifecycleCase(context, seed).listViolations(successorSession),
                        Thread::startVirtualThread))
                .toList();
        List<String> violations =
                runs.stream().flatMap(run -> run.join().stream()).toList();
        checkTrue(violations.isEmpty(), String.join("\n", violations));
    }

    private List<String> listViolations(Invocation successorSession) {
        try {
            runSequence(successorSession);
            return List.of();
        } catch (AssertionError e) {
            return List.of("seed=" + seed + " after " + log + ": " + e.getMessage());
        } finally {
            Stream.of(WORKER, SUCCESSOR).forEach(worker -> monitor.finishCallbacks(worker, CALLBACK_TYPES));
        }
    }

    private void runSequence(Invocation successorSession) {
        client.getProxy().restartWith(new TtlExtender(TTL_EXTENSION));
        joinWithNewSession();
        monitor.awaitShardCount(WORKER, "acquired", SHARD_COUNT);
        monitor.holdCallbacks(SUCCESSOR, "prepare");
        Invocation successor = joinSet(successorSession, SUCCESSOR, 0);
        successor.awaitResult();
        if (random.nextBoolean()) {
            monitor.holdCallbacks(WORKER, "prepare");
        }
        for (int remainingCount = random.nextInt(MAX_STEP_COUNT); remainingCount >= 0; remainingCount--) {
            runStep(Step.values()[random.nextInt(Step.values().length)]);
        }
        if (exits) {
            log.add("EXIT");
            // A cancellation may end a callback that the monitor still holds.
            monitor.finishCallbacks(WORKER, CALLBACK_TYPES);
            pauseBetweenSteps();
            client.getHandle().send("close", "cancel_tasks", true);
            pauseBetweenSteps();
        }

        // A release has to wait for the acquisition of its own grant.
        monitor.finishCallbacks(WORKER, List.of("acquired"));
        injectFault();
        monitor.finishCallbacks(SUCCESSOR, CALLBACK_TYPES);
        monitor.awaitShardCount(WORKER, "acquired", 0);
        client.getProxy().restartWith(new TtlExtender(TTL_EXTENSION));
        if (exits) {
            monitor.awaitShardCount(SUCCESSOR, "acquired", SHARD_COUNT);
        } else {
            rejoinAndClose(successor);
        }
    }

    private void runStep(Step step) {
        log.add(step.name());
        switch (step) {
            case LEAVE -> leaveSet();
            case JOIN -> joinWithLastSession();
            case LEAVE_AND_JOIN -> {
                leaveSet();
                joinWithLastSession();
            }
            case CLOSE_SESSION -> sessions.getLast().send("close");
            case REPLACE_SESSION -> {
                sessions.getLast().send("close");
                joinWithNewSession();
            }
            case HOLD_CALLBACKS ->
                monitor.holdCallbacks(WORKER, CALLBACK_TYPES.get(random.nextInt(CALLBACK_TYPES.size())));
            case FINISH_CALLBACK -> monitor.finishOldestCallback(WORKER, false);
            case FAIL_CALLBACK -> monitor.finishOldestCallback(WORKER, true);
            case FINISH_PREPARATION_OF_SUCCESSOR -> monitor.finishOldestCallback(SUCCESSOR, false);
        }
        pauseBetweenSteps();
    }

    /** Varies how far a step has got when the next starts. No check depends on that. */
    private void pauseBetweenSteps() {
        sleepFor(Duration.ofMillis(random.nextInt(MAX_STEP_DELAY_MILLIS)));
    }

    private void injectFault() {
        boolean isCut = exits || random.nextBoolean();
        log.add(isCut ? "CUT" : "REVOKE");
        if (isCut) {
            client.getProxy().setInterceptor(CUT);
            return;
        }
        for (Invocation session : sessions) {
            try {
                context.getReferenceNamespace()
                        .revokeSession(session.awaitResult().path("session_id").asLong());
            } catch (SessionEndedException e) {
                // Its close has completed.
            }
        }
    }

    /** The new session is granted every shard, while callbacks of the earlier ones may still be held. */
    private void rejoinAndClose(Invocation successor) {
        log.add("REJOIN");
        sessions.forEach(session -> session.send("close"));
        joinWithNewSession();
        joins.getLast().awaitResult();
        successor.send("close");
        pauseBetweenSteps();
        monitor.finishCallbacks(WORKER, CALLBACK_TYPES);
        monitor.awaitShardCount(WORKER, "acquired", SHARD_COUNT);
        log.add("CLOSE_CLIENT");
        client.getHandle().call("close");
        monitor.awaitShardCount(WORKER, "acquired", 0);
        monitor.awaitShardCount(WORKER, "prepare", 0);
    }

    private void leaveSet() {
        joins.reversed().stream()
                .filter(join -> join.isDone() && join.awaitResponse().has("result"))
                .findFirst()
                .ifPresent(membership -> membership.send("close"));
    }

    private void joinWithNewSession() {
        sessions.add(client.openSession(TTL));
        joinWithLastSession();
    }

    /** The join may be refused, or wait for a leave. */
    private void joinWithLastSession() {
        joins.add(joinSet(sessions.getLast(), WORKER, LONG_TIMEOUT_MILLIS));
    }

    private Invocation joinSet(Invocation session, String worker, int leaveTimeoutMillis) {
        Invocation join = session.send(
                "join_shard_set",
                "shard_set",
                "set-" + seed,
                "shard_count",
                SHARD_COUNT,
                "worker",
                worker,
                "prepare",
                true,
                "leave_timeout_ms",
                leaveTimeoutMillis,
                "preparation_timeout_ms",
                LONG_TIMEOUT_MILLIS,
                "release_timeout_ms",
                LONG_TIMEOUT_MILLIS);
        monitor.addMembership(worker, join);
        return join;
    }
}
