package io.viewstamp.replication;

import io.viewstamp.replication.Message.EpochStarted;
import io.viewstamp.replication.Message.StartEpoch;
import java.util.HashSet;
import java.util.Set;

/**
 * A replaced member (section 7.1.2). It keeps its state until a majority of the new members has it durably, and is a
 * tombstone from then on.
 */
final class Retiring implements Role {
    private final ReplicaContext context;
    private final RetryTimer retryTimer;
    private final Set<String> startedMembers = new HashSet<>();

    Retiring(ReplicaContext context) {
        this.context = context;
        retryTimer = new RetryTimer(context.clock);
    }

    private boolean hasState() {
        return context.metadata.mode == Metadata.Mode.RETIRING;
    }

    @Override
    public ReplicaStatus getStatus() {
        return hasState() ? ReplicaStatus.RETIRING : ReplicaStatus.RETIRED;
    }

    @Override
    public void start() {}

    @Override
    public void onMessage(String sender, Envelope envelope) {
        if (hasState() && envelope.message() instanceof EpochStarted) {
            startedMembers.add(sender);
            if (startedMembers.size() >= context.getQuorumSize()) {
                context.transitions.retire();
            }
        }
    }

    @Override
    public void tick() {
        if (hasState() && retryTimer.pollExpired()) {
            context.broadcast(new StartEpoch(context.metadata.configuration));
        }
    }

    @Override
    public boolean isIdle() {
        return !hasState();
    }

    @Override
    public void onIncarnationChanged(String member) {
        startedMembers.remove(member);
    }
}
