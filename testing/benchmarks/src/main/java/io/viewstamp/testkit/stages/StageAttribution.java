package io.viewstamp.testkit.stages;

import io.viewstamp.testkit.cluster.ServerProcess;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.load.LoadRun;
import java.nio.file.Path;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides the time of the slowest 1% of operations among the {@link Stage}s that coincided with it. */
public final class StageAttribution {
    /** With these options, a node's log has what this class needs. */
    public static final List<String> NODE_JVM_OPTIONS = List.of(
            "-Xlog:async",
            "-Xlog:safepoint:stderr:timenanos",
            "-Dorg.slf4j.simpleLogger.log.io.viewstamp.server.TimingLog=debug");

    private static final int SAMPLES_PER_OPERATION = 32;
    private static final long MIN_LATENESS_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The operations to examine. {@code primaryFailed} tells whether their primaries failed at {@code startNanos}. */
    public record Selection(
            long startNanos, long endNanos, Map<String, Driver.Placement> placements, boolean primaryFailed) {}

    private final LoadRun run;
    private final Map<ServerProcess, ProcessTimings> nodes;
    private final List<ProcessTimings> generators;

    public StageAttribution(LoadRun run, List<ServerProcess> servers, Path logDirectory) {
        this.run = run;
        nodes = servers.parallelStream()
                .collect(Collectors.toMap(
                        server -> server,
                        server -> ProcessTimings.readLog(logDirectory.resolve(server.getName() + ".log"))));
        generators = IntStream.range(0, run.getGenerators().size())
                .mapToObj(index -> ProcessTimings.readLog(logDirectory.resolve("generator-" + index + ".log")))
                .toList();
    }

    public static List<String> listGeneratorJvmOptions(Path logDirectory) {
        return List.of(
                "-Xlog:async",
                "-Xlog:safepoint:file=\"" + logDirectory.resolve("{generator}.log") + "\":timenanos:filecount=0");
    }

    /** Returns the mean time that one of the slowest operations spent in each stage. */
    public Map<Stage, Double> computeMeanMillis(Selection selection) {
        Map<Integer, Intervals> latenessByLoop = new ConcurrentHashMap<>();
        return attributeOperations(selection, collectSlowest(selection, latenessByLoop), latenessByLoop);
    }

    /** Returns the mean time that one of {@code operations}, which need not be in the history, spent in each stage. */
    public Map<Stage, Double> computeMeanMillis(Selection selection, Collection<Operation> operations) {
        Map<Integer, Intervals> latenessByLoop = new ConcurrentHashMap<>();
        collectSlowest(selection, latenessByLoop);
        return attributeOperations(selection, operations, latenessByLoop);
    }

    private Map<Stage, Double> attributeOperations(
            Selection selection, Collection<Operation> slowest, Map<Integer, Intervals> latenessByLoop) {
        Map<String, GroupTimings> groups = new HashMap<>();
        selection
                .placements()
                .forEach((namespace, placement) -> groups.put(
                        namespace,
                        new GroupTimings(
                                placement.groupId(),
                                Stream.concat(Stream.of(placement.primary()), placement.backups().stream())
                                        .map(nodes::get)
                                        .toList(),
                                selection.startNanos(),
                                selection.primaryFailed())));
        Map<Stage, Double> meanMillis = new EnumMap<>(Stage.class);
        for (Operation operation : slowest) {
            GroupTimings group = Objects.requireNonNull(groups.get(operation.namespace()));
            Intervals lateness = latenessByLoop.getOrDefault(run.getLoopIndex(operation), new Intervals());
            long sampleNanos = (operation.completeNanos() - operation.scheduledNanos()) / SAMPLES_PER_OPERATION;
            for (int index = 0; index < SAMPLES_PER_OPERATION; index++) {
                long timeNanos = operation.scheduledNanos() + index * sampleNanos + sampleNanos / 2;
                meanMillis.merge(
                        findStage(operation, timeNanos, group, lateness),
                        sampleNanos / 1e6 / slowest.size(),
                        Double::sum);
            }
        }
        return meanMillis;
    }

    /** Summarizes the safepoints of all nodes, in milliseconds. */
    public DoubleSummaryStatistics summarizeNodePauses(Selection selection) {
        return summarizePauses(nodes.values(), selection);
    }

    public DoubleSummaryStatistics summarizeGeneratorPauses(Selection selection) {
        return summarizePauses(generators, selection);
    }

    private static DoubleSummaryStatistics summarizePauses(Collection<ProcessTimings> processes, Selection selection) {
        return processes.stream()
                .flatMap(process -> process.listPauseNanos(selection.startNanos(), selection.endNanos()).stream())
                .collect(Collectors.summarizingDouble(nanos -> nanos / 1e6));
    }

    /** Also notes when each loop sent late: it then read responses late too. */
    private Collection<Operation> collectSlowest(Selection selection, Map<Integer, Intervals> latenessByLoop) {
        double p99Nanos = 1e6
                * run.measureWindow(selection.startNanos(), selection.endNanos(), selection.placements()::containsKey)
                        .getReadsAndWrites()
                        .getPercentileMillis(99);
        Queue<Operation> slowest = new ConcurrentLinkedQueue<>();
        CompactHistory history = run.openHistory();
        Consumer<Operation> collector = operation -> {
            if (!operation.kind().isKeyAccess()) {
                return;
            }
            if (operation.invokeNanos() - operation.scheduledNanos() >= MIN_LATENESS_NANOS) {
                latenessByLoop
                        .computeIfAbsent(run.getLoopIndex(operation), _ -> new Intervals())
                        .add(operation.scheduledNanos(), operation.invokeNanos());
            }
            if (!operation.isOk() || operation.completeNanos() - operation.scheduledNanos() >= p99Nanos) {
                slowest.add(operation);
            }
        };
        selection.placements().keySet().parallelStream()
                .forEach(namespace -> history.forEachScheduledBetween(
                        namespace, selection.startNanos(), selection.endNanos(), collector));
        return List.copyOf(slowest);
    }

    private Stage findStage(Operation operation, long timeNanos, GroupTimings group, Intervals lateness) {
        if (generators.get(run.getProcessIndex(operation)).pauses.contains(timeNanos)) {
            return Stage.GENERATOR_PAUSE;
        }
        if (timeNanos < operation.invokeNanos()) {
            return Stage.GENERATOR_LATE;
        }
        Stage stage = group.findStage(timeNanos, operation.kind().isWrite());
        return stage.compareTo(Stage.GENERATOR_LATE) > 0 && lateness.contains(timeNanos) ? Stage.GENERATOR_LATE : stage;
    }
}
