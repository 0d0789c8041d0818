package io.viewstamp.etcd.call;

import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.DefaultHttp2PingFrame;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.protocol.ReleaseTickets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** HTTP/2 round trips to the client of one connection, with one PING in flight. */
final class ClientPings {
    /** Differs from the payloads of the connection's other pings. */
    private static final long PAYLOAD = 0x7669657773746D70L;

    private static final Status TIMED_OUT = Status.UNAVAILABLE.withDescription(
            "the call was not applied, because its client acknowledged no HTTP/2 PING within timeout_millis="
                    + Keyspace.TIMEOUT.toMillis());

    /** A client whose PING is unacknowledged for longer counts as stalled. */
    private static final long MAX_PENDING_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After a longer round trip, a release ticket would probably expire before the next acknowledgement. */
    private static final long MAX_ROUND_TRIP_NANOS =
            TimeUnit.MILLISECONDS.toNanos(ReleaseTickets.MAX_LIFETIME_MILLIS) * 3 / 4;

    private final Channel channel;

    // The round trips that end with each PING. The dependents of one shared future would run in reverse order.
    private @Nullable List<CompletableFuture<Boolean>> sentPing;
    private @Nullable List<CompletableFuture<Boolean>> nextPing;

    private long sentNanos;
    private long lastRoundTripNanos;

    /** {@code channel} must be open. */
    ClientPings(Channel channel) {
        this.channel = channel;
        var _ = channel.closeFuture().addListener(_ -> {
            failPing(sentPing);
            failPing(nextPing);
        });
    }

    private static void failPing(@Nullable List<CompletableFuture<Boolean>> ping) {
        if (ping != null) {
            List.copyOf(ping).forEach(result -> result.completeExceptionally(Status.CANCELLED.asRuntimeException()));
        }
    }

    /** Completes once every frame that the client had sent by now has been handled, or fails after {@link Keyspace#TIMEOUT}. */
    CompletableFuture<Boolean> startRoundTrip() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        nextPing = nextPing == null ? new ArrayList<>() : nextPing;
        nextPing.add(result);
        if (sentPing == null) {
            sendNextPing();
        }
        var timer = channel.eventLoop()
                .schedule(
                        () -> result.completeExceptionally(TIMED_OUT.asRuntimeException()),
                        Keyspace.TIMEOUT.toMillis(),
                        TimeUnit.MILLISECONDS);
        var _ = result.whenComplete((_, _) -> timer.cancel(false));
        return result;
    }

    /** Returns true if the PING in flight is overdue, or the last one was acknowledged too late for a release ticket. */
    boolean isStalled() {
        return lastRoundTripNanos > MAX_ROUND_TRIP_NANOS
                || (sentPing != null && System.nanoTime() - sentNanos > MAX_PENDING_NANOS);
    }

    private void sendNextPing() {
        sentPing = nextPing;
        nextPing = null;
        if (sentPing != null) {
            sentNanos = System.nanoTime();
            channel.pipeline().fireUserEventTriggered(new DefaultHttp2PingFrame(PAYLOAD));
        }
    }

    void onPingAcknowledged(long payload) {
        List<CompletableFuture<Boolean>> ping = sentPing;
        if (payload == PAYLOAD && ping != null) {
            lastRoundTripNanos = System.nanoTime() - sentNanos;
            sendNextPing();
            ping.forEach(result -> result.complete(true));
        }
    }
}
