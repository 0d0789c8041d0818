package io.viewstamp.testkit.ownership;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.testkit.load.ReportingProcess;
import io.viewstamp.testkit.worker.WorkerSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One worker: the application's process and, under {@code shards join}, the processes that supervise it. */
final class WorkerProcess {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

    final WorkerSettings settings;
    final ReportingProcess root;

    /** Completes with the time at which the root process exited. */
    final CompletableFuture<Long> exitNanos;

    private final Map<ProcessHandle, Duration> cpuTimes = new HashMap<>();
    private List<ProcessHandle> processes;
    private long applicationPid;

    WorkerProcess(WorkerSettings settings, ReportingProcess root) {
        this.settings = settings;
        this.root = root;
        exitNanos = root.getProcess().onExit().thenApply(_ -> System.nanoTime());
        processes = List.of(root.getProcess().toHandle());
    }

    /** Also lists the descendants, which takes too long to do when a fault is due. */
    void waitUntilReady() {
        applicationPid = root.waitUntilReady(START_TIMEOUT);
        if (applicationPid != root.getProcess().pid()) {
            processes = Stream.concat(processes.stream(), root.getProcess().descendants())
                    .toList();
        }
    }

    void signalAllProcesses(Signal signal) {
        processes.stream().filter(ProcessHandle::isAlive).forEach(process -> signal.sendToProcess(process.pid()));
    }

    void killSupervisorAndApplication() {
        root.getProcess().toHandle().destroyForcibly();
        killApplication();
    }

    void killApplication() {
        processes.stream().filter(process -> process.pid() == applicationPid).forEach(ProcessHandle::destroyForcibly);
    }

    /** Sends SIGTERM to the root process only, as a container runtime does. */
    void requestExit() {
        root.getProcess().toHandle().destroy();
    }

    /** Counts a process that has exited with its time at the previous call. */
    Duration sampleCpuTime() {
        processes.forEach(
                process -> process.info().totalCpuDuration().ifPresent(cpuTime -> cpuTimes.put(process, cpuTime)));
        return cpuTimes.values().stream().reduce(Duration.ZERO, Duration::plus);
    }
}
