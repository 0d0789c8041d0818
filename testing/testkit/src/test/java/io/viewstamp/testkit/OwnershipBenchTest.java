package io.viewstamp.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the small form of {@code bench ownership} for its correctness; no figure is compared with a target. */
class OwnershipBenchTest {
    private final BenchRunner bench = new BenchRunner();

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "--system viewstamp; deploy+node-kill,scale-out,kill,silent+node-pause",
                "--shards-join; deploy,crash,silent",
                "--system helix; deploy,kill+node-kill"
            })
    void everyPhaseMovesShardsAndEndsWithAllServed(String options, String phases) throws IOException {
        JsonNode result = bench.runBench(0, "ownership --small --ttl 5s " + options + " --phases " + phases);

        for (String phase : phases.replaceAll("[-+]", "_").split(",", -1)) {
            JsonNode figures = result.get(phase);
            assertThat(figures.get("grant_count").asInt()).as(phase).isPositive();
            for (String field : List.of("unserved_max_ms", "router_delay_p50_ms", "max_load_ratio")) {
                assertThat(figures.get(field).isNumber())
                        .as("%s %s", phase, field)
                        .isTrue();
                assertThat(figures.get(field).asDouble())
                        .as("%s %s", phase, field)
                        .isFinite();
            }
            if (phase.startsWith("deploy")) {
                assertThat(figures.get("moves_per_shard").asDouble()).isGreaterThanOrEqualTo(1);
            }
        }
        assertThat(result.get("rejected_write_count").asInt()).isPositive();
    }

    @Test
    void invalidOptionsAreNamed() throws IOException {
        bench.runBench(2, "ownership --phases deploy+flood");
        bench.runBench(2, "ownership --shards 65537");
        bench.runBench(2, "ownership --system helix --shards-join");
        assertThat(bench.getErrors()).contains("--phases=deploy+flood", "--shards=65537", "excludes --shards-join");
    }
}
