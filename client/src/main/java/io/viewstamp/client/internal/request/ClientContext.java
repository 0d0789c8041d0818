package io.viewstamp.client.internal.request;

import io.viewstamp.client.core.call.ClientCore;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.internal.concurrent.CallbackQueue;
import io.viewstamp.client.internal.concurrent.ElasticExecutor;
import io.viewstamp.client.internal.concurrent.FutureExecutor;
import io.viewstamp.client.internal.concurrent.LossExecutor;
import io.viewstamp.client.internal.concurrent.SerialExecutor;
import io.viewstamp.client.internal.concurrent.Signal;
import io.viewstamp.client.internal.concurrent.VoidFuture;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.client.spi.IoThreads;
import io.viewstamp.client.spi.SimulatedExecutor;
import io.viewstamp.protocol.FailureCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The core of one client, and the executors that keep application code off its loop. */
public final class ClientContext {
    private final ClientCore core;
    private final Executor futureExecutor;
    private final Executor listenerExecutor;
    private final @Nullable Executor callbackExecutor;

    /** Paused or throttled streams, which have no call for the core to fail when it closes. Confined to the loop. */
    private final Set<ResumableStream<?>> suspendedStreams = new LinkedHashSet<>();

    private final SettingsChanges settingsChanges = new SettingsChanges();

    private volatile boolean refusesNewSessions;

    public ClientContext(ClientCore core, @Nullable Executor callbackExecutor) {
        this.core = core;
        this.callbackExecutor = callbackExecutor;
        this.listenerExecutor = callbackExecutor == null ? DefaultPools.LISTENERS : addFallback(callbackExecutor);
        this.futureExecutor = callbackExecutor == null ? DefaultPools.FUTURES : listenerExecutor;
    }

    public ClientRuntime getRuntime() {
        return core.getRuntime();
    }

    SettingsChanges getSettingsChanges() {
        return settingsChanges;
    }

    public ClientCore getCore() {
        return core;
    }

    /** A session that is opened while the client closes would be granted shards and then abandon them. */
    public void refuseNewSessions() {
        refusesNewSessions = true;
    }

    public boolean refusesNewSessions() {
        return refusesNewSessions;
    }

    public long getNowNanos() {
        return core.getRuntime().getNowNanos();
    }

    /** Converts a value of {@link #getNowNanos} to one of {@link System#nanoTime}. */
    public long toSystemNanos(long timeNanos) {
        return core.getRuntime().getLoop().toSystemNanos(core.getRuntime().toLoopNanos(timeNanos));
    }

    public void runOnLoop(Runnable task) {
        core.getRuntime().getLoop().execute(task);
    }

    void setStreamSuspended(ResumableStream<?> stream, boolean suspended) {
        if (suspended) {
            suspendedStreams.add(stream);
        } else {
            suspendedStreams.remove(stream);
        }
    }

    /** Fails the operations that have no call for the core to fail when it closes. */
    public void failSuspendedOperations() {
        settingsChanges.failDelayedChanges();
        List<ResumableStream<?>> streams = List.copyOf(suspendedStreams);
        suspendedStreams.clear();
        streams.forEach(stream -> stream.onFailure(Failures.CLIENT_CLOSED));
    }

    /** Returns the executor for the future of the operation being started; null if a blocking call will wait for it. */
    @Nullable
    public Executor getResultExecutor() {
        return IoThreads.isStartingBlockingCall() ? null : futureExecutor;
    }

    /** Creates a future that outlives the operation being started. */
    public VoidFuture createEventFuture() {
        return new VoidFuture(listenerExecutor);
    }

    public boolean hasSimulatedExecutor() {
        return callbackExecutor instanceof SimulatedExecutor;
    }

    public SerialExecutor createSerialExecutor() {
        return new SerialExecutor(listenerExecutor);
    }

    /** Unlike the callbacks that stop the work of a grant, a stream's queued callbacks are interrupted by {@code shutdownNow}. */
    SerialExecutor createStreamExecutor() {
        return callbackExecutor instanceof ExecutorService owner
                ? new SerialExecutor(task -> listenerExecutor.execute(() -> SerialExecutor.runWithOwner(owner, task)))
                : createSerialExecutor();
    }

    public Executor getListenerExecutor() {
        return listenerExecutor;
    }

    /** Starts the thread that {@link #expediteCallbacks} relies on. Callable from any thread. */
    public void startLossThread() {
        DefaultPools.LOSSES.startThread();
    }

    /** Starts the callbacks of an expired grant also if the listener executor has no thread for them. */
    public void expediteCallbacks(CallbackQueue queue) {
        if (!hasSimulatedExecutor()) {
            DefaultPools.LOSSES.ensureStart(getRuntime().getLoop(), queue);
        }
    }

    /**
     * Runs {@code operation} on the loop and returns a future of the signal that it returns. The operation continues
     * after {@code timeoutNanos}, but the future fails with an unknown outcome.
     */
    public VoidFuture runWithTimeout(String description, long timeoutNanos, Supplier<Signal> operation) {
        VoidFuture future = new VoidFuture(getResultExecutor());
        runOnLoop(() -> finishWithTimeout(future, description, timeoutNanos, operation.get()));
        return future;
    }

    /**
     * Like {@link #runWithTimeout}, for an operation that releases shards. The future also waits for the signal from
     * {@code shardsStopped}, and the timeout starts there. If the signal from {@code hangDetected} fires first, the future
     * fails and the operation continues. If {@code isCalledByCallback}, the future is complete at once.
     */
    public VoidFuture runRelease(
            String description,
            long timeoutNanos,
            Supplier<Signal> operation,
            Supplier<Signal> shardsStopped,
            Supplier<Signal> hangDetected,
            boolean isCalledByCallback) {
        VoidFuture future = new VoidFuture(getResultExecutor());
        runOnLoop(() -> {
            Signal done = operation.get();
            Signal stopped = shardsStopped.get();
            stopped.addListener(failure -> finishWithTimeout(future, description, timeoutNanos, done));
            hangDetected
                    .get()
                    .addListener(failure -> future.fail(Failures.create(
                            FailureCode.OUTCOME_UNKNOWN,
                            description + " waits for a shard callback that has not returned within releaseTimeout")));
        });
        if (isCalledByCallback) {
            future.finish(null);
        }
        return future;
    }

    private void finishWithTimeout(VoidFuture future, String description, long timeoutNanos, Signal done) {
        ClientLoop.Timer timer = core.getRuntime()
                .getLoop()
                .schedule(
                        () -> future.fail(Failures.create(
                                FailureCode.OUTCOME_UNKNOWN,
                                "timeout elapsed before " + description + " was confirmed")),
                        timeoutNanos);
        done.addListener(failure -> {
            timer.cancel();
            future.finish(failure);
        });
    }

    /** A callback must run even if {@code executor} is shut down or cannot start a thread, or its caller would wait forever. */
    private static Executor addFallback(Executor executor) {
        return task -> {
            try {
                executor.execute(task);
            } catch (RuntimeException | VirtualMachineError e) {
                DefaultPools.LISTENERS.execute(task);
            }
        };
    }

    /** Shared by all clients and created on first use. */
    private static final class DefaultPools {
        static final Executor FUTURES = new FutureExecutor(createThreadFactory("viewstamp-client-future"));

        /** Unbounded, so that no blocked listener delays another's report of a loss. */
        static final Executor LISTENERS =
                new ElasticExecutor(Executors.newCachedThreadPool(createThreadFactory("viewstamp-client-listener")));

        static final LossExecutor LOSSES = new LossExecutor(createThreadFactory("viewstamp-client-loss"));

        private static ThreadFactory createThreadFactory(String name) {
            return task -> {
                Thread thread = new Thread(task, name);
                thread.setDaemon(true);
                return thread;
            };
        }
    }
}
