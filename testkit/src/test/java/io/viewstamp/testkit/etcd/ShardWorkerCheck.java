package io.viewstamp.testkit.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.Namespace;
import io.viewstamp.testkit.cluster.Polling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs copies of an example worker, and checks their handoffs after a crash and after a graceful stop. */
final class ShardWorkerCheck {
    private static final int SHARD_COUNT = 6;
    private static final Pattern EVENT = Pattern.compile("(?:acquired|released) shard=(\\d+)(?: token=(\\d+))?");

    private final Namespace namespace;
    private final String setName;
    private final List<String> command;

    /** {@code command} ends with the endpoints. */
    ShardWorkerCheck(Namespace namespace, String setName, String... command) {
        this.namespace = namespace;
        this.setName = setName;
        this.command = List.of(command);
    }

    void checkHandoffs() {
        try (RunningProgram first = startWorker("a");
                RunningProgram second = startWorker("b")) {
            Map<Integer, Long> sharedTokens = new HashMap<>();
            Polling.waitUntil(
                    () -> "an even split of:\n" + first.getOutput() + "\nand:\n" + second.getOutput(),
                    RunningProgram.TIMEOUT,
                    () -> {
                        sharedTokens.clear();
                        sharedTokens.putAll(getTokens(first));
                        return sharedTokens.size() == SHARD_COUNT / 2
                                && hasProgress("a", sharedTokens)
                                && getTokens(second).size() == SHARD_COUNT / 2
                                && hasProgress("b", getTokens(second));
                    });

            first.kill();
            Polling.waitUntil(
                    () -> "all shards in:\n" + second.getOutput(),
                    RunningProgram.TIMEOUT,
                    () -> getTokens(second).size() == SHARD_COUNT && hasProgress("b", getTokens(second)));
            Map<Integer, Long> finalTokens = getTokens(second);
            sharedTokens.forEach(
                    (shard, token) -> assertThat(finalTokens.get(shard)).isGreaterThan(token));

            second.terminate();
            second.waitForExit();
            assertThat(getTokens(second)).as(second::getOutput).isEmpty();
        }
    }

    private RunningProgram startWorker(String name) {
        return new RunningProgram(
                Stream.concat(command.stream(), Stream.of(name, setName, Integer.toString(SHARD_COUNT), "2"))
                        .toList());
    }

    private boolean hasProgress(String workerName, Map<Integer, Long> tokens) {
        return tokens.entrySet().stream()
                .allMatch(grant -> namespace
                        .get(setName + "/progress/" + grant.getKey())
                        .filter(entry -> entry.value().toStringUtf8().equals(workerName + " " + grant.getValue()))
                        .isPresent());
    }

    private static Map<Integer, Long> getTokens(RunningProgram worker) {
        Map<Integer, Long> tokens = new HashMap<>();
        EVENT.matcher(worker.getOutput())
                .results()
                .forEach(event -> tokens.compute(
                        Integer.valueOf(event.group(1)),
                        (_, _) -> event.group(2) == null ? null : Long.valueOf(event.group(2))));
        return tokens;
    }
}
