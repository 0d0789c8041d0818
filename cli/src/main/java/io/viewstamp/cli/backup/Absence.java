package io.viewstamp.cli.backup;

/**
 * The interval directly before a change log in which the namespace did not exist.
 *
 * @param firstSeenMillis when the deletion of the previous namespace of that name was seen, or 0 if the history has none
 * @param lastSeenMillis when the namespace was last seen not to exist, or 0 if the interval is empty
 */
record Absence(long firstSeenMillis, long lastSeenMillis) {
    static final Absence NONE = new Absence(0, 0);

    boolean covers(long timeMillis) {
        return lastSeenMillis != 0
                && timeMillis >= firstSeenMillis
                && timeMillis - lastSeenMillis <= Mark.MAX_AGE_MILLIS;
    }
}
