package io.viewstamp.server.netty;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The time that a thread has spent on a core, and the time that it has waited for one. Both are cumulative. */
record SchedulerStatistics(long runningNanos, long waitingNanos) {
    static final SchedulerStatistics ZERO = new SchedulerStatistics(0, 0);

    private static final Path FILE = Path.of("/proc/thread-self/schedstat");

    /** Returns {@link #ZERO} on a kernel that keeps no such statistics. */
    static SchedulerStatistics readForCurrentThread() {
        try {
            String[] fields = Files.readString(FILE).split(" ", -1);
            return new SchedulerStatistics(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
        } catch (IOException e) {
            return ZERO;
        }
    }
}
