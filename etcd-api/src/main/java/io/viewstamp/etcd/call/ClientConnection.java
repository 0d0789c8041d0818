package io.viewstamp.etcd.call;

import io.grpc.Attributes;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.viewstamp.etcd.budget.BufferBudget.Priority;
import io.viewstamp.etcd.budget.BufferBudget.Reservation;
import io.viewstamp.security.Authenticator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One connection of an etcd client: its open calls, the input that no call has requested, and its transfer rate. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class ClientConnection extends ChannelDuplexHandler {
    public static final Attributes.Key<ClientConnection> ATTRIBUTE = Attributes.Key.create("viewstamp-connection");

    /** A connection is stalled if, at its present rate, its transfers would take more intervals than this. */
    private static final int MAX_TRANSFER_INTERVAL_COUNT = 12;

    /** Applies while buffers are short. */
    private static final int MAX_EMPTY_CALL_COUNT = 128;

    /** The memory that is counted for each connection covers headers of this size. */
    private static final int INCLUDED_HEADER_BYTES = 8 * 1024;

    private static final int MAX_CONFIRMED_NAMESPACE_COUNT = 8;

    public final Channel channel;
    public final LoopConnections loopConnections;
    public final @Nullable Authenticator authenticator;

    /** Identifies this connection to the limits per client of a namespace. */
    public final long clientId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);

    public final OpenReleases openReleases = new OpenReleases();

    /** The estimated size of the watches of all its streams. */
    public long watchBytes;

    final Set<CallListener<?, ?>> calls = new HashSet<>();
    /** The calls whose first message has not arrived. */
    final Set<CallListener<?, ?>> emptyCalls = new HashSet<>();

    private final Map<String, ConfirmedRevisions> confirmedRevisionsByNamespace = new HashMap<>(0);
    private final Reservation unrequestedInput;
    private final Reservation incompleteHeaders;
    private boolean isAuthenticated;
    private boolean isHttp1;
    private long unrequestedBytes;
    private @Nullable ClientPings pings;
    private long transferredBytes;
    private long pendingBytesAtIntervalStart;
    private long unwrittenBytesAtIntervalStart;

    public ClientConnection(Channel channel, LoopConnections loopConnections, @Nullable Authenticator authenticator) {
        this.channel = channel;
        this.loopConnections = loopConnections;
        this.authenticator = authenticator;
        isAuthenticated = authenticator == null;
        unrequestedInput = loopConnections.budget.createReservation(Priority.SHORT_CALL);
        incompleteHeaders = loopConnections.budget.createReservation(Priority.LARGE_MESSAGE);
    }

    /**
     * Reserves the memory that the HTTP decoder holds for headers, or closes the connection and returns false. The decoder must
     * then free the excess at once, because the event loop may read thousands of other connections before it removes this one.
     */
    public boolean tryReserveHeaders(long sizeBytes) {
        boolean isReserved = incompleteHeaders.tryResize(Math.max(0, sizeBytes - INCLUDED_HEADER_BYTES));
        if (!isReserved) {
            closeChannel();
        }
        return isReserved;
    }

    /** Returns true for a connection of the JSON gateway. */
    boolean isHttp1() {
        return isHttp1;
    }

    public void markAsHttp1() {
        isHttp1 = true;
    }

    public boolean isAuthenticated() {
        return isAuthenticated;
    }

    public void onAuthenticated() {
        if (!isAuthenticated) {
            isAuthenticated = true;
            loopConnections.unauthenticatedConnections.setHeldBytes(this, 0);
        }
    }

    /** May close this connection or another one without a credential. */
    void limitUnauthenticatedBytes() {
        if (!isAuthenticated && channel.isOpen()) {
            loopConnections.unauthenticatedConnections.setHeldBytes(this, sumPendingBytes());
        }
    }

    /** Throws if calls that cost their client only a header would take the buffers that others need. */
    void checkEmptyCallCount() {
        if (emptyCalls.size() >= MAX_EMPTY_CALL_COUNT && loopConnections.budget.isNearlyExhausted()) {
            throw loopConnections.budget.createRefusal();
        }
    }

    /** Completes once every frame that the client had sent by now has been handled. */
    public CompletableFuture<Boolean> startRoundTrip() {
        if (!channel.isOpen()) {
            return CompletableFuture.failedFuture(Status.CANCELLED.asRuntimeException());
        }
        if (isHttp1) {
            // HTTP/1 has no PING, so the JSON gateway knows only that the connection is open.
            return CompletableFuture.completedFuture(true);
        }
        if (pings == null) {
            pings = new ClientPings(channel);
        }
        return pings.startRoundTrip();
    }

    public ConfirmedRevisions getConfirmedRevisions(String namespace) {
        if (confirmedRevisionsByNamespace.size() > MAX_CONFIRMED_NAMESPACE_COUNT) {
            confirmedRevisionsByNamespace.clear();
        }
        return confirmedRevisionsByNamespace.computeIfAbsent(namespace, _ -> new ConfirmedRevisions());
    }

    public void onPingAcknowledged(long payload) {
        if (pings != null) {
            pings.onPingAcknowledged(payload);
        }
    }

    boolean arePingsStalled() {
        return pings != null && pings.isStalled();
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        loopConnections.addConnection(this);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        loopConnections.removeConnection(this);
        loopConnections.unauthenticatedConnections.setHeldBytes(this, 0);
        unrequestedInput.close();
        incompleteHeaders.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        countBytes(message);
        context.fireChannelRead(message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
        reserveUnrequestedInput();
        limitUnauthenticatedBytes();
        if (!isAuthenticated && !channel.isWritable()) {
            // The unread refusals are in no budget.
            closeChannel();
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        countBytes(message);
        context.write(message, promise);
    }

    private void countBytes(Object message) {
        transferredBytes += message instanceof ByteBuf buffer ? buffer.readableBytes() : 0;
    }

    /** Counts input that is buffered beyond the requested messages. {@code byteCount} is negative for its release. */
    public void addUnrequestedBytes(int byteCount) {
        unrequestedBytes += byteCount;
    }

    private void reserveUnrequestedInput() {
        if (!unrequestedInput.tryResize(unrequestedBytes)) {
            closeChannel();
        }
    }

    private long sumPendingBytes() {
        long pendingBytes = unrequestedInput.getSizeBytes() + incompleteHeaders.getSizeBytes();
        for (CallListener<?, ?> listener : calls) {
            pendingBytes += listener.call.getTransferBytes();
        }
        return pendingBytes;
    }

    /** Returns what the socket has not accepted yet. The JSON gateway passes a whole response to the channel at once. */
    private long getUnwrittenBytes() {
        ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
        return output == null ? 0 : output.totalPendingWriteBytes() - output.currentProgress();
    }

    /** Starts the next interval, and returns true if the connection was stalled in the last one. */
    boolean finishInterval() {
        reserveUnrequestedInput();
        long pendingBytes = sumPendingBytes();
        long unwrittenBytes = getUnwrittenBytes();
        transferredBytes = Math.max(0, transferredBytes - unwrittenBytes + unwrittenBytesAtIntervalStart);
        unwrittenBytesAtIntervalStart = unwrittenBytes;
        boolean isStalled =
                transferredBytes * MAX_TRANSFER_INTERVAL_COUNT < Math.min(pendingBytes, pendingBytesAtIntervalStart);
        pendingBytesAtIntervalStart = pendingBytes;
        transferredBytes = 0;
        return isStalled;
    }

    /** Bypasses HTTP/2 and TLS, which would wait for the client. */
    public void closeChannel() {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        }
    }
}
