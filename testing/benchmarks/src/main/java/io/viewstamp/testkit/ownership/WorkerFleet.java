package io.viewstamp.testkit.ownership;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.testkit.worker.ShardApplication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The worker processes of a run. No name is used twice. */
public final class WorkerFleet implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerFleet.class);
    private static final int ZONE_COUNT = 3;
    private static final int MAX_CONCURRENT_STARTS = 20;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    /** The default of Kubernetes, from SIGTERM to SIGKILL. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(30);

    /** Lets a worker that was silent learn of its loss and send its stale writes. */
    private static final Duration RESUMED_TIME = Duration.ofSeconds(2);

    /** How a worker fails. */
    public enum Failure {
        /** SIGKILL for the application and its supervisor. */
        KILL,
        /** Also for the supervisor's reaper and watchdog. That leaves no proof of exit, so the TTL applies. */
        KILL_ALL,
        /** SIGKILL for the application, but not for its supervisor. */
        CRASH,
        /** SIGSTOP for all its processes. */
        SILENCE
    }

    private final WorkerLauncher launcher;
    private final List<WorkerProcess> started = new ArrayList<>();
    private final List<WorkerProcess> live = new ArrayList<>();
    private final List<WorkerProcess> silent = new ArrayList<>();
    private final Map<String, Long> failureNanosByName = new HashMap<>();
    private final Map<String, Long> exitNanosByName = new HashMap<>();
    private int version = 1;

    public WorkerFleet(WorkerLauncher launcher) {
        this.launcher = launcher;
    }

    /** Adds workers to the smallest zones, and waits until they are ready. */
    public void startWorkers(int count) {
        for (int first = 0; first < count; first += MAX_CONCURRENT_STARTS) {
            List<WorkerProcess> batch = new ArrayList<>();
            for (int i = first; i < Math.min(count, first + MAX_CONCURRENT_STARTS); i++) {
                batch.add(launchWorker(findSmallestZone()));
            }
            batch.forEach(WorkerProcess::waitUntilReady);
        }
    }

    /** Makes the workers that start from now on a new version. */
    public void incrementVersion() {
        version++;
    }

    /**
     * One step of a rolling deploy: starts a successor for up to {@code count} workers of an earlier version, waits
     * until those are ready, runs {@code beforeStop}, and stops their predecessors.
     */
    public void replaceOutdatedWorkers(int count, Runnable beforeStop) throws InterruptedException {
        List<WorkerProcess> outdated = live.stream()
                .filter(worker -> worker.settings.version() < version)
                .limit(count)
                .toList();
        outdated.stream()
                .map(worker -> launchWorker(worker.settings.zone()))
                .toList()
                .forEach(WorkerProcess::waitUntilReady);
        beforeStop.run();
        stopWorkers(outdated);
    }

    /** Fails up to {@code count} workers of one zone at once. A standby in another zone would survive that. */
    public void failWorkers(int count, Failure failure) {
        String zone = live.getFirst().settings.zone();
        List<WorkerProcess> targets = live.stream()
                .filter(worker -> worker.settings.zone().equals(zone))
                .limit(count)
                .toList();
        targets.forEach(WorkerProcess::sampleCpuTime);
        Consumer<WorkerProcess> action = switch (failure) {
            case KILL -> WorkerProcess::killSupervisorAndApplication;
            case KILL_ALL -> worker -> worker.signalAllProcesses(Signal.KILL);
            case CRASH -> WorkerProcess::killApplication;
            case SILENCE ->
                worker -> {
                    worker.signalAllProcesses(Signal.STOP);
                    silent.add(worker);
                };
        };
        targets.forEach(worker -> failWorker(worker, action));
    }

    /** Resumes the silent workers, and kills them once they have had the time to send their stale writes. */
    public void resumeSilentWorkers() throws InterruptedException {
        if (!silent.isEmpty()) {
            silent.forEach(worker -> worker.signalAllProcesses(Signal.CONT));
            Thread.sleep(RESUMED_TIME);
            silent.forEach(worker -> worker.signalAllProcesses(Signal.KILL));
            silent.clear();
        }
    }

    /** Ends the silent workers, and starts or stops workers until {@code count} are live. */
    public void restoreWorkers(int count) throws InterruptedException {
        resumeSilentWorkers();
        stopWorkers(List.copyOf(live.subList(Math.min(count, live.size()), live.size())));
        startWorkers(count - live.size());
    }

    /**
     * Waits until the live workers serve every shard and have had no grant or warm-up for {@code quietTime}. Returns
     * false after {@code timeout}. A worker that exits meanwhile is replaced, as by an orchestrator.
     */
    public boolean waitUntilSettled(Duration quietTime, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        long quietSinceNanos = startNanos;
        long moveCount = sumLiveValues(ShardApplication.MOVE_COUNT);
        while (System.nanoTime() - quietSinceNanos < quietTime.toNanos()) {
            if (System.nanoTime() - startNanos > timeout.plus(quietTime).toNanos()) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
            startWorkers(removeExitedWorkers());
            long previousMoveCount = moveCount;
            moveCount = sumLiveValues(ShardApplication.MOVE_COUNT);
            if (moveCount != previousMoveCount
                    || sumLiveValues(ShardApplication.SERVED_COUNT)
                            != launcher.workload().shardCount()) {
                quietSinceNanos = System.nanoTime();
            }
        }
        return true;
    }

    public int getLiveCount() {
        return live.size();
    }

    /** Returns when each worker was killed or silenced, or exited on request. */
    public Map<String, Long> getFailureNanosByName() {
        return Map.copyOf(failureNanosByName);
    }

    /** Returns when each worker exited that was not asked to. */
    public Map<String, Long> getExitNanosByName() {
        return Map.copyOf(exitNanosByName);
    }

    public Duration getCpuTime() {
        return started.stream().map(WorkerProcess::sampleCpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    /** Kills all workers. */
    @Override
    public void close() {
        // A worker that outlived its peers would take their shards.
        started.forEach(worker -> worker.signalAllProcesses(Signal.STOP));
        started.forEach(worker -> worker.signalAllProcesses(Signal.KILL));
        started.forEach(worker -> worker.exitNanos.join());
    }

    private WorkerProcess launchWorker(String zone) {
        WorkerProcess worker = launcher.launchWorker("worker-" + version + "-" + started.size(), zone, version);
        started.add(worker);
        live.add(worker);
        return worker;
    }

    private String findSmallestZone() {
        return IntStream.rangeClosed(1, ZONE_COUNT)
                .mapToObj(index -> "z" + index)
                .min(Comparator.comparingLong(zone -> live.stream()
                        .filter(worker -> worker.settings.zone().equals(zone))
                        .count()))
                .orElseThrow();
    }

    private void stopWorkers(List<WorkerProcess> workers) throws InterruptedException {
        live.removeAll(workers);
        workers.forEach(WorkerProcess::requestExit);
        long deadlineNanos = System.nanoTime() + GRACE_PERIOD.toNanos();
        for (WorkerProcess worker : workers) {
            while (!worker.exitNanos.isDone() && System.nanoTime() < deadlineNanos) {
                workers.forEach(WorkerProcess::sampleCpuTime);
                Thread.sleep(POLL_INTERVAL);
            }
            if (!worker.exitNanos.isDone()) {
                LOG.warn("{} is killed, because it still runs {} after SIGTERM", worker.settings.name(), GRACE_PERIOD);
                failWorker(worker, target -> target.signalAllProcesses(Signal.KILL));
            } else {
                // It may have exited with grants, which then end now.
                failureNanosByName.put(worker.settings.name(), worker.exitNanos.join());
            }
        }
    }

    private void failWorker(WorkerProcess worker, Consumer<WorkerProcess> action) {
        live.remove(worker);
        failureNanosByName.put(worker.settings.name(), System.nanoTime());
        action.accept(worker);
    }

    private int removeExitedWorkers() {
        List<WorkerProcess> exited =
                live.stream().filter(worker -> worker.exitNanos.isDone()).toList();
        for (WorkerProcess worker : exited) {
            LOG.warn(
                    "{} exited with code {}",
                    worker.settings.name(),
                    worker.root.getProcess().exitValue());
            exitNanosByName.put(worker.settings.name(), worker.exitNanos.join());
        }
        live.removeAll(exited);
        return exited.size();
    }

    private long sumLiveValues(String name) {
        return live.stream().mapToLong(worker -> worker.root.getValue(name)).sum();
    }
}
