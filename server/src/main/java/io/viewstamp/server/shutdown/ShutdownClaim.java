package io.viewstamp.server.shutdown;

import io.viewstamp.protocol.Hello;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.shutdown.WitnessCall.Outcome;
import io.viewstamp.storage.ShutdownRecord;
import io.viewstamp.storage.WatermarkStore.Watermark;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the replies to the claim of one clean shutdown. The node's start waits for them only briefly, but absent witnesses
 * are asked until the claim is decided or cancelled. Methods and callbacks run on the control loop.
 */
public final class ShutdownClaim {
    private static final Logger LOG = LoggerFactory.getLogger(ShutdownClaim.class);

    /** Covers the first TLS handshake of a JVM, and a new container whose network is not ready yet. */
    private static final long START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long ABSENT_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A closed connection may have lost a confirmation. After this many, the witness's process has ended. */
    private static final int MAX_CLOSED_COUNT = 3;

    private final String nodeName;
    private final NodeRuntime runtime;
    private final Watermark position;
    private final long startDeadlineNanos;
    private final Set<String> witnesses;
    private final int quorumSize;
    private final Set<String> confirmingWitnesses = new TreeSet<>();
    private final Set<String> rejectingWitnesses = new HashSet<>();

    /** The witnesses that have rejected the claim or were absent. */
    private final Set<String> unawaitedWitnesses = new HashSet<>();

    private final CompletableFuture<Boolean> decision = new CompletableFuture<>();
    private final CompletableFuture<Void> startPermission = new CompletableFuture<>();

    ShutdownClaim(String nodeName, ShutdownRecord.Pending shutdown, NodeRuntime runtime) {
        this.nodeName = nodeName;
        this.runtime = runtime;
        position = shutdown.record().position();
        startDeadlineNanos = runtime.getNanoTime() + START_TIMEOUT_NANOS;
        witnesses = shutdown.record().addressesByWitness().keySet();
        // The runtime directory also confirms only once, so it can break a tie.
        quorumSize = shutdown.confirmedLocally() ? Math.ceilDiv(witnesses.size(), 2) : witnesses.size() / 2 + 1;
    }

    /** Returns the end of the WAL at the claimed shutdown. */
    public Watermark getPosition() {
        return position;
    }

    /** Completes once the claim is decided, or depends on absent witnesses. */
    public CompletableFuture<Void> getStartPermission() {
        return startPermission;
    }

    /** Completes with true once a majority has confirmed the shutdown, and with false once none can. */
    public CompletableFuture<Boolean> getDecision() {
        return decision;
    }

    public void cancel() {
        decision.complete(false);
    }

    void callWitness(String address, Hello hello, int previousClosedCount) {
        if (decision.isDone()) {
            return;
        }
        String witness = hello.getExpectedNodeName();
        long remainingNanos = startDeadlineNanos - runtime.getNanoTime();
        WitnessCall.start(
                runtime, address, hello, remainingNanos > 0 ? remainingNanos : START_TIMEOUT_NANOS, outcome -> {
                    if (outcome == Outcome.ACCEPTED || outcome == Outcome.REJECTED) {
                        recordReply(witness, outcome == Outcome.ACCEPTED);
                        return;
                    }
                    int closedCount = previousClosedCount + (outcome == Outcome.CLOSED ? 1 : 0);
                    if (closedCount >= MAX_CLOSED_COUNT
                            || startDeadlineNanos - runtime.getNanoTime() <= RETRY_DELAY_NANOS) {
                        stopAwaiting(witness);
                    }
                    runtime.getControlLoop()
                            .schedule(
                                    unawaitedWitnesses.contains(witness) ? ABSENT_RETRY_DELAY_NANOS : RETRY_DELAY_NANOS,
                                    () -> callWitness(address, hello, closedCount));
                });
    }

    private void recordReply(String witness, boolean confirmed) {
        if (decision.isDone()) {
            return;
        }
        (confirmed ? confirmingWitnesses : rejectingWitnesses).add(witness);
        if (confirmingWitnesses.size() >= quorumSize) {
            LOG.info("Node {} resumes: {} confirmed its clean shutdown", nodeName, confirmingWitnesses);
            decision.complete(true);
            startPermission.complete(null);
        } else if (witnesses.size() - rejectingWitnesses.size() < quorumSize) {
            LOG.info(
                    "Node {} needs recovery: fewer than {} of the witnesses {} confirmed its clean shutdown",
                    nodeName,
                    quorumSize,
                    witnesses);
            decision.complete(false);
            startPermission.complete(null);
        } else if (!confirmed) {
            stopAwaiting(witness);
        }
    }

    private void stopAwaiting(String witness) {
        unawaitedWitnesses.add(witness);
        if (witnesses.size() - unawaitedWitnesses.size() < quorumSize && !startPermission.isDone()) {
            LOG.info(
                    "Node {} needs recovery, unless {} of the witnesses {} return and confirm its clean shutdown",
                    nodeName,
                    quorumSize,
                    witnesses);
            startPermission.complete(null);
        }
    }
}
