package io.viewstamp.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LocalClusterTest {
    @Test
    void clusterKeepsEveryWriteThroughEachFault() {
        try (LocalCluster cluster =
                LocalCluster.start(new ClusterOptions(3).setProxied(true).addJvmOptions("-XX:TieredStopAtLevel=1"))) {
            Namespace namespace = cluster.getClient().getNamespace("default");
            Map<String, Consumer<LocalNode>> faults = new LinkedHashMap<>();
            faults.put("restart", node -> {
                node.kill();
                namespace.put("during", "restart");
                node.start();
            });
            faults.put("terminate", node -> {
                node.terminate();
                node.start();
            });
            faults.put("pause", node -> {
                node.pause();
                namespace.put("during", "pause");
                node.resume();
            });
            faults.put("partition", node -> {
                cluster.getProxy().isolate(node.getName());
                namespace.put("during", "partition");
                cluster.getProxy().heal();
            });
            faults.put("wipe", node -> {
                node.kill();
                node.getDisk().wipe();
                node.start();
            });
            faults.put("old disk", node -> {
                node.pause();
                Path copy = node.getDisk().saveCopy();
                node.resume();
                namespace.put("during", "old disk");
                node.kill();
                node.getDisk().restoreCopy(copy);
                node.start();
            });
            faults.put("corruption", node -> {
                node.kill();
                node.getDisk().listFiles().stream()
                        .filter(file -> file.toFile().length() > 4096)
                        .forEach(file -> node.getDisk().corruptFile(file, 1024, 8));
                node.start();
            });
            faults.put("new node", _ -> cluster.addNodes(1));
            faults.put("reboot of all nodes", _ -> cluster.rebootNodes(cluster.getNodes()));

            Map<String, Long> revisions = new HashMap<>();
            faults.forEach((name, fault) -> {
                revisions.put("before/" + name, namespace.put("before/" + name, name));
                fault.accept(cluster.findPrimary("default"));
                cluster.waitUntilHealthy();
                assertThat(namespace.list("before/").entries().stream()
                                .collect(Collectors.toMap(Entry::keyString, Entry::modRevision)))
                        .as(name)
                        .isEqualTo(revisions);
            });
            assertThat(cluster.getUnexpectedExits()).isEmpty();
        }
    }

    @Test
    void reportsAnExitThatNobodyRequested() {
        try (LocalCluster cluster = LocalCluster.start(new ClusterOptions(1).setInitialize(false))) {
            LocalNode node = cluster.getNode("n1");
            Signal.KILL.sendToProcess(node.getPid());
            Polling.waitUntil("the exit", Duration.ofSeconds(30), () -> !node.isRunning());

            assertThat(cluster.getUnexpectedExits()).singleElement().asString().contains("n1 exited with code 137");
        }
    }

    @Test
    void killedOwnerLeavesNoProcessOrFile() throws IOException {
        Process owner = ChildProcesses.start(
                new ProcessBuilder(ChildProcesses.buildJavaCommand("client", List.of(), Owner.class, List.of()))
                        .redirectError(ProcessBuilder.Redirect.INHERIT));
        Path directory = Path.of(owner.inputReader(StandardCharsets.UTF_8).readLine());
        List<ProcessHandle> children = owner.children().toList();
        assertThat(directory).isNotEmptyDirectory();
        assertThat(children).isNotEmpty();

        owner.destroyForcibly();

        // A zombie has no command.
        Polling.waitUntil(
                "the end of " + children + " and the deletion of " + directory,
                Duration.ofSeconds(30),
                () -> !Files.exists(directory)
                        && children.stream()
                                .allMatch(child -> child.info().command().isEmpty()));
    }

    @Test
    void allocatorsNeverShareAPort() {
        try (PortAllocator first = new PortAllocator();
                PortAllocator second = new PortAllocator()) {
            List<Integer> ports = IntStream.range(0, 4000)
                    .mapToObj(index -> (index % 2 == 0 ? first : second).allocatePort())
                    .toList();

            assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port < 32_768);
        }
    }

    /** Holds a cluster with a paused node, and prints its directory. */
    static final class Owner {
        private Owner() {}

        public static void main(String[] arguments) throws InterruptedException {
            LocalCluster cluster =
                    LocalCluster.start(new ClusterOptions(1).setProxied(true).setInitialize(false));
            cluster.getNode("n1").pause();
            System.out.println(cluster.getDirectory());
            Thread.sleep(Duration.ofMinutes(10));
        }
    }
}
