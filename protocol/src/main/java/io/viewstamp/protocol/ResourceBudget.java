package io.viewstamp.protocol;

import java.util.concurrent.atomic.AtomicLong;

/** An amount of one resource that all listeners of a node share, such as bytes of buffers or connections. Thread-safe. */
public final class ResourceBudget {
    private final String resource;
    private final String nodeName;

    private final AtomicLong used = new AtomicLong();
    private volatile long limit;

    /** @param resource the name in refusals, in the cluster status and in metrics, with its unit */
    public ResourceBudget(String resource, String nodeName, long limit) {
        if (limit <= 0) {
            throw new IllegalArgumentException("limit=" + limit + " of " + resource + " must be positive");
        }
        this.resource = resource;
        this.nodeName = nodeName;
        this.limit = limit;
    }

    /** Acquires {@code amount} if it fits. An unused budget admits any amount, so that every request can succeed. */
    public boolean tryAcquire(long amount) {
        while (true) {
            long current = used.get();
            if (current > 0 && amount > limit - current) {
                return false;
            }
            if (used.compareAndSet(current, current + amount)) {
                return true;
            }
        }
    }

    /** Accounts for an {@code amount} that cannot be refused, also beyond the limit. */
    public void acquire(long amount) {
        used.addAndGet(amount);
    }

    public void release(long amount) {
        used.addAndGet(-amount);
    }

    public String getResource() {
        return resource;
    }

    public long getUsed() {
        return used.get();
    }

    public long getLimit() {
        return limit;
    }

    public void setLimit(long limit) {
        this.limit = limit;
    }

    /** Returns true if more than three quarters are used, so that holders without progress should be evicted. */
    public boolean isAboveHighWatermark() {
        return getUsed() > limit - limit / 4;
    }

    /** Returns the message for a request that {@link #tryAcquire} has refused. */
    public String describeRefusal() {
        return describeRefusal(resource, nodeName, getUsed(), limit);
    }

    public Failure createRefusal() {
        return Failure.newBuilder()
                .setCode(FailureCode.OVERLOADED)
                .setReason(FailureReason.BUDGET_EXHAUSTED)
                .setMessage(describeRefusal())
                .build();
    }

    public static String describeRefusal(String resource, String nodeName, long used, long limit) {
        return "node " + nodeName + " has exhausted its budget of " + resource + ": used=" + used + ", limit=" + limit;
    }
}
