package io.viewstamp.simulator.cluster;

import io.viewstamp.simulator.runtime.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that at most one process resumes from the disk of each clean shutdown, by whichever proof. */
final class ShutdownInvariant {
    /** By node, while its process has not opened yet. */
    private final Map<String, Start> startsByNode = new HashMap<>();

    /** By node, from its opening to the end of its run. Witnesses may still confirm such a start. */
    private final Map<String, Start> openedStartsByNode = new HashMap<>();

    private final Map<ByteBuffer, Shutdown> shutdownsByRecord = new HashMap<>();

    private final Set<Deposit> currentDeposits = new HashSet<>();

    private record Deposit(String witness, String node, long runId) {}

    /** What it means that a replica has resumed. */
    enum Resumption {
        WITHOUT_SHUTDOWN_RECORD,
        AFTER_SHUTDOWN,
        /** Witnesses that missed another run have confirmed the shutdown. That run's incarnation supersedes the replica. */
        AFTER_UNWITNESSED_RUN,
        /** Another process has run since the shutdown, and no witnesses have confirmed it. */
        UNCONFIRMED,
        /** The replica may have forgotten promises of its own incarnation. */
        REPEATED
    }

    private static final class Shutdown {
        final String node;
        final Set<Long> recoveredGroupIds = new HashSet<>();
        int laterRunCount;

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
        onRunEnded(node);
        Start previous = startsByNode.remove(node);
        boolean continues =
                previous != null && previous.confirmed && previous.diskReplacementCount == diskReplacementCount;
        if (shutdown != null) {
            startsByNode.put(node, new Start(shutdown, process, diskReplacementCount, continues));
        } else if (previous != null && continues) {
            startsByNode.put(node, previous);
        }
    }

    void onDepositAccepted(String witness, String node, long runId) {
        currentDeposits.add(new Deposit(witness, node, runId));
    }

    void onRunConnected(String witness, String node, long runId) {
        currentDeposits.removeIf(
                deposit -> deposit.witness.equals(witness) && deposit.node.equals(node) && deposit.runId != runId);
    }

    /** Returns true if {@code witness} has witnessed the end of {@code runId}, and no other run of {@code node} since. */
    boolean mayConfirm(String witness, String node, long runId) {
        return currentDeposits.contains(new Deposit(witness, node, runId));
    }

    void onConfirmed(String node) {
        (isOpened(node) ? openedStartsByNode : startsByNode)
                .computeIfPresent(
                        node, (_, start) -> new Start(start.shutdown, start.process, start.diskReplacementCount, true));
    }

    void onOpened(String node) {
        openedStartsByNode.compute(node, (_, _) -> startsByNode.remove(node));
        shutdownsByRecord.values().stream()
                .filter(shutdown -> shutdown.node.equals(node))
                .forEach(shutdown -> shutdown.laterRunCount++);
    }

    void onRunEnded(String node) {
        openedStartsByNode.remove(node);
    }

    /** Returns true if the current run of {@code node} has opened from a clean shutdown. */
    boolean isOpened(String node) {
        return openedStartsByNode.containsKey(node);
    }

    private @Nullable Start findStart(String node) {
        return (isOpened(node) ? openedStartsByNode : startsByNode).get(node);
    }

    void onRecovered(String node, long groupId) {
        shutdownsByRecord.values().stream()
                .filter(shutdown -> shutdown.node.equals(node))
                .forEach(shutdown -> shutdown.recoveredGroupIds.add(groupId));
    }

    /** Returns true if {@code node} is starting from a shutdown after which it has recovered the group. */
    boolean isStartingSuperseded(String node, long groupId) {
        Start start = findStart(node);
        return start != null && start.shutdown.recoveredGroupIds.contains(groupId);
    }

    Resumption recordResumption(String node) {
        Start start = findStart(node);
        if (start == null) {
            return Resumption.WITHOUT_SHUTDOWN_RECORD;
        }
        Shutdown shutdown = start.shutdown;
        if (shutdown.resumedProcess != null && !shutdown.resumedProcess.equals(start.process)) {
            return Resumption.REPEATED;
        }
        shutdown.resumedProcess = start.process;
        if (isOpened(node) && !start.confirmed) {
            return Resumption.UNCONFIRMED;
        }
        if (shutdown.laterRunCount == (isOpened(node) ? 1 : 0)) {
            return Resumption.AFTER_SHUTDOWN;
        }
        return start.confirmed ? Resumption.AFTER_UNWITNESSED_RUN : Resumption.UNCONFIRMED;
    }
}
