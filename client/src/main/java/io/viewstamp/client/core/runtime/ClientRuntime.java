package io.viewstamp.client.core.runtime;

import io.viewstamp.client.spi.ClientLoop;
import java.util.random.RandomGenerator;

/** The settings, the clock, the random source and the single timer of one client. */
public final class ClientRuntime {
    private final ClientSettings settings;
    private final ClientLoop loop;
    private final RandomGenerator random;
    private final RenewalGrid renewalGrid;
    private final long originNanos;
    private final DeadlineTimer deadlineTimer;
    private final ClientMonitor monitor = new ClientMonitor();
    private boolean closed;

    public ClientRuntime(ClientSettings settings, ClientLoop loop, RandomGenerator random, Runnable timerTask) {
        this.settings = settings;
        this.loop = loop;
        this.random = random;
        this.renewalGrid = new RenewalGrid(random);
        this.originNanos = loop.nanoTime();
        this.deadlineTimer = new DeadlineTimer(this, timerTask);
    }

    public ClientSettings getSettings() {
        return settings;
    }

    public ClientMonitor getMonitor() {
        return monitor;
    }

    public ClientLoop getLoop() {
        return loop;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public RenewalGrid getRenewalGrid() {
        return renewalGrid;
    }

    /** Callable from any thread. */
    public long getNowNanos() {
        return loop.nanoTime() - originNanos;
    }

    /** Converts a time of the core to the scale of {@link ClientLoop#nanoTime}. Callable from any thread. */
    public long toLoopNanos(long timeNanos) {
        return timeNanos + originNanos;
    }

    public boolean isClosed() {
        return closed;
    }

    public void wakeAt(long timeNanos) {
        deadlineTimer.wakeAt(timeNanos);
    }

    /** Runs {@code failCalls} with {@link #isClosed} true, and then cancels the timer. */
    public void close(Runnable failCalls) {
        if (!closed) {
            closed = true;
            failCalls.run();
            deadlineTimer.cancel();
        }
    }
}
