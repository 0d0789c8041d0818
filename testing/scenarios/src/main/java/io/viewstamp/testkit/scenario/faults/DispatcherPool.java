package io.viewstamp.testkit.scenario.faults;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.FencingToken;
import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.checker.HistoryChecker;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.history.MemoryHistory;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link Dispatcher} processes, each a party of the fault proxy, and the store that serves them. */
final class DispatcherPool implements AutoCloseable {
    private record Grant(String worker, String namespace, int shard, long token) {}

    private final ScenarioRun run;
    private final AssignmentStore store;
    private final Map<String, Process> processes = new TreeMap<>();
    private final Map<Grant, Dispatcher.Request> lastRequests = new ConcurrentHashMap<>();
    private volatile boolean closed;

    DispatcherPool(ScenarioRun run, int workerCount) {
        this.run = run;
        store = new AssignmentStore(run.checks::addFailure);
        for (int i = 1; i <= workerCount; i++) {
            startWorker("dispatcher-" + i);
        }
    }

    List<String> listWorkers() {
        return List.copyOf(processes.keySet());
    }

    void pauseWorker(Fault fault) throws InterruptedException {
        String worker = fault.chooseElement(listWorkers());
        long pid = Objects.requireNonNull(processes.get(worker)).pid();
        fault.logInjection(worker);
        Signal.STOP.sendToProcess(pid);
        Thread.sleep(fault.duration());
        Signal.CONT.sendToProcess(pid);
    }

    /** Returns the number of assigned loads of each shard. */
    Map<String, Integer> countAssignedLoads() {
        Map<String, Integer> counts = new TreeMap<>();
        for (String namespace : Dispatcher.NAMESPACES) {
            for (int shard = 0; shard < Dispatcher.SHARD_COUNT; shard++) {
                String name = formatShardName(namespace, shard);
                counts.put(name, store.countAssignedLoads(name));
            }
        }
        return counts;
    }

    /** Kills the workers, checks their ownership intervals and reports the store's figures. */
    @Override
    public void close() {
        closed = true;
        processes.values().forEach(process -> process.destroyForcibly().onExit().join());
        MemoryHistory history = new MemoryHistory();
        lastRequests.forEach((grant, request) -> history.recordLeadership(
                grant.worker(),
                grant.namespace(),
                FencingToken.forShard(Dispatcher.SHARD_SET, grant.shard(), grant.token())
                        .election(),
                grant.token(),
                request.firstCheckNanos(),
                request.lastCheckNanos()));
        CheckResult verdict = HistoryChecker.checkHistory(history);
        run.checks.check(verdict.isValid(), "the workers' shard ownership: " + verdict);
        run.report
                .addField("assigned_load_count", store.getAssignedCount())
                .addField("store_token_count", store.getTokenCount())
                .addField("store_rejected_count", store.getRejectedCount());
    }

    private void startWorker(String worker) {
        List<String> arguments = new ArrayList<>(List.of(worker));
        for (LocalNode node : run.cluster.getNodes()) {
            arguments.add(node.getAddress() + "=" + run.cluster.getProxy().getAddress(worker, node.getName()));
        }
        Process process = ChildProcesses.start(new ProcessBuilder(ChildProcesses.buildJavaCommand(
                        "client",
                        List.of("-Dorg.slf4j.simpleLogger.defaultLogLevel=error"),
                        Dispatcher.class,
                        arguments))
                .redirectError(ProcessBuilder.Redirect.INHERIT));
        processes.put(worker, process);
        Thread.ofPlatform().name(worker + "-store").daemon().start(() -> serveWorker(worker, process));
    }

    private void serveWorker(String worker, Process process) {
        PrintWriter replies = new PrintWriter(process.outputWriter(StandardCharsets.UTF_8), true);
        String reason = "its output ended";
        try {
            for (String line = process.inputReader(StandardCharsets.UTF_8).readLine();
                    line != null;
                    line = process.inputReader(StandardCharsets.UTF_8).readLine()) {
                replies.println(executeRequest(worker, Dispatcher.Request.parseLine(line)));
            }
        } catch (IOException | RuntimeException e) {
            reason = e.toString();
        }
        run.checks.check(closed, "worker " + worker + " stopped: " + reason);
    }

    private int executeRequest(String worker, Dispatcher.Request request) {
        lastRequests.put(new Grant(worker, request.namespace(), request.shard(), request.token()), request);
        String shard = formatShardName(request.namespace(), request.shard());
        return request.load() == Dispatcher.Request.UNKNOWN_LOAD
                ? store.readNextLoad(shard, request.token())
                : store.assignLoad(shard, request.token(), request.load());
    }

    private static String formatShardName(String namespace, int shard) {
        return namespace + "/" + shard;
    }
}
