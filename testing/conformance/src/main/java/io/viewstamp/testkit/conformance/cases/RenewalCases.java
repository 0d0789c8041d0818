package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.sleepFor;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import com.google.protobuf.MessageLite;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteCandidate;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A renewal waits neither for earlier renewals nor for the other calls of its client. */
final class RenewalCases {
    /** A response that takes a whole interval leaves a margin of 5.6 s. */
    private static final Duration OVERLAP_TTL = Duration.ofSeconds(24);

    private static final int OVERLAP_RENEWAL_COUNT = 4;

    private static final Duration TTL = Duration.ofSeconds(12);
    private static final int REFUSED_CALL_COUNT = 50;

    /** The attempts that were sent before the first refusal arrived reach the proxy within this time. */
    private static final Duration REFUSAL_GRACE = Duration.ofSeconds(5);

    /** Each direction needs 16 s. A renewal behind 1 MiB is 10 s late, and the TTL allows 6.8 s. */
    private static final int LINK_BYTES_PER_SECOND = 100_000;

    private static final int BULK_CALL_COUNT = 400;
    private static final int BULK_VALUE_BYTES = 4000;

    private RenewalCases() {}

    /** Holds the responses to each renewal until the next renewal arrives. */
    private static final class OverlappingRenewals implements Interceptor {
        /** A hedge reports a delay of an eighth of the TTL, and each renewal after the first a third. */
        private static final long MIN_DELAY_MILLIS = OVERLAP_TTL.toMillis() / 4;

        private final List<Runnable> heldResponses = new ArrayList<>();
        private int renewalCount;
        private int attemptCount;

        @Override
        public void onRequest(ProxiedConnection connection, Request request) {
            if (request.hasRenewSessions()) {
                recordAttempt(request).forEach(Runnable::run);
            }
            connection.sendToNode(request);
        }

        @Override
        public void onResponse(ProxiedConnection connection, Request request, Response response) {
            if (response.hasRenewSessions()) {
                synchronized (this) {
                    heldResponses.add(() -> connection.sendToClient(response));
                }
            } else {
                connection.sendToClient(response);
            }
        }

        synchronized boolean isFinished() {
            return renewalCount >= OVERLAP_RENEWAL_COUNT;
        }

        synchronized void checkAttempts() {
            checkTrue(
                    attemptCount < 2 * renewalCount,
                    renewalCount + " renewals that were all late had " + attemptCount + " attempts");
        }

        private synchronized List<Runnable> recordAttempt(Request request) {
            attemptCount++;
            if (renewalCount > 0 && request.getRenewSessions().getDelayMillis() < MIN_DELAY_MILLIS) {
                return List.of();
            }
            renewalCount++;
            List<Runnable> responses = List.copyOf(heldResponses);
            heldResponses.clear();
            return responses;
        }
    }

    /** One direction of a link that all connections of a client share. */
    private static final class SlowLink {
        private final AtomicLong busyUntilNanos = new AtomicLong(System.nanoTime());

        /** Blocks the connection's thread, so its later messages wait too. */
        void transmit(MessageLite message) {
            long nowNanos = System.nanoTime();
            long durationNanos = Duration.ofSeconds(message.getSerializedSize()).toNanos() / LINK_BYTES_PER_SECOND;
            long endNanos = busyUntilNanos.updateAndGet(
                    busyNanos -> nowNanos + Math.max(0, busyNanos - nowNanos) + durationNanos);
            sleepFor(Duration.ofNanos(endNanos - nowNanos));
        }
    }

    /** Each acknowledgement arrives after the next renewal has left. */
    static void checkLateAcknowledgements(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        RemoteCandidate leader = startLeader(client, OVERLAP_TTL);
        OverlappingRenewals renewals = new OverlappingRenewals();

        client.getProxy().setInterceptor(renewals);
        waitUntil(OVERLAP_RENEWAL_COUNT + " renewals", () -> {
            checkTrue(leader.sampleLeadership(), "the leader has lost its grant, although each renewal was answered");
            sleepFor(Duration.ofMillis(100));
            return renewals.isFinished();
        });

        renewals.checkAttempts();
    }

    /** Reads and writes are refused with a delay of the whole TTL. */
    static void checkOverloadDelay(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        RemoteCandidate leader = startLeader(client, TTL);
        CompletableFuture<Long> firstRefusalNanos = new CompletableFuture<>();
        AtomicInteger earlyAttemptCount = new AtomicInteger();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (!request.hasWrite() && !request.hasRange()) {
                    connection.sendToNode(request);
                    return;
                }
                firstRefusalNanos.complete(System.nanoTime());
                Duration elapsed = Duration.ofNanos(System.nanoTime() - firstRefusalNanos.join());
                if (elapsed.compareTo(TTL) >= 0) {
                    connection.sendToNode(request);
                    return;
                }
                earlyAttemptCount.addAndGet(elapsed.compareTo(REFUSAL_GRACE) > 0 ? 1 : 0);
                connection.sendFailure(
                        request.getId(),
                        Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis((int) TTL.toMillis()));
            }
        });

        List<Invocation> calls = new ArrayList<>(startCalls(client, REFUSED_CALL_COUNT, "refused"));
        waitUntil("a refusal", firstRefusalNanos::isDone);
        sleepFor(REFUSAL_GRACE);
        calls.addAll(startCalls(client, REFUSED_CALL_COUNT, "later"));
        calls.forEach(Invocation::awaitResult);

        checkEqual("the number of attempts during the retry delay", earlyAttemptCount.get(), 0);
        checkTrue(leader.sampleLeadership(), "the leader has lost its grant during the retry delay of other calls");
    }

    /** Puts and gets fill both directions of the link for longer than the TTL. */
    static void checkSlowLink(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        String value = "v".repeat(BULK_VALUE_BYTES);
        client.getHandle().call("put", "key", "read", "value", value);
        RemoteCandidate leader = startLeader(client, TTL);
        SlowLink uplink = new SlowLink();
        SlowLink downlink = new SlowLink();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                uplink.transmit(request);
                connection.sendToNode(request);
            }

            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                downlink.transmit(response);
                connection.sendToClient(response);
            }
        });

        startCalls(client, BULK_CALL_COUNT, value).forEach(Invocation::awaitResult);

        checkTrue(leader.sampleLeadership(), "the leader has lost its grant behind its client's other calls");
    }

    private static RemoteCandidate startLeader(RecordingClient client, Duration ttl) {
        RemoteCandidate leader = client.startCampaign(client.openSession(ttl), "e");
        leader.awaitToken();
        return leader;
    }

    /** Starts {@code count} puts of {@code value}, and as many gets. The history omits them. */
    private static List<Invocation> startCalls(RecordingClient client, int count, String value) {
        Invocation handle = client.getHandle();
        return IntStream.range(0, count)
                .boxed()
                .flatMap(_ -> Stream.of(
                        handle.send("put", "key", "written", "value", value), handle.send("get", "key", "read")))
                .toList();
    }
}
