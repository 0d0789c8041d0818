package io.viewstamp.statemachine.admission;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.MemoryReserver;
import io.viewstamp.statemachine.MemoryReserver.Demand;
import io.viewstamp.statemachine.MemoryReserver.Reservation;
import io.viewstamp.statemachine.format.Allocation;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.log.LogWriter;
import io.viewstamp.statemachine.log.ServingClock;
import io.viewstamp.statemachine.namespace.AllocationLimit;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, on the primary, the group's {@link Allocation} a step above what its state and its unapplied writes need. Each
 * increase is reserved on the members before it is logged. Below {@link FeatureLevel#MEMORY_ALLOCATIONS} it is only
 * reserved. See journal/decisions/memory-allocations.md.
 */
final class Allocator {
    private static final int MIN_STEP_BYTES = 16 * 1024;
    private static final int STATE_TO_STEP_RATIO = 64;

    /** For this long a refusal also answers demands that are no smaller. */
    private static final long REFUSAL_LIFETIME_MILLIS = 100;

    /** The interval between requests that only enlarge the headroom, while the members grant less than is preferred. */
    private static final long PREFETCH_INTERVAL_MILLIS = 20;

    /** The allocation shrinks to the peak demand of this interval if a member is short of memory. */
    private static final long SHRINK_INTERVAL_MILLIS = 200;

    /** Otherwise it waits for this many intervals, so that occasional large writes need no reservation each. */
    private static final int LAZY_INTERVAL_COUNT = 25;

    /** A member is short of memory if it could not reserve this many times the unused allocation. */
    private static final int SHORTAGE_FACTOR = 16;

    enum Decision {
        FITS,
        MUST_WAIT,
        /** A member has refused. The write may still fit, for example as an overwrite, which its execution shows. */
        MAY_NOT_FIT
    }

    private record Request(long growthBytes, boolean mayUseReserve) {}

    private final MemoryReserver reserver;
    private final NamespaceState state;
    private final LogWriter log;
    private final ServingClock clock;
    private final IntSupplier loggedLevel;
    private Allocation allocation;
    private boolean isLogged = true;
    private @Nullable Request openRequest;
    private @Nullable Request refusedRequest;
    private long answerMillis = -REFUSAL_LIFETIME_MILLIS;
    private long preferredBytes;
    private boolean isLastGrantComplete = true;

    /** The most that the writes of this interval have needed beyond the state. */
    private long peakBytes;

    private long intervalEndMillis;
    private int intervalCount;

    Allocator(
            MemoryReserver reserver, NamespaceState state, LogWriter log, ServingClock clock, IntSupplier loggedLevel) {
        this.reserver = reserver;
        this.state = state;
        this.log = log;
        this.clock = clock;
        this.loggedLevel = loggedLevel;
        allocation = state.allocationLimit.isLimited()
                ? state.allocationLimit.getAllocation()
                : Allocation.getDefaultInstance();
    }

    boolean isExhausted() {
        return allocation.getIsExhausted();
    }

    String getShortage() {
        return allocation.getShortage();
    }

    /**
     * Decides on a write that may add {@code growthBytes}. One that adds nothing never waits for a member.
     *
     * @param backlogBytes what the unapplied writes may add
     */
    Decision admitWrite(long growthBytes, long backlogBytes, boolean mayUseReserve) {
        long stateBytes = state.estimateHeapBytes();
        long requiredBytes = stateBytes + backlogBytes + growthBytes;
        long stepBytes = computeStepBytes(stateBytes);
        peakBytes = Math.max(peakBytes, backlogBytes + growthBytes);
        if (requiredBytes + stepBytes / 2 <= getLimitBytes(mayUseReserve) && isLogged && !isFinal(mayUseReserve)) {
            return Decision.FITS;
        }
        pollAnswer();
        Request request = new Request(growthBytes, mayUseReserve);
        if (openRequest == null && needsRequest(request, stateBytes)) {
            openRequest = request;
            preferredBytes = requiredBytes + backlogBytes + stepBytes;
            reserver.requestReservation(new Demand(
                    Math.max(stateBytes, allocation.getStateBytes()),
                    stateBytes + growthBytes,
                    preferredBytes,
                    mayUseReserve));
            pollAnswer();
        }
        if (!tryLogAllocation()) {
            return growthBytes == 0 ? Decision.FITS : Decision.MUST_WAIT;
        }
        if (growthBytes == 0 || requiredBytes <= getLimitBytes(mayUseReserve)) {
            return Decision.FITS;
        }
        return isRefused(request) ? Decision.MAY_NOT_FIT : Decision.MUST_WAIT;
    }

    private static long computeStepBytes(long stateBytes) {
        return MIN_STEP_BYTES + stateBytes / STATE_TO_STEP_RATIO;
    }

    private long getLimitBytes(boolean mayUseReserve) {
        return mayUseReserve ? allocation.getStateBytes() : allocation.getDataBytes();
    }

    /** Returns true if execution refuses a write of this kind that does not fit, instead of asking for its repetition. */
    private boolean isFinal(boolean mayUseReserve) {
        return mayUseReserve
                ? allocation.getIsExhausted()
                : !allocation.getShortage().isEmpty();
    }

    private boolean needsRequest(Request request, long stateBytes) {
        if (isRefused(request)) {
            return false;
        }
        boolean fitsAlone = stateBytes + request.growthBytes() <= getLimitBytes(request.mayUseReserve());
        return isLastGrantComplete
                || (!fitsAlone && request.growthBytes() > 0)
                || clock.getElapsedMillis() - answerMillis >= PREFETCH_INTERVAL_MILLIS;
    }

    private boolean isRefused(Request request) {
        return refusedRequest != null
                && request.growthBytes() >= refusedRequest.growthBytes()
                && (refusedRequest.mayUseReserve() || !request.mayUseReserve())
                && clock.getElapsedMillis() - answerMillis < REFUSAL_LIFETIME_MILLIS;
    }

    private void pollAnswer() {
        Request request = openRequest;
        Reservation answer = request == null ? null : reserver.pollReservation();
        if (request == null || answer == null) {
            return;
        }
        openRequest = null;
        answerMillis = clock.getElapsedMillis();
        refusedRequest = answer.bytes() == 0 ? request : null;
        isLastGrantComplete =
                answer.bytes() >= preferredBytes && answer.shortage().isEmpty();
        long stateBytes = Math.max(allocation.getStateBytes(), answer.bytes());
        setAllocation(Allocation.newBuilder()
                .setStateBytes(stateBytes)
                .setDataBytes(answer.shortage().isEmpty() ? stateBytes : allocation.getDataBytes())
                .setShortage(answer.shortage())
                .setIsExhausted(answer.bytes() == 0 && (request.mayUseReserve() || allocation.getIsExhausted()))
                .build());
    }

    /** A shortage names figures that change all the time, so a new text alone is not logged. */
    private void setAllocation(Allocation next) {
        boolean hasSameLimits = next.getStateBytes() == allocation.getStateBytes()
                && next.getDataBytes() == allocation.getDataBytes()
                && next.getIsExhausted() == allocation.getIsExhausted()
                && next.getShortage().isEmpty() == allocation.getShortage().isEmpty();
        isLogged = (isLogged && hasSameLimits) || next.equals(AllocationLimit.UNLIMITED);
        allocation = next;
    }

    /** Returns false if later writes would execute with an earlier allocation. */
    private boolean tryLogAllocation() {
        if (loggedLevel.getAsInt() < FeatureLevel.MEMORY_ALLOCATIONS) {
            return true;
        }
        isLogged = isLogged || log.submit(LogEntry.newBuilder().setAllocation(allocation));
        return isLogged;
    }

    void tick(long backlogBytes) {
        pollAnswer();
        long nowMillis = clock.getElapsedMillis();
        if (nowMillis >= intervalEndMillis && openRequest == null) {
            intervalEndMillis = nowMillis + SHRINK_INTERVAL_MILLIS;
            shrinkIfDue(state.estimateHeapBytes() + backlogBytes);
        }
        tryLogAllocation();
    }

    private void shrinkIfDue(long requiredBytes) {
        long unusedBytes = allocation.getStateBytes() - requiredBytes;
        if (!hasUnusedBytes(requiredBytes)) {
            intervalCount = 0;
            peakBytes = 0;
        } else if (++intervalCount >= LAZY_INTERVAL_COUNT || reserver.isMemoryShort(SHORTAGE_FACTOR * unusedBytes)) {
            long demandBytes = requiredBytes + peakBytes;
            if (hasUnusedBytes(demandBytes)) {
                long stateBytes = demandBytes + computeStepBytes(demandBytes);
                setAllocation(allocation.toBuilder()
                        .setStateBytes(stateBytes)
                        .setDataBytes(Math.min(stateBytes, allocation.getDataBytes()))
                        .build());
            }
            intervalCount = 0;
            peakBytes = 0;
        }
    }

    private boolean hasUnusedBytes(long requiredBytes) {
        return allocation.getStateBytes() != Long.MAX_VALUE
                && allocation.getStateBytes() > requiredBytes + 2 * computeStepBytes(requiredBytes);
    }

    long getTickDelayMillis() {
        if (openRequest != null || (!isLogged && loggedLevel.getAsInt() >= FeatureLevel.MEMORY_ALLOCATIONS)) {
            return 0;
        }
        return hasUnusedBytes(state.estimateHeapBytes())
                ? intervalEndMillis - clock.getElapsedMillis()
                : Long.MAX_VALUE;
    }
}
