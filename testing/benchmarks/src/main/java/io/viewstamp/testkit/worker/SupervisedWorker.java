package io.viewstamp.testkit.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.testkit.driver.ViewstampDriverClient;
import io.viewstamp.testkit.load.Futures;
import io.viewstamp.testkit.load.JsonArguments;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.workload.NamespacePlan;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The command of {@code viewstamp shards join}. It uses the Java client for its checkpoints only. */
public final class SupervisedWorker {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final ShardApplication application;
    private final PauseDetector pauses;

    private SupervisedWorker(WorkerSettings settings) {
        ViewstampClient client =
                ViewstampClient.builder().endpoints(settings.endpoints()).build();
        application = new ShardApplication(settings, new ViewstampDriverClient(client));
        pauses = new PauseDetector(Duration.ofMillis(settings.workload().ttlMillis()));
    }

    /** Returns the arguments of {@code viewstamp} that precede this command. */
    public static List<String> listJoinArguments(WorkerSettings settings) {
        List<String> arguments = new ArrayList<>(List.of(
                "shards",
                "join",
                NamespacePlan.SHARD_SET,
                "--endpoints=" + String.join(",", settings.endpoints()),
                "--namespace=" + OwnershipWorkload.NAMESPACE,
                "--shards=" + settings.workload().shardCount(),
                "--worker=" + settings.name(),
                "--ttl=" + settings.workload().ttlMillis() + "ms"));
        if (settings.prepares()) {
            arguments.addAll(
                    List.of("--prepare", "--zone=" + settings.zone(), "--worker-version=" + settings.version()));
        }
        arguments.add("--");
        return arguments;
    }

    /** The argument is a {@link WorkerSettings}. */
    public static void main(String[] arguments) throws IOException {
        Thread.currentThread().setUncaughtExceptionHandler((_, error) -> Futures.exitOnFailure(error));
        SupervisedWorker worker = new SupervisedWorker(JsonArguments.parseArgument(arguments[0], WorkerSettings.class));
        ReportingProcess.reportReady();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            worker.handleEvent(MAPPER.readTree(line));
        }
        System.exit(0);
    }

    private void handleEvent(JsonNode event) {
        int shard = event.path("shard").asInt();
        switch (event.path("event").asText()) {
            case "acquired" -> {
                application.acquire(shard, event.path("token").asLong(), pauses.createDeadline());
                application.getReportedLoad(shard).ifPresent(load -> sendLoad(shard, load));
            }
            case "prepare" ->
                application
                        .prepare(shard)
                        .thenRun(() -> {
                            // The answer to a discarded preparation would complete a later one too early.
                            if (application.isPrepared(shard)) {
                                sendEvent("prepared", shard);
                            }
                        })
                        .exceptionally(Futures::exitOnFailure);
            case "discard" -> application.discard(shard);
            case "release" ->
                application
                        .release(shard, event.path("reason").asText().equals("handoff"))
                        .thenRun(() -> {
                            application.discard(shard);
                            sendEvent("released", shard);
                        })
                        .exceptionally(Futures::exitOnFailure);
            default -> {}
        }
    }

    private static void sendEvent(String name, int shard) {
        System.out.println("{\"event\": \"" + name + "\", \"shard\": " + shard + "}");
    }

    private static void sendLoad(int shard, double load) {
        System.out.println("{\"event\": \"load\", \"shard\": " + shard + ", \"load\": " + load + "}");
    }
}
