package io.viewstamp.testkit.promises;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Leader;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.testkit.promises.Event.LeaderRead;
import io.viewstamp.testkit.promises.Event.Renewal;
import io.viewstamp.testkit.promises.Event.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One candidate. Each step opens a session with an ephemeral key, leads with fenced writes, and ends the session. */
final class ElectionWorkload {
    static final String ELECTION = "dispatcher";
    static final String EPHEMERAL_KEYS = "ephemeral/";
    static final Duration TTL = Duration.ofSeconds(2);

    private static final String RENEWED_ELECTION = "renewed";
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final String FENCED_KEY = RecordingNamespace.DATA + "fenced";

    private enum Ending {
        RESIGN,
        CLOSE,
        REVOKE
    }

    private final RunRecord record;
    private final RecordingNamespace namespace;
    private final Namespace operator;
    private @Nullable FencingToken previousToken;

    /** The operator belongs to another client that no network fault affects. */
    ElectionWorkload(RunRecord record, RecordingNamespace namespace, Namespace operator) {
        this.record = record;
        this.namespace = namespace;
        this.operator = operator.withTimeout(TIMEOUT);
    }

    void runStep(Random random) {
        String key = EPHEMERAL_KEYS + record.createId();
        Session session = namespace.getNamespace().openSession(TTL);
        try (session) {
            namespace.getNamespace().withSession(session).put(key, "");
            Optional<Leadership> leadership = session.tryCampaign(ELECTION, namespace.getClientName(), TIMEOUT);
            if (leadership.isPresent()) {
                holdGrant(session, leadership.get(), key, random);
            }
            session.closeAsync().join();
            observeKey(key, "after its session was closed", false, isPresent(key));
        } catch (CompletionException e) {
            throw e.getCause() instanceof ViewstampException cause ? cause : e;
        }
    }

    /** Campaigns in a second election, and leads until isHolding is false or the grant is lost. */
    void holdRenewedGrant(BooleanSupplier isHolding) {
        try (Session session = namespace.getNamespace().openSession(TTL)) {
            session.tryCampaign(RENEWED_ELECTION, namespace.getClientName(), TTL)
                    .ifPresent(leadership -> recordRenewals(leadership, isHolding));
        }
        Workers.sleepMillis(100);
    }

    private void recordRenewals(Leadership leadership, BooleanSupplier isHolding) {
        GrantSampler sampler = new GrantSampler(record, namespace, leadership.getFencingToken());
        long startNanos = record.getNanos();
        long deadlineNanos = leadership.getDeadlineNanos();
        while (sampler.takeSample(leadership::isLeader) && isHolding.getAsBoolean()) {
            Workers.sleepMillis(5);
            // A renewal adds a third of the TTL. The threshold ignores adjustments of the clock.
            if (leadership.getDeadlineNanos() - deadlineNanos > TTL.toNanos() / 10) {
                record.addEvent(new Renewal(namespace.endCall(startNanos)));
                startNanos = record.getNanos();
                deadlineNanos = leadership.getDeadlineNanos();
            }
        }
        sampler.recordGrant(false, false, Event.NEVER);
    }

    void readLeader(Random random) {
        long startNanos = record.getNanos();
        long token =
                namespace.getNamespace().getLeader(ELECTION).map(Leader::token).orElse(0L);
        record.addEvent(new LeaderRead(namespace.endCall(startNanos), ELECTION, token));
        Workers.sleepMillis(random.nextInt(60));
    }

    private void holdGrant(Session session, Leadership leadership, String key, Random random) {
        GrantSampler sampler = new GrantSampler(record, namespace, leadership.getFencingToken());
        Ending ending = random.nextInt(8) == 0 ? Ending.REVOKE : random.nextBoolean() ? Ending.RESIGN : Ending.CLOSE;
        List<CompletableFuture<Write>> writes = new ArrayList<>();
        long endAcknowledgedNanos = Event.NEVER;
        try {
            sampler.takeSample(leadership::isLeader);
            if (previousToken != null) {
                writes.add(namespace.putKey(FENCED_KEY, previousToken, TIMEOUT));
            }
            previousToken = leadership.getFencingToken();
            boolean present = isPresent(key);
            if (sampler.takeSample(leadership::isLeader)) {
                observeKey(key, "while its session leads", true, present);
            }
            // A holder whose writes stall keeps the grant until its deadline, as a partitioned worker would.
            long endNanos = record.getNanos() + TimeUnit.MILLISECONDS.toNanos(random.nextInt(400));
            CompletableFuture<Write> write = namespace.putKey(FENCED_KEY, leadership.getFencingToken(), TIMEOUT);
            while (sampler.takeSample(leadership::isLeader) && (!write.isDone() || record.getNanos() < endNanos)) {
                if (write.isDone()) {
                    write = namespace.putKey(FENCED_KEY, leadership.getFencingToken(), TIMEOUT);
                }
                Workers.sleepMillis(5);
            }
            writes.add(write);
            switch (ending) {
                case RESIGN -> leadership.resign();
                case CLOSE -> session.closeAsync().join();
                case REVOKE -> operator.revokeSession(session.getId());
            }
            endAcknowledgedNanos = record.getNanos();
            writes.add(namespace.putKey(FENCED_KEY, leadership.getFencingToken(), TIMEOUT));
            while (sampler.takeSample(leadership::isLeader)) {
                Workers.sleepMillis(5);
            }
            if (ending == Ending.REVOKE) {
                observeKey(key, "after its session was revoked", false, isPresent(key));
            }
        } finally {
            sampler.recordGrant(false, ending == Ending.REVOKE, endAcknowledgedNanos);
            writes.forEach(CompletableFuture::join);
        }
    }

    private boolean isPresent(String key) {
        return operator.get(key).isPresent();
    }

    private void observeKey(String key, String condition, boolean expected, boolean actual) {
        record.addObservation(
                Promise.EPHEMERAL_KEYS, key + " exists in " + operator.getName() + " " + condition, expected, actual);
    }
}
