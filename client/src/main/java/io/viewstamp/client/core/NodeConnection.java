package io.viewstamp.client.core;

import static io.viewstamp.client.core.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.Durations.NEVER;
import static io.viewstamp.client.core.Durations.SECOND_NANOS;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.client.spi.Transport;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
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
 */
final class NodeConnection {
    private static final Logger LOG = LoggerFactory.getLogger(NodeConnection.class);
    private static final long HANDSHAKE_TIMEOUT_NANOS = 3 * SECOND_NANOS;
    private static final long PING_AFTER_NANOS = 2 * SECOND_NANOS;
    private static final long PING_TIMEOUT_NANOS = 1500 * MILLISECOND_NANOS;
    private static final long IDLE_TIMEOUT_NANOS = 5 * SECOND_NANOS;
    private static final long INITIAL_RECONNECT_DELAY_NANOS = 5 * MILLISECOND_NANOS;
    private static final long MAX_RECONNECT_DELAY_NANOS = 500 * MILLISECOND_NANOS;

    private final ClientCore core;
    private final String address;
    private final RequestTable requests = new RequestTable();
    private final LossDetector lossDetector = new LossDetector(this::pollPacketLoss);
    private final SendPacer pacer = new SendPacer(lossDetector);
    private Transport.@Nullable Connection connection;

    /** Distinguishes the current connection's events from those of closed ones. */
    private int generation;

    private boolean ready;
    private boolean connectRequested;
    private boolean suspected;
    private boolean timedOut;

    /** False for a connection that served only look-ups or as a standby; such a connection is closed when idle. */
    private boolean retained;

    /** True from a request until the next frame, also if that request times out meanwhile. */
    private boolean awaitingFrame;

    private int failureCount;
    private long reconnectNanos;
    private long keepOpenUntilNanos;
    private long lastConnectNanos;

    /** The last frame received, or the first request after an idle period. */
    private long lastActivityNanos;

    /** When the connection fails unless a frame arrives; set during a handshake or a ping. */
    private long replyDeadlineNanos = NEVER;

    private @Nullable Failure lastFailure;

    NodeConnection(ClientCore core, String address) {
        this.core = core;
        this.address = address;
    }

    String getAddress() {
        return address;
    }

    SendPacer getPacer() {
        return pacer;
    }

    LossDetector getLossDetector() {
        return lossDetector;
    }

    /** True if the last connection ended because the node did not answer in time. */
    boolean hasTimedOut() {
        return timedOut;
    }

    long getLastConnectNanos() {
        return lastConnectNanos;
    }

    boolean isReady() {
        return ready;
    }

    boolean isInactive() {
        return connection == null && !connectRequested;
    }

    /** True if the node failed or was silent, and has sent nothing since. */
    boolean isSuspected() {
        return suspected;
    }

    void suspectIfSilentSince(long timeNanos) {
        suspected |= lastActivityNanos <= timeNanos || !ready;
    }

    /** Returns why the last connection ended, or null if a handshake has succeeded since. */
    @Nullable
    Failure getLastFailure() {
        return lastFailure;
    }

    /** True if the connection is down, and the last attempt to reopen it failed at once. */
    boolean isRefusingConnections() {
        return isInactive() && failureCount > 1 && !timedOut;
    }

    /** Connects or pings, and suspends the idle timeout for {@code durationNanos}. */
    void keepOpen(long durationNanos, long nowNanos) {
        keepOpenUntilNanos = nowNanos + durationNanos;
        ensureConnected(nowNanos);
        pingIfStandby(nowNanos);
    }

    /** The ping also tells the node that it may close the connection if it has too many. */
    private void pingIfStandby(long nowNanos) {
        if (ready && isIdle() && nowNanos < keepOpenUntilNanos) {
            sendPing(nowNanos);
        }
    }

    void retain() {
        retained = true;
    }

    /** Returns true if requests can be sent. Otherwise connects, and the core later announces the result. */
    boolean ensureConnected(long nowNanos) {
        if (isInactive()) {
            connectRequested = true;
            core.wakeAt(Math.max(reconnectNanos, nowNanos));
        }
        return ready;
    }

    /** Sends {@code request} under a new id, which stays open until {@link #releaseRequest}. */
    long sendRequest(Request.Builder request, RequestTable.Receiver receiver, long nowNanos) {
        if (isIdle()) {
            lastActivityNanos = nowNanos;
            core.wakeAt(nowNanos + PING_AFTER_NANOS);
        }
        awaitingFrame = true;
        pacer.recordSend(nowNanos);
        long id = requests.add(receiver);
        sendMessage(request.setId(id).build());
        return id;
    }

    /** Sends a request whose response, if any, belongs to an existing id. Does nothing without a connection. */
    void sendMessage(Request request) {
        if (ready && connection != null) {
            lossDetector.recordFrame(request.getSerializedSize());
            connection.send(request);
        }
    }

    void releaseRequest(long id) {
        requests.remove(id);
    }

    void onTimer(long nowNanos) {
        if (connection == null) {
            if (connectRequested && isDue(reconnectNanos, nowNanos)) {
                connect(nowNanos);
            }
        } else if (replyDeadlineNanos != NEVER) {
            if (isDue(replyDeadlineNanos, nowNanos)) {
                failAfterTimeout(ready ? "no response to ping" : "no response to the handshake");
            }
        } else if (!isIdle()) {
            if (isDue(lastActivityNanos + PING_AFTER_NANOS, nowNanos)) {
                sendPing(nowNanos);
            }
        } else if (!retained && isDue(Math.max(keepOpenUntilNanos, lastActivityNanos + IDLE_TIMEOUT_NANOS), nowNanos)) {
            disconnect();
        }
    }

    void failAfterTimeout(String reason) {
        fail(FailureCode.UNAVAILABLE, reason, true);
    }

    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        generation++;
        awaitingFrame = false;
        ready = false;
        retained = false;
        connectRequested = false;
        replyDeadlineNanos = NEVER;
        requests.clear();
    }

    private boolean pollPacketLoss() {
        return connection == null || connection.pollPacketLoss();
    }

    private boolean isIdle() {
        return requests.size() == 0 && !awaitingFrame;
    }

    /** Returns true if {@code timeNanos} has been reached, and otherwise requests a wake-up for it. */
    private boolean isDue(long timeNanos, long nowNanos) {
        if (nowNanos < timeNanos) {
            core.wakeAt(timeNanos);
        }
        return nowNanos >= timeNanos;
    }

    private void sendPing(long nowNanos) {
        sendRequest(
                Request.newBuilder().setPing(Empty.getDefaultInstance()),
                (response, receivedNanos) -> releaseRequest(response.getId()),
                nowNanos);
        replyDeadlineNanos = nowNanos + PING_TIMEOUT_NANOS;
        core.wakeAt(replyDeadlineNanos);
    }

    private void connect(long nowNanos) {
        connectRequested = false;
        lastConnectNanos = nowNanos;
        int openedGeneration = generation;
        String accessToken;
        try {
            accessToken =
                    Objects.requireNonNull(core.getSettings().accessToken().get(), "accessToken returned null");
            connection = core.openConnection(address, new Transport.Listener() {
                @Override
                public void onFrame(ByteBuffer frame) {
                    if (generation == openedGeneration) {
                        receiveFrame(frame);
                    }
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
        } catch (RuntimeException e) {
            failUnavailable(e.toString());
            return;
        }
        connection.send(Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setClusterId(core.getClusterId())
                .setAccessToken(accessToken)
                .build());
        replyDeadlineNanos = nowNanos + HANDSHAKE_TIMEOUT_NANOS;
        core.wakeAt(replyDeadlineNanos);
    }

    private void receiveFrame(ByteBuffer frame) {
        long nowNanos = core.getNowNanos();
        lastActivityNanos = nowNanos;
        lossDetector.recordFrame(frame.remaining());
        suspected = false;
        awaitingFrame = false;
        if (replyDeadlineNanos != NEVER) {
            replyDeadlineNanos = NEVER;
            core.wakeAt(nowNanos + PING_AFTER_NANOS);
        }
        try {
            if (!ready) {
                completeHandshake(HelloReply.parseFrom(frame));
                pingIfStandby(nowNanos);
                return;
            }
            Response response = Response.parseFrom(frame);
            failureCount = 0;
            if (response.hasAddressChange()) {
                core.onAddressChanged(response.getAddressChange());
                return;
            }
            RequestTable.Receiver receiver = requests.get(response.getId());
            if (receiver != null) {
                receiver.onResponse(response, nowNanos);
            }
        } catch (InvalidProtocolBufferException e) {
            failUnavailable("malformed frame: " + e.getMessage());
        }
    }

    private void completeHandshake(HelloReply reply) {
        if (reply.hasFailure()) {
            fail(reply.getFailure().getCode(), reply.getFailure().getMessage());
        } else if (reply.getProtocolVersion() != Limits.PROTOCOL_VERSION) {
            fail(
                    FailureCode.HANDSHAKE_MISMATCH,
                    "protocol version is " + reply.getProtocolVersion() + ", expected " + Limits.PROTOCOL_VERSION);
        } else if (!core.acceptClusterId(reply.getClusterId())) {
            fail(
                    FailureCode.HANDSHAKE_MISMATCH,
                    String.format("cluster id is %016x, expected %016x", reply.getClusterId(), core.getClusterId()));
        } else {
            ready = true;
            lastFailure = null;
            core.onConnectionChanged(this);
        }
    }

    private void failUnavailable(String reason) {
        fail(FailureCode.UNAVAILABLE, reason);
    }

    private void fail(FailureCode code, String reason) {
        fail(code, reason, false);
    }

    private void fail(FailureCode code, String reason, boolean afterTimeout) {
        LOG.debug("connection to {} failed: {}", address, reason);
        timedOut = afterTimeout;
        if (afterTimeout && retained) {
            pacer.recordStall(core.getNowNanos());
        }
        // A node that has closed an unused connection may be back long before the next frame would clear the suspicion.
        suspected |= retained || !ready || !isIdle();
        disconnect();
        lastFailure = Failures.create(code, "node " + address + ": " + reason);
        reconnectNanos = core.getNowNanos()
                + core.computeBackoffNanos(INITIAL_RECONNECT_DELAY_NANOS, failureCount++, MAX_RECONNECT_DELAY_NANOS);
        core.onConnectionChanged(this);
    }
}
