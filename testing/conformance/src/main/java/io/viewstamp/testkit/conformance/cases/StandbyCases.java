package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.fixture.RemoteCandidate;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import io.viewstamp.testkit.conformance.proxy.WireProxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A client moves its streams when a notice tells it to, although their member still answers pings. */
final class StandbyCases {
    /** Exceeds the view changes of a run, so that the client prefers the injected route. */
    private static final long VIEW_INCREMENT = 1000;

    /** All of these prefer the primary in one run of 14 million. */
    private static final int SPREAD_CLIENT_COUNT = 15;

    private StandbyCases() {}

    /** The stream of grants gets no further response, as at a primary that is cut off from its backups. */
    static void checkReplacedPrimary(CaseContext context) {
        checkNotices(context, (standby, route, streamNode) -> {
            // After a stall the stream may be at a backup, so the first notice makes its member the primary.
            sendView(standby, route, VIEW_INCREMENT, streamNode);
            sendView(standby, route, VIEW_INCREMENT + 1, standby.getNodeName());
        });
    }

    /** The same, as at a starved member that the standby reports as sick. */
    static void checkSickMember(CaseContext context) {
        checkNotices(
                context,
                (standby, route, streamNode) -> sendView(
                        standby,
                        route.toBuilder().addSickNodes(streamNode).build(),
                        VIEW_INCREMENT,
                        route.getPrimary()));
    }

    private static void checkNotices(CaseContext context, NoticeSender sender) {
        RecordingClient other = context.connect();
        RemoteCandidate leader = other.startCampaign(other.openSession(), "e");
        leader.awaitToken();
        RecordingClient client = context.connectThroughProxy();
        StreamTracker tracker = new StreamTracker();
        client.getProxy().setInterceptor(tracker);
        RemoteCandidate successor = client.startCampaign(client.openSession(), "e");
        waitUntil("locate_primary on a second connection", () -> tracker.findStandby() != null);
        Stream stream = tracker.getLatestStream();
        ProxiedConnection standby = Objects.requireNonNullElse(tracker.findStandby(), stream.connection());
        Route route = Objects.requireNonNull(tracker.routesByConnection.get(standby));

        tracker.mutedStreams.add(stream);
        sender.sendNotices(standby, route, stream.connection().getNodeName());
        leader.getHandle().call("close");

        checkTrue(successor.awaitToken() > leader.awaitToken(), "the successor's token is not the greater one");
    }

    static void checkStoppingNode(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        StreamTracker tracker = new StreamTracker();
        client.getProxy().setInterceptor(tracker);
        Invocation watch = client.watch("k", client.put("k", "first"));
        ProxiedConnection connection = tracker.getLatestStream().connection();

        connection.sendToClient(Response.newBuilder()
                .setNodeStopping(Empty.getDefaultInstance())
                .build());

        client.put("k", "second");
        waitUntil("the client to close its connection to the stopping node", connection::isClosed);
        WatchCases.awaitRevision(watch, client.put("k", "third"));
    }

    /** Clients that have only a stream are asked to spread. Each prefers one of the three members at random. */
    static void checkSpreadStreams(CaseContext context) {
        RecordingClient writer = context.connect();
        long revision = writer.put("k", "first");
        WireProxy proxy = context.startProxy(context.getCluster().getProxyFiles());
        Set<ProxiedConnection> streamConnections = ConcurrentHashMap.newKeySet();
        CompletableFuture<Route> route = new CompletableFuture<>();
        proxy.setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                if (response.hasRoute()) {
                    route.complete(response.getRoute());
                } else if (response.hasWatch()) {
                    streamConnections.add(connection);
                }
                connection.sendToClient(response);
            }
        });
        List<Invocation> watches = new ArrayList<>();
        for (int index = 0; index < SPREAD_CLIENT_COUNT; index++) {
            Invocation client = context.sendConnect("endpoints", proxy.getEndpoints());
            client.awaitResult();
            watches.add(client.open("watch", "prefix", "k", "start_revision", revision + 1));
        }
        Set<ProxiedConnection> firstConnections = Set.copyOf(streamConnections);

        Response notice = Response.newBuilder()
                .setRouteChange(route.join().toBuilder().setSpreadClients(true))
                .build();
        firstConnections.forEach(connection -> connection.sendToClient(notice));

        waitUntil("a stream to move to another member", () -> !firstConnections.containsAll(streamConnections));
        long lastRevision = writer.put("k", "second");
        watches.forEach(watch -> WatchCases.awaitRevision(watch, lastRevision));
    }

    private static void sendView(ProxiedConnection connection, Route route, long viewIncrement, String primary) {
        connection.sendToClient(Response.newBuilder()
                .setRouteChange(route.toBuilder()
                        .setView(route.getView() + viewIncrement)
                        .setPrimary(primary))
                .build());
    }

    private interface NoticeSender {
        void sendNotices(ProxiedConnection standby, Route route, String streamNode);
    }

    private record Stream(ProxiedConnection connection, long requestId) {}

    /** Records where the client's stream is, and the responses to {@code locate_primary}. */
    private static final class StreamTracker implements Interceptor {
        final Map<ProxiedConnection, Route> routesByConnection = new ConcurrentHashMap<>();
        final Set<Stream> mutedStreams = ConcurrentHashMap.newKeySet();
        private volatile @Nullable Stream latestStream;

        Stream getLatestStream() {
            return Objects.requireNonNull(latestStream);
        }

        @Nullable
        ProxiedConnection findStandby() {
            Stream stream = latestStream;
            return routesByConnection.keySet().stream()
                    .filter(connection -> stream != null && connection != stream.connection() && !connection.isClosed())
                    .findAny()
                    .orElse(null);
        }

        @Override
        public void onRequest(ProxiedConnection connection, Request request) {
            if (request.hasWatch() || request.hasWatchGrants()) {
                latestStream = new Stream(connection, request.getId());
            }
            connection.sendToNode(request);
        }

        @Override
        public void onResponse(ProxiedConnection connection, Request request, Response response) {
            if (!mutedStreams.contains(new Stream(connection, response.getId()))) {
                connection.sendToClient(response);
            }
            if (request.hasLocatePrimary() && response.hasRoute()) {
                routesByConnection.put(connection, response.getRoute());
            }
        }
    }
}
