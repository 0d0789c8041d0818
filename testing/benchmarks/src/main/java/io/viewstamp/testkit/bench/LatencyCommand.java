package io.viewstamp.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.testkit.load.LatencyDistribution;
import io.viewstamp.testkit.load.LatencyLog;
import io.viewstamp.testkit.load.LatencyTimeline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code viewstamp-test bench latency}. */
@Command(name = "latency", description = "Merges latency logs, and reports a time window of some namespaces.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class LatencyCommand implements Callable<Integer> {
    private static final Duration MAX_DURATION = Duration.ofHours(1);

    @Spec
    private CommandSpec spec;

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "The --latency-log of each part.")
    private List<Path> files;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TIME",
            description = "The start of the window: 2030-01-01T12:00:00Z, or seconds since 1970.")
    private Instant startTime;

    @Option(names = "--duration", paramLabel = "D", description = "The length of the window. Default: 5s.")
    private Duration duration = LatencyTimeline.WINDOW;

    @Option(names = "--namespaces", paramLabel = "REGEX", description = "Selects namespaces by their whole name.")
    private Pattern namespacePattern = Pattern.compile(".*");

    @Option(
            names = "--status",
            paramLabel = "FILE",
            description = "The output of 'viewstamp status --json' from before the fault.")
    private @Nullable Path statusFile;

    @Option(
            names = "--primary-on",
            paramLabel = "NODES",
            split = ",",
            description = "Selects the namespaces whose primary in --status is one of these nodes.")
    private List<String> primaryNodes = List.of();

    @Option(
            names = "--backup-on",
            paramLabel = "NODES",
            split = ",",
            description = "Selects those with a backup, but not the primary, on these nodes.")
    private List<String> backupNodes = List.of();

    @Option(names = "--json", description = "Prints the result as one JSON object.")
    private boolean json;

    private final LatencyDistribution reads = new LatencyDistribution();
    private final LatencyDistribution writes = new LatencyDistribution();
    private final LatencyDistribution all = new LatencyDistribution();
    private final List<LatencyDistribution> steps = new ArrayList<>();
    private final Set<String> namespaces = new HashSet<>();

    @Override
    public Integer call() {
        if (duration.compareTo(MAX_DURATION) > 0) {
            throw new ParameterException(spec.commandLine(), "--duration=" + duration.toSeconds() + "s exceeds 1h");
        }
        Predicate<String> selection = readNodeSelection().and(namespacePattern.asMatchPredicate());
        for (Path file : files) {
            try {
                LatencyLog.readFile(file, entry -> addEntry(entry, selection));
            } catch (IOException e) {
                throw new ParameterException(spec.commandLine(), "cannot read " + file + ": " + e, e);
            }
        }
        if (namespaces.isEmpty()) {
            throw new ParameterException(
                    spec.commandLine(), "the logs have no operation of the selected namespaces at --from=" + startTime);
        }
        LatencyTimeline timeline = new LatencyTimeline(steps);
        new Report()
                .addField("namespace_count", namespaces.size())
                .addField("failed_count", all.getFailedCount())
                .addLatencies("read", reads)
                .addLatencies("write", writes)
                .addDecimal("p99_ms", all.getPercentileMillis(99))
                .addDecimal("worst_5s_p99_ms", timeline.getWorstWindowP99Millis())
                .addTimeline("timeline_p99_ms", timeline)
                .addSummary(
                        "namespaces=%s ops=%s failed=%s p99=%s read=%s write=%s worst_5s=%s",
                        namespaces.size(),
                        all.getCount(),
                        all.getFailedCount(),
                        all.getPercentileMillis(99),
                        reads.getPercentileMillis(99),
                        writes.getPercentileMillis(99),
                        timeline.getWorstWindowP99Millis())
                .print(spec.commandLine().getOut(), json);
        return 0;
    }

    /** An interval counts where it ends, so the one in which a fault began is included. */
    private void addEntry(LatencyLog.Entry entry, Predicate<String> selection) {
        Duration offset = Duration.between(startTime, entry.getEndTime()).minusNanos(1);
        if (offset.isNegative() || offset.compareTo(duration) >= 0 || !selection.test(entry.namespace())) {
            return;
        }
        int stepIndex = (int) offset.dividedBy(LatencyTimeline.STEP);
        while (steps.size() <= stepIndex) {
            steps.add(new LatencyDistribution());
        }
        namespaces.add(entry.namespace());
        List.of(all, entry.write() ? writes : reads, steps.get(stepIndex)).forEach(entry::addTo);
    }

    private Predicate<String> readNodeSelection() {
        if ((statusFile == null) != (primaryNodes.isEmpty() && backupNodes.isEmpty())) {
            throw new ParameterException(spec.commandLine(), "--status goes with --primary-on or --backup-on");
        }
        if (statusFile == null) {
            return _ -> true;
        }
        Set<String> selected = new HashSet<>();
        try {
            for (JsonNode group :
                    new ObjectMapper().readTree(statusFile.toFile()).path("namespaces")) {
                String primary = group.path("primary").asText();
                List<String> members = group.path("members").findValuesAsText("node");
                if (primaryNodes.contains(primary)
                        || (!backupNodes.contains(primary) && !Collections.disjoint(members, backupNodes))) {
                    selected.add(group.path("name").asText());
                }
            }
        } catch (IOException e) {
            throw new ParameterException(
                    spec.commandLine(), "cannot read --status=" + statusFile + ": " + e.getMessage(), e);
        }
        return selected::contains;
    }
}
