package io.viewstamp.testkit.scenario.faults;

import io.viewstamp.testkit.cluster.DiskFault;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.ProcessFaultInjector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/**
 * Faults of node processes and their disks. A node has one fault of each of the two classes at a time; a later one
 * waits. A restart does not wait for the node to listen, so the next fault can occur during its start-up.
 */
final class ProcessFaults {

    private final List<LocalNode> nodes;
    private final Map<LocalNode, Lock> processLocks = new HashMap<>();
    private final Map<LocalNode, Lock> diskLocks = new HashMap<>();
    private final Map<LocalNode, Path> oldCopies = new ConcurrentHashMap<>();

    /** Pauses each node briefly, to copy its disk. */
    ProcessFaults(List<LocalNode> nodes) {
        this.nodes = nodes;
        for (LocalNode node : nodes) {
            processLocks.put(node, new ReentrantLock());
            diskLocks.put(node, new ReentrantLock());
            oldCopies.put(node, node.getDisk().saveCopy());
        }
    }

    void restartNode(Fault fault) throws InterruptedException {
        boolean renewCopy = fault.random().nextInt(3) == 0;
        stopNodes(fault, List.of(fault.chooseElement(nodes)), node -> {
            if (fault.kind() == FaultKind.REBOOT
                    || (fault.kind() == FaultKind.GRACEFUL_RESTART
                            && fault.random().nextBoolean())) {
                node.deleteRuntimeDirectory();
            }
            if (renewCopy && Files.isDirectory(node.getDisk().getDirectory())) {
                node.getDisk()
                        .deleteCopy(Objects.requireNonNull(
                                oldCopies.put(node, node.getDisk().saveCopy())));
            }
        });
    }

    void rebootMultipleNodes(Fault fault) throws InterruptedException {
        int count = fault.random().nextBoolean() ? nodes.size() : fault.random().nextInt(2, nodes.size());
        List<LocalNode> chosen = fault.chooseElements(nodes, count);
        // The order of the nodes is the lock order.
        stopNodes(fault, nodes.stream().filter(chosen::contains).toList(), LocalNode::deleteRuntimeDirectory);
    }

    /**
     * Hits all {@code candidates}, which are in lock order, or in a third of the cases only one. Half of the nodes keep
     * their runtime directory, whose watermark then proves the loss.
     */
    void destroyState(Fault fault, List<LocalNode> candidates) throws InterruptedException {
        boolean single = candidates.size() > 1 && fault.random().nextInt(3) == 0;
        stopNodes(fault, single ? List.of(fault.chooseElement(candidates)) : candidates, node -> {
            boolean reboot = fault.random().nextBoolean();
            switch (fault.kind()) {
                case WIPED_DISK -> ProcessFaultInjector.killAndWipeDisk(node, reboot);
                case OLD_DISK ->
                    ProcessFaultInjector.killAndRestoreDisk(node, Objects.requireNonNull(oldCopies.get(node)), reboot);
                default -> ProcessFaultInjector.killAndCorruptFile(node, fault.random(), reboot);
            }
        });
    }

    void pauseNode(Fault fault) throws InterruptedException {
        LocalNode node = fault.chooseElement(nodes);
        Lock lock = Objects.requireNonNull(processLocks.get(node));
        lock.lock();
        try {
            fault.logInjection(node);
            node.pause();
            Thread.sleep(fault.duration());
            node.resume();
        } finally {
            lock.unlock();
        }
    }

    void degradeDisk(Fault fault, DiskFault diskFault) throws InterruptedException {
        LocalNode node = fault.chooseElement(nodes);
        Lock lock = Objects.requireNonNull(diskLocks.get(node));
        lock.lock();
        try {
            fault.logInjection(node);
            node.getDisk().setFault(diskFault);
            Thread.sleep(fault.duration());
        } finally {
            node.getDisk().setFault(DiskFault.NONE);
            lock.unlock();
        }
    }

    private void stopNodes(Fault fault, List<LocalNode> targets, Consumer<LocalNode> whileStopped)
            throws InterruptedException {
        List<Lock> locks = targets.stream()
                .map(node -> Objects.requireNonNull(processLocks.get(node)))
                .toList();
        locks.forEach(Lock::lock);
        try {
            fault.logInjection(targets);
            targets.parallelStream()
                    .forEach(fault.kind() == FaultKind.GRACEFUL_RESTART ? LocalNode::terminate : LocalNode::kill);
            targets.forEach(whileStopped);
            Thread.sleep(fault.duration());
            targets.forEach(LocalNode::launch);
        } finally {
            locks.forEach(Lock::unlock);
        }
    }
}
