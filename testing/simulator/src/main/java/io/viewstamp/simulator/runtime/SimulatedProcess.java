package io.viewstamp.simulator.runtime;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** One process on a host. Its monotonic clock has a random origin and drifts by up to 2%. */
public final class SimulatedProcess {
    private final Scheduler scheduler;
    private final String host;
    private final SplittableRandom random;
    private long clockOriginNanos;
    private final double clockRate;
    private final Set<Socket> sockets = new LinkedHashSet<>();
    private boolean alive = true;
    private long resumeNanos;
    private CpuCosts cpuCosts = CpuCosts.NONE;

    /** How long the running task lasts, if it is one of a slow disk. */
    long submissionDelayNanos;

    public SimulatedProcess(Scheduler scheduler, String host, SplittableRandom random) {
        this.scheduler = scheduler;
        this.host = host;
        this.random = random;
        clockOriginNanos = random.nextLong(-(1L << 60), 1L << 60);
        clockRate = random.nextDouble(0.98, 1.02);
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public String getHost() {
        return host;
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public void setCpuCosts(CpuCosts costs) {
        cpuCosts = costs;
    }

    CpuCosts getCpuCosts() {
        return cpuCosts;
    }

    public boolean isAlive() {
        return alive;
    }

    public long getNanoTime() {
        return clockOriginNanos + (long) (scheduler.getNowNanos() * clockRate);
    }

    /** Returns the true time after which this process's clock has advanced by at least {@code durationNanos}. */
    long toTrueNanos(long durationNanos) {
        return (long) (Math.min(durationNanos, 1L << 55) / clockRate) + 2;
    }

    /** Suspends all threads. The clock keeps running, and the host still accepts connections. */
    public void pause(long durationNanos) {
        resumeNanos = Math.max(resumeNanos, scheduler.getNowNanos() + durationNanos);
    }

    /** Removes {@code durationNanos} of a pause from the clock, as a hypervisor can. */
    public void hidePause(long durationNanos) {
        clockOriginNanos -= (long) (durationNanos * clockRate);
    }

    long getResumeNanos() {
        return resumeNanos;
    }

    /** Ends the process. Peers see its connections close only if {@code closeSockets}; a power loss is silent. */
    public void terminate(boolean closeSockets) {
        alive = false;
        listSockets().forEach(socket -> socket.abandon(closeSockets));
    }

    /** Resets each connection with the given probability, which drops the data in flight. */
    public void resetConnections(int percent) {
        for (Socket socket : listSockets()) {
            if (Randomness.drawPercent(random, percent)) {
                socket.reset();
            }
        }
    }

    /** Delays what the process sends to {@code remoteHosts} on its current connections, even beyond its own end. */
    public void stallConnections(List<String> remoteHosts, int percent, long durationNanos) {
        for (Socket socket : listSockets()) {
            if (remoteHosts.contains(socket.getRemoteAddress()) && Randomness.drawPercent(random, percent)) {
                socket.stall(durationNanos);
            }
        }
    }

    private List<Socket> listSockets() {
        return new ArrayList<>(sockets);
    }

    void addSocket(Socket socket) {
        sockets.add(socket);
    }

    void removeSocket(Socket socket) {
        sockets.remove(socket);
    }
}
