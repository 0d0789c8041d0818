package io.viewstamp.replication;

import io.viewstamp.replication.Message.DoViewChange;
import io.viewstamp.replication.Message.NewState;
import io.viewstamp.replication.Message.StartView;
import io.viewstamp.replication.Message.StartViewChange;
import io.viewstamp.replication.Message.SuspectPrimary;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The view change (section 4.2), with log positions in place of logs. The log and the last normal view stay as they
 * are until the whole log of the new view has arrived.
 */
final class ViewChange implements Role {
    private static final ExponentialBackoff TIMEOUT_MILLIS =
            new ExponentialBackoff(Timeouts.VIEW_CHANGE_MILLIS, 8 * Timeouts.VIEW_CHANGE_MILLIS);
    private static final ExponentialBackoff SLOW_DISK_TIMEOUT_MILLIS =
            new ExponentialBackoff(Timeouts.VIEW_CHANGE_MILLIS, Timeouts.MAX_SLOW_DISK_MILLIS);

    private final ReplicaContext context;
    private final Suspicions suspicions;
    private final RetryTimer retryTimer;
    private final long timeoutMillis;
    private final long slowDiskTimeoutMillis;
    private final Votes votes;
    private long startMillis;

    /** On the new primary, fetches the greatest log; elsewhere, the log that StartView named. */
    private @Nullable StateTransfer transfer;

    ViewChange(ReplicaContext context, int failedViewCount) {
        this.context = context;
        suspicions = new Suspicions(context);
        retryTimer = new RetryTimer(context.clock);
        votes = new Votes(context);
        long baseMillis = TIMEOUT_MILLIS.getDelay(failedViewCount);
        timeoutMillis = baseMillis + context.host.getRandom().nextLong(baseMillis / 4);
        slowDiskTimeoutMillis = Math.max(timeoutMillis, SLOW_DISK_TIMEOUT_MILLIS.getDelay(failedViewCount));
        startMillis = context.clock.getMillis();
    }

    @Override
    public ReplicaStatus getStatus() {
        return ReplicaStatus.VIEW_CHANGE;
    }

    @Override
    public void start() {
        announce();
        advance();
    }

    private void announce() {
        for (String member : context.getOtherMembers()) {
            context.send(
                    member,
                    context.isPrimary(member)
                            ? new DoViewChange(context.state.getPosition(), context.copyIncarnations())
                            : new StartViewChange());
        }
    }

    @Override
    public void onMessage(String sender, Envelope envelope) {
        switch (envelope.message()) {
            case SuspectPrimary suspicion -> {
                suspicions.add(sender, suspicion);
                suspicions.update(isSuspecting());
                return;
            }
            case DoViewChange vote -> votes.add(sender, vote.position());
            case StartView startView -> {
                if (transfer == null && context.isPrimary(sender)) {
                    transfer = StateTransfer.fetchStartedView(context, startView);
                } else if (transfer != null && context.isPrimary(sender)) {
                    transfer.onStartView(startView);
                }
            }
            case NewState reply -> {
                retainEntries(reply);
                if (transfer != null) {
                    transfer.onMessage(sender, reply);
                }
            }
            default -> {
                if (transfer != null) {
                    transfer.onMessage(sender, envelope.message());
                }
            }
        }
        advance();
    }

    private void retainEntries(NewState reply) {
        List<byte[]> entries = reply.entries();
        int executedCount = Math.clamp(context.state.getCommitNumber() + 1 - reply.firstOpNumber(), 0, entries.size());
        context.receivedEntries.addEntries(
                reply.firstOpNumber() + executedCount, entries.subList(executedCount, entries.size()));
    }

    /** Returns true if the replica has become normal. */
    private boolean advance() {
        context.receivedEntries.dropThrough(context.state.getCommitNumber());
        if (transfer == null && context.isPrimary(context.self) && votes.getCount() >= context.getQuorumSize()) {
            transfer = votes.fetchGreatestLog();
        }
        if (transfer == null || !transfer.isComplete()) {
            return false;
        }
        transfer.installAndEnterView();
        return true;
    }

    private boolean isSuspecting() {
        return !context.health.isEligible(context.getPrimary())
                || context.clock.getMillisSince(startMillis)
                        >= (context.host.isSlowNode(context.getPrimary()) ? slowDiskTimeoutMillis : timeoutMillis);
    }

    @Override
    public void tick() {
        if (transfer != null) {
            startMillis = context.clock.getMillis();
            transfer.tick();
            if (transfer.isStalled()) {
                votes.remove(transfer.getSource());
                transfer = null;
                startMillis -= slowDiskTimeoutMillis;
            }
        }
        if (advance()) {
            return;
        }
        if (retryTimer.pollExpired()) {
            announce();
        }
        suspicions.update(isSuspecting());
    }

    @Override
    public void onPeerConnected(String node) {
        retryTimer.reset();
        announce();
    }

    @Override
    public void onIncarnationChanged(String member) {
        if (votes.remove(member)) {
            context.host.onEvent(ProtocolEvent.SUPERSEDED_VOTE_DISCARDED);
            transfer = null;
        }
    }

    @Override
    public boolean isLogSourceFor(String node) {
        return context.isPrimary(node);
    }
}
