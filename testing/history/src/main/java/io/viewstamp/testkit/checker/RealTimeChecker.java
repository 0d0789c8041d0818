package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.History;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that revision order agrees with real time, across all keys.
 *
 * <p>The write of revision r has position 2r, and an answer that reflects revision r has position 2r+1. An operation
 * must be invoked no later than the earliest completion at any greater position.
 */
final class RealTimeChecker {
    private static final long NO_POSITION = Long.MIN_VALUE;

    private final History history;
    private final String namespace;
    private final long uncertaintyNanos;
    private final ViolationLog violations;

    /** By position: first its earliest completion, then, after {@link #computeBounds}, that of greater positions. */
    private final Long2LongOpenHashMap completionNanos = new Long2LongOpenHashMap();

    private long[] positions = new long[0];

    RealTimeChecker(History history, String namespace, long uncertaintyNanos, ViolationLog violations) {
        this.history = history;
        this.namespace = namespace;
        this.uncertaintyNanos = uncertaintyNanos;
        this.violations = violations;
        completionNanos.defaultReturnValue(Long.MAX_VALUE);
    }

    void addCompletion(Operation operation) {
        long position = getPosition(operation);
        if (position != NO_POSITION && getKnownNanos(operation) < completionNanos.get(position)) {
            completionNanos.put(position, getKnownNanos(operation));
        }
    }

    void computeBounds() {
        positions = completionNanos.keySet().toLongArray();
        Arrays.sort(positions);
        long earliestNanos = Long.MAX_VALUE;
        for (int i = positions.length - 1; i >= 0; i--) {
            earliestNanos = Math.min(earliestNanos, completionNanos.put(positions[i], earliestNanos));
        }
        // The sentinel gives a position below all others its bound.
        completionNanos.put(NO_POSITION, earliestNanos);
    }

    void checkInvocation(Operation operation) {
        switch (operation.kind()) {
            case GET, PUT, CAS, DELETE, GET_LEADER, RESIGN -> {
                long position = getPosition(operation);
                checkBound(operation, position, completionNanos.get(position));
            }
            // Notifications may arrive late, so they bound other operations only.
            case LEAD, WATCH, WATCH_EVENT, WATCH_PROGRESS, RECREATE_NAMESPACE -> {}
        }
    }

    void checkObservedWrite(Write write) {
        checkBound(write.operation(), 2 * write.revision(), getRevisionDeadlineNanos(write.revision()));
    }

    /** Returns whether {@code write} was invoked early enough to have taken effect by {@code revision}. */
    boolean canTakeEffectBy(Operation write, long revision) {
        return write.invokeNanos() - uncertaintyNanos <= getRevisionDeadlineNanos(revision);
    }

    private long getRevisionDeadlineNanos(long revision) {
        int index = Arrays.binarySearch(positions, 2 * revision);
        int floorIndex = index >= 0 ? index : -index - 2;
        return completionNanos.get(floorIndex < 0 ? NO_POSITION : positions[floorIndex]);
    }

    private void checkBound(Operation operation, long position, long deadlineNanos) {
        if (operation.invokeNanos() - uncertaintyNanos > deadlineNanos) {
            violations.report(
                    ViolationKind.REAL_TIME_ORDER,
                    "an operation at revision=%d was invoked %d ns after one that is ordered later had completed"
                            .formatted(position / 2, operation.invokeNanos() - deadlineNanos),
                    violations.hasCapacity(ViolationKind.REAL_TIME_ORDER) ? findEarliestAfter(position) : null,
                    operation);
        }
    }

    private @Nullable Operation findEarliestAfter(long position) {
        List<Operation> earliest = new ArrayList<>();
        history.forEachOperation(namespace, operation -> {
            if (getPosition(operation) > position
                    && (earliest.isEmpty() || getKnownNanos(operation) < getKnownNanos(earliest.getFirst()))) {
                earliest.clear();
                earliest.add(operation);
            }
        });
        return earliest.isEmpty() ? null : earliest.getFirst();
    }

    private static long getPosition(Operation operation) {
        if (!operation.isOk()) {
            return NO_POSITION;
        }
        return switch (operation.kind()) {
            case LEAD -> 2 * operation.call().token() + 1;
            // A watch may start at a future revision.
            case WATCH, WATCH_PROGRESS -> NO_POSITION;
            default -> 2 * operation.result().revision() + (operation.result().changed() ? 0 : 1);
        };
    }

    /** Returns when the client knew the operation's revision: a leader knows its token from the start. */
    private static long getKnownNanos(Operation operation) {
        return operation.kind() == OperationKind.LEAD ? operation.invokeNanos() : operation.completeNanos();
    }
}
