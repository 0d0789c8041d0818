package io.viewstamp.statemachine.cost;

import io.viewstamp.statemachine.RequestException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The backups that execute the log more slowly than the primary. A backup acknowledges an entry before it executes it, and
 * serves as primary only after it has executed all of them. Long writes are therefore refused while a backup lags.
 */
public final class LaggingBackups {
    /** A backup repeats its report on each tick, so one that has failed delays writes for no longer than this. */
    private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Map<String, Long> reportNanosByBackup = new TreeMap<>();

    public void recordReport(String backup, boolean isLagging, long nowNanos) {
        if (isLagging) {
            reportNanosByBackup.put(backup, nowNanos);
        } else {
            reportNanosByBackup.remove(backup);
        }
    }

    /** Throws an OVERLOADED {@link RequestException} that names the backups which lag, if any does. */
    public void checkEmpty(long nowNanos) {
        reportNanosByBackup.values().removeIf(reportNanos -> nowNanos - reportNanos >= REPORT_TIMEOUT_NANOS);
        if (!reportNanosByBackup.isEmpty()) {
            throw RequestException.newOverloaded(
                    "the backups " + reportNanosByBackup.keySet() + " are still executing earlier long writes");
        }
    }
}
