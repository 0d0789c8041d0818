package io.viewstamp.server.budget;

import io.viewstamp.replication.ReceiveWindow;

/** Builds the report of a node's heartbeats, and tells when it has changed enough for an early heartbeat. */
final class ReportBuilder {
    /** Release 0.3.0 needs a window per 100 ms for each of about four nodes' primaries, and each byte has six copies. */
    private static final int SPARE_TO_WINDOW_RATIO = 48;

    private CapacityReport announcedReport = CapacityReport.getDefaultInstance();
    private long version;

    long getVersion() {
        return version;
    }

    /** Completes {@code report}, which has the resource with its use and limit, and the flags of the pressure. */
    CapacityReport buildReport(CapacityReport.Builder report, MemoryPlan plan, ReceiveWindow window) {
        MemoryPressure.Level level = window != ReceiveWindow.OPEN
                ? MemoryPressure.Level.EXHAUSTED
                : plan.getSpareBytes() < plan.getTargetSpareBytes() / 2
                        ? MemoryPressure.Level.THROTTLING
                        : MemoryPressure.Level.NORMAL;
        report.getPressureBuilder()
                .setLevel(level)
                .setIsOvercommitted(window.isNarrowerThan(ReceiveWindow.RESTRICTED))
                .setAvailableWriteBytes(plan.getSpareBytes())
                .setMaxWriteBytes(Math.max(plan.getSpareBytes(), (plan.getThrottleBytes() - plan.getUsedBytes()) / 3));
        long freeBytes = report.getLimitBytes() - report.getUsedBytes();
        CapacityReport built = report.setReserveBytes(plan.getFreeReserveBytes() - freeBytes)
                .setWindowBytes(window == ReceiveWindow.OPEN ? 1 + plan.getSpareBytes() / SPARE_TO_WINDOW_RATIO : 0)
                .build();
        if (level != MemoryPressure.Level.NORMAL
                || level != announcedReport.getPressure().getLevel()
                || differsTwofold(freeBytes, announcedReport.getLimitBytes() - announcedReport.getUsedBytes())
                || differsTwofold(built.getWindowBytes(), announcedReport.getWindowBytes())
                || differsTwofold(built.getGroupHistoryBytes(), announcedReport.getGroupHistoryBytes())) {
            announcedReport = built;
            version++;
        }
        return built;
    }

    private static boolean differsTwofold(long first, long second) {
        return Math.max(first, second) > 2 * Math.max(0, Math.min(first, second));
    }
}
