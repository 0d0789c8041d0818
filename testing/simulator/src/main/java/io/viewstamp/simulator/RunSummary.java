package io.viewstamp.simulator;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.replication.ProtocolEvent;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The totals of many seeds. Thread-safe; all but the elapsed time is independent of the order of the results. */
final class RunSummary {
    private final long firstSeed;
    private final long startNanos = System.nanoTime();
    private final Map<String, Long> counters = new TreeMap<>();
    private final Map<Long, Simulation.Result> failuresBySeed = new TreeMap<>();
    private long runCount;
    private long traceHash;
    private double simulatedSeconds;

    RunSummary(long firstSeed) {
        this.firstSeed = firstSeed;
        for (ProtocolEvent event : ProtocolEvent.values()) {
            counters.put("protocol." + event, 0L);
        }
    }

    synchronized void addResult(Simulation.Result result) {
        runCount++;
        traceHash += result.traceHash();
        simulatedSeconds += result.simulatedNanos() / 1e9;
        result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
        if (result.failure() != null) {
            failuresBySeed.put(result.seed(), result);
        }
    }

    synchronized int getFailureCount() {
        return failuresBySeed.size();
    }

    synchronized String formatText(boolean withCoverage) {
        StringBuilder text = new StringBuilder();
        if (withCoverage) {
            counters.forEach((name, count) -> text.append(String.format(Locale.ROOT, "%12d  %s%n", count, name)));
        }
        return text
                + String.format(
                        Locale.ROOT,
                        "%d of %d seeds passed; %.0f s simulated in %.1f s; trace hash %016x",
                        runCount - failuresBySeed.size(),
                        runCount,
                        simulatedSeconds,
                        getElapsedSeconds(),
                        traceHash);
    }

    synchronized String formatJson() throws JsonProcessingException {
        ObjectMapper mapper = new ObjectMapper();
        ObjectNode root = mapper.createObjectNode()
                .put("seed", firstSeed)
                .put("runs", runCount)
                .put("violation_count", failuresBySeed.size())
                .put("trace_hash", HexFormat.of().toHexDigits(traceHash))
                .put("simulated_seconds", Math.round(simulatedSeconds))
                .put("elapsed_seconds", getElapsedSeconds());
        ArrayNode failures = root.putArray("failures");
        failuresBySeed.forEach((seed, result) -> failures.addObject()
                .put("seed", seed)
                .put("message", String.valueOf(result.failure()))
                .put("command", result.getReproductionCommand()));
        counters.forEach(root.putObject("coverage")::put);
        return mapper.writeValueAsString(root);
    }

    private double getElapsedSeconds() {
        return Math.round((System.nanoTime() - startNanos) / 1e6) / 1e3;
    }
}
