package io.viewstamp.etcd.budget;

import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.ResourceBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;

/** Divides the node's buffer budget, so that large messages are refused before streams, and streams before small calls. */
public final class BufferBudget {
    /** What a reservation holds beyond this size has the priority {@link Priority#LARGE_MESSAGE}. */
    private static final long MAX_SMALL_BYTES = 32 * 1024;

    /** Each priority of calls may use this fraction of the limit even while others have exhausted the budget. */
    private static final int GUARANTEED_SHARE_DIVISOR = 16;

    /** A connection must leave this fraction of its own watches available, so that its leak stops only itself. */
    private static final int SPARE_DIVISOR = 4;

    public enum Priority {
        /** Has only its guaranteed share. */
        UNAUTHENTICATED_CALL(0),
        LARGE_MESSAGE(0.75),
        /** Watches, observations and waits for a lock. */
        LONG_CALL(0.875),
        SHORT_CALL(1),
        KEEP_ALIVE(1);

        private final double maxUtilization;

        Priority(double maxUtilization) {
            this.maxUtilization = maxUtilization;
        }
    }

    private final ResourceBudget budget;
    private final AtomicLongArray usedBytesByPriority = new AtomicLongArray(Priority.values().length);
    private final AtomicLong refusalCount = new AtomicLong();
    private final AtomicReference<CompletableFuture<Boolean>> lastRetry =
            new AtomicReference<>(CompletableFuture.completedFuture(true));

    public BufferBudget(ResourceBudget budget) {
        this.budget = budget;
    }

    public Reservation createReservation(Priority priority) {
        return new Reservation(priority);
    }

    /**
     * Orders the retries that would otherwise exhaust the budget for each other. Returns the future, which completes on any event
     * loop, of the previous retry. The caller must complete {@code retry} after that.
     */
    public CompletableFuture<Boolean> enqueueRetry(CompletableFuture<Boolean> retry) {
        return lastRetry.getAndSet(retry);
    }

    public long getLimitBytes() {
        return budget.getLimit();
    }

    public long getGuaranteedShareBytes() {
        return budget.getLimit() / GUARANTEED_SHARE_DIVISOR;
    }

    public ViewstampException createRefusal() {
        return ViewstampException.from(budget.createRefusal());
    }

    public long getRefusalCount() {
        return refusalCount.get();
    }

    /** Returns true if the budget has no room for a large message, of this API or of the native one. */
    public boolean isNearlyExhausted() {
        return !hasRoom(Priority.LARGE_MESSAGE, MAX_SMALL_BYTES);
    }

    /** Returns false if a connection whose watches have {@code watchBytes} must leave the rest to other clients. */
    public boolean leavesRoomForOthers(long watchBytes) {
        return watchBytes <= getGuaranteedShareBytes() / SPARE_DIVISOR
                || hasRoom(Priority.LONG_CALL, watchBytes / SPARE_DIVISOR);
    }

    private boolean hasRoom(Priority priority, long addedBytes) {
        return budget.getUsed() + addedBytes <= (long) (budget.getLimit() * priority.maxUtilization);
    }

    /** The bytes of one holder, which belongs to one event loop. */
    @SuppressWarnings("EnumOrdinal") // The index of a counter in memory.
    public final class Reservation {
        private final Priority priority;
        private long sizeBytes;
        private boolean isClosed;

        private Reservation(Priority priority) {
            this.priority = priority;
        }

        public long getSizeBytes() {
            return sizeBytes;
        }

        /** Concurrent loops can each exceed a threshold by one message. */
        public boolean tryResize(long newSizeBytes) {
            long addedBytes = newSizeBytes - sizeBytes;
            boolean isAdmitted = addedBytes <= 0
                    || (newSizeBytes > getSmallBytes(newSizeBytes)
                            ? hasRoom(Priority.LARGE_MESSAGE, addedBytes)
                            : hasRoom(priority, addedBytes) || isWithinGuaranteedShare(addedBytes));
            if (isAdmitted) {
                resize(newSizeBytes);
            } else {
                refusalCount.incrementAndGet();
            }
            return isAdmitted && !isClosed;
        }

        /** Throws a {@link ViewstampException} with the code OVERLOADED if the budget has no room. */
        public void resizeOrThrow(long newSizeBytes) {
            if (!tryResize(newSizeBytes)) {
                throw createRefusal();
            }
        }

        /** Sets the size regardless of the limit. */
        public void resize(long newSizeBytes) {
            if (isClosed || newSizeBytes == sizeBytes) {
                return;
            }
            if (newSizeBytes > sizeBytes) {
                budget.acquire(newSizeBytes - sizeBytes);
            } else {
                budget.release(sizeBytes - newSizeBytes);
            }
            usedBytesByPriority.addAndGet(priority.ordinal(), getSmallBytes(newSizeBytes) - getSmallBytes(sizeBytes));
            sizeBytes = newSizeBytes;
        }

        /** Releases the bytes. The reservation then stays empty, whatever callbacks of its holder are still pending. */
        public void close() {
            resize(0);
            isClosed = true;
        }

        public long getBudgetBytes() {
            return budget.getLimit();
        }

        public String describeRefusal() {
            return budget.describeRefusal();
        }

        private long getSmallBytes(long bytes) {
            return priority == Priority.KEEP_ALIVE ? bytes : Math.min(bytes, MAX_SMALL_BYTES);
        }

        private boolean isWithinGuaranteedShare(long addedBytes) {
            return usedBytesByPriority.get(priority.ordinal()) + addedBytes <= getGuaranteedShareBytes();
        }
    }
}
