package io.viewstamp.server.serving;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.replication.BackupView;
import io.viewstamp.replication.Replica;
import io.viewstamp.server.transport.BackupState;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.codec.GetBatch;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the primary of a group of three answer gets in batches that it shares with other groups, without a round of its own.
 * A backup states once that it is normal in this view for as long as its node's {@link BackupVersion} stays the same. A
 * {@link LinkRounds link round} that returns that version is then equivalent to the backup's {@code ConfirmViewOk}. With
 * a read lease, no round is needed. Used on the group's loop. See journal/decisions/shared-reads.md.
 */
public final class SharedReads {
    /** The group's own batch after this time keeps a backup awake, which then reacts to a failure at once. */
    private static final long OFFER_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A group that is read less often gains nothing, and so does not ask its backups. */
    private static final long MAX_READ_INTERVAL_NANOS = 2 * OFFER_NANOS;

    private static final long MIN_REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long PROMPT_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /**
     * Invites another loop to put the group's gets into shared batches. It promises nothing: {@link #tryRead} decides.
     *
     * @param rounds confirm those batches; null for a read lease
     */
    public record Offer(SharedReads reads, @Nullable LinkRounds rounds, long expiryNanos) {}

    private final ServingReplica replica;
    private final ServingLoop servingLoop;
    private final MemberChannel channel;
    private final GroupRequests requests;
    private final BackupVersion ownVersion;

    /** On a primary: the link to the backup that is normal in this view while it has {@link #backupVersion}. */
    private @Nullable LinkRounds backupRounds;

    private long backupVersion;
    private long lastOfferNanos;
    private long lastRequestNanos;
    private boolean hasFirstResponse;

    /** On a backup: a primary may rely on the current {@link #ownVersion}. */
    private boolean hasSentState;

    SharedReads(ServingReplica replica, ServingLoop servingLoop, MemberChannel channel, GroupRequests requests) {
        this.replica = replica;
        this.servingLoop = servingLoop;
        this.channel = channel;
        this.requests = requests;
        ownVersion = servingLoop.getBackupVersion();
        lastOfferNanos = servingLoop.getLoop().getNanoTime() - MAX_READ_INTERVAL_NANOS;
        lastRequestNanos = lastOfferNanos;
    }

    /** Called when a batch of this group alone has been answered. Returns null if further gets need such a batch too. */
    public @Nullable Offer createOffer() {
        if (!replica.isServing() || requests.mayDelayReads()) {
            return null;
        }
        long nowNanos = servingLoop.getLoop().getNanoTime();
        boolean isFrequent = nowNanos - lastOfferNanos < MAX_READ_INTERVAL_NANOS;
        lastOfferNanos = nowNanos;
        if (replica.getReplica().holdsReadLease()) {
            return new Offer(this, null, nowNanos + OFFER_NANOS);
        }
        boolean hasBackup = backupRounds != null && !backupRounds.isLate();
        // A slow link may have a faster alternative by now.
        boolean needsStates = hasBackup
                ? Objects.requireNonNull(backupRounds).isSlow() && nowNanos - lastRequestNanos >= OFFER_NANOS
                : isFrequent && nowNanos - lastRequestNanos >= MIN_REQUEST_INTERVAL_NANOS;
        if (needsStates) {
            lastRequestNanos = nowNanos;
            hasFirstResponse = false;
            requestBackupStates();
        }
        return hasBackup ? new Offer(this, backupRounds, nowNanos + OFFER_NANOS) : null;
    }

    private void requestBackupStates() {
        if (replica.getReplica().getConfiguration().getQuorumSize() == 2) {
            // One prompt response of a sick backup would slow all reads until the next choice.
            List<String> sickBackups = replica.listSickBackups(channel.getNodeName());
            for (String node : replica.listReachablePeers()) {
                if (!sickBackups.contains(node) && channel.getCommonLevel(node) >= FeatureLevel.LINK_ROUNDS) {
                    channel.sendMessage(node, ServingMessage.newBuilder().setGetBackupState(true));
                }
            }
        }
    }

    void onStateRequested(String primary) {
        BackupView view = replica.isRunning() ? replica.getReplica().findBackupView() : null;
        if (view != null) {
            hasSentState = true;
            BackupState.Builder state = BackupState.newBuilder()
                    .setEpoch(view.epoch())
                    .setView(view.view())
                    .setIncarnation(view.incarnation())
                    .setVersion(ownVersion.get());
            channel.sendMessage(primary, ServingMessage.newBuilder().setBackupState(state));
        }
    }

    /** Relies on the backup that responds first, or on one with a lower rank that responds promptly too. */
    void onBackupState(String backup, BackupState state) {
        var view = new BackupView(state.getEpoch(), state.getView(), state.getIncarnation());
        if (!replica.isServing() || !replica.getReplica().formsQuorumWith(backup, view)) {
            return;
        }
        boolean isPrompt = servingLoop.getLoop().getNanoTime() - lastRequestNanos < PROMPT_RESPONSE_NANOS;
        if (!hasFirstResponse
                || (isPrompt && backupRounds != null && getRank(backup) < getRank(backupRounds.getPeer()))) {
            hasFirstResponse = true;
            backupRounds = servingLoop.getLinkRounds(backup);
            backupVersion = state.getVersion();
        }
    }

    /** All groups of a node rank their backups alike, so that they share batches and rounds. */
    private int getRank(String backup) {
        return Replica.rankBackup(channel.getNodeName(), backup);
    }

    /** Returns true if {@link #tryRead} may succeed with {@code rounds}, so that their round is worth waiting for. */
    @SuppressWarnings("ReferenceEquality")
    public boolean reliesOn(LinkRounds rounds) {
        return rounds == backupRounds;
    }

    /** Must be called in the step in which the replica stops, or changes its role, view, epoch or crash vector. */
    public void onReplicaChanged() {
        backupRounds = null;
        if (hasSentState) {
            hasSentState = false;
            ownVersion.increment();
        }
    }

    /**
     * Sets the record of the get at {@code index}, or returns false if that get needs a batch of its own group.
     *
     * @param rounds null if the batch relies on read leases
     * @param version the result of a round of {@code rounds} that began after the get's arrival
     */
    public boolean tryRead(GetBatch batch, int index, @Nullable LinkRounds rounds, long version) {
        if (rounds != null && reliesOn(rounds) && version != backupVersion) {
            backupRounds = null;
        }
        if (!replica.isServing() || requests.mayDelayReads() || servingLoop.isSuspended(channel.getGroupId())) {
            return false;
        }
        boolean isConfirmed = rounds == null ? replica.getReplica().tryUseReadLease() : reliesOn(rounds);
        if (!isConfirmed || !Objects.requireNonNull(replica.findService()).tryReadRecord(batch, index)) {
            return false;
        }
        requests.countSharedGet();
        return true;
    }
}
