package io.viewstamp.simulator;

/** The phases that only some seeds run, in the order in which they run. */
public enum OptionalPhase {
    TIME_BOUNDS(1),
    BACKLOG_OF_BACKUP(2),
    RETURN_AFTER_DECLARED_LOSS(10),
    OBSOLETE_DECLARATION(5),
    SUPERSEDED_DISK(5),
    SLOW_DEVICES(5),
    BUFFER_SHORTAGES(3),
    SLOW_LOG_TRANSFER(2),
    REPLACEMENTS(5),
    DEADLINES(6),
    EXCESS_LOSS(20);

    final int seedPercent;

    OptionalPhase(int seedPercent) {
        this.seedPercent = seedPercent;
    }
}
