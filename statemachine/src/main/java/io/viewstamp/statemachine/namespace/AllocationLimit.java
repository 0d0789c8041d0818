package io.viewstamp.statemachine.namespace;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.format.Allocation;

/**
 * Enforces the logged {@link Allocation} on every replica. The primary raises it ahead of the writes that it can
 * estimate. Any other write that does not fit fails as overloaded without consuming its request number, and fits at its
 * next attempt unless a member is full. See journal/decisions/memory-allocations.md.
 */
public final class AllocationLimit {
    /** Applies until the first allocation entry. */
    public static final Allocation UNLIMITED = Allocation.newBuilder()
            .setStateBytes(Long.MAX_VALUE)
            .setDataBytes(Long.MAX_VALUE)
            .build();

    /** Ephemeral keys up to this size count as coordination, because etcd's locks and elections consist of them. */
    public static final int MAX_LOCK_BYTES = 2048;

    /** A result up to this size is cached without a check. */
    private static final int MAX_UNCHECKED_RESULT_BYTES = 512;

    /** A result up to this size displaces others from an exhausted allocation. It can hold the longest key. */
    private static final int MAX_DISPLACING_RESULT_BYTES = 8 * 1024;

    /** By how much registrations and results may exceed an exhausted allocation before they displace others. */
    public static final int CLIENT_MARGIN_BYTES = 64 * 1024;

    /** What a write needs beyond the state before it. */
    public record Shortfall(long bytes, boolean mayUseReserve) {}

    private final NamespaceState state;
    private Allocation allocation = UNLIMITED;

    AllocationLimit(NamespaceState state) {
        this.state = state;
    }

    public Allocation getAllocation() {
        return allocation;
    }

    public void setAllocation(Allocation allocation) {
        this.allocation = allocation;
    }

    public boolean isLimited() {
        return allocation.getStateBytes() != Long.MAX_VALUE;
    }

    /** Throws a {@link RequestException} unless a command that has changed nothing yet may add {@code addedBytes}. */
    public void checkGrowth(long addedBytes, boolean mayUseReserve) {
        if (addedBytes > 0 && isLimited()) {
            checkSize(state.estimateHeapBytes() + addedBytes, addedBytes, mayUseReserve);
        }
    }

    /**
     * Throws a {@link RequestException} unless the pending changes of keys and the result to be cached fit.
     *
     * @param hasEphemeralPut the command stores a key with a session
     */
    public void checkKeyChanges(boolean hasEphemeralPut, int resultBytes) {
        long addedBytes = state.keys.getPendingGrowthBytes();
        if (addedBytes > 0 && isLimited()) {
            checkSize(state.estimateHeapBytes(), addedBytes, hasEphemeralPut && addedBytes <= MAX_LOCK_BYTES);
        }
        int maxFreeBytes = allocation.getIsExhausted() ? MAX_DISPLACING_RESULT_BYTES : MAX_UNCHECKED_RESULT_BYTES;
        if (resultBytes > maxFreeBytes && addedBytes + resultBytes > 0 && isLimited()) {
            // The estimate includes the pending additions, but not the pending deletions.
            checkSize(
                    state.estimateHeapBytes() + Math.min(0, addedBytes) + resultBytes, addedBytes + resultBytes, true);
        }
    }

    private void checkSize(long stateBytes, long addedBytes, boolean mayUseReserve) {
        if (stateBytes <= (mayUseReserve ? allocation.getStateBytes() : allocation.getDataBytes())) {
            return;
        }
        if (mayUseReserve
                ? allocation.getIsExhausted()
                : !allocation.getShortage().isEmpty()) {
            throw new RequestException(createRefusal(allocation.getShortage()));
        }
        state.effects.shortfall = new Shortfall(addedBytes, mayUseReserve);
        throw RequestException.newOverloaded("the namespace is reserving memory for required=" + addedBytes + " bytes");
    }

    public static Failure createRefusal(String shortage) {
        return Failure.newBuilder()
                .setCode(FailureCode.QUOTA_EXCEEDED)
                .setMessage(shortage + "; delete keys or add capacity")
                .build();
    }

    /** A deletion needs a registration and has a result, so neither is refused. They displace older ones instead. */
    public void displaceClients(long addedBytes) {
        if (allocation.getIsExhausted()) {
            state.clients.freeBytes(Math.min(addedBytes, getExcessBytes()));
        }
    }

    /** As {@link #displaceClients}, for a new result. */
    public void displaceResults(long addedBytes) {
        boolean prefersLargeResults =
                allocation.getIsExhausted() && state.hasFeatureLevel(FeatureLevel.REVISED_RESERVE);
        displaceClients(addedBytes
                - (prefersLargeResults ? state.clients.freeLargeResults(Math.min(addedBytes, getExcessBytes())) : 0));
    }

    private long getExcessBytes() {
        return state.estimateHeapBytes() - allocation.getStateBytes() - CLIENT_MARGIN_BYTES;
    }
}
