package io.viewstamp.replication;

import io.viewstamp.replication.Message.CheckpointChunk;
import io.viewstamp.replication.Message.CheckpointOffer;
import io.viewstamp.replication.Message.DoGroupRecovery;
import io.viewstamp.replication.Message.DoViewChange;
import io.viewstamp.replication.Message.EpochStarted;
import io.viewstamp.replication.Message.GetCheckpointChunk;
import io.viewstamp.replication.Message.GetEpoch;
import io.viewstamp.replication.Message.GetLogDigest;
import io.viewstamp.replication.Message.GetState;
import io.viewstamp.replication.Message.LearnerProgress;
import io.viewstamp.replication.Message.NewState;
import io.viewstamp.replication.Message.Prepare;
import io.viewstamp.replication.Message.PrepareOk;
import io.viewstamp.replication.Message.Recovery;
import io.viewstamp.replication.Message.RecoveryPoll;
import io.viewstamp.replication.Message.RecoveryPollResponse;
import io.viewstamp.replication.Message.RecoveryResponse;
import io.viewstamp.replication.Message.StartEpoch;
import io.viewstamp.replication.Message.StartGroupRecovery;
import io.viewstamp.replication.Message.StartView;
import io.viewstamp.replication.Message.StartViewChange;
import io.viewstamp.replication.Message.Superseded;
import io.viewstamp.replication.Message.SuspectPrimary;
import io.viewstamp.replication.Message.TransferProbe;
import io.viewstamp.replication.Message.TransferProbeReply;
import io.viewstamp.replication.Message.WithIncarnations;
import io.viewstamp.replication.Metadata.Mode;
import java.util.Arrays;

/**
 * Checks the epoch, incarnation and view of each incoming message, in that order. It answers the requests that every
 * role answers alike, and passes the rest to the current role.
 */
final class MessageDispatcher {
    private final ReplicaContext context;
    private final Metadata metadata;
    private final Transitions transitions;
    private final StateSource stateSource;
    private boolean superseded;

    MessageDispatcher(ReplicaContext context, StateSource stateSource) {
        this.context = context;
        this.stateSource = stateSource;
        metadata = context.metadata;
        transitions = context.transitions;
    }

    /** Returns true, once, after this replica has learned as a voting member of a later incarnation of itself. */
    boolean pollSuperseded() {
        // A retired replica competes with no process, and leaves no lost state that would prevent a second exit.
        boolean result = superseded && (metadata.mode != Mode.RETIRED || context.host.isDiskTrusted());
        superseded = false;
        return result;
    }

    void dispatch(String sender, Envelope envelope) {
        Message message = envelope.message();
        if (!metadata.declaredLost.isEmpty()) {
            context.lossDeclarations.onMemberReturned(sender);
        }
        // Checkpoint chunks are committed state, so a download continues across views and epochs.
        if (message instanceof CheckpointChunk chunk) {
            if (context.download != null) {
                context.download.onChunk(sender, chunk);
            }
            return;
        }
        if (message instanceof TransferProbeReply reply) {
            if (context.probingMonitor != null) {
                context.probingMonitor.onProbeReply(reply);
            }
            return;
        }
        if (message instanceof TransferProbe probe) {
            stateSource.onProbe(sender, probe);
            if (transitions.getRole() instanceof Primary primary && envelope.view() == metadata.view) {
                primary.onMessage(sender, envelope);
            }
            return;
        }
        if (message instanceof GetCheckpointChunk request) {
            stateSource.onGetChunk(sender, request);
        }
        if (!checkEpoch(sender, envelope)) {
            return;
        }
        int senderIndex = context.getMembers().indexOf(sender);
        if (senderIndex < 0) {
            dispatchFromNonMember(sender, envelope);
        } else if (checkIncarnations(sender, senderIndex, envelope)) {
            if (metadata.mode == Mode.MEMBER || metadata.mode == Mode.RECOVERING) {
                dispatchBetweenMembers(sender, envelope);
            } else if (message instanceof GetState request) {
                stateSource.onGetState(sender, request, false);
            } else {
                transitions.getRole().onMessage(sender, envelope);
            }
        }
    }

    private boolean checkEpoch(String sender, Envelope envelope) {
        if (envelope.message() instanceof StartEpoch(Configuration announced)
                && announced.epoch() > metadata.configuration.epoch()) {
            transitions.enterEpoch(announced);
        }
        long epoch = metadata.configuration.epoch();
        if (envelope.epoch() != epoch) {
            context.send(sender, envelope.epoch() < epoch ? new StartEpoch(metadata.configuration) : new GetEpoch());
        }
        return envelope.epoch() == epoch;
    }

    private void dispatchFromNonMember(String sender, Envelope envelope) {
        switch (envelope.message()) {
            case GetState request -> stateSource.onGetState(sender, request, false);
            case StartEpoch _ -> {
                if (metadata.mode == Mode.MEMBER && context.state.hasEpochStart()) {
                    context.send(sender, new EpochStarted());
                }
            }
            case LearnerProgress _ -> transitions.getRole().onMessage(sender, envelope);
            case NewState reply -> dispatchStateOfNonMember(sender, envelope, reply.commitNumber());
            case CheckpointOffer offer -> dispatchStateOfNonMember(sender, envelope, offer.opNumber());
            default -> {}
        }
    }

    /**
     * Entries of this epoch come only from members, whose view the recipient promises first. A previous member may be
     * a learner by now, and its entries may be missing from the log of the recipient's view. See LearnerSourceTest.
     */
    private void dispatchStateOfNonMember(String sender, Envelope envelope, long commitNumber) {
        if (commitNumber <= metadata.configuration.startOpNumber()) {
            transitions.getRole().onMessage(sender, envelope);
        }
    }

    /** Merges the sender's crash vector, and rejects the message of a superseded incarnation. */
    private boolean checkIncarnations(String sender, int senderIndex, Envelope envelope) {
        if (envelope.message() instanceof WithIncarnations message) {
            long[] incarnations = message.incarnations();
            if (incarnations.length != metadata.incarnations.length) {
                return false;
            }
            for (int index = 0; index < incarnations.length; index++) {
                raiseIncarnation(index, incarnations[index]);
            }
            context.abandonedIncarnations.onCrashVectorMerged(sender);
        }
        long incarnation = envelope.incarnation();
        if (incarnation != ReplicaContext.NO_INCARNATION && incarnation < metadata.incarnations[senderIndex]) {
            context.host.onEvent(ProtocolEvent.SUPERSEDED_MESSAGE_REJECTED);
            if (!(envelope.message() instanceof Superseded)) {
                context.send(sender, new Superseded(context.copyIncarnations()));
            }
            return false;
        }
        raiseIncarnation(senderIndex, incarnation);
        return true;
    }

    private void raiseIncarnation(int index, long incarnation) {
        if (incarnation <= metadata.incarnations[index]) {
            return;
        }
        String member = context.getMembers().get(index);
        boolean excluded = LossDeclarations.isExclusion(metadata.incarnations[index], incarnation);
        if (!excluded) {
            context.lossDeclarations.onMemberReturned(member);
        }
        metadata.incarnations[index] = incarnation;
        context.host.onCrashVectorChanged();
        context.state.persist();
        if (!member.equals(context.self)) {
            transitions.getRole().onIncarnationChanged(member);
            return;
        }
        // An incarnation is durable before anyone hears of it, so this disk is old, or another process took over.
        if (!metadata.stateLost) {
            context.markStateLost();
        }
        if (context.incarnationChosen) {
            superseded |= metadata.mode == Mode.MEMBER && (excluded || !tryAttributeToEarlierRun());
            context.host.onEvent(ProtocolEvent.INCARNATION_SUPERSEDED);
            transitions.startRecovery();
        }
    }

    /** Returns true if a later incarnation of this member may predate this start, and so shows no second process. */
    private boolean tryAttributeToEarlierRun() {
        return !context.host.isDiskTrusted()
                && (!context.incarnationConfirmed
                        || context.abandonedIncarnations.tryAttributeSupersession(context.getOtherMembers()));
    }

    private void dispatchBetweenMembers(String sender, Envelope envelope) {
        Message message = envelope.message();
        switch (message) {
            // A poll must not disrupt a working view, so its view is ignored.
            case RecoveryPoll poll -> {
                respondToPoll(sender, poll);
                return;
            }
            case RecoveryPollResponse _ -> {
                transitions.getRole().onMessage(sender, envelope);
                return;
            }
            case Prepare _, PrepareOk _, DoViewChange _, StartView _, StartViewChange _, SuspectPrimary _ ->
                context.health.markRecovered(sender);
            default -> {}
        }
        if (envelope.view() > metadata.view) {
            transitions.raiseView(envelope.view());
        }
        Role role = transitions.getRole();
        boolean currentView = envelope.view() == metadata.view;
        if (message instanceof GetState request) {
            stateSource.onGetState(
                    sender, request, currentView && !request.committedOnly() && role.isLogSourceFor(sender));
        } else if (message instanceof GetLogDigest request) {
            stateSource.onGetLogDigest(sender, request, currentView && role.isLogSourceFor(sender));
        }
        if (currentView || message instanceof NewState || message instanceof CheckpointOffer) {
            switch (message) {
                case Recovery request -> respondToRecovery(sender, request);
                case StartGroupRecovery proposal -> respondToGroupRecovery(sender, proposal);
                default -> role.onMessage(sender, envelope);
            }
        } else if (metadata.mode == Mode.MEMBER) {
            context.send(sender, new StartViewChange());
        }
        if (message instanceof CheckpointOffer offer && offer.transferId() == context.checkpointRequestId) {
            startRequestedDownload(sender, offer);
        } else if (message instanceof PrepareOk ok) {
            stateSource.onLogReceived(sender, ok.receivedOpNumber());
        }
    }

    private void startRequestedDownload(String source, CheckpointOffer offer) {
        if (context.download == null
                && offer.opNumber() > context.state.getCheckpointOpNumber()
                && context.host.getCheckpoints().canReceive(offer.sizeBytes())) {
            context.download = new CheckpointDownload(context, source, offer.opNumber(), offer.sizeBytes());
            context.download.isRequested = true;
        }
    }

    private void respondToPoll(String sender, RecoveryPoll poll) {
        RecoveryPhase phase = transitions.getRole().getPhase();
        context.send(sender, new RecoveryPollResponse(poll.nonce(), phase, hasLostState(), context.copyIncarnations()));
        if (!Resuming.isResumptionPoll(poll)) {
            context.health.markRecovering(sender);
        }
    }

    private boolean hasLostState() {
        return metadata.mode == Mode.RECOVERING && metadata.stateLost;
    }

    /**
     * Only the primary's response names a log. Any other attests a promised view and the stored incarnation, so a member
     * that cannot fetch the view's log responds too.
     */
    private void respondToRecovery(String sender, Recovery request) {
        Role role = transitions.getRole();
        if (role instanceof Backup && context.isPrimary(sender)) {
            transitions.startViewChange(context.health.findSuccessorView(
                    metadata, 0, member -> !member.equals(sender) && context.health.isEligible(member)));
        } else if (role.getStatus() == ReplicaStatus.NORMAL
                || (role instanceof ViewChange && !context.isPrimary(context.self))) {
            context.send(
                    sender,
                    new RecoveryResponse(request.nonce(), context.state.getOpNumber(), context.copyIncarnations()));
        }
    }

    private void respondToGroupRecovery(String sender, StartGroupRecovery proposal) {
        Role role = transitions.getRole();
        if (role.getStatus() == ReplicaStatus.NORMAL || !context.isPrimary(sender) || !context.incarnationChosen) {
            return;
        }
        // With any other vector the answer aborts the round, and this incarnation has not taken part.
        if (Arrays.equals(proposal.incarnations(), metadata.incarnations)) {
            role.onGroupRecoveryResponseSent();
        }
        context.send(
                sender,
                new DoGroupRecovery(
                        proposal.nonce(), context.state.getPosition(), hasLostState(), context.copyIncarnations()));
    }
}
