package io.viewstamp.statemachine.work;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Request;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bounds the work of one task of an event loop, for every kind of request. A million counts take about 4 ms. */
class TaskWorkTest {
    private static final int DEFAULT_MILLIONS = 2;

    /** Each is listed under "Long requests" in docs/guide/concepts.md. The counts of a write are those of two replicas. */
    private static final Map<String, Integer> MILLIONS_BY_CASE = Map.ofEntries(
            // A response of 2 MiB with the smallest keys, or one that must be a single frame.
            entry("range", 6),
            entry("range sorted by value", 6),
            entry("observe_shard_set", 6),
            entry("get_shard_set", 9),
            entry("watch_grants", 9),
            entry("list_sessions", 3),
            // A request of up to 1.5 MiB with the smallest elements.
            entry("renew_sessions", 7),
            entry("report_preparations", 9),
            entry("import_keys", 30),
            // The compaction that follows the deletion.
            entry("delete_range", 6),
            entry("txn", 6),
            entry("close_session with keys", 6),
            entry("revoke_session with keys", 6),
            // A change of all shards or elections, or one step of the planner after it.
            entry("close_session with elections", 3),
            entry("close_session with shards", 8),
            entry("report_exit", 8),
            entry("revoke_session with shards", 14),
            entry("join_shard_set of a new set", 7),
            entry("join_shard_set as a successor", 7),
            entry("leave_shard_set", 7),
            entry("start_leaving_shard_set", 7),
            entry("manage_shard_set configure", 7),
            entry("manage_shard_set drain", 7),
            entry("manage_shard_set resize", 7),
            entry("manage_shard_set evict", 18));

    private static final WorkCounter COUNTER = new WorkCounter();

    static Stream<String> streamCaseNames() {
        return TaskWorkMeter.streamCases().map(LargestRequests.Case::name);
    }

    @ParameterizedTest
    @MethodSource("streamCaseNames")
    @SuppressWarnings("unchecked") // The counter's copy of the meter shares only the JDK's types with this class.
    void burstOfTheLargestRequestsCausesNoLongTask(String caseName) throws ReflectiveOperationException {
        var meter = (ToLongFunction<String>) COUNTER.loadClass(TaskWorkMeter.class.getName())
                .getConstructor()
                .newInstance();

        assertThat(meter.applyAsLong(caseName))
                .isBetween(1L, 1_000_000L * MILLIONS_BY_CASE.getOrDefault(caseName, DEFAULT_MILLIONS));
    }

    /** The control plane answers {@code resolve} and {@code admin}, and has {@code ControlLimitsTest}. */
    @Test
    void everyKindThatReachesANamespaceHasACase() {
        assertThat(Request.BodyCase.values())
                .filteredOn(kind -> LargestRequests.listCases(kind).isEmpty())
                .containsExactlyInAnyOrder(
                        Request.BodyCase.PING,
                        Request.BodyCase.LOCATE_PRIMARY,
                        Request.BodyCase.RESOLVE,
                        Request.BodyCase.ADMIN,
                        Request.BodyCase.BODY_NOT_SET);
        assertThat(Command.BodyCase.values())
                .filteredOn(kind -> LargestRequests.listCases(kind).isEmpty())
                .containsExactly(Command.BodyCase.BODY_NOT_SET);
        assertThat(streamCaseNames()).doesNotHaveDuplicates().containsAll(MILLIONS_BY_CASE.keySet());
    }
}
