package io.viewstamp.server.shutdown;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Hello;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.shutdown.WitnessCall.Outcome;
import io.viewstamp.storage.ShutdownRecord;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deposits the id of a run with witnesses, and claims it from them. Methods and callbacks run on the control loop. */
public final class WitnessClient {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessClient.class);
    private static final long DEPOSIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Covers the first TLS handshake of a JVM, and a new container whose network is not ready yet. */
    private static final long CLAIM_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A closed connection may have lost a confirmation. After this many, the witness's process has ended. */
    private static final int MAX_CLOSED_COUNT = 3;

    /** Without a reboot of this machine, the witnesses are probably starting too, and have kept their deposits. */
    private static final int MAX_CLOSED_COUNT_WITHOUT_REBOOT = 30;

    private final String nodeName;
    private final String advertisedAddress;
    private final NodeRuntime runtime;

    public WitnessClient(String nodeName, String advertisedAddress, NodeRuntime runtime) {
        this.nodeName = nodeName;
        this.advertisedAddress = advertisedAddress;
        this.runtime = runtime;
    }

    /**
     * Passes the candidates that now hold {@code runId} to {@code callback}. A deposit is never retried, because a
     * delayed duplicate would undo a claim.
     */
    public void depositRunId(
            long runId, SortedMap<String, String> addressesByCandidate, Consumer<SortedMap<String, String>> callback) {
        SortedMap<String, String> addressesByWitness = new TreeMap<>();
        Set<String> pendingCandidates = new HashSet<>(addressesByCandidate.keySet());
        if (pendingCandidates.isEmpty()) {
            callback.accept(addressesByWitness);
        }
        addressesByCandidate.forEach((candidate, address) -> {
            Hello hello = createHello(
                    candidate, PeerHello.newBuilder().setRunId(runId).setDeposit(true));
            WitnessCall.start(runtime, address, hello, DEPOSIT_TIMEOUT_NANOS, outcome -> {
                if (outcome == Outcome.ACCEPTED) {
                    addressesByWitness.put(candidate, address);
                }
                pendingCandidates.remove(candidate);
                if (pendingCandidates.isEmpty()) {
                    callback.accept(addressesByWitness);
                }
            });
        });
    }

    /** Tells {@code callback} whether a majority confirms the shutdown, which it does for at most one claim id. */
    public void claimShutdown(ShutdownRecord.Pending shutdown, Consumer<Boolean> callback) {
        Claim claim = new Claim(shutdown, callback);
        PeerHello.Builder request = PeerHello.newBuilder()
                .setRunId(shutdown.record().position().runId())
                .setClaimId(shutdown.claimId());
        shutdown.record()
                .addressesByWitness()
                .forEach((witness, address) -> claim.callWitness(address, createHello(witness, request), 0));
    }

    private Hello createHello(String witness, PeerHello.Builder request) {
        return Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setFeatureLevel(FeatureLevel.CURRENT)
                .setExpectedNodeName(witness)
                .setPeer(request.setNodeName(nodeName).setAdvertisedAddress(advertisedAddress))
                .build();
    }

    /** Counts the replies to one claim. */
    private final class Claim {
        private final long deadlineNanos = runtime.getNanoTime() + CLAIM_TIMEOUT_NANOS;
        private final Set<String> witnesses;
        private final int quorumSize;
        private final int maxClosedCount;
        private final Consumer<Boolean> callback;
        private final Set<String> confirmingWitnesses = new TreeSet<>();
        private int failedCount;

        Claim(ShutdownRecord.Pending shutdown, Consumer<Boolean> callback) {
            this.callback = callback;
            maxClosedCount = shutdown.confirmedLocally() ? MAX_CLOSED_COUNT_WITHOUT_REBOOT : MAX_CLOSED_COUNT;
            witnesses = shutdown.record().addressesByWitness().keySet();
            // The runtime directory also confirms only once, so it can break a tie.
            quorumSize = shutdown.confirmedLocally() ? Math.ceilDiv(witnesses.size(), 2) : witnesses.size() / 2 + 1;
        }

        void callWitness(String address, Hello hello, int previousClosedCount) {
            if (isDecided()) {
                return;
            }
            WitnessCall.start(runtime, address, hello, getRemainingNanos(), outcome -> {
                int closedCount = previousClosedCount + (outcome == Outcome.CLOSED ? 1 : 0);
                boolean replied = outcome == Outcome.ACCEPTED || outcome == Outcome.REJECTED;
                if (replied || closedCount == maxClosedCount || getRemainingNanos() <= RETRY_DELAY_NANOS) {
                    recordResult(hello.getExpectedNodeName(), outcome == Outcome.ACCEPTED);
                } else {
                    runtime.getControlLoop()
                            .schedule(RETRY_DELAY_NANOS, () -> callWitness(address, hello, closedCount));
                }
            });
        }

        private long getRemainingNanos() {
            return Math.max(0, deadlineNanos - runtime.getNanoTime());
        }

        private boolean isDecided() {
            return confirmingWitnesses.size() >= quorumSize || witnesses.size() - failedCount < quorumSize;
        }

        private void recordResult(String witness, boolean confirmed) {
            if (isDecided()) {
                return;
            }
            if (confirmed) {
                confirmingWitnesses.add(witness);
            } else {
                failedCount++;
            }
            if (!isDecided()) {
                return;
            }
            if (confirmed) {
                LOG.info("Node {} resumes: {} confirmed its clean shutdown", nodeName, confirmingWitnesses);
            } else {
                LOG.info(
                        "Node {} needs recovery: fewer than {} of the witnesses {} confirmed its clean shutdown",
                        nodeName,
                        quorumSize,
                        witnesses);
            }
            callback.accept(confirmed);
        }
    }
}
