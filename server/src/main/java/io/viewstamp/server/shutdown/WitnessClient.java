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
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Deposits the id of a run with witnesses, and claims it from them. Methods and callbacks run on the control loop. */
public final class WitnessClient {
    private static final long DEPOSIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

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

    /** Begins to ask the witnesses of {@code shutdown}, a majority of which confirms it for at most one claim id. */
    public ShutdownClaim claimShutdown(ShutdownRecord.Pending shutdown) {
        PeerHello.Builder request = PeerHello.newBuilder()
                .setRunId(shutdown.record().position().runId())
                .setClaimId(shutdown.claimId());
        ShutdownClaim claim = new ShutdownClaim(nodeName, shutdown, runtime);
        shutdown.record()
                .addressesByWitness()
                .forEach((witness, address) -> claim.callWitness(address, createHello(witness, request), 0));
        return claim;
    }

    private Hello createHello(String witness, PeerHello.Builder request) {
        return Hello.newBuilder()
                .setProtocolVersion(Limits.PROTOCOL_VERSION)
                .setFeatureLevel(FeatureLevel.CURRENT)
                .setExpectedNodeName(witness)
                .setPeer(request.setNodeName(nodeName).setAdvertisedAddress(advertisedAddress))
                .build();
    }
}
