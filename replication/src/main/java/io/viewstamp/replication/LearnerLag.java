package io.viewstamp.replication;

/**
 * The primary's knowledge of one incarnation of a learner. While the learner fetches the log, clients may append only
 * half as many bytes as it fetches, so it catches up even if it is slower than they are. That limit ends
 * between the replies of a very slow learner, which clients can therefore outrun.
 */
final class LearnerLag {
    private static final int CAUGHT_UP_LAG_BYTES = 1024 * 1024;

    /** What clients may append before the learner's next report. */
    private static final int INITIAL_ALLOWANCE_BYTES = 4 * 1024 * 1024;

    final long incarnation;

    private final ProtocolClock clock;
    private final ReplicaState state;
    private long commitNumber;
    private long reportMillis;
    private long fetchedOffset;
    private long maxLagBytes;

    /** A learner that makes no progress must not delay writes. */
    private long throttleEndMillis;

    /** The lag when the learner last reported progress. */
    private long reportedLagBytes = Long.MAX_VALUE;

    private boolean isOutrun;

    LearnerLag(ReplicaContext context, long incarnation) {
        this.incarnation = incarnation;
        clock = context.clock;
        state = context.state;
    }

    void onReport(long reportedCommitNumber) {
        reportMillis = clock.getMillis();
        if (reportedCommitNumber > commitNumber) {
            long previousOffset = fetchedOffset;
            fetchedOffset = state.log.getEndOffset(reportedCommitNumber);
            isOutrun = reportMillis >= throttleEndMillis && getLagBytes() >= reportedLagBytes;
            reportedLagBytes = getLagBytes();
            maxLagBytes = reportMillis < throttleEndMillis
                    ? Math.max(CAUGHT_UP_LAG_BYTES, maxLagBytes - (fetchedOffset - previousOffset) / 2)
                    : getLagBytes() + INITIAL_ALLOWANCE_BYTES;
            throttleEndMillis = reportMillis + Timeouts.TRANSFER_STALL_MILLIS;
        }
        commitNumber = reportedCommitNumber;
    }

    private long getLagBytes() {
        return state.log.getEndOffset(state.getOpNumber()) - fetchedOffset;
    }

    boolean isThrottlingClients() {
        return clock.getMillis() < throttleEndMillis && getLagBytes() > maxLagBytes;
    }

    boolean isCaughtUp() {
        return hasReportedWithin(Timeouts.MAX_RETRY_MILLIS)
                && state.getCommittedBytesAfter(commitNumber) <= CAUGHT_UP_LAG_BYTES;
    }

    /** Returns true if clients have appended at least as much as the learner has fetched between its last two advances. */
    boolean isOutrun() {
        return isOutrun && hasReportedWithin(Timeouts.MAX_RETRY_MILLIS);
    }

    boolean hasReportedWithin(long periodMillis) {
        return clock.getMillisSince(reportMillis) <= periodMillis;
    }
}
