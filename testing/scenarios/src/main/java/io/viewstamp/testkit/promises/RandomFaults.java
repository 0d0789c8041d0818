package io.viewstamp.testkit.promises;

import io.viewstamp.client.Admin;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.ProcessFaultInjector;
import io.viewstamp.testkit.cluster.RandomChoices;
import io.viewstamp.testkit.proxy.LinkFault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Seeded faults. Each starts from a cluster whose members are all normal and takes the state of at most f members of any
 * group. The caller lifts it with {@link TestCluster#healCluster()}.
 */
final class RandomFaults {
    private final RunRecord record;
    private final TestCluster target;
    private final LocalCluster cluster;
    private final Random random;
    private final List<String> clientNames;
    private final Map<String, Path> diskCopies = new HashMap<>();

    /** Requires that all nodes run. Saves each disk, so that old disks can predate many epochs. */
    RandomFaults(RunRecord record, TestCluster target, Random random, List<String> clientNames) {
        this.record = record;
        this.target = target;
        this.cluster = target.getCluster();
        this.random = random;
        this.clientNames = clientNames;
        cluster.getNodes()
                .forEach(node -> diskCopies.put(node.getName(), node.getDisk().saveCopy()));
    }

    /** Returns faults that may overlap a reconfiguration. */
    List<Runnable> listFaults() {
        return Stream.<Runnable>of(
                        this::killNodes,
                        this::restartPrimaries,
                        this::terminateNode,
                        this::pauseNodes,
                        () -> rebootNodes(chooseNodes(1 + random.nextInt(3))),
                        () -> rebootNodes(cluster.getNodes()),
                        () -> wipeNodes(chooseNodes(1)),
                        this::restoreOldDisk,
                        this::splitNetwork,
                        this::breakLinks,
                        this::isolateClient,
                        this::outlastReplacementTimeout)
                .<Runnable>map(fault -> () -> overlapWithReconfiguration(fault))
                .toList();
    }

    /** Wipes two members of the five-member namespace, or one if every pair shares a three-member group. */
    void wipeTwoNodes() {
        ClusterStatus status = cluster.waitUntilHealthy();
        List<List<String>> smallGroups = Stream.concat(
                        Stream.of(status.getCatalog()), status.getNamespacesList().stream())
                .map(TestCluster::listMembers)
                .filter(members -> members.size() < 5)
                .toList();
        List<String> members = target.getMembers(TestCluster.WIDE);
        List<String> wipedMembers = members.stream()
                .flatMap(first ->
                        members.stream().filter(second -> !second.equals(first)).map(second -> List.of(first, second)))
                .filter(pair -> smallGroups.stream().noneMatch(group -> group.containsAll(pair)))
                .findFirst()
                .orElse(members.subList(0, 1));
        wipeNodes(wipedMembers.stream().map(cluster::getNode).toList());
    }

    void rebootNodes(List<LocalNode> nodes) {
        record.addFault("reboot " + nodes);
        cluster.rebootNodes(nodes);
    }

    /** An administrative call may fail under faults; the record keeps its error as context. */
    static void waitForAdminCall(RunRecord record, CompletableFuture<Void> call) {
        try {
            call.join();
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof ViewstampException cause)) {
                throw e;
            }
            record.addFault("the administrative call failed: " + cause.getCode() + ": " + cause.getMessage());
        }
    }

    private void overlapWithReconfiguration(Runnable fault) {
        if (random.nextInt(3) == 0) {
            fault.run();
            return;
        }
        CompletableFuture<Void> call = CompletableFuture.runAsync(chooseReconfiguration(), Thread::startVirtualThread);
        Workers.sleepMillis(random.nextInt(150));
        fault.run();
        target.healCluster();
        waitForAdminCall(record, call);
    }

    private Runnable chooseReconfiguration() {
        Admin admin = cluster.getAdmin();
        String namespace =
                RandomChoices.chooseElement(List.of(TestCluster.MOVING, TestCluster.WIDE, TestCluster.BULK), random);
        List<String> members = target.getMembers(namespace);
        int choice = random.nextInt(4);
        if (choice == 0) {
            record.addFault("transfer the primary of " + namespace + " to " + members.getLast());
            return () -> admin.transferPrimary(namespace, members.getLast());
        }
        if (choice == 1 && namespace.equals(TestCluster.MOVING)) {
            int replicaCount = members.size() == 3 ? 5 : 3;
            record.addFault("resize " + namespace + " to " + replicaCount);
            return () -> admin.resizeNamespace(namespace, replicaCount);
        }
        List<String> destination = RandomChoices.shuffleCopy(target.getNodeNames(), random);
        List<String> nodes = destination.subList(0, members.size() < 5 ? 3 : 5);
        record.addFault("move " + namespace + " from " + members + " to " + nodes);
        return () -> admin.moveNamespace(namespace, nodes);
    }

    private void killNodes() {
        List<LocalNode> nodes =
                chooseNodes(1 + random.nextInt(cluster.getNodes().size()));
        record.addFault("kill " + nodes);
        ProcessFaultInjector.killConcurrently(nodes);
        holdFault();
    }

    private void restartPrimaries() {
        for (int round = 0; round < 3; round++) {
            LocalNode node = chooseNodes(1).getFirst();
            record.addFault("restart " + node);
            node.restart();
        }
    }

    private void terminateNode() {
        LocalNode node = chooseNodes(1).getFirst();
        record.addFault("terminate " + node);
        node.terminate();
    }

    private void pauseNodes() {
        List<LocalNode> nodes = chooseNodes(1 + random.nextInt(3));
        record.addFault("pause " + nodes);
        nodes.forEach(LocalNode::pause);
        holdFault();
    }

    private void wipeNodes(List<LocalNode> nodes) {
        boolean reboot = random.nextBoolean();
        record.addFault("wipe " + nodes + ", reboot=" + reboot);
        nodes.forEach(node -> ProcessFaultInjector.killAndWipeDisk(node, reboot));
    }

    private void restoreOldDisk() {
        LocalNode node = chooseNodes(1).getFirst();
        boolean reboot = random.nextBoolean();
        record.addFault("give " + node + " an old disk, reboot=" + reboot);
        node.kill();
        Path copy = Objects.requireNonNull(
                diskCopies.put(node.getName(), node.getDisk().saveCopy()));
        ProcessFaultInjector.killAndRestoreDisk(node, copy, reboot);
    }

    private void splitNetwork() {
        List<String> parties = new ArrayList<>(target.getNodeNames());
        parties.addAll(clientNames);
        Collections.shuffle(parties, random);
        List<String> sideA = parties.subList(0, parties.size() / 2);
        List<String> sideB = parties.subList(sideA.size(), parties.size());
        record.addFault("partition " + sideA + " from " + sideB);
        target.getProxy().partition(sideA, sideB);
        holdFault();
    }

    /** One-way and partial faults, also on the links that carry replies to clients. */
    private void breakLinks() {
        List<LinkFault> faults = List.of(LinkFault.DROP, LinkFault.RESET, LinkFault.ofDelay(Duration.ofMillis(150)));
        List<String> parties = Stream.concat(target.getNodeNames().stream(), clientNames.stream())
                .toList();
        for (LocalNode source : chooseNodes(3)) {
            List<String> destinations = parties.stream()
                    .filter(party -> random.nextBoolean() && !party.equals(source.getName()))
                    .toList();
            LinkFault fault = RandomChoices.chooseElement(faults, random);
            record.addFault(fault + " from " + source + " to " + destinations);
            target.getProxy().setFault(List.of(source.getName()), destinations, fault);
        }
        holdFault();
    }

    private void isolateClient() {
        String client = RandomChoices.chooseElement(clientNames, random);
        record.addFault("isolate " + client + " for two TTLs");
        target.getProxy().isolate(client);
        Workers.sleepMillis(2 * ElectionWorkload.TTL.toMillis());
    }

    /** Both sides declare the other dead and try to repair their groups. */
    private void outlastReplacementTimeout() {
        List<String> side = chooseNodes(1 + random.nextInt(3)).stream()
                .map(LocalNode::getName)
                .toList();
        record.addFault("partition " + side + " beyond the replacement timeout");
        target.getProxy().partition(side, target.getOtherNodeNames(side));
        Workers.sleepMillis(TestCluster.REPLACEMENT_TIMEOUT.toMillis());
        holdFault();
    }

    private void holdFault() {
        Workers.sleepMillis(200 + random.nextInt(3500));
    }

    /** The first node is the primary of a namespace under load. */
    private List<LocalNode> chooseNodes(int nodeCount) {
        List<LocalNode> nodes = RandomChoices.shuffleCopy(cluster.getNodes(), random);
        LocalNode primary = cluster.findPrimary(RandomChoices.chooseElement(TestCluster.LOADED_NAMESPACES, random));
        Collections.swap(nodes, 0, nodes.indexOf(primary));
        return List.copyOf(nodes.subList(0, nodeCount));
    }
}
