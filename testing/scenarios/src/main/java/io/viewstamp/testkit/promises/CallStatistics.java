package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.ReadKind;
import io.viewstamp.testkit.promises.Event.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Describes the load of a run. The load is closed-loop and mostly under faults, so these are not benchmark figures. */
final class CallStatistics {
    private CallStatistics() {}

    /** Latencies are those of answered calls. */
    static Map<String, Object> summarizeCalls(RunRecord record) {
        List<Write> writes = record.getEvents(Write.class);
        List<Read> reads = record.getEvents(Read.class).stream()
                .filter(read -> read.kind() != ReadKind.CACHE && read.kind() != ReadKind.WRITE_RESULT)
                .toList();
        List<Call> completedWrites = writes.stream()
                .filter(write -> write.outcome().hasResponse())
                .map(Write::call)
                .toList();
        List<Call> completedReads = reads.stream()
                .filter(read -> read.outcome().hasResponse())
                .map(Read::call)
                .toList();
        long responseCount = (long) completedWrites.size() + completedReads.size();
        long lastNanos = completedReads.stream().mapToLong(Call::endNanos).max().orElse(1);
        Map<String, Object> summary = new LinkedHashMap<>();
        summary.put("answered_count", responseCount);
        summary.put("failed_count", (long) writes.size() + reads.size() - responseCount);
        summary.put(
                "unknown_outcome_count",
                writes.stream()
                        .filter(write -> write.outcome() == Outcome.UNKNOWN)
                        .count());
        summary.put("achieved_ops_per_s", Math.round(responseCount * 1e9 / lastNanos));
        summary.put("read_p99_ms", computeP99Millis(completedReads));
        summary.put("write_p99_ms", computeP99Millis(completedWrites));
        return summary;
    }

    private static @Nullable Double computeP99Millis(List<Call> calls) {
        long[] latencies = calls.stream()
                .mapToLong(call -> call.endNanos() - call.startNanos())
                .sorted()
                .toArray();
        return latencies.length == 0 ? null : latencies[(int) (latencies.length * 0.99)] / 1e6;
    }
}
