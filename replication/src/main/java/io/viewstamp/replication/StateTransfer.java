package io.viewstamp.replication;

import io.viewstamp.replication.Message.CheckpointOffer;
import io.viewstamp.replication.Message.GetLogDigest;
import io.viewstamp.replication.Message.GetState;
import io.viewstamp.replication.Message.LogDigest;
import io.viewstamp.replication.Message.NewState;
import io.viewstamp.replication.Message.StartView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches another replica's log after this replica's commit number (section 5.2).
 *
 * <p>The paper truncates first, and the short log can then win a view change. Here fetched entries are staged, and
 * replace the log in two cases only: they are committed and reach at least as far as the log, so that nothing is
 * lost; or they complete the log of a view, which the replica enters in the same write.
 */
final class StateTransfer {
    private static final int MAX_NARROW_REPLY_BYTES = 128 * 1024;

    private final ReplicaContext context;
    private final ReplicaState state;
    private final String source;
    private final long targetOpNumber;
    private final boolean committedOnly;
    private final long id;
    private final BulkReplyMonitor monitor;

    /** The entries after {@link #stagedAfterOpNumber}: a commit number of this replica, or a loaded checkpoint. */
    private final List<byte[]> staged = new ArrayList<>();

    private long stagedAfterOpNumber;
    private long sourceCommitNumber;
    private boolean exhausted;
    private boolean digestRequested;
    private boolean isOfferRefused;
    private boolean isNewCheckpointRequested;

    private StateTransfer(ReplicaContext context, String source, long targetOpNumber, boolean committedOnly) {
        this.context = context;
        this.source = source;
        this.targetOpNumber = targetOpNumber;
        this.committedOnly = committedOnly;
        state = context.state;
        id = context.host.getRandom().nextLong();
        monitor = new BulkReplyMonitor(context, source, Timeouts.TRANSFER_RETRY_MILLIS);
        stagedAfterOpNumber = state.getCommitNumber();
    }

    /** Fetches and executes committed entries up to at least {@code targetOpNumber}. Any replica can be the source. */
    static StateTransfer fetchCommitted(ReplicaContext context, String source, long targetOpNumber) {
        var transfer = new StateTransfer(context, source, targetOpNumber, true);
        transfer.advance();
        return transfer;
    }

    /** Fetches the log of the current view from {@code source}, which may be this replica. */
    static StateTransfer fetchLog(ReplicaContext context, String source, long targetOpNumber, long commitNumber) {
        var transfer = new StateTransfer(context, source, targetOpNumber, false);
        long afterOpNumber = transfer.stagedAfterOpNumber;
        List<byte[]> entries = source.equals(context.self)
                ? context.state.log.getEntries(afterOpNumber, targetOpNumber, Long.MAX_VALUE)
                : List.of();
        transfer.stage(afterOpNumber + 1, entries, commitNumber);
        transfer.advance();
        return transfer;
    }

    static StateTransfer fetchStartedView(ReplicaContext context, StartView startView) {
        var transfer = new StateTransfer(context, context.getPrimary(), startView.opNumber(), false);
        transfer.stage(startView.firstOpNumber(), startView.entries(), startView.commitNumber());
        transfer.advance();
        return transfer;
    }

    String getSource() {
        return source;
    }

    boolean isComplete() {
        return (committedOnly ? state.getCommitNumber() : getStagedOpNumber()) >= targetOpNumber;
    }

    /** Returns true if the source is gone or lacks the entries. */
    boolean isStalled() {
        return isStalled(Timeouts.TRANSFER_STALL_MILLIS);
    }

    boolean isStalled(long timeoutMillis) {
        if (isComplete() || isDownloading()) {
            return false;
        }
        long responseDelayMillis = monitor.getResponseDelayMillis();
        return exhausted
                || responseDelayMillis >= timeoutMillis
                || (responseDelayMillis >= Timeouts.UNREACHABLE_BACKUP_RESPONSE_TIMEOUT_MILLIS
                        && !context.host.isReachable(source));
    }

    void onMessage(String sender, Message message) {
        if (!sender.equals(source) || isComplete() || (message instanceof NewState && context.isWindowClosed())) {
            return;
        }
        if (message instanceof NewState reply && reply.transferId() == id) {
            exhausted = reply.entries().isEmpty() && reply.firstOpNumber() == getStagedOpNumber() + 1;
            if (stage(reply.firstOpNumber(), limitToWindow(reply.entries()), reply.commitNumber())) {
                advance();
            }
        } else if (message instanceof NewState reply) {
            onEarlierReply(reply);
        } else if (message instanceof LogDigest reply && reply.transferId() == id) {
            onLogDigest(reply);
        } else if (message instanceof CheckpointOffer offer
                && offer.transferId() == id
                && offer.opNumber() > getStagedOpNumber()
                && !isDownloading()) {
            onOffer(offer);
        }
    }

    private void onOffer(CheckpointOffer offer) {
        isOfferRefused = !context.host.getCheckpoints().canReceive(offer.sizeBytes())
                && !(isNewCheckpointRequested && tryDiscardStateFor(offer));
        if (!isOfferRefused) {
            staged.clear();
            stagedAfterOpNumber = state.getCommitNumber();
            context.discardDownload();
            context.download = new CheckpointDownload(context, source, offer.opNumber(), offer.sizeBytes());
        } else if (!isNewCheckpointRequested && needsNewCheckpoint()) {
            requestEntries();
        }
    }

    /** Returns true if the quorum waits for room on this member. A checkpoint without a later log needs the least. */
    private boolean needsNewCheckpoint() {
        return context.metadata.mode == Metadata.Mode.MEMBER
                && ((isOfferRefused && context.isNeededForQuorum(context.self))
                        || context.isBlockingQuorum(committedOnly ? targetOpNumber : sourceCommitNumber));
    }

    /**
     * Frees the disk space for {@code offer}. A checkpoint beyond this member's log was
     * committed by a quorum of other members, so this log is the greatest in no view change, and no commit depends on it.
     * That does not hold for a recovering member, which may have forgotten an acknowledgement.
     */
    private boolean tryDiscardStateFor(CheckpointOffer offer) {
        if (context.metadata.mode != Metadata.Mode.MEMBER
                || offer.opNumber() <= state.getOpNumber()
                || !context.host.getCheckpoints().canReceiveAfterDiscard(offer.sizeBytes())) {
            return false;
        }
        // An open reader would keep the checkpoint's file.
        context.stateSource.close();
        context.discardState();
        context.host.onEvent(ProtocolEvent.REDUNDANT_STATE_DISCARDED);
        return true;
    }

    /** A whole reply could exceed the room that a window has once it is no longer open. The rest is requested again. */
    private List<byte[]> limitToWindow(List<byte[]> entries) {
        if (context.host.getReceiveWindow() == ReceiveWindow.OPEN) {
            return entries;
        }
        int count = 0;
        for (long bytes = 0; count < entries.size() && bytes < MAX_NARROW_REPLY_BYTES; count++) {
            bytes += entries.get(count).length;
        }
        return entries.subList(0, count);
    }

    /**
     * Uses the committed entries of a reply to an earlier transfer, which are the same in every view. On a slow link this
     * transfer's reply is queued behind that one, and may likewise arrive only after the next view change.
     */
    private void onEarlierReply(NewState reply) {
        long commitNumber = Math.min(reply.commitNumber(), targetOpNumber);
        int committedCount = Math.clamp(
                commitNumber + 1 - reply.firstOpNumber(), 0, reply.entries().size());
        if (committedCount > 0
                && !isDownloading()
                && stage(reply.firstOpNumber(), reply.entries().subList(0, committedCount), commitNumber)) {
            advance();
        } else if (!digestRequested && !isDownloading() && canRequestDigest()) {
            requestEntries();
        }
    }

    private boolean canRequestDigest() {
        return !committedOnly && context.receivedEntries.hasEntryAfter(getStagedOpNumber());
    }

    private void onLogDigest(LogDigest reply) {
        if (!digestRequested || isDownloading() || reply.afterOpNumber() != getStagedOpNumber()) {
            return;
        }
        List<byte[]> entries = context.receivedEntries.verifyEntries(reply);
        if (stage(reply.afterOpNumber() + 1, entries, reply.commitNumber())) {
            advance();
        } else {
            requestEntries();
        }
    }

    /** Requires a StartView of the source in the current view. It overtakes queued replies, and may complete the log. */
    void onStartView(StartView startView) {
        if (!isComplete()
                && !isDownloading()
                && stage(startView.firstOpNumber(), startView.entries(), startView.commitNumber())) {
            advance();
        }
    }

    void tick() {
        if (isComplete()) {
            return;
        }
        CheckpointDownload download = getUsefulDownload();
        if (download == null) {
            if (monitor.pollLoss()) {
                requestEntries();
            }
        } else if (download.isLoaded()) {
            advance();
        } else {
            monitor.recordProgress();
        }
    }

    private long getStagedOpNumber() {
        return stagedAfterOpNumber + staged.size();
    }

    private @Nullable CheckpointDownload getUsefulDownload() {
        CheckpointDownload download = context.download;
        return download != null && download.opNumber > getStagedOpNumber() ? download : null;
    }

    private boolean isDownloading() {
        return getUsefulDownload() != null;
    }

    /** Returns true if {@code entries} extended the staged log. */
    private boolean stage(long firstOpNumber, List<byte[]> entries, long commitNumber) {
        sourceCommitNumber = Math.max(sourceCommitNumber, commitNumber);
        long knownCount = getStagedOpNumber() + 1 - firstOpNumber;
        if (knownCount < 0 || knownCount >= entries.size()) {
            return false;
        }
        staged.addAll(entries.subList((int) knownCount, entries.size()));
        return true;
    }

    private void advance() {
        monitor.recordProgress();
        if (!committedOnly && isComplete()) {
            return;
        }
        CheckpointDownload download = getUsefulDownload();
        if (download != null && download.isLoaded()) {
            staged.clear();
            stagedAfterOpNumber = download.opNumber;
            sourceCommitNumber = Math.max(sourceCommitNumber, download.opNumber);
        }
        long committedOpNumber = Math.min(sourceCommitNumber, getStagedOpNumber());
        boolean installable = committedOpNumber > state.getCommitNumber() && committedOpNumber >= state.getOpNumber();
        boolean completing = committedOnly && installable && committedOpNumber >= targetOpNumber;
        // After the installation, the request would be held until these entries are durable.
        if (!completing && !isComplete() && !isDownloading()) {
            requestEntries();
        }
        if (installable) {
            install(committedOpNumber);
        }
    }

    private void requestEntries() {
        isNewCheckpointRequested = needsNewCheckpoint();
        digestRequested = !isNewCheckpointRequested && canRequestDigest();
        long afterOpNumber = isNewCheckpointRequested ? GetState.NEW_CHECKPOINT : getStagedOpNumber();
        monitor.sendRequest(
                digestRequested
                        ? new GetLogDigest(id, getStagedOpNumber(), context.receivedEntries.getLastOpNumber())
                        : new GetState(id, afterOpNumber, committedOnly));
    }

    /** Replaces the log with the complete log of the view, and becomes normal in that view. */
    void installAndEnterView() {
        if (source.equals(context.self)) {
            state.commitThrough(sourceCommitNumber);
        } else {
            install(getStagedOpNumber());
        }
        context.transitions.enterView();
    }

    private void install(long lastOpNumber) {
        if (stagedAfterOpNumber > state.getCommitNumber()) {
            CheckpointDownload download = context.download;
            if (download == null || download.opNumber != stagedAfterOpNumber) {
                throw new IllegalStateException(
                        "the staged checkpoint at opNumber=" + stagedAfterOpNumber + " is gone");
            }
            download.install();
            context.discardDownload();
        }
        List<byte[]> installed = staged.subList(0, (int) (lastOpNumber - stagedAfterOpNumber));
        int committedCount = (int) (state.getCommitNumber() - stagedAfterOpNumber);
        state.replaceAfterCommit(installed.subList(committedCount, installed.size()));
        installed.clear();
        stagedAfterOpNumber = lastOpNumber;
        state.commitThrough(Math.min(sourceCommitNumber, lastOpNumber));
        state.persist();
    }
}
