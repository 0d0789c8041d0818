package io.viewstamp.replication;

import java.util.Comparator;

/** Describes a log in a view change, in place of the log itself. */
public record LogPosition(long lastNormalView, long opNumber, long commitNumber) {
    /** The greatest log of a quorum holds every committed entry. */
    static final Comparator<LogPosition> RECENCY =
            Comparator.comparingLong(LogPosition::lastNormalView).thenComparingLong(LogPosition::opNumber);
}
