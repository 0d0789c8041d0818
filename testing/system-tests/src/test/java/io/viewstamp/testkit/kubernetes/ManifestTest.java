package io.viewstamp.testkit.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.viewstamp.testkit.cluster.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands and probes of deploy/kubernetes on local processes. */
class ManifestTest {
    private final String subnet = "127.%d.%d."
            .formatted(
                    ThreadLocalRandom.current().nextInt(1, 255),
                    ThreadLocalRandom.current().nextInt(256));
    private final Map<String, LocalPod> podsByName = new TreeMap<>();
    private LocalPod job;

    @TempDir
    Path directory;

    @AfterEach
    void deletePods() {
        podsByName.values().forEach(LocalPod::deleteForcibly);
        job.deleteForcibly();
    }

    @Test
    void replacedAndCrashedPodsResumeWhileAnotherIsPendingButAnOldVolumeDoesNot() throws Exception {
        createPods();
        createSecrets();
        for (LocalPod pod : podsByName.values()) {
            pod.startContainer();
        }
        for (LocalPod pod : podsByName.values()) {
            waitForProbe(pod, "startupProbe");
            assertThat(pod.runProbe("livenessProbe")).isEqualTo(200);
            assertThat(pod.runProbe("readinessProbe")).isEqualTo(503);
        }
        job.startContainer();
        assertThat(job.waitForExitCode()).as("%s", job.readLog()).isZero();
        runCommand("balancer pause");
        runCommand("namespace create orders --nodes=viewstamp-0,viewstamp-1,viewstamp-3");
        for (LocalPod pod : podsByName.values()) {
            waitForProbe(pod, "readinessProbe");
        }
        LocalPod pending = podsByName.get("viewstamp-0");
        LocalPod restarted = podsByName.get("viewstamp-3");

        pending.deleteForcibly();
        restarted.deleteGracefully();
        Path snapshot = directory.resolve("snapshot");
        FileTrees.copyTree(restarted.getVolume("data"), snapshot);
        restarted.startContainer();
        runCommand("put key replaced -n orders --timeout=60s");
        assertThat(restarted.readLog()).contains("Node viewstamp-3 resumes");
        waitForProbe(restarted, "readinessProbe");

        restarted.killContainer();
        restarted.startContainer();
        runCommand("put key crashed -n orders --timeout=60s");

        restarted.deleteForcibly();
        FileTrees.deleteTree(restarted.getVolume("data"));
        Files.move(snapshot, restarted.getVolume("data"));
        restarted.startContainer();
        runCommand("status --endpoints=" + restarted.address + ":7401 --timeout=60s");
        assertThat(restarted.readLog()).contains("Node viewstamp-3 needs recovery");
        job.startContainer(List.of("get", "key", "-n", "orders", "--timeout=3s"));
        assertThat(job.waitForExitCode()).as("%s", job.readLog()).isEqualTo(3);
        assertThat(restarted.runProbe("livenessProbe")).isEqualTo(200);
        assertThat(restarted.runProbe("readinessProbe")).isEqualTo(503);

        pending.startContainer();
        assertThat(runCommand("get key -n orders --timeout=60s")).isEqualTo("crashed");
    }

    @Test
    void updatesUseEvictionsAndTheClientServiceRoutesOnlyToReadyPods() throws IOException {
        createPods();
        assertThat(readResource("cluster.yaml", "StatefulSet")
                        .at("/spec/updateStrategy/type")
                        .asText())
                .isEqualTo("OnDelete");
        // With /ready, the outage of one group would remove its healthy members from the service.
        assertThat(readResource("cluster.yaml", "StatefulSet")
                        .at("/spec/template/spec/containers/0/readinessProbe/httpGet/path")
                        .asText())
                .isEqualTo("/ready/node");
        // The first service is the headless one.
        assertThat(readResource("cluster.yaml", "Service")
                        .at("/spec/publishNotReadyAddresses")
                        .asBoolean())
                .isTrue();
        assertThat(Path.of("../../deploy/kubernetes/cluster.yaml"))
                .content()
                .containsOnlyOnce("publishNotReadyAddresses");
    }

    private static JsonNode readResource(String fileName, String kind) throws IOException {
        try (MappingIterator<JsonNode> documents = new YAMLMapper()
                .readerFor(JsonNode.class)
                .readValues(Path.of("../../deploy/kubernetes", fileName).toFile())) {
            return documents.readAll().stream()
                    .filter(document -> document.get("kind").asText().equals(kind))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private void createPods() throws IOException {
        job = new LocalPod("init", subnet + 254, readResource("init.yaml", "Job"), directory);
        JsonNode statefulSet = readResource("cluster.yaml", "StatefulSet");
        List<String> hosts = new ArrayList<>();
        for (int index = 0; index < statefulSet.at("/spec/replicas").asInt(); index++) {
            LocalPod pod = new LocalPod(
                    statefulSet.at("/metadata/name").asText() + "-" + index,
                    subnet + (index + 1),
                    statefulSet,
                    directory);
            podsByName.put(pod.name, pod);
            String hostName =
                    pod.name + "." + statefulSet.at("/spec/serviceName").asText();
            hosts.add(pod.address + " " + hostName + " " + hostName + "." + LocalPod.NAMESPACE + ".svc");
        }
        Files.write(directory.resolve("hosts"), hosts);
    }

    private void createSecrets() throws IOException, InterruptedException {
        Path nodes = directory.resolve("viewstamp-nodes");
        runCommand("certificates " + nodes + " --node=" + String.join(" --node=", podsByName.keySet()));
        runCommand("certificates " + directory.resolve("viewstamp-admin") + " --client=admin --ca-directory=" + nodes);
        Files.copy(nodes.resolve("ca.crt"), directory.resolve("viewstamp-admin/ca.crt"));
        Files.writeString(nodes.resolve("access.toml"), "[clients.admin]\nadmin = [\"*\"]\n");
    }

    private String runCommand(String commandLine) throws IOException, InterruptedException {
        job.startContainer(List.of(commandLine.split(" ", -1)));
        assertThat(job.waitForExitCode())
                .as("%s: %s", commandLine, job.readLog())
                .isZero();
        return job.readOutput();
    }

    private static void waitForProbe(LocalPod pod, String probeName) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(90);
        while (pod.runProbe(probeName) != 200) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("%s of %s; log: %s", probeName, pod.name, pod.readLog())
                    .isPositive();
            Thread.sleep(200);
        }
    }
}
