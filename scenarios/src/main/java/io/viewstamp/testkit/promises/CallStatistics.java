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
        List<Call> answeredWrites = writes.stream()
                .filter(write -> write.outcome().isAnswered())
                .map(Write::call)
                .toList();
        List<Call> answeredReads = reads.stream()
                .filter(read -> read.outcome().isAnswered())
                .map(Read::call)
                .toList();
        long answeredCount = (long) answeredWrites.size() + answeredReads.size();
        long lastNanos = answeredReads.stream().mapToLong(Call::endNanos).max().orElse(1);
        Map<String, Object> summary = new LinkedHashMap<>();
        summary.put("answered_count", answeredCount);
        summary.put("failed_count", (long) writes.size() + reads.size() - answeredCount);
        summary.put(
                "unknown_outcome_count",
                writes.stream()
                        .filter(write -> write.outcome() == Outcome.UNKNOWN)
                        .count());
        summary.put("achieved_ops_per_s", Math.round(answeredCount * 1e9 / lastNanos));
        summary.put("read_p99_ms", computeP99Millis(answeredReads));
        summary.put("write_p99_ms", computeP99Millis(answeredWrites));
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
