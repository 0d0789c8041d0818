package io.viewstamp.server.hosting;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * The read rounds that all primaries of one loop share for one peer. A reply carries the peer's metadata version. If that
 * equals the version in the previous reply, none of the peer's replicas has changed its epoch, view or incarnation between
 * the two. The time during which the version and the connection stay the same is a generation.
 */
final class PeerReadRounds {
    /** Further requests wait for a reply, so the number of packets falls as the delay rises. */
    static final int MAX_ROUNDS_IN_FLIGHT = 2;
    /** Bounds the waiters of a silent peer. */
    static final int MAX_SILENT_TICKS = 25;

    /** One group's use of a round. Exactly one method is called. */
    interface Waiter {
        /** The peer has answered, in this generation, a round that began after the waiter was added. */
        void onConfirmed();

        void onGenerationEnded();
    }

    private record Entry(long round, Waiter waiter) {}

    private final Executor iterationEnd;
    private final LongConsumer roundSender;
    private final Runnable startTask = this::startRound;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long generation;
    private boolean versionKnown;
    private long metadataVersion;
    private long startedRound;
    private long answeredRound;
    private boolean startDeferred;
    private int silentTickCount;

    /** @param initialRound random, so that a reply to an earlier process of this node matches no round */
    PeerReadRounds(long initialRound, Executor iterationEnd, LongConsumer roundSender) {
        this.iterationEnd = iterationEnd;
        this.roundSender = roundSender;
        startedRound = initialRound;
        answeredRound = initialRound;
    }

    long getGeneration() {
        return generation;
    }

    void addWaiter(Waiter waiter) {
        entries.add(new Entry(startedRound + 1, waiter));
        requestRound();
    }

    private boolean isRoundNeeded() {
        return !entries.isEmpty() && entries.getLast().round > startedRound;
    }

    private void requestRound() {
        if (!startDeferred && isRoundNeeded() && startedRound - answeredRound < MAX_ROUNDS_IN_FLIGHT) {
            startDeferred = true;
            iterationEnd.execute(startTask);
        }
    }

    private void startRound() {
        startDeferred = false;
        if (isRoundNeeded()) {
            roundSender.accept(++startedRound);
        }
    }

    void onReply(long round, long version) {
        if (round <= answeredRound || round > startedRound) {
            return;
        }
        if (!versionKnown || version != metadataVersion) {
            endGeneration();
            versionKnown = true;
            metadataVersion = version;
            return;
        }
        answeredRound = round;
        silentTickCount = 0;
        while (!entries.isEmpty() && entries.getFirst().round <= round) {
            entries.removeFirst().waiter.onConfirmed();
        }
        requestRound();
    }

    /** Also called for each new connection to the peer, which may lead to another process with the same node name. */
    void endGeneration() {
        generation++;
        versionKnown = false;
        answeredRound = startedRound;
        silentTickCount = 0;
        while (!entries.isEmpty()) {
            entries.removeFirst().waiter.onGenerationEnded();
        }
    }

    /** Exceeds the limit by one round, because the replies to all rounds in flight may be lost. */
    void tick() {
        if (!entries.isEmpty() && ++silentTickCount > MAX_SILENT_TICKS) {
            endGeneration();
        }
        startRound();
    }
}
