package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.ShardOwner;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.programs.Programs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The three example workers in one set. They append to one file, whose order is that of real time. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExampleWorkersTest {
    private static final int SHARD_COUNT = 6;

    /** The watchdog has 15% of this to end a paused worker. WatchdogDeadlineTest checks its deadline exactly. */
    private static final int TTL_SECONDS = 12;

    private static final Pattern STEP = Pattern.compile("working shard=(\\d+) token=(\\d+)\n");

    private final Map<String, Process> workers = new HashMap<>();
    private final AtomicReference<ShardOwners> owners = new AtomicReference<>();
    private String endpoints;
    private Path logFile;

    @AfterEach
    void killWorkers() {
        workers.values().forEach(Process::destroyForcibly);
    }

    @Test
    void noShardHasTwoOwnersWhileEachKindIsKilledAndPaused(@TempDir Path directory) throws Exception {
        Programs.requireInterpreters();
        logFile = Files.createFile(directory.resolve("workers.log"));
        try (LocalCluster cluster =
                LocalCluster.start(new ClusterOptions(3).addJvmOptions("-XX:TieredStopAtLevel=1"))) {
            endpoints = String.join(",", cluster.getEndpoints());
            cluster.getClient().getNamespace("default").observeShardSet("routes", owners::set);
            startAllWorkers();

            for (List<Signal> signals : List.of(List.of(Signal.KILL, Signal.STOP), List.of(Signal.STOP, Signal.KILL))) {
                sendSignal("python", signals.get(0));
                sendSignal("node", signals.get(1));
                waitForEvenWork("java");
                assertThat(findStaleSteps()).isEmpty();
                sendSignal(signals.get(0) == Signal.STOP ? "python" : "node", Signal.CONT);
                assertThat(List.of(
                                workers.get("python").waitFor(),
                                workers.get("node").waitFor()))
                        .containsExactlyInAnyOrder(Signal.KILL.getExitCode(), 3);
                startAllWorkers();
            }
            workers.get("java").destroyForcibly().waitFor();
            waitForEvenWork("python", "node");
            startAllWorkers();
            assertThat(findStaleSteps()).isEmpty();

            sendSignal("java", Signal.STOP);
            waitForEvenWork("python", "node");
            sendSignal("java", Signal.CONT);
            waitForEvenWork("java", "python", "node");
            for (Process worker : workers.values()) {
                Signal.TERM.sendToProcess(worker.pid());
                worker.waitFor();
            }
            // The pause can fall between the ownership check and the output of one step, whose write is then fenced.
            assertThat(findStaleSteps()).hasSizeLessThanOrEqualTo(1);
            assertThat(workers.get("python").exitValue()).isZero();
            assertThat(workers.get("node").exitValue()).isZero();
        }
    }

    private void sendSignal(String worker, Signal signal) {
        assertThat(workers.get(worker).isAlive()).as(this::readLog).isTrue();
        signal.sendToProcess(workers.get(worker).pid());
    }

    private void startAllWorkers() {
        startUnlessAlive(
                "java",
                List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "../../examples/java/src/main/java/example/ShardWorker.java",
                        endpoints,
                        "java",
                        "routes",
                        Integer.toString(SHARD_COUNT),
                        Integer.toString(TTL_SECONDS)));
        startUnlessAlive("python", buildJoinCommand("python", "python3 ../../examples/python/shard_worker.py"));
        startUnlessAlive("node", buildJoinCommand("node", "node ../../examples/node/shard-worker.js"));
        waitForEvenWork("java", "python", "node");
    }

    private List<String> buildJoinCommand(String name, String command) {
        String arguments = "shards join routes --shards %d --worker %s --ttl %ds --endpoints %s -- %s"
                .formatted(SHARD_COUNT, name, TTL_SECONDS, endpoints, command);
        return ChildProcesses.buildViewstampCommand("client", List.of(), List.of(arguments.split(" ", -1)));
    }

    private void startUnlessAlive(String name, List<String> command) {
        if (!workers.containsKey(name) || !workers.get(name).isAlive()) {
            workers.put(
                    name,
                    ChildProcesses.start(new ProcessBuilder(command)
                            .redirectErrorStream(true)
                            .redirectOutput(Redirect.appendTo(logFile.toFile()))));
        }
    }

    /** Waits until {@code names} own equal shares, and work on every shard with its current token. */
    private void waitForEvenWork(String... names) {
        Polling.waitUntil(() -> "even work by " + List.of(names) + " in:\n" + readLog(), CommandRunner.TIMEOUT, () -> {
            ShardOwners table = owners.get();
            String log = readLog();
            Map<String, Integer> shardCounts = new HashMap<>();
            for (int shard = 0; table != null && shard < SHARD_COUNT; shard++) {
                ShardOwner owner = table.getOwner(shard).orElse(null);
                if (owner != null && hasRepeatedStep(log, shard, owner.token())) {
                    shardCounts.merge(owner.workerName(), 1, Integer::sum);
                }
            }
            return List.of(names).stream()
                    .allMatch(name -> shardCounts.getOrDefault(name, 0) == SHARD_COUNT / names.length);
        });
    }

    /** An earlier owner that still ran would have made a step between two steps of this one. */
    private static boolean hasRepeatedStep(String log, int shard, long token) {
        String step = "working shard=" + shard + " token=" + token + "\n";
        return log.indexOf(step) != log.lastIndexOf(step);
    }

    /** Returns the steps that followed a step of a later owner of their shard. */
    private List<String> findStaleSteps() {
        Map<String, Long> highestTokens = new HashMap<>();
        List<String> staleSteps = new ArrayList<>();
        STEP.matcher(readLog()).results().forEach(step -> {
            long token = Long.parseLong(step.group(2));
            if (highestTokens.merge(step.group(1), token, Math::max) > token) {
                staleSteps.add(step.group());
            }
        });
        return staleSteps;
    }

    private String readLog() {
        try {
            return Files.readString(logFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
