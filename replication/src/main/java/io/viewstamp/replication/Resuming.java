package io.viewstamp.replication;

import io.viewstamp.replication.Message.RecoveryPoll;
import io.viewstamp.replication.Message.RecoveryPollResponse;
import java.util.HashSet;
import java.util.Set;

/**
 * A restarted member whose disk holds all that its incarnation has promised. A later incarnation may have run on
 * another disk, so it stays passive until f other members know of none. It could form no quorum without them anyway.
 * Recovering members do not count, because their disks may be old copies.
 */
final class Resuming implements Role {
    private final ReplicaContext context;
    private final boolean firstEntry;
    private final RecoveryPoll poll;
    private final RetryTimer retryTimer;
    private final Set<String> confirmingMembers = new HashSet<>();
    private long groupRecoveryView = -1;

    /** {@code firstEntry} is that of {@link Transitions#resume}. */
    Resuming(ReplicaContext context, boolean firstEntry) {
        this.context = context;
        this.firstEntry = firstEntry;
        poll = new RecoveryPoll(context.host.getRandom().nextLong() << Integer.SIZE);
        retryTimer = new RetryTimer(context.clock);
    }

    /** The low half of the nonce is 0, so that the recipient does not take the sender for a recovering member. */
    static boolean isResumptionPoll(RecoveryPoll poll) {
        return (int) poll.nonce() == 0;
    }

    @Override
    public ReplicaStatus getStatus() {
        return ReplicaStatus.TRANSITIONING;
    }

    @Override
    public void start() {
        context.broadcast(poll);
        finishIfConfirmed();
    }

    @Override
    public void onMessage(String sender, Envelope envelope) {
        if (envelope.message() instanceof RecoveryPollResponse response) {
            if (response.nonce() == poll.nonce() && response.phase() == RecoveryPhase.RECOVERED) {
                confirmingMembers.add(sender);
                finishIfConfirmed();
            }
        } else if (envelope.message() instanceof Message.StartView) {
            // A group recovery may have ended.
            context.broadcast(poll);
        }
    }

    private void finishIfConfirmed() {
        if (confirmingMembers.size() + 1 >= context.getQuorumSize()) {
            context.incarnationConfirmed = true;
            context.transitions.resume(firstEntry);
        }
    }

    @Override
    public void tick() {
        if (retryTimer.pollExpired()) {
            context.broadcast(poll);
        }
    }

    /** A group recovery may need this log before any other member can confirm the incarnation. */
    @Override
    public boolean isLogSourceFor(String node) {
        return groupRecoveryView == context.metadata.view && context.isPrimary(node);
    }

    @Override
    public void onGroupRecoveryResponseSent() {
        groupRecoveryView = context.metadata.view;
    }

    @Override
    public void onPeerConnected(String node) {
        context.send(node, poll);
    }
}
