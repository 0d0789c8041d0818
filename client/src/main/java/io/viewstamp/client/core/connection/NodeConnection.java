package io.viewstamp.client.core.connection;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.NEVER;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.viewstamp.client.ClientCounter;
import io.viewstamp.client.core.flow.RoundTripEstimator;
import io.viewstamp.client.core.flow.SendScheduler;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.DeadlineTimer;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureGate;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.timing.ExponentialBackoff;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The multiplexed connection to one address, reopened on demand, and what the client remembers about that node.
 *
 * <p>Requests are sent only after the handshake. A write that waits for a dead or paused node is therefore known not
 * to have been applied.
 *
 * <p>A late response causes a ping, which a node answers without waiting for its disk or its peers. If that is late too,
 * the node is <em>suspected</em>, and calls move to other members. The connection stays open for seconds longer, as
 * replacing one that is only slow adds to the load that made it slow.
 */
public final class NodeConnection {
    private static final Logger LOG = LoggerFactory.getLogger(NodeConnection.class);
    /** Also the time after which a handshake is suspected. Asking a second node sooner would multiply a storm of handshakes. */
    private static final long UNRESPONSIVE_NANOS = SECOND_NANOS;

    /** A host that has not accepted a connection by then may be cut off. Unlike a slow handshake, that shows no load. */
    private static final long UNACCEPTED_NANOS = 150 * MILLISECOND_NANOS;

    /** Doubles with each consecutive timeout of a ping, which a large frame on a slow link may precede. */
    private static final ExponentialBackoff FAILURE_TIMEOUT_NANOS =
            new ExponentialBackoff(3 * SECOND_NANOS, 12 * SECOND_NANOS);

    /**
     * For a connection that the host has accepted; a new one would join the end of the same backlog. The node's own timeout
     * starts only after that backlog, and normally ends the handshake.
     */
    private static final long HANDSHAKE_TIMEOUT_NANOS = (Limits.HANDSHAKE_TIMEOUT_SECONDS + 5) * SECOND_NANOS;

    private static final long MAX_PING_DELAY_NANOS = 2 * SECOND_NANOS;

    /** A node that has answered a ping waits for its disk or a view change, and the pings of all its clients would slow that. */
    private static final ExponentialBackoff PING_REPEAT_NANOS =
            new ExponentialBackoff(250 * MILLISECOND_NANOS, MAX_PING_DELAY_NANOS);

    /** A connection that has carried only the backlog of ended calls for this long is replaced, which discards the rest. */
    private static final long ABANDONED_BACKLOG_NANOS = 3 * SECOND_NANOS;

    /** Exceeds one packet. */
    private static final int BULK_FRAME_BYTES = 2048;

    private static final long IDLE_TIMEOUT_NANOS = 5 * SECOND_NANOS;

    /** How often the client's timer checks whether it can leave a stopping node. */
    private static final long STOPPING_POLL_NANOS = 20 * MILLISECOND_NANOS;

    private static final ExponentialBackoff RECONNECT_DELAY_NANOS =
            new ExponentialBackoff(5 * MILLISECOND_NANOS, 500 * MILLISECOND_NANOS);

    /** From the start of a slow handshake that the node has ended until the next. A prompt retry would displace that of another client. */
    private static final ExponentialBackoff DISPLACED_INTERVAL_NANOS =
            new ExponentialBackoff(2 * SECOND_NANOS, 8 * SECOND_NANOS);

    private final ClientRuntime runtime;
    private final ConnectionPool pool;
    private final String address;
    private final RequestTable requests = new RequestTable();
    private final RoundTripEstimator roundTrips = new RoundTripEstimator();
    private final TransferProgress transfers = new TransferProgress();
    private final SendScheduler scheduler;

    /** 0 until it is drawn. */
    private long rank;

    /** Separate from the client's timer, so that a prompt response can cancel it. See journal/decisions/client-policy.md. */
    private final DeadlineTimer responseTimer;

    private Transport.@Nullable Connection connection;

    /** Distinguishes the current connection's events from those of closed ones. */
    private int generation;

    private boolean accepted;
    private boolean ready;
    private boolean connectRequested;
    private boolean suspected;
    private boolean unresponsive;
    private boolean stopping;
    private int featureLevel = FeatureLevel.UNKNOWN;

    /** False for a connection that served only look-ups or as a standby; such a connection is closed when idle. */
    private boolean retained;

    private int failureCount;
    private int displacedCount;
    private long reconnectNanos;
    private long reservedAttemptNanos;
    private long keepOpenUntilNanos;

    /** True if requests are so far apart that {@link #responseTimer} would fire once for each. */
    private boolean sparse;

    private int timeoutCount;
    private long lastFrameNanos;
    private long lastResponseNanos;

    /** The last progress of a large frame, or of a batch of requests. */
    private long lastBulkTransferNanos = Long.MIN_VALUE;

    /** The last response, or the first request after it if none was in flight. */
    private long waitingSinceNanos;

    /** The start of the handshake or ping that no response has followed yet. */
    private long probeStartNanos = NEVER;

    /** The first of the latest responses that were all long delayed, and that no call waited for. */
    private long abandonedSinceNanos = NEVER;

    /** Pings since the last other response. */
    private int pingCount;

    private @Nullable Failure lastFailure;

    NodeConnection(ClientRuntime runtime, ConnectionPool pool, String address) {
        this.pool = pool;
        this.runtime = runtime;
        this.address = address;
        this.responseTimer = new DeadlineTimer(runtime, () -> runtime.wakeAt(0));
        this.scheduler = new SendScheduler(runtime);
    }

    public String getAddress() {
        return address;
    }

    /** Returns a random number by which a spread client orders the nodes, so that its namespaces prefer the same ones. */
    public long getRank() {
        rank = rank == 0 ? runtime.getRandom().nextLong() : rank;
        return rank;
    }

    public SendScheduler getScheduler() {
        return scheduler;
    }

    public RoundTripEstimator getRoundTrips() {
        return roundTrips;
    }

    public boolean hasOpenRequests() {
        return requests.size() > 0;
    }

    public boolean isReady() {
        return ready;
    }

    /** True from a request to connect until the handshake ends or is overdue. */
    public boolean isConnecting(long nowNanos) {
        return nowNanos < getOverdueNanos(nowNanos);
    }

    /** Returns the earliest time at which the requested handshake is overdue, or {@code nowNanos} if there is none. */
    public long getOverdueNanos(long nowNanos) {
        if (connectRequested) {
            // Other nodes need not wait while this one is being spared.
            boolean isSpared = reconnectNanos > nowNanos + RECONNECT_DELAY_NANOS.maxDelay();
            return isSpared ? nowNanos : Math.max(getAttemptNanos(), nowNanos) + UNACCEPTED_NANOS;
        }
        return connection != null && !ready ? probeStartNanos + getHandshakeDelayNanos() : nowNanos;
    }

    private long getHandshakeDelayNanos() {
        return accepted ? UNRESPONSIVE_NANOS : UNACCEPTED_NANOS;
    }

    public long getReconnectNanos() {
        return reconnectNanos;
    }

    public boolean isInactive() {
        return connection == null && !connectRequested;
    }

    /** True if the node failed or was silent, and has not responded since. */
    public boolean isSuspected() {
        return suspected;
    }

    /** True if the node has been suspected for so long that its streams should move too. */
    public boolean isUnresponsive() {
        return unresponsive;
    }

    /** True if the host has accepted the connection, and the node has not completed the handshake. */
    public boolean isAwaitingHandshake() {
        return accepted && !ready;
    }

    /** Requires {@link #isAwaitingHandshake}. */
    public long getHandshakeStartNanos() {
        return probeStartNanos;
    }

    /** True if the node still serves, but has asked its clients to leave. */
    public boolean isStopping() {
        return stopping;
    }

    /** Returns the time before which no response is late, because a request or response is still on its way. */
    public long getTransferDeadlineNanos() {
        return transfers.getTransferDeadlineNanos();
    }

    /** True while the bytes of a frame keep arriving. */
    public boolean isDownloading(long nowNanos) {
        return transfers.isDownloading(nowNanos);
    }

    /** True if a request of {@code timeNanos} may wait behind other bytes, as opposed to waiting for the node. */
    public boolean hasTransferredBulkSince(long timeNanos) {
        return lastBulkTransferNanos >= timeNanos;
    }

    /** Returns why the last connection ended, or null if a handshake has succeeded since. */
    @Nullable
    public Failure getLastFailure() {
        return lastFailure;
    }

    /** Suspends the idle timeout until {@code timeNanos}. */
    public void keepOpenUntil(long timeNanos) {
        keepOpenUntilNanos = Math.max(keepOpenUntilNanos, timeNanos);
    }

    public void retain() {
        retained = true;
    }

    /** Lets the connection close when it is idle, unless it is retained again. */
    public void release() {
        retained = false;
    }

    /** Returns true if requests can be sent. Otherwise connects, and the core later announces the result. */
    public boolean ensureConnected(long nowNanos) {
        if (isInactive()) {
            connectRequested = true;
            reservedAttemptNanos = pool.getHandshakeBackoff().reserveAttempt(nowNanos);
            runtime.wakeAt(Math.max(getAttemptNanos(), nowNanos));
        }
        return ready;
    }

    private long getAttemptNanos() {
        return pool.getHandshakeBackoff().isActive() ? Math.max(reconnectNanos, reservedAttemptNanos) : reconnectNanos;
    }

    /** Sends {@code message} under a new id. Requires {@link #isReady}. */
    public void sendRequest(Request.Builder message, OpenRequest request, long nowNanos) {
        openRequest(request, nowNanos);
        Request built = message.setId(request.id).build();
        if (featureLevel < FeatureLevel.CURRENT && FeatureGate.getRequiredLevel(built) > featureLevel) {
            refuseAsUnsupported(request);
            return;
        }
        recordSend(request, built.getSerializedSize(), nowNanos);
        sendMessage(built);
    }

    /** As {@link #sendRequest}, for a request that every feature level supports, and that has no other fields than these. */
    public void sendFlatRequest(
            long groupId,
            int bodyFieldNumber,
            MessageLite body,
            int timeoutMillis,
            OpenRequest request,
            long nowNanos) {
        openRequest(request, nowNanos);
        byte[] frame = FlatRequests.encode(request.id, groupId, bodyFieldNumber, body, timeoutMillis);
        recordSend(request, frame.length, nowNanos);
        if (ready && connection != null) {
            connection.send(frame);
        }
    }

    private void openRequest(OpenRequest request, long nowNanos) {
        request.id = requests.add(request);
        request.sentNanos = nowNanos;
    }

    private void recordSend(OpenRequest request, int requestBytes, long nowNanos) {
        if (request.kind == OpenRequest.Kind.RENEWAL) {
            waitingSinceNanos = requests.size() == 1 ? nowNanos : waitingSinceNanos;
            return;
        }
        if (!scheduler.hasRequestsInFlight()) {
            sparse = nowNanos - waitingSinceNanos > RoundTripEstimator.MIN_TIMEOUT_NANOS;
            waitingSinceNanos = nowNanos;
        }
        if (request.kind != OpenRequest.Kind.LONG_RUNNING) {
            request.weight = scheduler.recordSend(requestBytes);
        }
        if (probeStartNanos == NEVER) {
            responseTimer.wakeAt(getNextPingNanos(nowNanos));
        }
        transfers.onRequestSent(requestBytes, nowNanos);
    }

    /** A node of an earlier release would ignore the fields that it does not know. */
    private void refuseAsUnsupported(OpenRequest request) {
        Response refusal = Response.newBuilder()
                .setId(request.id)
                .setFailure(Failures.create(
                        FailureCode.UNSUPPORTED,
                        "node " + address + " has feature_level=" + featureLevel
                                + ", and must be upgraded for this request"))
                .build();
        runtime.getLoop().execute(() -> dispatchResponse(refusal, 0, runtime.getNowNanos()));
    }

    /** Sends a request whose response, if any, belongs to an existing id. Does nothing without a connection. */
    public void sendMessage(Request request) {
        if (ready && connection != null) {
            connection.send(request);
        }
    }

    /** Forgets a request whose response may never come. Any other stays open, as it still occupies the network and the node. */
    public void releaseRequest(OpenRequest request) {
        if (isOpen(request)) {
            requests.remove(request.id);
            scheduler.releaseWeight(request.weight);
        }
    }

    public boolean isOpen(OpenRequest request) {
        return request.equals(requests.get(request.id));
    }

    /** Checks that the node responds, unless a check is running. */
    public void sendPing(long nowNanos) {
        if (ready && probeStartNanos == NEVER) {
            probeStartNanos = nowNanos;
            pingCount++;
            sendRequest(
                    Request.newBuilder().setPing(Empty.getDefaultInstance()),
                    OpenRequest.create(OpenRequest.Kind.PROMPT, (response, receivedNanos) -> {}),
                    nowNanos);
            runtime.wakeAt(nowNanos + roundTrips.getTimeoutNanos(nowNanos));
        }
    }

    public void pingIfSilentSince(long timeNanos, long nowNanos) {
        if (lastResponseNanos <= timeNanos) {
            sendPing(nowNanos);
        }
    }

    /** The end of another node's long silence suggests a common cause, so this node gets a new second before its streams move. */
    void restartProbe(long nowNanos) {
        if (ready && unresponsive) {
            unresponsive = false;
            probeStartNanos = Math.max(probeStartNanos, nowNanos);
            runtime.wakeAt(nowNanos + UNRESPONSIVE_NANOS);
        }
    }

    public void onTimer(long nowNanos) {
        if (stopping) {
            leaveStoppingNode(nowNanos);
        }
        if (connection == null) {
            if (connectRequested && isDue(getAttemptNanos(), nowNanos)) {
                connect(nowNanos);
            }
        } else if (probeStartNanos != NEVER) {
            checkProbe(nowNanos);
        } else if (requests.size() > 0) {
            if (isDue(getNextPingNanos(nowNanos), nowNanos)) {
                sendPing(nowNanos);
            }
        } else if (!retained && isDue(Math.max(keepOpenUntilNanos, lastFrameNanos + IDLE_TIMEOUT_NANOS), nowNanos)) {
            disconnect();
        }
        scheduler.resumeSenders(nowNanos);
    }

    private void leaveStoppingNode(long nowNanos) {
        if (requests.size() > 0 || pool.getListener().needsConnection(this)) {
            runtime.wakeAt(nowNanos + STOPPING_POLL_NANOS);
        } else {
            suspected = true;
            closeWithFailure(Failures.create(FailureCode.UNAVAILABLE, "the node is stopping"));
        }
    }

    private long getNextPingNanos(long nowNanos) {
        if (!scheduler.hasRequestsInFlight()) {
            return waitingSinceNanos + MAX_PING_DELAY_NANOS;
        }
        long repeatNanos = pingCount == 0 ? 0 : PING_REPEAT_NANOS.getDelay(pingCount - 1);
        return waitingSinceNanos
                + Math.max(repeatNanos, Math.min(roundTrips.getTimeoutNanos(nowNanos), MAX_PING_DELAY_NANOS));
    }

    private void checkProbe(long nowNanos) {
        long timeoutNanos = ready ? roundTrips.getTimeoutNanos(nowNanos) : getHandshakeDelayNanos();
        if (ready && isDownloading(nowNanos)) {
            // Calls that wait behind the frame still move, but the connection and its streams stay.
            probeStartNanos = Math.max(probeStartNanos, nowNanos - timeoutNanos);
        }
        long suspicionNanos = Math.max(probeStartNanos + timeoutNanos, getTransferDeadlineNanos());
        if (isDue(suspicionNanos + getFailureTimeoutNanos(), nowNanos) && !waitsForNode(suspicionNanos, nowNanos)) {
            timeoutCount += ready ? 1 : 0;
            failUnavailable(ready ? "no response to ping" : "no response to the handshake");
        } else if (isDue(suspicionNanos, nowNanos)) {
            if (isHandshakeSlow(nowNanos)) {
                pool.getHandshakeBackoff().recordSlowHandshake(address);
            }
            setSuspicion(true, isDue(suspicionNanos + UNRESPONSIVE_NANOS, nowNanos));
        }
    }

    /**
     * If the host has acknowledged the ping, the connection works, and a new one would only add a handshake to the backlog of a paused
     * node. The wait is bounded, since a proxy acknowledges too.
     */
    private boolean waitsForNode(long suspicionNanos, long nowNanos) {
        return ready
                && connection != null
                && connection.isAcknowledged()
                && !isDue(suspicionNanos + FAILURE_TIMEOUT_NANOS.maxDelay(), nowNanos);
    }

    /** A proxy closes the connection to a dead node at once. An overloaded node closes it when later ones displace it. */
    private boolean isHandshakeSlow(long nowNanos) {
        return isAwaitingHandshake() && nowNanos - probeStartNanos >= UNACCEPTED_NANOS;
    }

    private long getFailureTimeoutNanos() {
        if (ready) {
            return FAILURE_TIMEOUT_NANOS.getDelay(timeoutCount);
        }
        return accepted ? HANDSHAKE_TIMEOUT_NANOS : FAILURE_TIMEOUT_NANOS.initialDelay() - UNACCEPTED_NANOS;
    }

    private void setSuspicion(boolean nowSuspected, boolean nowUnresponsive) {
        if (suspected != nowSuspected || unresponsive != nowUnresponsive) {
            suspected = nowSuspected;
            unresponsive = nowUnresponsive;
            // The timer may be set for the failure timeout, which is later than a new suspicion.
            runtime.wakeAt(nowSuspected ? NEVER : getTransferDeadlineNanos());
            pool.getListener().onSuspicionChanged();
        }
    }

    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        generation++;
        responseTimer.cancel();
        accepted = false;
        ready = false;
        stopping = false;
        retained = false;
        connectRequested = false;
        probeStartNanos = NEVER;
        pingCount = 0;
        abandonedSinceNanos = NEVER;
        requests.clear();
        transfers.onDisconnected();
        scheduler.onDisconnected();
    }

    /** Returns true if {@code timeNanos} has been reached, and otherwise requests a wake-up for it. */
    private boolean isDue(long timeNanos, long nowNanos) {
        if (nowNanos < timeNanos) {
            runtime.wakeAt(timeNanos);
        }
        return nowNanos >= timeNanos;
    }

    private void connect(long nowNanos) {
        connectRequested = false;

        int openedGeneration = generation;
        String accessToken;
        try {
            accessToken =
                    Objects.requireNonNull(runtime.getSettings().accessToken().get(), "accessToken returned null");
            connection = pool.openConnection(address, new Transport.Listener() {
                @Override
                public void onFrame(ByteBuffer frame) {
                    if (generation == openedGeneration) {
                        receiveFrame(frame);
                    }
                }

                @Override
                public void onPartialFrame(ByteBuffer prefix) {
                    if (generation == openedGeneration) {
                        receivePartialFrame(prefix);
                    }
                }

                @Override
                public void onConnected() {
                    accepted |= generation == openedGeneration;
                }

                @Override
                public void onClosed(String reason) {
                    if (generation == openedGeneration) {
                        failUnavailable(reason);
                    }
                }

                @Override
                public void onAuthenticationFailed(String reason) {
                    if (generation == openedGeneration) {
                        fail(FailureCode.UNAUTHENTICATED, reason);
                    }
                }
            });
        } catch (Throwable e) {
            // The application's accessToken, addressTranslator or transport may also throw a checked exception.
            failUnavailable(e.toString());
            return;
        }
        connection.send(Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setClusterId(pool.getClusterId())
                .setAccessToken(accessToken)
                .setIsGateway(runtime.getSettings().isGateway())
                .setFeatureLevel(FeatureLevel.CURRENT)
                .build());
        probeStartNanos = nowNanos;
        runtime.wakeAt(nowNanos + UNACCEPTED_NANOS);
    }

    private void receivePartialFrame(ByteBuffer prefix) {
        OpenRequest request = requests.get(TransferProgress.readResponseId(prefix));
        boolean isAwaited = request != null && request.weight > 0;
        lastBulkTransferNanos = runtime.getNowNanos();
        transfers.onPartialFrame(isAwaited, lastBulkTransferNanos);
        if (isAwaited) {
            setSuspicion(false, false);
        }
    }

    private void receiveFrame(ByteBuffer frame) {
        long nowNanos = runtime.getNowNanos();
        int frameBytes = frame.remaining();
        lastFrameNanos = nowNanos;
        transfers.onFrameEnded();
        try {
            if (!ready) {
                completeHandshake(HelloReply.parseFrom(frame), nowNanos);
                return;
            }
            Response response = pool.parseResponse(frame);
            failureCount = 0;
            if (frameBytes >= BULK_FRAME_BYTES || response.hasUploadProgress() || scheduler.hasBatchInFlight()) {
                lastBulkTransferNanos = nowNanos;
            }
            if (response.hasAddressChange()) {
                pool.getListener().onAddressChanged(response.getAddressChange());
            } else if (response.hasUploadProgress()) {
                transfers.onUploadProgress(nowNanos);
                setSuspicion(false, false);
            } else if (response.hasNodeStopping()) {
                stopping = true;
                runtime.wakeAt(0);
            } else if (response.hasRouteChange()) {
                pool.getListener().onRouteChanged(response.getRouteChange(), this);
            } else {
                dispatchResponse(response, frameBytes, nowNanos);
            }
        } catch (InvalidProtocolBufferException e) {
            failUnavailable("malformed frame: " + e.getMessage());
        }
    }

    /** Only a response shows that both directions work; a stream's later messages and a notice do not. */
    private void dispatchResponse(Response response, int frameBytes, long nowNanos) {
        OpenRequest request = requests.get(response.getId());
        if (request == null) {
            return;
        }
        boolean timed = request.weight > 0 || request.kind == OpenRequest.Kind.RENEWAL;
        if (timed) {
            recordResponse(request, response, frameBytes, nowNanos);
        }
        if (request.kind != OpenRequest.Kind.STREAM || response.hasFailure()) {
            requests.remove(request.id);
        }
        boolean recovered = timed && suspected;
        if (recovered) {
            if (unresponsive) {
                pool.restartProbes(nowNanos);
            }
            suspected = false;
            unresponsive = false;
        }
        request.onResponse(response, nowNanos);
        if (recovered) {
            pool.getListener().onSuspicionChanged();
        }
        if (timed && nowNanos - abandonedSinceNanos > ABANDONED_BACKLOG_NANOS) {
            failUnavailable("the link is too slow for the calls that were sent");
        }
        scheduler.resumeSenders(nowNanos);
    }

    private void recordResponse(OpenRequest request, Response response, int frameBytes, long nowNanos) {
        long serverDelayNanos = Durations.fromUnsignedMillis(response.getServerDelayMillis());
        long networkDelayNanos = roundTrips.recordSample(nowNanos - request.sentNanos, serverDelayNanos, nowNanos);
        if (request.weight > 0 && !response.hasPing() && !response.hasRoute()) {
            scheduler.recordResponse(request.weight, frameBytes, networkDelayNanos, request.sentNanos, nowNanos);
        }
        scheduler.releaseWeight(request.weight);
        abandonedSinceNanos =
                request.isAbandoned() && networkDelayNanos > ABANDONED_BACKLOG_NANOS && scheduler.hasRequestsInFlight()
                        ? Math.min(abandonedSinceNanos, nowNanos)
                        : NEVER;
        request.weight = 0;
        lastResponseNanos = nowNanos;
        waitingSinceNanos = nowNanos;
        timeoutCount = 0;
        if (!response.hasPing() || !scheduler.hasRequestsInFlight()) {
            pingCount = 0;
        }
        if (probeStartNanos != NEVER || (sparse && !scheduler.hasRequestsInFlight())) {
            probeStartNanos = NEVER;
            responseTimer.cancel();
            runtime.wakeAt(getNextPingNanos(nowNanos));
        }
    }

    private void completeHandshake(HelloReply reply, long nowNanos) {
        if (reply.hasFailure()) {
            reconnectNanos =
                    nowNanos + Durations.fromUnsignedMillis(reply.getFailure().getRetryDelayMillis());
            fail(reply.getFailure());
        } else if (reply.getProtocolVersion() != Limits.PROTOCOL_VERSION) {
            fail(
                    FailureCode.HANDSHAKE_MISMATCH,
                    "protocol version is " + reply.getProtocolVersion() + ", expected " + Limits.PROTOCOL_VERSION);
        } else if (FeatureLevel.negotiate(reply.getFeatureLevel()) < FeatureLevel.MIN_SUPPORTED) {
            fail(
                    FailureCode.HANDSHAKE_MISMATCH,
                    "the node has feature_level=" + FeatureLevel.negotiate(reply.getFeatureLevel())
                            + ", and this client needs at least " + FeatureLevel.MIN_SUPPORTED
                            + "; upgrade the cluster first, or use a client of its release");
        } else if (!pool.acceptClusterId(reply.getClusterId())) {
            fail(
                    FailureCode.HANDSHAKE_MISMATCH,
                    String.format("cluster id is %016x, expected %016x", reply.getClusterId(), pool.getClusterId()));
        } else {
            // A handshake takes at least two round trips.
            roundTrips.recordSample((nowNanos - probeStartNanos) / 2, 0, nowNanos);
            featureLevel = FeatureLevel.negotiate(reply.getFeatureLevel());
            probeStartNanos = NEVER;
            suspected = false;
            unresponsive = false;
            ready = true;
            runtime.getMonitor().incrementCount(ClientCounter.CONNECTIONS);
            lastFailure = null;
            displacedCount = 0;
            pool.getHandshakeBackoff().recordCompletedHandshake();
            pool.getListener().onConnectionChanged(this);
        }
    }

    private void failUnavailable(String reason) {
        if (isHandshakeSlow(runtime.getNowNanos())) {
            pool.getHandshakeBackoff().recordSlowHandshake(address);
            reconnectNanos =
                    probeStartNanos + DISPLACED_INTERVAL_NANOS.getJitteredDelay(displacedCount++, runtime.getRandom());
        }
        fail(FailureCode.UNAVAILABLE, reason);
    }

    private void fail(FailureCode code, String reason) {
        fail(Failures.create(code, reason));
    }

    private void fail(Failure failure) {
        runtime.getMonitor().incrementCount(ClientCounter.CONNECTION_FAILURES);
        LOG.debug("connection to {} failed: {}", address, failure.getMessage());

        // A node that has closed an unused connection may be back long before the next frame would clear the suspicion.
        suspected |= retained || !ready || requests.size() > 0;
        closeWithFailure(failure);
    }

    private void closeWithFailure(Failure failure) {
        disconnect();
        lastFailure = failure.toBuilder()
                .setMessage("node " + address + ": " + failure.getMessage())
                .build();
        long delayNanos = RECONNECT_DELAY_NANOS.getJitteredDelay(failureCount++, runtime.getRandom());
        reconnectNanos = Math.max(reconnectNanos, runtime.getNowNanos() + delayNanos);
        pool.getListener().onConnectionChanged(this);
    }
}
