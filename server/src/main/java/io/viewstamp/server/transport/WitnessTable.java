package io.viewstamp.server.transport;

import io.viewstamp.protocol.PeerHello;
import io.viewstamp.server.api.NodeObserver;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The clean shutdowns of other nodes that this node has witnessed. It must never be on a disk, because an old copy
 * would confirm a shutdown twice. A stopped process hands it to exactly one successor. Thread-safe.
 */
public final class WitnessTable {
    static final int MAX_NODE_COUNT = 4096;

    private final Map<String, Deposit> depositsByNode = new HashMap<>();
    private NodeObserver observer = NodeObserver.NONE;
    private boolean stopping;

    private record Deposit(long runId, @Nullable Long claimId) {}

    public synchronized void setObserver(NodeObserver observer) {
        this.observer = observer;
    }

    /** Takes over from a stopped process, before this one accepts connections. */
    public synchronized void addDeposits(Map<String, Long> runIdsByNode) {
        runIdsByNode.forEach((node, runId) -> depositsByNode.put(node, new Deposit(runId, null)));
    }

    /** Empties the table, and returns the run ids that nobody has claimed, by node. */
    public synchronized Map<String, Long> takeUnclaimedDeposits() {
        Map<String, Long> runIdsByNode = new TreeMap<>();
        depositsByNode.forEach((node, deposit) -> {
            if (deposit.claimId == null) {
                runIdsByNode.put(node, deposit.runId);
            }
        });
        depositsByNode.clear();
        return runIdsByNode;
    }

    /** Called when this node begins to stop, so that nodes which stop together keep their watermarks. */
    public synchronized void refuseDeposits() {
        stopping = true;
    }

    /** Handles the witness request of an authenticated peer, and returns true if it is accepted. */
    synchronized boolean handleRequest(PeerHello peer) {
        String node = peer.getNodeName();
        if (!peer.hasClaimId()) {
            if (stopping || depositsByNode.size() >= MAX_NODE_COUNT) {
                return false;
            }
            depositsByNode.put(node, new Deposit(peer.getRunId(), null));
            observer.onDepositAccepted(node, peer.getRunId());
            return true;
        }
        // The first claim wins, and may be repeated because its reply can be lost.
        Deposit claimed = new Deposit(peer.getRunId(), peer.getClaimId());
        depositsByNode.replace(node, new Deposit(peer.getRunId(), null), claimed);
        boolean accepted = claimed.equals(depositsByNode.get(node));
        if (accepted) {
            observer.onClaimAccepted(node, peer.getRunId());
        }
        return accepted;
    }

    /** Forgets the shutdown of a peer that connects from another run, which has made the disk of that shutdown old. */
    synchronized void onPeerConnected(PeerHello peer) {
        observer.onPeerRunConnected(peer.getNodeName(), peer.getRunId());
        depositsByNode.computeIfPresent(
                peer.getNodeName(), (_, deposit) -> deposit.runId == peer.getRunId() ? deposit : null);
    }
}
