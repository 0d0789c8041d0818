package io.viewstamp.replication;

import io.viewstamp.replication.Message.ConfirmViewOk;
import io.viewstamp.replication.Message.DoViewChange;
import io.viewstamp.replication.Message.GetCheckpointChunk;
import io.viewstamp.replication.Message.GetCommitNumber;
import io.viewstamp.replication.Message.GetLogDigest;
import io.viewstamp.replication.Message.GetState;
import io.viewstamp.replication.Message.LearnerProgress;
import io.viewstamp.replication.Message.LearnerTarget;
import io.viewstamp.replication.Message.NoteSummary;
import io.viewstamp.replication.Message.PingPrimary;
import io.viewstamp.replication.Message.PrepareOk;
import io.viewstamp.replication.Message.RecordNotesOk;
import io.viewstamp.replication.Message.TransferProbe;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Normal operation on the primary (section 4.1). An entry commits once any f+1 members hold it durably. */
final class Primary implements Role {
    /** Above the largest {@link AppendWindow} and one write, so that clients cannot starve the service's own entries. */
    private static final int MAX_UNCOMMITTED_BYTES = 12 * 1024 * 1024;

    /** How much log a lagging backup may keep in memory, so that a short outage needs no checkpoint transfer. */
    private static final int MAX_RETAINED_BYTES = 16 * 1024 * 1024;

    private final ReplicaContext context;
    private final ReplicaState state;
    private final List<BackupProgress> backups = new ArrayList<>();
    private final ReadRounds readRounds;
    private final ReadLease readLease;
    private final NoteRounds noteRounds;
    private final WriteWindow writeWindow;
    private @Nullable SummaryCollection summaryCollection;
    private final AppendWindow appendWindow = new AppendWindow();
    private @Nullable ReconfigurationRequest reconfiguration;

    /** Once this entry commits, so has every entry of an earlier view, and reads are current. */
    private long firstOpNumber;

    private boolean serving;

    /** True while the first commit waits for the read leases of earlier primaries. */
    private boolean commitPostponed;

    /** The log ends with a reconfiguration, the last entry of its epoch. */
    private boolean epochEnding;

    Primary(ReplicaContext context) {
        this.context = context;
        state = context.state;
        context.getOtherMembers().forEach(member -> backups.add(new BackupProgress(context, member)));
        // All groups of a node rank their backups alike, so that their read rounds share writes.
        backups.sort(Comparator.comparingInt(backup -> Replica.rankBackup(context.self, backup.node)));
        readRounds = new ReadRounds(context, backups);
        readLease = new ReadLease(context.host, state);
        noteRounds = new NoteRounds(context, backups);
        writeWindow = new WriteWindow(context, backups);
    }

    @Override
    public ReplicaStatus getStatus() {
        return ReplicaStatus.NORMAL;
    }

    @Override
    public void start() {
        context.discardDownload();
        epochEnding = state.getNextConfiguration() != null;
        if (epochEnding) {
            context.host.onEvent(ProtocolEvent.RECONFIGURATION_INHERITED);
        } else {
            state.append(LogEntries.createNoOp());
        }
        firstOpNumber = state.getOpNumber();
        context.host.onEvent(ProtocolEvent.VIEW_STARTED);
        // Backups usually lag the commit number by a few entries, which StartView then carries.
        long afterOpNumber = Math.max(state.log.getBaseOpNumber(), state.getCommitNumber() - 32);
        backups.forEach(backup -> backup.sendStartView(afterOpNumber));
    }

    boolean isServing() {
        return serving;
    }

    boolean holdsReadLease() {
        return readLease.isValid();
    }

    boolean canAppend() {
        return serving && !epochEnding && getUncommittedBytes() < MAX_UNCOMMITTED_BYTES;
    }

    boolean isAcceptingCommands() {
        return canAppend() && appendWindow.isOpen(getUncommittedBytes()) && !isWaitingForLearner();
    }

    WriteWindow getWriteWindow() {
        return writeWindow;
    }

    private boolean isWaitingForLearner() {
        return reconfiguration != null
                && reconfiguration.hasLaggingLearner()
                && reconfiguration.areMembersReady(getCaughtUpBackups());
    }

    private long getUncommittedBytes() {
        return state.log.getBytesAfter(state.getCommitNumber());
    }

    void confirmView(Runnable action) {
        if (serving) {
            readRounds.add(action);
        }
    }

    void confirmNote(byte[] note, Runnable action) {
        if (serving) {
            noteRounds.add(note, action);
        }
    }

    void collectNoteSummaries(Consumer<List<byte[]>> consumer) {
        if (serving) {
            summaryCollection = new SummaryCollection(context, backups, consumer);
            context.host.requestFlush();
        }
    }

    @Override
    public void onMessage(String sender, Envelope envelope) {
        BackupProgress backup = findBackup(sender);
        if (backup == null) {
            if (envelope.message() instanceof LearnerProgress progress) {
                onLearnerProgress(sender, envelope.incarnation(), progress);
            }
            return;
        }
        switch (envelope.message()) {
            case ConfirmViewOk ok -> {
                backup.markResponsive();
                readRounds.onConfirmed(backup, ok.round());
            }
            case RecordNotesOk ok -> {
                backup.markResponsive();
                noteRounds.onConfirmed(backup, ok.round());
            }
            case NoteSummary response -> {
                backup.markResponsive();
                if (summaryCollection != null && summaryCollection.tryComplete(backup, response.summary())) {
                    summaryCollection = null;
                }
            }
            case PrepareOk ok -> {
                backup.markResponsive();
                backup.onPrepareOk(ok);
                advanceCommit();
            }
            case DoViewChange vote -> {
                if (!backup.isJoined()) {
                    backup.sendStartView(vote.position().commitNumber());
                }
            }
            case GetCommitNumber request -> backup.onReadRound(request);
            case PingPrimary _ -> backup.sendProbe();
            case GetState _, GetLogDigest _, GetCheckpointChunk _, TransferProbe _ -> backup.markResponsive();
            default -> {}
        }
    }

    private @Nullable BackupProgress findBackup(String node) {
        for (BackupProgress backup : backups) {
            if (backup.node.equals(node)) {
                return backup;
            }
        }
        return null;
    }

    /** Returns true if the commit number may have advanced. */
    boolean resumePostponedCommit() {
        if (!commitPostponed) {
            return false;
        }
        advanceCommit();
        return !commitPostponed;
    }

    private void advanceCommit() {
        commitPostponed = !readLease.haveEarlierLeasesEnded();
        if (commitPostponed) {
            return;
        }
        long quorumOpNumber =
                Quorums.getQuorumValue(state.getDurableOpNumber(), backups, BackupProgress::getDurableOpNumber);
        state.commitThrough(quorumOpNumber);
        if (!serving && !epochEnding && quorumOpNumber >= firstOpNumber) {
            serving = true;
            context.host.onServingChanged(true);
            context.readBarriers.requestRound();
        }
        for (BackupProgress backup : backups) {
            if (backup.needsCommitNumber()) {
                context.host.requestFlush();
            }
        }
        checkBarrier();
    }

    private void checkBarrier() {
        if (reconfiguration != null && reconfiguration.barrierOpNumber != 0) {
            proposeIfReady(reconfiguration);
        }
    }

    @Override
    public void onDurable() {
        if (state.isMetadataDurable() || serving) {
            advanceCommit();
        }
    }

    @Override
    public void flush() {
        sendPrepares();
        if (serving) {
            backups.forEach(BackupProgress::sendCommitNumber);
        }
        readRounds.flush();
        if (summaryCollection != null) {
            summaryCollection.sendRequests();
        }
        noteRounds.flush();
    }

    private void sendPrepares() {
        for (BackupProgress backup : backups) {
            if (writeWindow.includesBackup(backup)) {
                backup.sendPrepares();
            }
        }
    }

    @Override
    public boolean tryUseReadLease() {
        if (!readLease.isValid()) {
            return false;
        }
        if (readRounds.isIdle() && readLease.needsExtension()) {
            confirmView(readLease.createExtension());
        }
        return true;
    }

    @Override
    public boolean tryStartReadRound(long round) {
        if (readLease.isEnabled()) {
            confirmView(readLease.createExtension());
        }
        confirmView(() -> context.readBarriers.completeRound(round));
        return serving;
    }

    @Override
    public void tick() {
        resumePostponedCommit();
        int responsiveCount = 1;
        for (BackupProgress backup : backups) {
            backup.retransmit();
            backup.checkForStall();
            if (backup.getWindow() != ReceiveWindow.OPEN && writeWindow.includesBackup(backup)) {
                // The failure of another member may have made the quorum depend on this one.
                backup.sendPrepares();
            }
            responsiveCount += backup.isResponsive() ? 1 : 0;
        }
        readRounds.tick();
        writeWindow.tick();
        noteRounds.tick();
        if (summaryCollection != null) {
            summaryCollection.tick();
        }
        appendWindow.tick(getUncommittedBytes(), readRounds.getDelayMillis());
        if (readRounds.isIdle() && appendWindow.needsReadRound(getUncommittedBytes())) {
            confirmView(() -> {});
        }
        if (reconfiguration != null && reconfiguration.isExpired()) {
            reconfiguration = null;
        }
        checkBarrier();
        if (responsiveCount < context.getQuorumSize()) {
            context.host.onEvent(ProtocolEvent.PRIMARY_STEPPED_DOWN);
            context.transitions.startViewChange(context.health.findSuccessorView(context.metadata, 0, _ -> true));
        } else if (!context.isQuorumReachable() && readRounds.isIdle()) {
            // An idle primary finds out in this way that it has lost its quorum.
            confirmView(() -> {});
        }
    }

    /** A backup that is unreachable and lacks committed entries needs no tick, as long as the others form a quorum. */
    @Override
    public boolean isIdle() {
        int acknowledgedCount = 1;
        for (BackupProgress backup : backups) {
            if (backup.hasAcknowledgedAll()) {
                acknowledgedCount++;
            } else if (context.host.isReachable(backup.node)) {
                return false;
            }
        }
        return serving
                && state.getCommitNumber() == state.getOpNumber()
                && acknowledgedCount >= context.getQuorumSize()
                && context.isQuorumReachable()
                && readRounds.isIdle()
                && noteRounds.isIdle()
                && appendWindow.isAtMaximum()
                && !writeWindow.isPacedByTransfer()
                && summaryCollection == null
                && reconfiguration == null;
    }

    @Override
    public void onPeerConnected(String node) {
        BackupProgress backup = findBackup(node);
        if (backup != null) {
            backup.sendProbe();
            noteRounds.repeatRounds();
        }
    }

    @Override
    public void onIncarnationChanged(String member) {
        backups.replaceAll(backup -> backup.node.equals(member) ? new BackupProgress(context, member) : backup);
    }

    @Override
    public boolean isLogSourceFor(String node) {
        return true;
    }

    /** Returns the op-number after which the backups still need the log. */
    long getRetainedOpNumber() {
        return backups.stream()
                .mapToLong(BackupProgress::getDurableOpNumber)
                .filter(opNumber -> state.log.getBytesAfter(opNumber) <= MAX_RETAINED_BYTES)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    List<String> getCaughtUpBackups() {
        return backups.stream()
                .filter(BackupProgress::isCaughtUp)
                .map(backup -> backup.node)
                .toList();
    }

    /** Returns the backups that could serve at once. */
    List<String> listSuccessors() {
        return getCaughtUpBackups().stream()
                .filter(node -> !context.host.hasLongApplyLag(node))
                .toList();
    }

    boolean transferTo(String node) {
        if (!listSuccessors().contains(node)) {
            return false;
        }
        sendPrepares();
        context.host.onEvent(ProtocolEvent.PRIMARY_TRANSFERRED);
        Metadata metadata = context.metadata;
        context.transitions.startViewChange(
                MemberHealth.findNextView(metadata.configuration, metadata.view, node::equals));
        return true;
    }

    void requestReconfiguration(List<String> members) {
        if (reconfiguration == null || !reconfiguration.hasMembers(members)) {
            reconfiguration = new ReconfigurationRequest(context, members);
        }
        reconfiguration.renew();
        proposeIfReady(reconfiguration);
    }

    private void onLearnerProgress(String learner, long incarnation, LearnerProgress progress) {
        if (!serving || epochEnding) {
            return;
        }
        ReconfigurationRequest request = reconfiguration;
        context.send(learner, new LearnerTarget(state.getCommitNumber(), request != null && request.includes(learner)));
        if (request != null && request.includes(learner)) {
            request.onLearnerProgress(learner, incarnation, progress.commitNumber());
            proposeIfReady(request);
        }
    }

    /**
     * A member that failed a moment ago still looks caught up, so each such member that remains must first sync a new
     * entry. That includes the primary: a learner has proved only its link to the primary, so the next configuration
     * must not need it for a view change. The entry must also commit, because a primary that receives nothing from its
     * backups takes them for failed.
     */
    private void proposeIfReady(ReconfigurationRequest request) {
        List<String> caughtUpBackups = getCaughtUpBackups();
        if (epochEnding || !request.areMembersReady(caughtUpBackups)) {
            request.barrierOpNumber = 0;
            return;
        }
        if (request.barrierOpNumber == 0) {
            if (!request.areLearnersReady()) {
                return;
            }
            request.appendBarrier();
        }
        if (!isBarrierSynced(request)) {
            return;
        }
        request.barrierOpNumber = 0;
        if (request.areLearnersResponsive()) {
            epochEnding = true;
            state.append(LogEntries.createReconfiguration(request.buildConfiguration(caughtUpBackups)));
            context.host.onEvent(ProtocolEvent.RECONFIGURATION_PROPOSED);
        } else if (request.isLearnerReportExpected()) {
            request.appendBarrier();
        }
    }

    private boolean isBarrierSynced(ReconfigurationRequest request) {
        return state.getCommitNumber() >= request.barrierOpNumber
                && (!request.includes(context.self) || state.getDurableOpNumber() >= request.barrierOpNumber)
                && backups.stream()
                        .filter(backup -> request.includes(backup.node) && backup.isCaughtUp())
                        .allMatch(backup -> backup.getDurableOpNumber() >= request.barrierOpNumber);
    }
}
