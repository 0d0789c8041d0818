package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.sleepFor;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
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
import io.viewstamp.testkit.history.Call;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Exactly-once writes, their reported outcomes, and the reaction to refusals and silence. */
final class RetryCases {
    private RetryCases() {}

    /** Every write executes, but the client sees some results only after it has sent the write again. */
    static void checkLostResponses(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        Invocation watch = context.connect().watch("k/", client.put("start", "0"));
        Set<ByteString> disturbedValues = ConcurrentHashMap.newKeySet();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                ByteString value = request.getWrite().getCommand().getPut().getValue();
                if (!response.hasWrite() || !value.toStringUtf8().endsWith("5") || !disturbedValues.add(value)) {
                    connection.sendToClient(response);
                } else if (disturbedValues.size() % 2 == 0) {
                    connection.sendFailure(response.getId(), createFailure(FailureCode.OUTCOME_UNKNOWN));
                } else {
                    connection.close();
                }
            }
        });
        client.put("k/single", "5");
        client.put("k/single", "15");
        IntStream.range(0, 40)
                .mapToObj(index -> client.start(Call.put("k/" + index % 3, "v" + index)))
                .toList()
                .forEach(Invocation::awaitResult);
        WatchCases.awaitRevision(watch, client.put("k/last", "0"));
        checkEqual("the number of executed writes", watch.listEvents("change").size(), 43);
    }

    static void checkWriteOutcomes(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        client.put("k", "first");

        // An attempt may be open at the timeout, so both kinds of error are correct.
        interceptWrites(
                client,
                (connection, request) -> connection.sendFailure(
                        request.getId(), createFailure(FailureCode.OVERLOADED).setRetryDelayMillis(20)));
        JsonNode refused =
                client.start(Call.put("k", "refused"), "timeout_ms", 500).awaitResponse();
        checkTrue(refused.has("error"), "a refused write returned " + refused);
        checkUnsentWrite(context);

        // The first attempt executes without a response, so the refusal of a later one proves nothing.
        client.getProxy().setInterceptor(Interceptor.FORWARD);
        client.put("k", "second");
        AtomicBoolean hasExecuted = new AtomicBoolean();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.hasWrite() && hasExecuted.get()) {
                    connection.sendFailure(request.getId(), createFailure(FailureCode.PERMISSION_DENIED));
                } else {
                    connection.sendToNode(request);
                }
            }

            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                // A duplicate attempt of the previous write may still be answered.
                ByteString value = request.getWrite().getCommand().getPut().getValue();
                if (response.hasWrite() && value.toStringUtf8().equals("executed")) {
                    hasExecuted.set(true);
                    connection.close();
                } else {
                    connection.sendToClient(response);
                }
            }
        });
        client.start(Call.put("k", "executed")).awaitError("outcome_unknown", "");

        // A write that has timed out must not execute after a later write of its client.
        client.getProxy().setInterceptor(Interceptor.FORWARD);
        client.call(Call.get("k"));
        List<Runnable> delayedAttempts = new CopyOnWriteArrayList<>();
        interceptWrites(client, (connection, request) -> delayedAttempts.add(() -> connection.sendToNode(request)));
        AtomicInteger writeCount = new AtomicInteger();
        waitUntil(
                "a write to be sent before its timeout",
                () -> client.start(Call.put("k", "delayed-" + writeCount.incrementAndGet()), "timeout_ms", 1000)
                        .awaitResponse()
                        .path("error")
                        .path("type")
                        .asText()
                        .equals("outcome_unknown"));
        client.getProxy().setInterceptor(Interceptor.FORWARD);
        client.put("k", "last");
        delayedAttempts.forEach(Runnable::run);
        client.put("other", "0");
        checkEqual(
                "the value",
                client.call(Call.get("k")).path("entries").path(0).path("value").asText(),
                "last");
    }

    /** A write that was never sent is not applied. */
    private static void checkUnsentWrite(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {}
        });
        client.start(Call.put("k", "unsent"), "timeout_ms", 1000).awaitError("unavailable", "");
    }

    static void checkRefusalDelay(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        client.put("k", "first");
        Duration delay = Duration.ofSeconds(1);
        Map<String, List<Long>> arrivalNanosByNode = new ConcurrentHashMap<>();
        long endNanos = System.nanoTime() + 3 * delay.toNanos();
        interceptWrites(client, (connection, request) -> {
            long nowNanos = System.nanoTime();
            if (nowNanos - endNanos > 0) {
                connection.sendToNode(request);
                return;
            }
            arrivalNanosByNode
                    .computeIfAbsent(connection.getNodeName(), _ -> new CopyOnWriteArrayList<>())
                    .add(nowNanos);
            connection.sendFailure(
                    request.getId(), createFailure(FailureCode.OVERLOADED).setRetryDelayMillis((int) delay.toMillis()));
        });
        client.put("k", "second");
        // A stall may cause one duplicate attempt for each refusal.
        arrivalNanosByNode.forEach((node, arrivals) -> checkTrue(
                arrivals.size() <= 6,
                "node " + node + " received " + arrivals.size() + " attempts in 3 s, despite retry_delay_millis=1000"));
    }

    static void checkEvictedClient(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        client.put("k", "first");
        AtomicLong evictedClientId = new AtomicLong();
        interceptWrites(client, (connection, request) -> {
            long clientId = request.getWrite().getClientId();
            evictedClientId.compareAndSet(0, clientId);
            if (clientId == evictedClientId.get()) {
                connection.sendFailure(request.getId(), createFailure(FailureCode.CLIENT_EVICTED));
            } else {
                connection.sendToNode(request);
            }
        });
        // After a stall the client may have several attempts open, and then cannot know the outcome.
        JsonNode response = client.start(Call.put("k", "second")).awaitResponse();
        checkTrue(
                response.has("result")
                        || response.path("error").path("type").asText().equals("outcome_unknown"),
                "the first write after an eviction returned " + response);
        client.put("k", "third");
        client.call(Call.get("k"));
    }

    /** The member keeps its connections open, but answers nothing. */
    static void checkSilentMember(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        Invocation watch = client.watch("k", client.put("k", "first"));
        AtomicReference<@Nullable String> silentNode = new AtomicReference<>();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                if (response.getWatch().getEventsCount() > 0) {
                    silentNode.compareAndSet(null, connection.getNodeName());
                }
                if (!connection.getNodeName().equals(silentNode.get())) {
                    connection.sendToClient(response);
                }
            }
        });
        // The client has only its watch open, so nothing but a ping can reveal the silence.
        WatchCases.awaitRevision(watch, context.connect().put("k", "second"));
        client.put("k", "third");
        client.call(Call.get("k"));
    }

    /** Every member is slow for writes and renewals, and prompt for all else. A fixed timeout per member would abandon each attempt. */
    static void checkSlowResponses(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        Invocation session = client.openSession(Duration.ofSeconds(20));
        RemoteCandidate leader = client.startCampaign(session, "e");
        leader.awaitToken();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                if (response.hasWrite() || response.hasRenewSessions()) {
                    connection.sendToClientAfter(Duration.ofMillis(1200), response);
                } else {
                    connection.sendToClient(response);
                }
            }
        });
        // The opening's own deadline passes within this time.
        long endNanos = System.nanoTime() + Duration.ofSeconds(19).toNanos();
        Invocation write = client.start(leader.createFencedPut("k", "slow"));
        while (!write.isDone() || System.nanoTime() - endNanos < 0) {
            client.call(Call.get("k"));
            checkTrue(leader.sampleLeadership(), "the leader has lost its grant, although each renewal was answered");
            sleepFor(Duration.ofMillis(50));
        }
        write.awaitResult();
    }

    private static Failure.Builder createFailure(FailureCode code) {
        return Failure.newBuilder().setCode(code).setMessage("injected by the conformance suite");
    }

    private static void interceptWrites(RecordingClient client, BiConsumer<ProxiedConnection, Request> handler) {
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.hasWrite()) {
                    handler.accept(connection, request);
                } else {
                    connection.sendToNode(request);
                }
            }
        });
    }
}
