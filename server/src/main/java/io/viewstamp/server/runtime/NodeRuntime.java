package io.viewstamp.server.runtime;

import io.viewstamp.storage.Storage;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The clocks, threads, network and disk of one node process. May be called from any of that node's threads. */
public interface NodeRuntime {
    long getNanoTime();

    long getWallClockMicros();

    /** Returns a new source for use by one thread, seeded differently on each call and in each process. */
    RandomGenerator createRandom();

    /** Returns the loop for heartbeats, gossip and administration. It is none of the replica loops. */
    EventLoop getControlLoop();

    /** Returns the loops for replicas and client connections; at least one. */
    List<EventLoop> getReplicaLoops();

    Network getNetwork();

    /** Returns the executor for blocking file operations. Its tasks may run in parallel and in any order. */
    Executor getBlockingExecutor();

    /** Returns the CPU time of all threads of this process, or 0 if only that of the loops is known. */
    default long getProcessCpuNanos() {
        return 0;
    }

    default int getProcessorCount() {
        return Integer.MAX_VALUE;
    }

    /** Returns the age of the sync in progress. A simulated sync outlasts the call that performs it. */
    default long getSyncAgeNanos(Storage storage) {
        return storage.getSyncAgeNanos();
    }

    /** Returns the duration of the latest completed sync. */
    default long getLastSyncNanos(Storage storage) {
        return storage.getLastSyncNanos();
    }

    /** Ends the process because it cannot continue; {@code message} tells the operator why. */
    void exitProcess(String message);
}
