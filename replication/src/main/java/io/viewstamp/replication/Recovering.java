package io.viewstamp.replication;

import io.viewstamp.replication.Message.Recovery;
import io.viewstamp.replication.Message.RecoveryPoll;
import io.viewstamp.replication.Message.RecoveryPollResponse;
import io.viewstamp.replication.Message.RecoveryResponse;
import io.viewstamp.replication.Message.StartView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A member that may have forgotten something (section 4.3). It reads its highest incarnation from the others and
 * registers a higher one, which voids its earlier votes that are still in flight. It then takes the log from the
 * primary of a quorum, or from a {@link GroupRecovery} if no quorum has recovered. Until then it keeps its old log.
 */
final class Recovering implements Role {
    private static final long NONE = -1;

    /** Skips the incarnations of abandoned recoveries, which only members outside the polled quorum may know. */
    private static final long FORGOTTEN_INCARNATION_INCREMENT = 1 << 10;

    private final ReplicaContext context;
    private final long nonce;
    private final RecoveryPoller poller;
    private final RetryTimer retryTimer;

    /** The op-numbers in the RecoveryResponses of the current view. */
    private final Map<String, Long> responses = new HashMap<>();

    private @Nullable StateTransfer transfer;
    private @Nullable GroupRecovery groupRecovery;

    /** When this incarnation last answered a group recovery of the current view. Volatile, unlike the promise. */
    private long responseMillis = NONE;

    /** Since when all members have been waiting for a group recovery. */
    private long blockedMillis = NONE;

    private int failedRoundCount;
    private int failedFetchCount;
    private boolean refusalReported;

    Recovering(ReplicaContext context) {
        this.context = context;
        nonce = context.host.getRandom().nextLong();
        poller = new RecoveryPoller(context);
        retryTimer = new RetryTimer(context.clock);
    }

    @Override
    public ReplicaStatus getStatus() {
        return ReplicaStatus.RECOVERING;
    }

    @Override
    public RecoveryPhase getPhase() {
        if (!context.incarnationChosen) {
            return RecoveryPhase.READING_INCARNATION;
        }
        boolean respondedRecently =
                responseMillis != NONE && context.clock.getMillisSince(responseMillis) < Timeouts.GROUP_RECOVERY_MILLIS;
        return transfer != null || groupRecovery != null || respondedRecently
                ? RecoveryPhase.IN_PROGRESS
                : RecoveryPhase.WAITING;
    }

    @Override
    public void start() {
        context.incarnationChosen = false;
        context.incarnationConfirmed = true;
        context.host.onEvent(ProtocolEvent.RECOVERY_STARTED);
        sendRequests();
        advance();
    }

    private void sendRequests() {
        context.broadcast(new RecoveryPoll(nonce));
        if (groupRecovery != null) {
            groupRecovery.sendProposal();
        } else if (context.incarnationChosen && transfer == null) {
            context.broadcast(new Recovery(nonce));
        }
    }

    @Override
    public void onMessage(String sender, Envelope envelope) {
        switch (envelope.message()) {
            case RecoveryPollResponse response -> {
                if (response.nonce() == nonce) {
                    poller.add(sender, envelope.view(), response);
                }
            }
            case RecoveryResponse response -> {
                if (response.nonce() == nonce) {
                    responses.put(sender, response.opNumber());
                }
            }
            case StartView startView -> {
                if (transfer == null && responseMillis != NONE && context.isPrimary(sender)) {
                    transfer = StateTransfer.fetchStartedView(context, startView);
                }
            }
            default -> {
                if (groupRecovery != null) {
                    groupRecovery.onMessage(sender, envelope.message());
                } else if (transfer != null) {
                    transfer.onMessage(sender, envelope.message());
                }
            }
        }
        advance();
    }

    @Override
    public void onGroupRecoveryResponseSent() {
        responseMillis = context.clock.getMillis();
    }

    private void advance() {
        if (!context.incarnationChosen) {
            if (!poller.knowsOwnIncarnation()) {
                return;
            }
            // No recovery can finish, and a new incarnation would make this node's intact disk old if that returns.
            if (context.metadata.stateLost && poller.hasTooManyLosses()) {
                reportRefusal();
                return;
            }
            context.metadata.incarnations[context.getMembers().indexOf(context.self)] +=
                    context.incarnationForgotten ? FORGOTTEN_INCARNATION_INCREMENT : 1;
            context.incarnationForgotten = false;
            context.incarnationChosen = true;
            context.state.persist();
            retryTimer.reset();
            sendRequests();
        }
        if (getPhase() == RecoveryPhase.WAITING) {
            proposeIfBlocked();
        } else {
            blockedMillis = NONE;
        }
        if (groupRecovery != null) {
            StateTransfer greatestLog = groupRecovery.advance();
            if (greatestLog != null && greatestLog.isComplete()) {
                context.host.onEvent(ProtocolEvent.GROUP_RECOVERY_COMPLETED);
                greatestLog.installAndEnterView();
            }
            return;
        }
        // The target is the primary's op-number in memory: an earlier incarnation may have acknowledged that much.
        Long primaryOpNumber = responses.get(context.getPrimary());
        if (transfer == null && primaryOpNumber != null && responses.size() >= context.getQuorumSize()) {
            transfer = StateTransfer.fetchLog(context, context.getPrimary(), primaryOpNumber, 0);
        }
        if (transfer != null && transfer.isComplete()) {
            transfer.installAndEnterView();
        }
    }

    private void proposeIfBlocked() {
        RecoveryPoller.Verdict verdict = poller.evaluateGroupRecovery();
        if (verdict != RecoveryPoller.Verdict.PROPOSE) {
            blockedMillis = NONE;
        }
        switch (verdict) {
            case WAIT -> {}
            case PROPOSE -> {
                if (blockedMillis == NONE) {
                    blockedMillis = context.clock.getMillis();
                }
                if (context.clock.getMillisSince(blockedMillis) >= computeProposalDelayMillis()) {
                    proposeGroupRecovery();
                }
            }
            case TOO_MANY_LOSSES -> reportRefusal();
        }
    }

    private void reportRefusal() {
        if (!refusalReported) {
            refusalReported = true;
            context.host.onEvent(ProtocolEvent.GROUP_RECOVERY_REFUSED);
        }
    }

    /** A proposer that could not fetch the greatest log, as for lack of memory, lets all others try first. */
    private long computeProposalDelayMillis() {
        int memberCount = context.getMembers().size();
        int rank = poller.getProposerRank() + memberCount * Math.min(failedFetchCount, memberCount);
        return rank * Timeouts.PROPOSAL_DELAY_MILLIS;
    }

    private void proposeGroupRecovery() {
        List<String> participants =
                context.getOtherMembers().stream().filter(poller::hasResponded).toList();
        long highestView = poller.getHighestView();
        forgetView();
        poller.clear();
        groupRecovery = new GroupRecovery(context, participants, highestView, failedRoundCount);
        groupRecovery.sendProposal();
    }

    void onViewRaised() {
        forgetView();
    }

    private void forgetView() {
        abortGroupRecovery();
        responses.clear();
        transfer = null;
        responseMillis = NONE;
        blockedMillis = NONE;
        retryTimer.reset();
    }

    private void abortGroupRecovery() {
        if (groupRecovery != null) {
            failedFetchCount += groupRecovery.isFetchingLog() ? 1 : 0;
            groupRecovery = null;
            poller.clear();
            context.host.onEvent(ProtocolEvent.GROUP_RECOVERY_ABORTED);
        }
    }

    @Override
    public void onIncarnationChanged(String member) {
        abortGroupRecovery();
        if (responses.remove(member) != null) {
            context.host.onEvent(ProtocolEvent.SUPERSEDED_VOTE_DISCARDED);
            transfer = null;
        }
    }

    @Override
    public void tick() {
        if (groupRecovery != null && !groupRecovery.tick()) {
            failedRoundCount++;
            abortGroupRecovery();
        }
        if (transfer != null) {
            transfer.tick();
            if (transfer.isStalled()) {
                transfer = null;
                responses.clear();
                // Each repeated StartView would restart the transfer, and this member would never be waiting.
                responseMillis = NONE;
            }
        }
        if (retryTimer.pollExpired()) {
            sendRequests();
        }
        advance();
    }

    @Override
    public void onPeerConnected(String node) {
        retryTimer.reset();
    }

    @Override
    public boolean isLogSourceFor(String node) {
        return responseMillis != NONE && context.isPrimary(node);
    }
}
