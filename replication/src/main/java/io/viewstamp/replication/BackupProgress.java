package io.viewstamp.replication;

import io.viewstamp.replication.Message.Commit;
import io.viewstamp.replication.Message.CommitNumber;
import io.viewstamp.replication.Message.GetCommitNumber;
import io.viewstamp.replication.Message.Prepare;
import io.viewstamp.replication.Message.PrepareOk;
import io.viewstamp.replication.Message.StartView;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The primary's pipeline to one incarnation of one backup. */
final class BackupProgress {
    private static final int MAX_PREPARE_BYTES = 256 * 1024;
    private static final int MAX_UNACKNOWLEDGED_BYTES = 4 * 1024 * 1024;
    private static final long NOT_WAITING = -1;
    private static final ExponentialBackoff JOIN_TIMEOUT_MILLIS = new ExponentialBackoff(
            Timeouts.BACKUP_RESPONSE_TIMEOUT_MILLIS, 4 * Timeouts.BACKUP_RESPONSE_TIMEOUT_MILLIS);
    private static final ExponentialBackoff SLOW_DISK_JOIN_TIMEOUT_MILLIS =
            new ExponentialBackoff(Timeouts.BACKUP_RESPONSE_TIMEOUT_MILLIS, Timeouts.MAX_SLOW_DISK_MILLIS);

    final String node;

    /** The latest read round that the backup was sent. */
    long askedRound;

    /** The latest read round that the backup has confirmed. */
    long confirmedRound;

    private final ReplicaContext context;
    private final ReplicaState state;
    private final RetryTimer retryTimer;

    /** True once the backup is known to be normal in this view. Until then it is sent StartView instead of Prepare. */
    private boolean joined;

    private long sentOpNumber;
    private long durableOpNumber;
    private long commitNumber;
    private long waitingSinceMillis = NOT_WAITING;

    /** The start of the period in which the backup has had unsynced entries and an unreachable node. */
    private long stalledSinceMillis = NOT_WAITING;

    /** The backup's latest read round, until it is answered. */
    private @Nullable GetCommitNumber readRequest;

    /** Until then the backup may have streams, which need each commit number at once. */
    private long streamingUntilMillis;

    private long sentCommitNumber;

    private ReceiveWindow window = ReceiveWindow.OPEN;

    /** When the window last ceased to be open. */
    private long narrowedSinceMillis;

    BackupProgress(ReplicaContext context, String node) {
        this.context = context;
        this.node = node;
        state = context.state;
        retryTimer = new RetryTimer(context.clock);
    }

    long getDurableOpNumber() {
        return durableOpNumber;
    }

    boolean isJoined() {
        return joined;
    }

    ReceiveWindow getWindow() {
        return window;
    }

    /** Returns for how long the window has not been open. Valid while it is not. */
    long getNarrowedMillis() {
        return context.clock.getMillisSince(narrowedSinceMillis);
    }

    /** Returns true if the backup can be part of a quorum now. */
    boolean isAvailable() {
        return joined && isResponsive() && context.health.isEligible(node);
    }

    void send(Message message) {
        if (waitingSinceMillis == NOT_WAITING) {
            waitingSinceMillis = context.clock.getMillis();
        }
        context.send(node, message);
    }

    void markResponsive() {
        waitingSinceMillis = NOT_WAITING;
    }

    /** A backup with a stalled disk still answers, but must not count toward the quorum of a primary that cannot commit. */
    boolean isResponsive() {
        if (stalledSinceMillis != NOT_WAITING
                && context.clock.getMillisSince(stalledSinceMillis) >= Timeouts.BACKUP_RESPONSE_TIMEOUT_MILLIS) {
            return false;
        }
        long timeoutMillis = context.host.isReachable(node)
                ? getResponseTimeoutMillis()
                : Timeouts.UNREACHABLE_BACKUP_RESPONSE_TIMEOUT_MILLIS;
        return waitingSinceMillis == NOT_WAITING || context.clock.getMillisSince(waitingSinceMillis) < timeoutMillis;
    }

    private long getResponseTimeoutMillis() {
        if (joined) {
            return Timeouts.BACKUP_RESPONSE_TIMEOUT_MILLIS;
        }
        return (context.host.isSlowNode(node) ? SLOW_DISK_JOIN_TIMEOUT_MILLIS : JOIN_TIMEOUT_MILLIS)
                .getDelay(context.transitions.getFailedViewCount());
    }

    boolean isCaughtUp() {
        return isAvailable()
                && (window == ReceiveWindow.OPEN
                        || durableOpNumber >= state.getCommitNumber()
                        || getNarrowedMillis() < Timeouts.WINDOW_WAIT_MILLIS)
                && state.getCommittedBytesAfter(durableOpNumber) <= MAX_UNACKNOWLEDGED_BYTES;
    }

    void onPrepareOk(PrepareOk ok) {
        Invariants.requireAtMost("acknowledged opNumber", ok.receivedOpNumber(), "opNumber", state.getOpNumber());
        if (ok.durableOpNumber() > durableOpNumber) {
            stalledSinceMillis = NOT_WAITING;
        }
        durableOpNumber = Math.max(durableOpNumber, ok.durableOpNumber());
        commitNumber = Math.max(commitNumber, ok.commitNumber());
        if (!joined || ok.resend() || ok.receivedOpNumber() > sentOpNumber) {
            sentOpNumber = Math.max(durableOpNumber, ok.receivedOpNumber());
        }
        joined = true;
        if (window == ReceiveWindow.OPEN) {
            narrowedSinceMillis = context.clock.getMillis();
        }
        window = ok.window();
        if (sentOpNumber < state.getOpNumber()) {
            context.host.requestFlush();
        }
    }

    void sendPrepares() {
        ReplicaLog log = state.log;
        while (joined && sentOpNumber < log.getOpNumber() && sentOpNumber >= log.getBaseOpNumber()) {
            long firstUnacknowledged = Math.max(durableOpNumber, log.getBaseOpNumber());
            if (log.getBytesAfter(firstUnacknowledged) - log.getBytesAfter(sentOpNumber) >= MAX_UNACKNOWLEDGED_BYTES) {
                return;
            }
            List<byte[]> entries = log.getEntries(sentOpNumber, log.getOpNumber(), MAX_PREPARE_BYTES);
            send(new Prepare(sentOpNumber + 1, entries, state.getCommitNumber()));
            sentOpNumber += entries.size();
            sentCommitNumber = state.getCommitNumber();
            retryTimer.reset();
        }
    }

    void onReadRound(GetCommitNumber request) {
        readRequest = request;
        streamingUntilMillis = context.clock.getMillis() + Timeouts.BACKUP_STREAMING_MILLIS;
        context.host.requestFlush();
    }

    boolean needsCommitNumber() {
        return readRequest != null
                || (joined
                        && context.clock.getMillis() < streamingUntilMillis
                        && sentCommitNumber < state.getCommitNumber());
    }

    /** Requires a serving primary: before that, the commit number may be below an operation of an earlier view. */
    void sendCommitNumber() {
        if (needsCommitNumber()) {
            sentCommitNumber = state.getCommitNumber();
            context.send(
                    node,
                    readRequest == null
                            ? new Prepare(sentOpNumber + 1, List.of(), sentCommitNumber)
                            : new CommitNumber(readRequest.nonce(), readRequest.round(), sentCommitNumber));
            readRequest = null;
        }
    }

    /** Includes entries after {@code afterOpNumber}, the primary's estimate of the backup's commit number. */
    void sendStartView(long afterOpNumber) {
        ReplicaLog log = state.log;
        long start = log.getBytesAfter(afterOpNumber) <= MAX_PREPARE_BYTES
                ? Math.min(afterOpNumber, log.getOpNumber())
                : log.getOpNumber();
        List<byte[]> entries = log.getEntries(start, log.getOpNumber(), Long.MAX_VALUE);
        send(new StartView(log.getOpNumber(), state.getCommitNumber(), start + 1, entries, context.copyIncarnations()));
    }

    /** Sends a message that the backup answers with its position. */
    void sendProbe() {
        if (joined) {
            send(new Commit(state.getCommitNumber(), sentOpNumber, state.log.getBaseOpNumber()));
        } else {
            sendStartView(state.getOpNumber());
        }
    }

    void checkForStall() {
        if (durableOpNumber == state.getOpNumber() || context.host.isReachable(node)) {
            stalledSinceMillis = NOT_WAITING;
        } else if (stalledSinceMillis == NOT_WAITING) {
            stalledSinceMillis = context.clock.getMillis();
        }
    }

    /** Returns true if the backup has answered every message, and has the whole log, the commit number and an open window. */
    boolean hasAcknowledgedAll() {
        return joined
                && durableOpNumber == state.getOpNumber()
                && commitNumber == state.getCommitNumber()
                && waitingSinceMillis == NOT_WAITING
                && window == ReceiveWindow.OPEN;
    }

    /** Probes a backup that has not acknowledged everything. Once all have, the group is idle and sends nothing. */
    void retransmit() {

        boolean needed = context.host.isReachable(node) || state.getCommitNumber() < state.getOpNumber();
        if (hasAcknowledgedAll()) {
            retryTimer.reset();
        } else if (needed && retryTimer.pollExpired()) {
            sendProbe();
        }
    }
}
