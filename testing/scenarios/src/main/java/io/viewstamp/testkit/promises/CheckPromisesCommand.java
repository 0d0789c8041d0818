package io.viewstamp.testkit.promises;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.promises.Event.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code viewstamp-test check-promises}. */
@Command(
        name = "check-promises",
        description = "Records clients under load while nodes fail, and checks the record against every promise.")
public final class CheckPromisesCommand implements Callable<Integer> {
    private static final int MIN_NODE_COUNT = 5;

    @Option(names = "--seed", paramLabel = "S", description = "Seeds the faults and the load. Default: 1.")
    long seed = 1;

    @Option(
            names = "--duration",
            paramLabel = "D",
            description = "The time of random faults after the fixed scenarios. Default: 2m.")
    Duration duration = Duration.ofMinutes(2);

    @Option(names = "--nodes", paramLabel = "N", description = "At least 5. Default: 7.")
    int nodeCount = 7;

    @Option(names = "--output-directory", paramLabel = "DIR", description = "Keeps the node logs and record.jsonl.")
    @Nullable
    Path outputDirectory;

    @Option(names = "--server-argument", paramLabel = "ARGUMENT", description = "Is passed to every node; repeatable.")
    List<String> serverArguments = new ArrayList<>();

    @Option(names = "--json", description = "Prints one result object.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        if (nodeCount < MIN_NODE_COUNT) {
            throw new CommandLine.ParameterException(
                    new CommandLine(this), "--nodes=" + nodeCount + " must be at least " + MIN_NODE_COUNT);
        }
        ClusterOptions options =
                new ClusterOptions(nodeCount).addServerArguments(serverArguments.toArray(String[]::new));
        if (outputDirectory != null) {
            options.setLogDirectory(outputDirectory);
        }
        RunRecord record = PromiseRun.recordRun(seed, options, duration, true);
        if (outputDirectory != null) {
            record.writeFile(outputDirectory.resolve("record.jsonl"));
        }
        Map<Promise, Verdict> verdicts = Promise.checkAll(record);
        System.out.println(json ? formatJson(record, verdicts) : formatText(verdicts));
        return verdicts.values().stream().allMatch(Verdict::isPassed) ? 0 : 1;
    }

    static String formatText(Map<Promise, Verdict> verdicts) {
        List<String> lines = new ArrayList<>();
        verdicts.forEach((promise, verdict) -> {
            lines.add(String.format(
                    Locale.ROOT,
                    "%-4s  %-30s %9d cases %6d violations",
                    verdict.isPassed() ? "ok" : "FAIL",
                    promise.getId(),
                    verdict.getCaseCount(),
                    verdict.getViolationCount()));
            verdict.getExamples().forEach(example -> lines.add("    " + example));
        });
        return String.join("\n", lines);
    }

    private String formatJson(RunRecord record, Map<Promise, Verdict> verdicts) throws IOException {
        Map<String, Object> result = new LinkedHashMap<>();
        result.put("seed", seed);
        result.put("passed", verdicts.values().stream().allMatch(Verdict::isPassed));
        result.put(
                "violation_count",
                verdicts.values().stream().mapToLong(Verdict::getViolationCount).sum());
        result.putAll(CallStatistics.summarizeCalls(record));
        result.put("fault_count", record.getEvents(Fault.class).size());
        Map<String, Object> promises = new LinkedHashMap<>();
        verdicts.forEach((promise, verdict) -> promises.put(
                promise.getId(),
                new TreeMap<>(Map.of(
                        "case_count", verdict.getCaseCount(),
                        "violation_count", verdict.getViolationCount(),
                        "examples", verdict.getExamples()))));
        result.put("promises", promises);
        return new ObjectMapper().writeValueAsString(result);
    }
}
