package io.viewstamp.testkit.router;

import io.viewstamp.testkit.load.HistoryDirectory;
import io.viewstamp.testkit.load.JsonArguments;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.process.ChildProcesses;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The router processes of a run. Their tables are large, so they share no heap with the workers. */
public final class RouterPool implements AutoCloseable {
    static final int LOOPS_PER_PROCESS = 4;

    private static final Logger LOG = LoggerFactory.getLogger(RouterPool.class);
    private static final int MIN_ROUTERS_PER_PROCESS = 25;
    private static final int MAX_PROCESS_COUNT = 4;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration DRAIN_TIME = Duration.ofSeconds(2);

    private final List<ReportingProcess> processes = new ArrayList<>();
    private @Nullable RouterSettings startedSettings;

    /**
     * Starts the processes, and waits until every router has a table.
     *
     * @param cores the cores to pin them to; empty for no pinning
     * @param overridingJars precede the class path of this JVM
     */
    public void startRouters(
            RouterSettings settings,
            Class<?> mainClass,
            List<Integer> cores,
            List<Path> overridingJars,
            Path logDirectory) {
        startedSettings = settings;
        int processCount = Math.min(MAX_PROCESS_COUNT, Math.ceilDiv(settings.routerCount(), MIN_ROUTERS_PER_PROCESS));
        // A client copies its table for each change, which needs a collector without load barriers.
        List<String> jvmOptions = List.of(
                "-XX:+UseParallelGC",
                "-XX:ParallelGCThreads=" + LOOPS_PER_PROCESS,
                "-Xmn512m",
                // As in a generator: all routers of the process would wait for one recompilation.
                "-XX:PerMethodTrapLimit=0",
                "-XX:PerBytecodeTrapLimit=0",
                "-XX:-ProfileExceptionHandlers",
                "-XX:-UseTypeSpeculation",
                "-XX:MaxRAMPercentage=" + 40 / MAX_PROCESS_COUNT);
        for (int index = 0; index < processCount; index++) {
            List<String> command = new ArrayList<>(ChildProcesses.buildPinningPrefix(cores));
            command.addAll(ChildProcesses.buildCommand(
                    "tool",
                    jvmOptions,
                    ChildProcesses.buildClassPath(overridingJars),
                    mainClass,
                    List.of(JsonArguments.formatArgument(settings.forProcess(index, processCount)))));
            processes.add(new ReportingProcess(command, logDirectory.resolve("routers-" + index + ".log")));
        }
        LOG.info("connecting {} routers", settings.routerCount());
        processes.forEach(process -> process.waitUntilReady(START_TIMEOUT));
    }

    /**
     * Gives the routers time for the last changes, ends them, and reads the delays of the grants from {@code
     * startNanos} on. The result is empty if none were started.
     */
    public Optional<RouterDelays> stopAndReadDelays(HistoryDirectory history, long startNanos)
            throws InterruptedException {
        RouterSettings settings = startedSettings;
        if (settings == null) {
            return Optional.empty();
        }
        Thread.sleep(DRAIN_TIME);
        stopRouters();
        return Optional.of(RouterDelays.readHistory(
                history.openHistory(), settings.namespace(), settings.routerCount(), startNanos));
    }

    public Duration getCpuTime() {
        return processes.stream().map(ReportingProcess::getCpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    public void stopRouters() {
        processes.forEach(ReportingProcess::kill);
    }

    @Override
    public void close() {
        stopRouters();
    }
}
