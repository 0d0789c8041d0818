package io.viewstamp.server.transport;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;

/** What the replica loops tell the failure detector about one node. They write at most once per poll, and otherwise only read. */
public final class PeerActivity {
    private final AtomicBoolean received = new AtomicBoolean();
    private final AtomicBoolean awaited = new AtomicBoolean();
    private final Set<Integer> linkedLoopIndexes = new ConcurrentSkipListSet<>();

    private final RenewalDiversion renewalDiversion;

    PeerActivity(long nowNanos) {
        renewalDiversion = new RenewalDiversion(nowNanos);
    }

    RenewalDiversion getRenewalDiversion() {
        return renewalDiversion;
    }

    void setLinked(int loopIndex, boolean linked) {
        if (linked) {
            linkedLoopIndexes.add(loopIndex);
        } else {
            linkedLoopIndexes.remove(loopIndex);
        }
    }

    /** Returns the index of one of the loops with a replication link to the node, or 0 if there is none. */
    int selectLinkedLoop(int connectionIndex) {
        List<Integer> indexes = List.copyOf(linkedLoopIndexes);
        return indexes.isEmpty() ? 0 : indexes.get(Math.floorMod(connectionIndex, indexes.size()));
    }

    void markReceived() {
        setFlag(received);
    }

    public void markAwaited() {
        setFlag(awaited);
    }

    public boolean pollReceived() {
        return received.getAndSet(false);
    }

    public boolean pollAwaited() {
        return awaited.getAndSet(false);
    }

    private static void setFlag(AtomicBoolean flag) {
        if (!flag.get()) {
            flag.set(true);
        }
    }
}
