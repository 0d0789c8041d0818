package io.viewstamp.simulator.runtime;

import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.Network;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.simulator.disk.Mount;
import io.viewstamp.storage.Storage;
import io.viewstamp.storage.StorageEnvironment;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The environment of one node process. Its wall clock is wrong by up to a minute, differently in each process. */
public final class SimulatedNodeRuntime implements NodeRuntime, Network {
    private static final long WALL_CLOCK_ORIGIN_MICROS = 1_800_000_000_000_000L;

    private final SimulatedProcess process;
    private final SimulatedNetwork network;
    private final SimulatedLoop controlLoop;
    private final List<SimulatedLoop> replicaLoops;
    private final SimulatedLoop walThread;
    private final SimulatedLoop backgroundThread;
    private final SimulatedLoop blockingThread;
    private final long wallClockOffsetMicros;
    private @Nullable Consumer<String> exitHandler;
    private boolean hasManyTlsClients;

    public SimulatedNodeRuntime(SimulatedProcess process, SimulatedNetwork network, int replicaLoopCount) {
        this.process = process;
        this.network = network;
        controlLoop = SimulatedLoop.createEventLoop(process);
        replicaLoops = Stream.generate(() -> SimulatedLoop.createEventLoop(process))
                .limit(replicaLoopCount)
                .toList();
        walThread = SimulatedLoop.createDiskThread(process);
        backgroundThread = SimulatedLoop.createDiskThread(process);
        blockingThread = SimulatedLoop.createDiskThread(process);
        wallClockOffsetMicros = process.getRandom().nextLong(-60_000_000, 60_000_000);
    }

    public StorageEnvironment createStorageEnvironment(Mount mount) {
        return new StorageEnvironment(mount, mount, walThread, backgroundThread, this::getNanoTime, createRandom());
    }

    public void stallDisk(long durationNanos) {
        List.of(walThread, backgroundThread, blockingThread).forEach(thread -> thread.stall(durationNanos));
    }

    public void stallCheckpoints(long durationNanos) {
        backgroundThread.stall(durationNanos);
    }

    public void stallBlockingThread(long durationNanos) {
        blockingThread.stall(durationNanos);
    }

    /** Adds {@code iterationNanos} to each iteration of the replica loops. */
    public void setIterationNanos(long iterationNanos) {
        replicaLoops.forEach(loop -> loop.setTaskNanos(iterationNanos));
    }

    /** Adds {@code syncNanos} to each batch of the WAL. */
    public void setSyncNanos(long syncNanos) {
        walThread.setTaskNanos(syncNanos);
    }

    @Override
    public long getSyncAgeNanos(Storage storage) {
        return Math.max(storage.getSyncAgeNanos(), walThread.getTaskAgeNanos());
    }

    @Override
    public long getLastSyncNanos(Storage storage) {
        return Math.max(storage.getLastSyncNanos(), walThread.getTaskNanos());
    }

    public void stallControlLoop(long durationNanos) {
        controlLoop.stall(durationNanos);
    }

    public void stallReplicaLoop(int index, long durationNanos) {
        replicaLoops.get(index).stall(durationNanos);
    }

    /** Occupies each replica loop for {@code durationNanos} of CPU time. */
    public void chargeReplicaLoops(long durationNanos) {
        replicaLoops.forEach(loop -> loop.execute(() -> loop.chargeCpuTime(durationNanos)));
    }

    public void stallReplicaLoops(long durationNanos) {
        replicaLoops.forEach(loop -> loop.stall(durationNanos));
    }

    public void stallRandomThread(long durationNanos) {
        SimulatedLoop replicaLoop = Randomness.drawElement(process.getRandom(), replicaLoops);
        Randomness.drawElement(process.getRandom(), List.of(controlLoop, replicaLoop, backgroundThread))
                .stall(durationNanos);
    }

    @Override
    public long getNanoTime() {
        return process.getNanoTime();
    }

    @Override
    public long getWallClockMicros() {
        return WALL_CLOCK_ORIGIN_MICROS
                + wallClockOffsetMicros
                + process.getScheduler().getNowNanos() / Scheduler.MICROSECOND;
    }

    @Override
    public RandomGenerator createRandom() {
        return process.getRandom().split();
    }

    @Override
    public EventLoop getControlLoop() {
        return controlLoop;
    }

    @Override
    public List<EventLoop> getReplicaLoops() {
        return List.copyOf(replicaLoops);
    }

    @Override
    public Network getNetwork() {
        return this;
    }

    /** Makes the node act as if it used TLS, and as many clients as it admits in its first seconds had connected. */
    public void simulateManyTlsClients() {
        hasManyTlsClients = true;
    }

    @Override
    public boolean hasTls() {
        return hasManyTlsClients;
    }

    @Override
    public boolean isClientHandshakeLimitReached() {
        return hasManyTlsClients;
    }

    @Override
    public Executor getBlockingExecutor() {
        return blockingThread;
    }

    /** Without a handler, an exit fails the run. */
    public void setExitHandler(Consumer<String> handler) {
        exitHandler = handler;
    }

    @Override
    public void exitProcess(String message) {
        if (exitHandler == null) {
            process.getScheduler().reportFailure(new AssertionError(process.getHost() + " exited: " + message));
        } else {
            exitHandler.accept(message);
        }
    }

    @Override
    public Listener listen(Function<EventLoop, ConnectionHandler> handlerFactory) {
        return network.listen(replicaLoops, handlerFactory);
    }

    @Override
    public void connect(EventLoop loop, String address, ConnectionHandler handler) {
        network.connect((SimulatedLoop) loop, address, handler);
    }
}
