package io.viewstamp.server.serving;

import io.viewstamp.server.transport.LinkRound;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.server.transport.Transport;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Asks one peer for its {@link BackupVersion}, on behalf of all primaries of one loop. An action waits for a round that
 * began after the action arrived; all actions of one iteration share a round. Nothing is retransmitted: if the peer is
 * late, its waiters fail, and their reads use the rounds of their groups.
 */
public final class LinkRounds {
    /** Above the usual pause of the collector. */
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final int TIMEOUT_ROUND_TRIPS = 3;
    private static final int ROUND_TRIP_SMOOTHING_DIVISOR = 8;

    /** A response ends the lateness earlier. This limit applies if the round was lost. */
    private static final long MAX_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Waiter(long round, long arrivalNanos, LongConsumer action) {}

    private final Transport transport;
    private final Loop loop;
    private final BackupVersion ownVersion;
    private final String peer;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final Runnable startTask = this::startRound;

    /** Starts at a random number, so that no response to an earlier run matches a round. */
    private long startedRound;

    private long answeredRound;
    private boolean isRoundNeeded;
    private long roundTripNanos;
    private long lastResponseNanos;
    private boolean isLate;
    private long lateSinceNanos;

    public LinkRounds(Transport transport, Loop loop, BackupVersion ownVersion, String peer) {
        this.transport = transport;
        this.loop = loop;
        this.ownVersion = ownVersion;
        this.peer = peer;
        startedRound = loop.getRandom().nextLong(Long.MAX_VALUE / 2);
        answeredRound = startedRound;
        lastResponseNanos = loop.getNanoTime();
    }

    String getPeer() {
        return peer;
    }

    /** Returns true if the peer has recently left a round unanswered, so that reads should not depend on it. */
    public boolean isLate() {
        return isLate;
    }

    /** Returns true if recent round trips have raised the timeout. */
    boolean isSlow() {
        return getTimeoutNanos() > MIN_TIMEOUT_NANOS;
    }

    /** Returns true if {@link #checkTimeout} has no effect. */
    public boolean isIdle() {
        return waiters.isEmpty() && !isLate;
    }

    /** Passes to {@code action} the peer's version at a moment after this call, or {@link BackupVersion#NONE}. */
    public void fetchVersion(LongConsumer action) {
        long nowNanos = loop.getNanoTime();
        checkTimeout(nowNanos);
        if (isLate) {
            action.accept(BackupVersion.NONE);
            return;
        }
        waiters.add(new Waiter(startedRound + 1, nowNanos, action));
        if (!isRoundNeeded) {
            isRoundNeeded = true;
            loop.defer(startTask);
        }
    }

    private void startRound() {
        isRoundNeeded = false;
        sendMessage(LinkRound.newBuilder().setRound(++startedRound).setLoopIndex(loop.getIndex()));
    }

    /** The index in the place of the group id routes the message to the loop with that index. */
    private void sendMessage(LinkRound.Builder round) {
        transport.sendServingMessage(
                loop,
                peer,
                round.getLoopIndex(),
                ServingMessage.newBuilder().setLinkRound(round).build());
    }

    public void onMessage(LinkRound round) {
        if (round.getVersion() == BackupVersion.NONE) {
            sendMessage(round.toBuilder().setVersion(ownVersion.get()));
        } else if (round.getRound() > answeredRound && round.getRound() <= startedRound) {
            answeredRound = round.getRound();
            lastResponseNanos = loop.getNanoTime();
            recordRoundTrip();
            isLate = false;
            completeWaiters(answeredRound, round.getVersion());
        }
    }

    /** A late round counts as one timeout. So a slow link raises the timeout, and one long pause raises it little. */
    private void recordRoundTrip() {
        long sampleNanos = waiters.isEmpty() || waiters.getFirst().round() > answeredRound
                ? getTimeoutNanos()
                : lastResponseNanos - waiters.getFirst().arrivalNanos();
        roundTripNanos += (sampleNanos - roundTripNanos) / ROUND_TRIP_SMOOTHING_DIVISOR;
    }

    private long getTimeoutNanos() {
        return Math.max(MIN_TIMEOUT_NANOS, TIMEOUT_ROUND_TRIPS * roundTripNanos);
    }

    public void checkTimeout(long nowNanos) {
        if (isLate) {
            isLate = nowNanos - lateSinceNanos < MAX_LATENESS_NANOS;
        } else if (!waiters.isEmpty()
                && Math.min(nowNanos - waiters.getFirst().arrivalNanos(), nowNanos - lastResponseNanos)
                        > getTimeoutNanos()) {
            isLate = true;
            lateSinceNanos = nowNanos;
            completeWaiters(Long.MAX_VALUE, BackupVersion.NONE);
        }
    }

    private void completeWaiters(long round, long version) {
        while (!waiters.isEmpty() && waiters.getFirst().round() <= round) {
            waiters.removeFirst().action().accept(version);
        }
    }
}
