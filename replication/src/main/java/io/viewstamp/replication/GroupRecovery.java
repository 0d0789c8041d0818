package io.viewstamp.replication;

import io.viewstamp.replication.Message.DoGroupRecovery;
import io.viewstamp.replication.Message.StartGroupRecovery;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One round of group recovery on the primary of the proposed view: a view change that needs every member. Any disk
 * may be an old copy, but a committed entry is on f+1 disks and at most f have lost state, so the greatest of all
 * logs holds it. Every member stores all current incarnations before it answers, which voids every earlier vote.
 */
final class GroupRecovery {
    private static final ExponentialBackoff TIMEOUT_MILLIS =
            new ExponentialBackoff(Timeouts.GROUP_RECOVERY_MILLIS, 8 * Timeouts.GROUP_RECOVERY_MILLIS);
    private static final ExponentialBackoff SLOW_DISK_TIMEOUT_MILLIS =
            new ExponentialBackoff(Timeouts.GROUP_RECOVERY_MILLIS, Timeouts.MAX_SLOW_DISK_MILLIS);

    private final ReplicaContext context;
    private final List<String> participants;
    private final StartGroupRecovery proposal;
    private final Votes votes;
    private final Set<String> lostMembers = new HashSet<>();
    private final long deadlineMillis;
    private @Nullable EpochStartTransfer epochStartTransfer;
    private @Nullable StateTransfer transfer;

    /** Promises and proposes a view. Members that are not {@code participants} have been declared lost. */
    GroupRecovery(ReplicaContext context, List<String> participants, long highestView, int failedRoundCount) {
        this.context = context;
        this.participants = participants;
        Metadata metadata = context.metadata;
        for (String member : context.getOtherMembers()) {
            if (!participants.contains(member)) {
                lostMembers.add(member);
                context.lossDeclarations.excludeMember(member);
            }
        }
        context.transitions.promiseView(
                MemberHealth.findNextView(metadata.configuration, highestView, context.self::equals));
        proposal = new StartGroupRecovery(context.host.getRandom().nextLong(), context.copyIncarnations());
        votes = new Votes(context);
        ExponentialBackoff timeoutMillis =
                participants.stream().anyMatch(context.host::isSlowNode) ? SLOW_DISK_TIMEOUT_MILLIS : TIMEOUT_MILLIS;
        deadlineMillis = context.clock.getMillis() + timeoutMillis.getDelay(failedRoundCount);
        context.host.onEvent(ProtocolEvent.GROUP_RECOVERY_PROPOSED);
    }

    void sendProposal() {
        participants.forEach(member -> context.send(member, proposal));
    }

    void onMessage(String sender, Message message) {
        if (message instanceof DoGroupRecovery response) {
            if (response.nonce() == proposal.nonce() && participants.contains(sender)) {
                votes.add(sender, response.position());
                if (response.stateLost()) {
                    lostMembers.add(sender);
                }
            }
        } else if (transfer != null) {
            transfer.onMessage(sender, message);
        } else if (epochStartTransfer != null) {
            epochStartTransfer.onMessage(sender, message);
        }
    }

    boolean isFetchingLog() {
        return transfer != null;
    }

    /** Returns false once the round has failed. */
    boolean tick() {
        if (transfer != null) {
            transfer.tick();
            return !transfer.isStalled();
        }
        if (epochStartTransfer != null) {
            epochStartTransfer.tick();
            return true;
        }
        return context.clock.getMillis() < deadlineMillis;
    }

    /** Returns the transfer of the greatest log, once every participant has answered. */
    @Nullable
    StateTransfer advance() {
        int lostCount = lostMembers.size() + (context.metadata.stateLost ? 1 : 0);
        if (transfer != null || votes.getCount() <= participants.size() || lostCount >= context.getQuorumSize()) {
            return transfer;
        }
        if (!votes.hasEpochStart() && epochStartTransfer == null) {
            context.host.onEvent(ProtocolEvent.GROUP_RECOVERY_FETCHED_EPOCH_START);
            epochStartTransfer = new EpochStartTransfer(context, false);
        }
        if (votes.hasEpochStart()) {
            transfer = votes.fetchGreatestLog();
        }
        return transfer;
    }
}
