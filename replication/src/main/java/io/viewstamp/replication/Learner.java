package io.viewstamp.replication;

import io.viewstamp.replication.Message.LearnerProgress;
import io.viewstamp.replication.Message.LearnerTarget;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A future member that pulls committed entries from the primary and never votes (section 7.5). */
final class Learner implements Role {
    /** An incarnation's low bits change at each reboot; its high bits identify the disk. */
    private static final int BOOT_BITS = 38;

    private static final int DISK_BITS = 23;

    private final ReplicaContext context;
    private final RetryTimer retryTimer;
    private @Nullable StateTransfer transfer;
    private long requestedMillis;

    Learner(ReplicaContext context) {
        this.context = context;
        retryTimer = new RetryTimer(context.clock);
        requestedMillis = context.clock.getMillis();
    }

    static long createIncarnation(RandomGenerator random) {
        return renewIncarnation(random.nextLong(1, 1L << DISK_BITS) << BOOT_BITS, random);
    }

    static long renewIncarnation(long incarnation, RandomGenerator random) {
        return (incarnation >>> BOOT_BITS << BOOT_BITS) | random.nextLong(1L << BOOT_BITS);
    }

    static boolean isSameDisk(long incarnation, long otherIncarnation) {
        return incarnation >>> BOOT_BITS == otherIncarnation >>> BOOT_BITS;
    }

    @Override
    public ReplicaStatus getStatus() {
        return ReplicaStatus.LEARNER;
    }

    @Override
    public void start() {
        reportProgress();
    }

    boolean isFetching() {
        return transfer != null;
    }

    private void reportProgress() {
        context.broadcast(new LearnerProgress(context.state.getCommitNumber()));
    }

    @Override
    public void onMessage(String sender, Envelope envelope) {
        if (envelope.message() instanceof LearnerTarget target) {
            onTarget(sender, target);
        } else if (transfer != null) {
            if (envelope.view() > context.metadata.view) {
                // A forced recovery needs the view to tell which logs contain this replica's entries.
                context.transitions.promiseView(envelope.view());
            }
            long previousCommitNumber = context.state.getCommitNumber();
            transfer.onMessage(sender, envelope.message());
            if (!transfer.isComplete() && context.state.getCommitNumber() > previousCommitNumber) {
                reportProgress();
            }
            finishTransferIfComplete(transfer);
        }
    }

    private void onTarget(String primary, LearnerTarget target) {
        if (target.requested()) {
            requestedMillis = context.clock.getMillis();
            retryTimer.reset();
            if (transfer == null && target.commitNumber() > context.state.getCommitNumber()) {
                transfer = StateTransfer.fetchCommitted(context, primary, target.commitNumber());
            }
        } else if (context.clock.getMillisSince(requestedMillis) > Timeouts.LEARNER_DISMISSAL_MILLIS) {
            context.host.onEvent(ProtocolEvent.LEARNER_DISMISSED);
            context.transitions.retire();
        }
    }

    private void finishTransferIfComplete(StateTransfer current) {
        if (current.isComplete() || current.isStalled()) {
            transfer = null;
            reportProgress();
        }
    }

    @Override
    public void tick() {
        if (transfer != null) {
            transfer.tick();
            finishTransferIfComplete(transfer);
        }
        if (retryTimer.pollExpired()) {
            reportProgress();
        }
    }
}
