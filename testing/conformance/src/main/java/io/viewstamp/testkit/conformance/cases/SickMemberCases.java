package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.sleepFor;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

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
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Members that answer pings, but do not serve. */
final class SickMemberCases {
    private static final Duration TTL = Duration.ofSeconds(18);

    /** Such a session is renewed more often than a client takes a member for stalled. */
    private static final Duration SHORT_TTL = Duration.ofMillis(900);

    private static final int BACKLOG_CALL_COUNT = 100;
    private static final Duration OUTAGE_INTERVAL = Duration.ofSeconds(5);

    private static final int SILENT_ENDPOINT_COUNT = 40;

    private SickMemberCases() {}

    /**
     * The member answers all requests but the renewals of one session, so the client has no reason to leave it. The first
     * renewal that reaches another member is refused.
     */
    static void checkLateRenewal(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        client.openSession(SHORT_TTL);
        Invocation session = client.openSession(TTL);
        long sessionId = session.awaitResult().path("session_id").asLong();
        RemoteCandidate leader = client.startCampaign(session, "e");
        leader.awaitToken();
        CompletableFuture<String> sickNode = new CompletableFuture<>();
        AtomicBoolean hasRefused = new AtomicBoolean();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.getRenewSessions().getSessionsList().stream()
                        .noneMatch(reference -> reference.getSessionId() == sessionId)) {
                    connection.sendToNode(request);
                    return;
                }
                sickNode.complete(connection.getNodeName());
                if (connection.getNodeName().equals(sickNode.join())) {
                    return;
                }
                if (hasRefused.getAndSet(true)) {
                    connection.sendToNode(request);
                } else {
                    connection.sendFailure(request.getId(), Failure.newBuilder().setCode(FailureCode.UNAVAILABLE));
                }
            }
        });

        sleepFor(TTL);

        checkTrue(leader.sampleLeadership(), "the leader has lost its grant, although two members serve its renewals");
    }

    /** A sick member ends its streams with NOT_PRIMARY, and then neither refuses nor answers them. */
    static void checkRedirect(CaseContext context) {
        RecordingClient other = context.connect();
        RemoteCandidate leader = other.startCampaign(other.openSession(), "e");
        leader.awaitToken();
        RecordingClient client = context.connectThroughProxy();
        Set<Request.BodyCase> redirectedKinds = ConcurrentHashMap.newKeySet();
        Set<String> redirectedStreams = ConcurrentHashMap.newKeySet();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                String stream = request.getBodyCase() + " at " + connection.getNodeName();
                boolean isChange = response.getWatch().getEventsCount() > 0
                        || response.getWatchGrants().getGrantsCount() > 0;
                if (isChange && redirectedKinds.add(request.getBodyCase())) {
                    redirectedStreams.add(stream);
                    connection.sendFailure(
                            response.getId(), Failure.newBuilder().setCode(FailureCode.NOT_PRIMARY));
                } else if (!redirectedStreams.contains(stream)) {
                    connection.sendToClient(response);
                }
            }
        });
        Invocation watch = client.watch("k", client.put("k", "first"));
        RemoteCandidate successor = client.startCampaign(client.openSession(), "e");

        leader.getHandle().call("close");

        checkTrue(successor.awaitToken() > leader.awaitToken(), "the successor's token is not the greater one");
        WatchCases.awaitRevision(watch, other.put("k", "second"));
    }

    /** All members refuse, as after a restart of the cluster. Without probes, each gets the backlog twice a second. */
    static void checkProbes(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        client.put("k", "connected");
        AtomicInteger refusalCount = new AtomicInteger();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.hasRange()) {
                    refusalCount.incrementAndGet();
                    connection.sendFailure(request.getId(), Failure.newBuilder().setCode(FailureCode.UNAVAILABLE));
                } else {
                    connection.sendToNode(request);
                }
            }
        });
        List<Invocation> reads = Stream.generate(() -> client.getHandle().send("get", "key", "k"))
                .limit(BACKLOG_CALL_COUNT)
                .toList();

        // The first rounds may send the whole backlog, and so may one after a stall.
        waitUntil("an interval with fewer refusals than twice the pending calls", () -> {
            refusalCount.set(0);
            sleepFor(OUTAGE_INTERVAL);
            return refusalCount.get() < 2 * BACKLOG_CALL_COUNT;
        });

        client.getProxy().setInterceptor(Interceptor.FORWARD);
        reads.forEach(Invocation::awaitResult);
    }

    /** All endpoints accept connections and complete no handshake, as nodes do under the handshakes of a whole fleet. */
    static void checkSlowHandshakes(CaseContext context) {
        List<ServerSocketChannel> listeners = new ArrayList<>();
        try {
            List<String> endpoints = new ArrayList<>();
            while (listeners.size() < SILENT_ENDPOINT_COUNT) {
                listeners.add(ServerSocketChannel.open());
                listeners
                        .getLast()
                        .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                        .configureBlocking(false);
                endpoints.add("127.0.0.1:" + listeners.getLast().socket().getLocalPort());
            }
            Invocation client =
                    context.sendConnect("endpoints", endpoints, "timeout_ms", (int) OUTAGE_INTERVAL.toMillis());
            client.awaitResult();

            client.send("get", "key", "k").awaitError("unavailable", "");

            int contactedCount = 0;
            for (ServerSocketChannel listener : listeners) {
                try (listener;
                        SocketChannel connection = listener.accept()) {
                    contactedCount += connection == null ? 0 : 1;
                }
            }
            checkTrue(
                    contactedCount <= SILENT_ENDPOINT_COUNT / 2,
                    "the client has started handshakes with " + contactedCount + " nodes within " + OUTAGE_INTERVAL);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
