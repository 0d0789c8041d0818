package io.viewstamp.simulator.cluster;

import io.viewstamp.simulator.runtime.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks that at most one process resumes from the disk of each clean shutdown, by whichever proof. */
final class ShutdownInvariant {
    /** By node, while its process has not opened yet. */
    private final Map<String, Start> startsByNode = new HashMap<>();

    private final Map<ByteBuffer, Shutdown> shutdownsByRecord = new HashMap<>();

    /** What it means that a replica has resumed. */
    enum Resumption {
        WITHOUT_SHUTDOWN_RECORD,
        AFTER_SHUTDOWN,
        /** Another process has run without resuming, so a later incarnation may supersede the replica. */
        AFTER_UNWITNESSED_RUN,
        /** The replica may have forgotten promises of its own incarnation. */
        REPEATED
    }

    private static final class Shutdown {
        final String node;
        boolean followedByRun;

        @Nullable
        SimulatedProcess resumedProcess;

        Shutdown(String node) {
            this.node = node;
        }
    }

    private record Start(Shutdown shutdown, SimulatedProcess process, int diskReplacementCount, boolean confirmed) {}

    /** Called when {@code node} has written {@code record}. */
    void onShutdown(String node, byte[] record) {
        shutdownsByRecord.putIfAbsent(ByteBuffer.wrap(record), new Shutdown(node));
    }

    /** A confirmed start that was killed after it had consumed its record continues in the next process on that disk. */
    void onStarted(String node, byte[] record, int diskReplacementCount, SimulatedProcess process) {
        Shutdown shutdown = shutdownsByRecord.get(ByteBuffer.wrap(record));
        Start previous = startsByNode.remove(node);
        if (shutdown != null) {
            startsByNode.put(node, new Start(shutdown, process, diskReplacementCount, false));
        } else if (previous != null && previous.confirmed && previous.diskReplacementCount == diskReplacementCount) {
            startsByNode.put(node, previous);
        }
    }

    void onConfirmed(String node) {
        startsByNode.computeIfPresent(
                node, (_, start) -> new Start(start.shutdown, start.process, start.diskReplacementCount, true));
    }

    void onOpened(String node) {
        startsByNode.remove(node);
        shutdownsByRecord.values().forEach(shutdown -> shutdown.followedByRun |= shutdown.node.equals(node));
    }

    Resumption recordResumption(String node) {
        Start start = startsByNode.get(node);
        if (start == null) {
            return Resumption.WITHOUT_SHUTDOWN_RECORD;
        }
        Shutdown shutdown = start.shutdown;
        if (shutdown.resumedProcess != null && !shutdown.resumedProcess.equals(start.process)) {
            return Resumption.REPEATED;
        }
        shutdown.resumedProcess = start.process;
        return shutdown.followedByRun ? Resumption.AFTER_UNWITNESSED_RUN : Resumption.AFTER_SHUTDOWN;
    }
}
