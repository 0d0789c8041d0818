package io.viewstamp.statemachine;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The backups that execute the log late. A backup acknowledges an entry before it executes it, and serves as primary only
 * after it has executed all of them. While one lags, long writes may add half of the work that it finishes.
 */
public final class LaggingBackups {
    /** A backup repeats its report on each tick, so one that has failed delays writes for no longer than this. */
    public static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class Backup {
        long reportNanos;
        long allowedRecordCount;
    }

    private final Map<String, Backup> backupsByName = new TreeMap<>();

    /** The backup {@code name} still lags, and has processed {@code recordCount} records since its last report. */
    public void recordProgress(String name, long recordCount, long nowNanos) {
        removeSilentBackups(nowNanos);
        Backup backup = backupsByName.computeIfAbsent(name, _ -> new Backup());
        backup.reportNanos = nowNanos;
        backup.allowedRecordCount += recordCount / 2;
    }

    public void removeBackup(String name) {
        backupsByName.remove(name);
    }

    /** Throws an OVERLOADED {@link RequestException} if a write of {@code recordCount} records is too much for a backup. */
    public void checkWrite(long recordCount, long nowNanos) {
        removeSilentBackups(nowNanos);
        backupsByName.forEach((name, backup) -> {
            if (backup.allowedRecordCount < recordCount) {
                throw RequestException.newOverloaded("the write visits " + recordCount + " records, and node " + name
                        + " is still executing earlier long writes");
            }
        });
    }

    public void chargeWrite(long recordCount) {
        backupsByName.values().forEach(backup -> backup.allowedRecordCount -= recordCount);
    }

    private void removeSilentBackups(long nowNanos) {
        backupsByName.values().removeIf(backup -> nowNanos - backup.reportNanos >= REPORT_TIMEOUT_NANOS);
    }
}
