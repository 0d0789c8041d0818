package io.viewstamp.server.frontend;

import io.viewstamp.server.transport.Loop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Closes the client connections that use a stalled replica loop. That loop cannot end its streams, and a client cannot tell
 * them from idle ones while the connection's own loop responds. Runs on the control loop.
 */
public final class StalledLoopMonitor {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Counts checks rather than time, so that a pause of the whole process closes nothing. */
    private static final int STALL_CHECK_COUNT = 8;

    private final Loop controlLoop;
    private final Loop monitoredLoop;
    private final Supplier<List<ClientConnection>> clients;
    private long observedTaskCount;
    private int checksWithoutProgress;

    public StalledLoopMonitor(Loop controlLoop, Loop monitoredLoop, Supplier<List<ClientConnection>> clients) {
        this.controlLoop = controlLoop;
        this.monitoredLoop = monitoredLoop;
        this.clients = clients;
    }

    /** Schedules its own next call. */
    public void checkProgress() {
        long taskCount = monitoredLoop.getStartedTaskCount();
        if (taskCount != observedTaskCount) {
            observedTaskCount = taskCount;
            checksWithoutProgress = 0;
        } else if (++checksWithoutProgress == STALL_CHECK_COUNT) {
            // Once per stall is enough, because a stalled loop establishes no further stream.
            clients.get().forEach(client -> client.onLoopStalled(monitoredLoop.getIndex()));
        }
        controlLoop.schedule(CHECK_INTERVAL_NANOS, this::checkProgress);
    }
}
