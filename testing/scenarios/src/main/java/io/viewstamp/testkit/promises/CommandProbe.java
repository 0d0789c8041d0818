package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Observation;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Write;
import io.viewstamp.testkit.promises.Event.WriteKind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Runs the {@code viewstamp} command and records its exit codes. */
final class CommandProbe {
    private static final String CLIENT_TIMEOUT = "--timeout=30s";

    private final RunRecord record;
    private final LocalCluster cluster;

    CommandProbe(RunRecord record, LocalCluster cluster) {
        this.record = record;
        this.cluster = cluster;
    }

    void probeHealthyCluster() {
        runCommand(List.of(0), "put", CLIENT_TIMEOUT, "key", "value");
        runConcurrently(
                () -> runCommand(List.of(1), "get", CLIENT_TIMEOUT, "absent"),
                () -> runCommand(List.of(1), "cas", CLIENT_TIMEOUT, "key", "value", "--expected-revision=0"),
                () -> runCommand(List.of(1), "put", CLIENT_TIMEOUT, "key", "value", "--fence=unused:1"),
                () -> runCommand(List.of(2), "put", "key"),
                () -> runCommand(
                        List.of(7),
                        "elect",
                        CLIENT_TIMEOUT,
                        "job",
                        "--",
                        "sh",
                        "-c",
                        "exit ${VIEWSTAMP_FENCING_TOKEN:+7}"));
    }

    /** Requires that the namespace cannot serve. The put is recorded, so exit code 3 is checked as not applied. */
    void probeUnavailableNamespace(String namespace) {
        String option = "--namespace=" + namespace;
        runConcurrently(
                () -> runCommand(List.of(3), "get", option, "--timeout=500ms", "key"),
                () -> probePut(namespace, option));
    }

    private static void runConcurrently(Runnable... probes) {
        CompletableFuture.allOf(Stream.of(probes)
                        .map(probe -> CompletableFuture.runAsync(probe, Thread::startVirtualThread))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private void probePut(String namespace, String option) {
        String id = record.createId();
        String key = RecordingNamespace.DATA + "command/" + id;
        long startNanos = record.getNanos();
        int exitCode = runCommand(List.of(3, 4), "put", option, "--timeout=500ms", key, id);
        Call call = new Call("command" + id, namespace, startNanos, record.getNanos());
        Outcome outcome = exitCode == 3 ? Outcome.NOT_APPLIED : Outcome.UNKNOWN;
        record.addEvent(new Write(call, 0, WriteKind.PUT, List.of(key), id, 0, null, outcome, 0));
    }

    private int runCommand(List<Integer> allowedExitCodes, String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                        ChildProcesses.buildViewstampCommand("client", List.of(), List.of(arguments)))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().keySet().removeIf(variable -> variable.startsWith("VIEWSTAMP_"));
        builder.environment().put("VIEWSTAMP_ENDPOINTS", String.join(",", cluster.getEndpoints()));
        Process process = ChildProcesses.start(builder);
        if (!Workers.waitUntil(() -> !process.isAlive())) {
            process.destroyForcibly().onExit().join();
        }
        record.addEvent(new Observation(
                Promise.EXIT_CODES,
                "viewstamp " + String.join(" ", arguments),
                allowedExitCodes.stream().map(String::valueOf).toList(),
                String.valueOf(process.exitValue())));
        return process.exitValue();
    }
}
