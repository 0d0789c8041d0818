package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RenewSessionsResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.protocol.SessionInfo;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Nodes a, b and c behind a fake transport. They answer handshakes, pings, look-ups and registrations by themselves;
 * a test takes every other request from a node and answers it.
 */
final class ScriptedCluster implements Transport {
    static final String NAMESPACE = "default";
    static final long SESSION_ID = 7;

    final VirtualLoop loop = new VirtualLoop();
    final Node a = new Node("a");
    final Node b = new Node("b");
    final Node c = new Node("c");

    /** What nodes answer to look-ups; null if the namespace does not exist. */
    Route route = createRoute(1, 0);

    /** While true, the primary acknowledges renewals by itself. */
    boolean hasCatalog = true;

    long lastProcessNumber;
    boolean renewsSessions = true;

    /** While true, nodes answer each new stream of grants with an empty update. A client reopens an idle one after 60 s. */
    boolean confirmsGrantStreams;

    long nextClientId = 100;

    /** A request with the means to answer it. Answering runs the client until it is idle. */
    record Exchange(Request request, Link link, VirtualLoop loop) {
        Command getCommand() {
            return request.getWrite().getCommand();
        }

        void respond(Response.Builder response) {
            link.deliver(response.setId(request.getId()).build());
            loop.runDueTasks();
        }

        void respond(CommandResult.Builder result) {
            respond(Response.newBuilder().setWrite(result));
        }

        /** Delivers further bytes of a response, without completing it. */
        void respondPartially() {
            link.listener.onPartialFrame(ByteBuffer.wrap(
                    Response.newBuilder().setId(request.getId()).build().toByteArray()));
        }

        void reportUploadProgress() {
            link.listener.onFrame(ByteBuffer.wrap(Response.newBuilder()
                    .setUploadProgress(Empty.getDefaultInstance())
                    .build()
                    .toByteArray()));
        }

        void respondWithRevision(long revision) {
            respond(CommandResult.newBuilder().setRevision(revision));
        }

        void reject(FailureCode code) {
            reject(Failure.newBuilder().setCode(code).setMessage("scripted " + code));
        }

        void reject(Failure.Builder failure) {
            respond(Response.newBuilder().setFailure(failure));
        }
    }

    /** The primary of view v is member v mod 3. */
    static Route createRoute(long groupId, long view) {
        List<String> names = List.of("a", "b", "c");
        Route.Builder route = Route.newBuilder()
                .setNamespace(NAMESPACE)
                .setGroupId(groupId)
                .setView(view)
                .setPrimary(names.get((int) view % 3));
        names.forEach(
                name -> route.addMembers(RouteMember.newBuilder().setNode(name).setAddress(name + ":1")));
        return route.build();
    }

    static Throwable getError(CompletableFuture<?> future) {
        assertThat(future).isCompletedExceptionally();
        return future.handle((value, error) -> error instanceof CompletionException ? error.getCause() : error)
                .join();
    }

    static <T> T getValue(CompletableFuture<T> future) {
        assertThat(future).isCompleted();
        return future.join();
    }

    List<Exchange> takeFromAllNodes(Request.BodyCase body) {
        return Stream.of(a, b, c).flatMap(node -> node.takeAll(body).stream()).toList();
    }

    /** Takes all attempts of one write, and returns the first. */
    Exchange takeCommandFromAnyNode(Command.BodyCase body) {
        List<Exchange> attempts = takeFromAllNodes(Request.BodyCase.WRITE);
        assertThat(attempts.stream()
                        .map(attempt -> attempt.request().getWrite())
                        .distinct())
                .hasSize(1);
        assertThat(attempts.get(0).getCommand().getBodyCase()).isEqualTo(body);
        return attempts.get(0);
    }

    ClientBuilder createBuilder() {
        return createPooledBuilder().endpoints("a:1,b:1,c:1").directExecutor();
    }

    /** The client runs its callbacks on real threads, and knows only node a at first. */
    ClientBuilder createPooledBuilder() {
        return ViewstampClient.builder()
                .endpoints("a:1")
                .environment(loop, this)
                .random(new ZeroPhaseRandom());
    }

    Session openSession(Namespace namespace, long ttlMillis) {
        CompletableFuture<Session> future = namespace.openSessionAsync(Duration.ofMillis(ttlMillis));
        a.takeCommand(Command.BodyCase.OPEN_SESSION)
                .respond(CommandResult.newBuilder()
                        .setSession(SessionInfo.newBuilder()
                                .setSessionId(SESSION_ID)
                                .setGeneration(1)
                                .setTtlMillis(ttlMillis)));
        return future.orTimeout(20, TimeUnit.SECONDS).join();
    }

    @Override
    public Connection connect(String address, Listener listener) {
        Node node = Map.of("a:1", a, "b:1", b, "c:1", c).get(address);
        Link link = new Link(node, listener);
        node.connectCount++;
        if (node.killed) {
            loop.execute(() -> listener.onClosed("connection refused"));
        } else {
            node.links.add(link);
            if (node.reportsAcceptance) {
                loop.execute(listener::onConnected);
            }
        }
        return link;
    }

    /** Only the phase of the renewals is drawn as a double. They are then due a third of the TTL after the first opening. */
    private static final class ZeroPhaseRandom implements RandomGenerator {
        private final SplittableRandom random = new SplittableRandom(1);

        @Override
        public long nextLong() {
            return random.nextLong();
        }

        @Override
        public int nextInt() {
            return random.nextInt();
        }

        @Override
        public double nextDouble() {
            return 0;
        }
    }

    final class Node {
        final String name;
        final List<Link> links = new ArrayList<>();
        final List<Exchange> inbox = new ArrayList<>();
        long clusterId = 42;
        int connectCount;
        int probeCount;
        boolean killed;

        /** Drops everything, as a pause or a partition does. */
        boolean silent;

        /** Responds to nothing until {@link #resume}. */
        private List<Runnable> heldResponses;

        int featureLevel = FeatureLevel.CURRENT;
        int pingCount;
        long roundTripMillis;

        /** If true, the host accepts each connection at once, however long the handshake takes. */
        boolean reportsAcceptance;

        /** If true, the host is known to acknowledge all bytes. */
        boolean acknowledgesBytes;

        /** Overrides the cluster's route. */
        Route ownRoute;

        Node(String name) {
            this.name = name;
        }

        void pause() {
            heldResponses = new ArrayList<>();
        }

        void resume() {
            heldResponses.forEach(loop::execute);
            heldResponses = null;
            loop.runDueTasks();
        }

        void announceRoute(Route newRoute) {
            sendNotice(Response.newBuilder().setRouteChange(newRoute));
        }

        void sendNotice(Response.Builder notice) {
            links.forEach(link -> link.deliver(notice.build()));
            loop.runDueTasks();
        }

        void kill() {
            killed = true;
            dropConnections();
        }

        void dropConnections() {
            inbox.clear();
            List.copyOf(links).forEach(link -> loop.execute(() -> link.listener.onClosed("connection reset")));
            links.clear();
            loop.runDueTasks();
        }

        List<Exchange> takeAll(Request.BodyCase body) {
            loop.runDueTasks();
            List<Exchange> matches = inbox.stream()
                    .filter(exchange -> exchange.request().getBodyCase() == body)
                    .toList();
            inbox.removeIf(exchange -> exchange.request().getBodyCase() == body);
            return matches;
        }

        Exchange take(Request.BodyCase body) {
            List<Exchange> matches = takeAll(body);
            assertThat(matches).as("%s requests at node %s", body, name).hasSize(1);
            return matches.get(0);
        }

        List<Exchange> takeWrites() {
            return takeAll(Request.BodyCase.WRITE);
        }

        Exchange takeCommand(Command.BodyCase body) {
            Exchange exchange = take(Request.BodyCase.WRITE);
            assertThat(exchange.getCommand().getBodyCase()).isEqualTo(body);
            return exchange;
        }

        private Response.Builder respondAutomatically(Request request) {
            Route known = ownRoute != null ? ownRoute : route;
            probeCount += request.hasLocatePrimary() ? 1 : 0;
            if (request.hasPing()) {
                pingCount++;
                return Response.newBuilder().setPing(Empty.getDefaultInstance());
            } else if (known != null
                    && known.getNamespace().equals(NAMESPACE)
                    && request.getGroupId() != 0
                    && request.getGroupId() < known.getGroupId()) {
                return Response.newBuilder().setFailure(Failure.newBuilder().setCode(FailureCode.NAMESPACE_NOT_FOUND));
            } else if (request.hasResolve() || request.hasLocatePrimary()) {
                return known != null
                        ? Response.newBuilder().setRoute(known)
                        : Response.newBuilder()
                                .setFailure(Failure.newBuilder().setCode(FailureCode.NAMESPACE_NOT_FOUND));
            } else if (request.getWrite().getCommand().hasRegisterClient()) {
                return Response.newBuilder().setWrite(CommandResult.newBuilder().setClientId(nextClientId++));
            } else if (request.getAdmin().hasAllocateProcessNumber() && hasCatalog) {
                return Response.newBuilder().setAdmin(AdminResponse.newBuilder().setProcessNumber(++lastProcessNumber));
            } else if (request.hasWatchGrants() && confirmsGrantStreams) {
                return Response.newBuilder().setWatchGrants(GrantsUpdate.getDefaultInstance());
            } else if (request.hasRenewSessions() && renewsSessions) {
                return Response.newBuilder()
                        .setRenewSessions(RenewSessionsResponse.newBuilder()
                                .addAllTtlMillis(Collections.nCopies(
                                        request.getRenewSessions().getSessionsCount(), 1L)));
            }
            return null;
        }
    }

    final class Link implements Connection {
        private final Node node;
        private final Listener listener;

        Link(Node node, Listener listener) {
            this.node = node;
            this.listener = listener;
        }

        @Override
        public void send(byte[] frame) {
            try {
                send(Request.parseFrom(frame));
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        }

        @Override
        public void send(MessageLite message) {
            if (node.silent || !node.links.contains(this)) {
                return;
            }
            if (message instanceof Request request) {
                Response.Builder reply = node.respondAutomatically(request);
                if (reply == null) {
                    node.inbox.add(new Exchange(request, this, loop));
                } else {
                    deliver(reply.setId(request.getId()).build());
                }
            } else {
                deliver(HelloReply.newBuilder()
                        .setProtocolVersion(Limits.PROTOCOL_VERSION)
                        .setClusterId(node.clusterId)
                        .setFeatureLevel(node.featureLevel)
                        .build());
            }
        }

        @Override
        public boolean isAcknowledged() {
            return node.acknowledgesBytes;
        }

        @Override
        public void close() {
            node.links.remove(this);
        }

        private void deliver(MessageLite message) {
            Runnable delivery = () -> listener.onFrame(ByteBuffer.wrap(message.toByteArray()));
            if (node.roundTripMillis > 0) {
                int roundTripCount = message instanceof HelloReply ? 2 : 1;
                loop.schedule(
                        delivery,
                        Duration.ofMillis(node.roundTripMillis * roundTripCount).toNanos());
            } else if (node.heldResponses == null) {
                loop.execute(delivery);
            } else {
                node.heldResponses.add(delivery);
            }
        }
    }
}
