package io.viewstamp.replication;

/**
 * Limits the uncommitted bytes of clients. Read rounds share their connections with Prepares, so on a saturated link every read and
 * renewal waits for those bytes. The limit follows the delay of read rounds, which no disk affects. See journal/experiments/simulated-overload.md.
 */
final class AppendWindow {
    private static final int MIN_BYTES = 64 * 1024;
    private static final int MAX_BYTES = 8 * 1024 * 1024;
    private static final long MAX_DELAY_MILLIS = 200;
    private static final long PROMPT_DELAY_MILLIS = 50;

    private long limitBytes = MAX_BYTES;

    boolean isOpen(long uncommittedBytes) {
        return uncommittedBytes < limitBytes;
    }

    boolean isAtMaximum() {
        return limitBytes == MAX_BYTES;
    }

    /** Returns true if the window needs a read round to measure the delay. */
    boolean needsReadRound(long uncommittedBytes) {
        return uncommittedBytes >= MIN_BYTES;
    }

    /** @param roundDelayMillis how long the oldest unconfirmed read has waited */
    void tick(long uncommittedBytes, long roundDelayMillis) {
        if (roundDelayMillis > MAX_DELAY_MILLIS) {
            limitBytes = Math.max(MIN_BYTES, Math.min(limitBytes, uncommittedBytes) * 15 / 16);
        } else {
            limitBytes =
                    Math.min(MAX_BYTES, limitBytes + limitBytes / (roundDelayMillis > PROMPT_DELAY_MILLIS ? 32 : 4));
        }
    }
}
