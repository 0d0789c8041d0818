package io.viewstamp.replication;

import io.viewstamp.replication.Message.Commit;
import io.viewstamp.replication.Message.CommitNumber;
import io.viewstamp.replication.Message.ConfirmView;
import io.viewstamp.replication.Message.ConfirmViewOk;
import io.viewstamp.replication.Message.GetCommitNumber;
import io.viewstamp.replication.Message.GetNoteSummary;
import io.viewstamp.replication.Message.NoteSummary;
import io.viewstamp.replication.Message.PingPrimary;
import io.viewstamp.replication.Message.Prepare;
import io.viewstamp.replication.Message.PrepareOk;
import io.viewstamp.replication.Message.RecordNotes;
import io.viewstamp.replication.Message.RecordNotesOk;
import io.viewstamp.replication.Message.StartView;
import io.viewstamp.replication.Message.SuspectPrimary;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Normal operation on a backup (section 4.1). Its log is a prefix of the primary's and never shrinks. */
final class Backup implements Role {
    private static final long NONE = -1;

    private final ReplicaContext context;
    private final ReplicaState state;
    private final String primary;
    private final Suspicions suspicions;
    private final RetryTimer pingTimer;
    private @Nullable StateTransfer transfer;
    private @Nullable BackupReadRounds readRounds;
    private long acknowledgedOpNumber;
    private long lastMessageMillis;
    private long pingStartMillis = NONE;
    private boolean pingTimedOut;

    /** True if the primary has sent a message since the last tick at which it was sound. */
    private boolean isPrimaryActive;

    /** The op-number for which a gap was last reported; the remaining Prepares in flight do not report it again. */
    private long gapOpNumber = NONE;

    /** The window of the last acknowledgement. */
    private ReceiveWindow advertisedWindow = ReceiveWindow.OPEN;

    Backup(ReplicaContext context) {
        this.context = context;
        state = context.state;
        primary = context.getPrimary();
        suspicions = new Suspicions(context);
        pingTimer = new RetryTimer(context.clock);
        lastMessageMillis = context.clock.getMillis();
    }

    @Override
    public ReplicaStatus getStatus() {
        return ReplicaStatus.NORMAL;
    }

    @Override
    public void start() {
        acknowledge(true);
    }

    @Override
    public void onMessage(String sender, Envelope envelope) {
        if (envelope.message() instanceof SuspectPrimary suspicion) {
            suspicions.add(sender, suspicion);
            pingPrimary();
            suspicions.update(isSuspecting());
        } else if (envelope.message() instanceof GetCommitNumber request) {
            context.send(sender, new CommitNumber(request.nonce(), request.round(), state.getCommitNumber()));
        } else if (sender.equals(primary)) {
            onPrimaryMessage(envelope.message());
        }
        if (readRounds != null) {
            if (envelope.message() instanceof CommitNumber response) {
                readRounds.onResponse(sender, response);
            }
            readRounds.completeRounds();
        }
    }

    @Override
    public boolean tryStartReadRound(long round) {
        if (readRounds == null) {
            readRounds = new BackupReadRounds(context);
            context.host.onEvent(ProtocolEvent.BACKUP_STARTED_READS);
        }
        readRounds.startRound(round);
        return true;
    }

    private void onPrimaryMessage(Message message) {
        switch (message) {
            case ConfirmView request -> context.send(primary, new ConfirmViewOk(request.round()));
            case RecordNotes request -> {
                request.notes().forEach(context.host::recordNote);
                context.send(primary, new RecordNotesOk(request.round()));
            }
            case GetNoteSummary _ -> context.send(primary, new NoteSummary(context.host.summarizeNotes()));
            case Prepare prepare -> onPrepare(prepare);
            case Commit commit -> onCommit(commit);
            case CommitNumber response -> state.commitThrough(Math.min(response.commitNumber(), state.getOpNumber()));
            // A view's log is installed once. A late StartView would drop acknowledged entries.
            case StartView _ -> acknowledge(true);
            default -> {
                if (transfer != null) {
                    transfer.onMessage(primary, message);
                    finishTransferIfComplete(transfer);
                }
                return;
            }
        }
        lastMessageMillis = context.clock.getMillis();
        pingStartMillis = NONE;
        pingTimedOut = false;
        isPrimaryActive = true;
    }

    private void onPrepare(Prepare prepare) {
        long knownCount = state.getOpNumber() + 1 - prepare.firstOpNumber();
        if (knownCount >= 0 && context.isWindowClosed()) {
            if (advertisedWindow != ReceiveWindow.CLOSED) {
                acknowledge(true);
            }
        } else if (knownCount >= 0) {
            List<byte[]> entries = prepare.entries();
            for (long index = knownCount; index < entries.size(); index++) {
                state.append(entries.get((int) index));
            }
        } else if (gapOpNumber != state.getOpNumber()) {
            gapOpNumber = state.getOpNumber();
            acknowledge(true);
        }
        state.commitThrough(Math.min(prepare.commitNumber(), state.getOpNumber()));
    }

    private void onCommit(Commit commit) {
        state.commitThrough(Math.min(commit.commitNumber(), state.getOpNumber()));
        acknowledge(state.getOpNumber() < commit.sentOpNumber());
        if (transfer == null
                && (state.getOpNumber() < commit.baseOpNumber() || context.isBlockingQuorum(commit.commitNumber()))) {
            transfer = StateTransfer.fetchCommitted(context, primary, commit.commitNumber());
        }
    }

    private void finishTransferIfComplete(StateTransfer current) {
        if (current.isComplete() || current.isStalled()) {
            transfer = null;
            acknowledge(true);
        }
    }

    private void acknowledge(boolean resend) {
        acknowledgedOpNumber = state.getDurableOpNumber();
        advertisedWindow = context.host.getReceiveWindow();
        ReceiveWindow window = advertisedWindow == ReceiveWindow.OPEN || context.host.decodesReceiveWindows(primary)
                ? advertisedWindow
                : ReceiveWindow.OPEN;
        context.send(
                primary,
                new PrepareOk(acknowledgedOpNumber, state.getOpNumber(), state.getCommitNumber(), resend, window));
    }

    @Override
    public void onDurable() {
        if (state.getDurableOpNumber() > acknowledgedOpNumber) {
            acknowledge(false);
        }
    }

    /** Verifies that the primary's replica responds; the failure detector covers only its node. */
    void pingPrimary() {
        if (pingStartMillis == NONE) {
            pingStartMillis = context.clock.getMillis();
            pingTimer.reset();
            context.host.expectMessageFrom(primary);
            context.send(primary, new PingPrimary());
        }
    }

    boolean isPrimaryAnswering() {
        return context.clock.getMillisSince(lastMessageMillis) < Timeouts.READ_MILLIS && context.isQuorumReachable();
    }

    /** A group without clients or traffic keeps a sick primary, because its view change would only delay the others. */
    private boolean isSuspecting() {
        return pingTimedOut
                || !context.health.isEligible(primary)
                || ((isPrimaryActive || context.host.hasClients()) && context.host.shouldReplacePrimary(primary));
    }

    @Override
    public void tick() {
        isPrimaryActive = isPrimaryActive && context.host.shouldReplacePrimary(primary);
        if (advertisedWindow.isNarrowerThan(context.host.getReceiveWindow())) {
            // A closed window has dropped entries, which the primary must send again.
            acknowledge(advertisedWindow == ReceiveWindow.CLOSED);
        }
        CheckpointDownload download = context.download;
        if (transfer == null && download != null && download.isLoaded() && download.opNumber > state.getOpNumber()) {
            transfer = StateTransfer.fetchCommitted(context, primary, download.opNumber);
        }
        if (transfer != null) {
            transfer.tick();
            finishTransferIfComplete(transfer);
        }
        if (readRounds != null) {
            readRounds.completeRounds();
            if (readRounds.retransmit()) {
                pingPrimary();
            }
        }
        if (pingStartMillis != NONE) {
            if (pingTimer.pollExpired()) {
                context.send(primary, new PingPrimary());
            }
            if (!pingTimedOut && context.clock.getMillisSince(pingStartMillis) >= Timeouts.PRIMARY_PING_MILLIS) {
                pingTimedOut = true;
                context.host.onEvent(ProtocolEvent.PRIMARY_PING_TIMED_OUT);
            }
        } else if (isExpectingPrimary()
                && context.clock.getMillisSince(lastMessageMillis) > Timeouts.MAX_RETRY_MILLIS) {
            pingPrimary();
        }
        suspicions.update(isSuspecting());
    }

    @Override
    public boolean isIdle() {
        return transfer == null
                && advertisedWindow == ReceiveWindow.OPEN
                && (readRounds == null || readRounds.isIdle())
                && pingStartMillis == NONE
                && !isExpectingPrimary()
                && !isSuspecting()
                && suspicions.isEmpty();
    }

    /** Returns true while the log has uncommitted entries, or lacks the first entry of the epoch. */
    private boolean isExpectingPrimary() {
        return state.getOpNumber() > state.getCommitNumber()
                || state.getOpNumber() == context.metadata.configuration.startOpNumber();
    }

    @Override
    public void onPeerConnected(String node) {
        if (node.equals(primary)) {
            pingPrimary();
        }
    }
}
