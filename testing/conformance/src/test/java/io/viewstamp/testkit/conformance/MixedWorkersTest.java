package io.viewstamp.testkit.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ShardSetStatus;
import io.viewstamp.client.Shards;
import io.viewstamp.testkit.cluster.AgentProcess;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.conformance.fixture.Checks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The example workers of all four languages share one set through a deploy and crashes, while a router follows. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MixedWorkersTest {
    private static final List<String> LANGUAGES = List.of("java", "go", "python", "node");
    private static final int SHARD_COUNT = 6;
    private static final Pattern EVENT =
            Pattern.compile("(prepared|acquired|released) shard (\\d+)(?: with token (\\d+)|: (\\w+))?\n");
    private static final Pattern ROUTER_PORT = Pattern.compile("listening on port (\\d+)\n");

    private final List<Entry> fencedWrites = new CopyOnWriteArrayList<>();
    private final Map<String, Process> workersByName = new HashMap<>();
    private Namespace namespace;
    private Path logFile;

    @Test
    void everyShardIsServedByOneWorkerAtATime(@TempDir Path directory) throws Exception {
        logFile = Files.createFile(directory.resolve("workers.log"));
        try (LocalCluster cluster = LocalCluster.start(new ClusterOptions(3).addJvmOptions("-XX:TieredStopAtLevel=1"));
                AgentProcess agent = new AgentProcess(directory.resolve("agent"), cluster.getEndpoints(), List.of());
                ExamplePrograms programs =
                        new ExamplePrograms(directory, logFile, cluster.getEndpoints(), agent.getSocket())) {
            programs.buildPrograms();
            namespace = cluster.getClient().getNamespace("default");
            namespace.watch("progress/", event -> fencedWrites.add(event.entry()));
            programs.startRouter();
            for (int index = 0; index < LANGUAGES.size(); index++) {
                workersByName.put("w" + index, programs.startWorker(LANGUAGES.get(index), "w" + index));
            }
            waitUntilServed();

            int deployOffset = readLog().length();
            for (int index = 0; index < LANGUAGES.size(); index++) {
                // The successor has the same instance id, and the next language.
                String name = "w" + index;
                Process successor = programs.startWorker(LANGUAGES.get((index + 1) % LANGUAGES.size()), name);
                assertThat(workersByName.put(name, successor).waitFor())
                        .as(this::readLog)
                        .isZero();
                waitUntilServed();
            }
            checkWarmHandoffs(readLog().substring(deployOffset));
            waitUntil(
                    "a load from each worker",
                    () -> getStatus().workers().stream()
                            .allMatch(worker -> worker.load().orElse(0) > 0));

            for (int index = 0; index < LANGUAGES.size(); index++) {
                if (workersByName.size() == 1) {
                    workersByName.put("spare", programs.startWorker("go", "spare"));
                    waitUntilServed();
                }
                killWorker("w" + index, agent);
                waitUntilServed();
            }

            assertThat(findOverlaps(readLog())).as(this::readLog).isEmpty();
            assertThat(findStaleWrites()).isEmpty();
        }
    }

    @Test
    void anAcquisitionBeforeTheReleaseIsAnOverlap() {
        String first = "acquired shard 1 with token 5\n";
        String second = "acquired shard 1 with token 9\n";
        String release = "released shard 1: resigned\n";
        assertThat(findOverlaps(first + release + second)).isEmpty();
        assertThat(findOverlaps(first + second + release)).containsExactly(second);
    }

    private void killWorker(String name, AgentProcess agent) throws IOException {
        Process process = workersByName.remove(name);
        agent.waitForRegistration(process.pid());
        long sessionId = 0;
        for (ShardSetStatus.Shard shard : getStatus().shards()) {
            ShardSetStatus.Worker owner = shard.owner().orElseThrow();
            if (owner.name().equals(name)) {
                sessionId = owner.sessionId();
                // The successor can start before this thread runs again, so the record precedes the signal.
                Files.writeString(logFile, "released shard " + shard.index() + ": killed\n", StandardOpenOption.APPEND);
            }
        }
        process.destroyForcibly();
        agent.waitForLog("session " + sessionId + " of namespace default was ended");
    }

    /** Waits until each worker has shards, none moves, and each has a fenced write and a route with its current token. */
    private void waitUntilServed() {
        waitUntil(
                "the router's port and a fenced write",
                () -> !fencedWrites.isEmpty() && ROUTER_PORT.matcher(readLog()).find());
        waitUntil("all shards to be served by " + workersByName.keySet(), () -> {
            ShardSetStatus status = getStatus();
            return status.workers().size() == workersByName.size()
                    && status.workers().stream()
                            .allMatch(worker -> workersByName.containsKey(worker.name())
                                    && worker.ownedShardCount() > 0
                                    && worker.ownedShardCount() == worker.assignedShardCount()
                                    && worker.preparingShardCount() == 0)
                    && status.shards().stream().allMatch(this::isServed);
        });
    }

    private boolean isServed(ShardSetStatus.Shard shard) {
        if (shard.state() != ShardSetStatus.ShardState.OWNED) {
            return false;
        }
        String name = shard.owner().orElseThrow().name();
        return fencedWrites.stream()
                        .anyMatch(entry -> entry.keyString().equals("progress/routes/" + shard.index())
                                && entry.valueString().equals(name + " " + shard.token()))
                && fetchRoute(shard.index())
                        .equals("shard %d: worker %s with token %d\n".formatted(shard.index(), name, shard.token()));
    }

    private String fetchRoute(int shard) {
        String key = IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> "load-" + index)
                .filter(candidate -> Shards.getShardIndex(candidate, SHARD_COUNT) == shard)
                .findFirst()
                .orElseThrow();
        String port = ROUTER_PORT
                .matcher(readLog())
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        try {
            HttpURLConnection connection = (HttpURLConnection)
                    URI.create("http://127.0.0.1:" + port + "/" + key).toURL().openConnection(Proxy.NO_PROXY);
            return connection.getResponseCode() == HttpURLConnection.HTTP_OK
                    ? new String(connection.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                    : "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Each shard has moved, and only by a release that followed a preparation. */
    private static void checkWarmHandoffs(String log) {
        Set<String> preparedShards = new HashSet<>();
        Set<String> movedShards = new HashSet<>();
        for (Matcher event = EVENT.matcher(log); event.find(); ) {
            String shard = event.group(2);
            switch (event.group(1)) {
                case "prepared" -> preparedShards.add(shard);
                case "acquired" -> movedShards.add(shard);
                default -> {
                    assertThat(event.group(4)).as("%s", log).isEqualToIgnoringCase("release_requested");
                    assertThat(preparedShards.remove(shard)).as("%s", log).isTrue();
                }
            }
        }
        assertThat(movedShards).hasSize(SHARD_COUNT);
    }

    /** Returns the acquisitions that preceded the release of the shard's previous grant. */
    private static List<String> findOverlaps(String log) {
        Set<String> heldShards = new HashSet<>();
        List<String> overlaps = new ArrayList<>();
        for (Matcher event = EVENT.matcher(log); event.find(); ) {
            if (event.group(1).equals("released")) {
                heldShards.remove(event.group(2));
            } else if (event.group(1).equals("acquired") && !heldShards.add(event.group(2))) {
                overlaps.add(event.group());
            }
        }
        return overlaps;
    }

    /** Returns the writes that executed after a later grant of their shard. A token is the revision of its grant. */
    private List<Entry> findStaleWrites() {
        return fencedWrites.stream()
                .filter(write -> fencedWrites.stream()
                        .anyMatch(other -> other.key().equals(write.key())
                                && parseToken(other) > parseToken(write)
                                && parseToken(other) < write.modRevision()))
                .toList();
    }

    private static long parseToken(Entry write) {
        return Long.parseLong(write.valueString().split(" ", -1)[1]);
    }

    private ShardSetStatus getStatus() {
        return namespace.getShardSetStatus("routes");
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        Polling.waitUntil(() -> description + " in:\n" + readLog(), Checks.TIMEOUT, condition);
    }

    private String readLog() {
        try {
            return Files.readString(logFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
