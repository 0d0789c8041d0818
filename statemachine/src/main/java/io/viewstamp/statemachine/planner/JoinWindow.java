package io.viewstamp.statemachine.planner;

/**
 * Defers balancing while workers keep joining, so that a cold start grants each shard at most twice: to one of the
 * first workers, and to its final one.
 */
final class JoinWindow {
    private static final long MIN_QUIET_MILLIS = 100;
    private static final long MAX_QUIET_MILLIS = 3000;
    private static final long QUIET_MILLIS_PER_JOIN = 10;
    private static final int SHARDS_PER_QUIET_MILLISECOND = 2;

    /** How long the first workers of a set wait for others while its shards are unowned. */
    private static final long MAX_PLACEMENT_DELAY_MILLIS = 500;

    private static final long MAX_WINDOW_MILLIS = 120_000;

    private long startMillis;
    private long endMillis = Long.MIN_VALUE;
    private long placementDelayEndMillis = Long.MIN_VALUE;
    private int joinCount;

    /** Opens or extends the window; {@code isFirstMember} is true if the set had no other member. */
    void addJoin(long nowMillis, int shardCount, boolean isFirstMember) {
        if (!isOpen(nowMillis)) {
            startMillis = nowMillis;
            placementDelayEndMillis = Long.MIN_VALUE;
            joinCount = 0;
        }
        if (isFirstMember && !delaysPlacement(nowMillis)) {
            placementDelayEndMillis = nowMillis + MAX_PLACEMENT_DELAY_MILLIS;
        }
        // A window that ends too early costs more in a large set, and is more likely to continue after many joins.
        long quietMillis =
                MIN_QUIET_MILLIS + shardCount / SHARDS_PER_QUIET_MILLISECOND + joinCount++ * QUIET_MILLIS_PER_JOIN;
        endMillis = Math.min(nowMillis + Math.min(quietMillis, MAX_QUIET_MILLIS), startMillis + MAX_WINDOW_MILLIS);
    }

    boolean isOpen(long nowMillis) {
        return nowMillis < endMillis;
    }

    /** Returns true while the window is open in which the set has got its first member. */
    boolean isColdStart(long nowMillis) {
        return isOpen(nowMillis) && placementDelayEndMillis != Long.MIN_VALUE;
    }

    boolean delaysPlacement(long nowMillis) {
        return isOpen(nowMillis) && nowMillis < placementDelayEndMillis;
    }

    /** Returns the time at which one of the two delays ends. Requires an open window. */
    long getNextChangeMillis(long nowMillis) {
        return delaysPlacement(nowMillis) ? Math.min(placementDelayEndMillis, endMillis) : endMillis;
    }
}
