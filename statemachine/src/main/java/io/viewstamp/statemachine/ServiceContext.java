package io.viewstamp.statemachine;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Route;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The replicated log and the clock, as a {@link GroupService} uses them. No method calls back synchronously. */
public interface ServiceContext {
    /** Returned by {@link #submit} when nothing was appended. */
    long REJECTED = -1;

    /** Returns the monotonic clock. */
    long getNanoTime();

    /** Only the primary's decisions may depend on it, never an execution. */
    RandomGenerator getRandom();

    /** Returns true while the node refuses all requests of clients to this replica, renewals included. */
    default boolean isRefusingClients() {
        return false;
    }

    /**
     * Appends a command to the log. Unless {@link GroupService#stopServing} comes first, {@link GroupService#apply}
     * later receives this same array with the returned op-number.
     *
     * @param command not empty, and its first byte is not 0; any non-empty protobuf message qualifies
     * @return the op-number, or {@link #REJECTED} while the log is full or the epoch is ending
     */
    long submit(byte[] command);

    /**
     * Runs {@code action} once a quorum has confirmed, in a round that begins after this call, that this replica is
     * still the primary. Actions run in call order; {@link GroupService#stopServing} discards those that have not run.
     */
    void confirmPrimary(Runnable action);

    /**
     * As {@link #confirmPrimary}, and the backups of that quorum have first passed {@code note} to {@link
     * GroupService#recordNote}. Actions may run in any order. Requires {@link FeatureLevel#RENEWAL_RECORDS}.
     */
    void confirmNote(byte[] note, Runnable action);

    /**
     * Passes to {@code consumer} the results of {@link GroupService#summarizeNotes} on backups of this view that form a
     * quorum with this primary. A backup without a state contributes an empty array. Otherwise as {@link #confirmNote}.
     */
    void collectNoteSummaries(Consumer<List<byte[]>> consumer);

    /**
     * Runs {@code action} once this replica has applied every entry that was committed before this call. Actions run in
     * call order; {@link GroupService#stopReads} discards those that have not run.
     */
    default void awaitCurrentState(Runnable action) {
        confirmPrimary(action);
    }

    /** Runs {@code action} at the end of this iteration of the event loop, before its output is sent. */
    void runAtIterationEnd(Runnable action);

    /** Runs {@code action} after the event loop has served its connections once more. */
    void runInNextIteration(Runnable action);

    /** Returns false while the streams of this event loop's groups must wait for {@link #scheduleDelivery}. */
    default boolean hasDeliveryCapacity() {
        return true;
    }

    /** Returns true while requests have been waiting for the CPU time of this event loop. */
    default boolean isLoopSaturated() {
        return false;
    }

    /** Calls {@code step} until it returns false, in turn with those of other groups, and only with delivery capacity. */
    default void scheduleDelivery(BooleanSupplier step) {
        runInNextIteration(() -> {
            if (step.getAsBoolean()) {
                scheduleDelivery(step);
            }
        });
    }

    /** Returns the node's latest route to this group, for redirects. */
    Route getRoute();

    default HistoryLimits getHistoryLimits() {
        return HistoryLimits.UNLIMITED;
    }

    default MemoryReserver getMemoryReserver() {
        return MemoryReserver.UNLIMITED;
    }

    /** Returns false if a client's write, whose execution may take {@code costBytes} of heap, must wait. */
    default boolean admitsWrite(WritePriority priority, long costBytes) {
        return true;
    }

    /**
     * Returns this node's reason to refuse one more stream, or null. A stream that {@code isResumed} has a higher limit. It
     * must leave memory for {@code spareCount} others, whose requests have {@code spareRequestBytes}.
     */
    default @Nullable String findStreamShortage(boolean isResumed, int spareCount, long spareRequestBytes) {
        return null;
    }

    /** Reports the open streams, and the total size of the requests that opened them. */
    default void setStreamUsage(int streamCount, long requestBytes) {}

    /** Returns the lowest {@link FeatureLevel} among the cluster's nodes and the group's members and learners. */
    default int getSupportedFeatureLevel() {
        return FeatureLevel.CURRENT;
    }

    /** Returns a level that the group may log without a handshake with each member, or {@link FeatureLevel#UNKNOWN}. */
    default int getGuaranteedFeatureLevel(boolean isActive) {
        return FeatureLevel.UNKNOWN;
    }

    /** Returns true while a backlog may keep the renewals of live clients from reaching this primary in time. */
    default boolean mayRenewalsBeWaiting() {
        return false;
    }

    /** Adds to the evidence for {@link #mayRenewalsBeWaiting}: a client has tried for {@code delayNanos} to reach this primary. */
    default void recordRenewalDelay(long delayNanos) {}

    /** Returns true if an event loop of this node, or of a backup with renewals, has been late in about the last second. */
    default boolean hasRecentLoopDelay() {
        return false;
    }

    /** Returns how long the group was unavailable before this primary began to serve; 0 after an ordinary view change. */
    default long getOutageNanos() {
        return 0;
    }

    /**
     * Returns a clock that follows {@link #getNanoTime}, but counts at most 200 ms of each pause of the event loop. A
     * context that never skips a tick may return a constant.
     */
    default long getRunningNanos() {
        return 0;
    }
}
