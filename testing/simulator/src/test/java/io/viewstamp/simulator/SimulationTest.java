package io.viewstamp.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SimulationTest {
    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    @Test
    void passesSeedsThatExerciseFaultsAndClients() throws IOException {
        int exitCode = runCommand("--seed", "1", "--runs", "36", "--threads", "2", "--json");

        assertThat(exitCode).as(errors.toString()).isZero();
        JsonNode result = new ObjectMapper().readTree(output.toString());
        assertThat(result.get("runs").asInt()).isEqualTo(36);
        JsonNode coverage = result.get("coverage");
        assertThat(new String[] {
                    "protocol.VIEW_CHANGE_STARTED",
                    "fault.DISK_WIPE",
                    "fault.REBOOT_ALL",
                    "fault.UPGRADE",
                    "fault.PRIMARY_ISOLATION_FROM_CLIENTS",
                    "protocol.BACKUP_STARTED_READS",
                    "client.CAS.OK",
                    "client.LEAD.OK",
                    "client.WATCH_EVENT.OK",
                    "agent.session_ended",
                    "agent.wrong_report",
                    "hashing.acquired",
                    "hashing.join.INVALID_ARGUMENT",
                    "shards.replaced",
                    "shards.stuck_worker",
                    "shards.load_move",
                    "shards.acquire_failed",
                    "shards.acquired_after_preparation",
                    "shards.prepare_failed",
                    "shards.discarded",
                    "shards.served_while_closing",
                    "shards.CONFIGURE.OK",
                    "shards.EVICT.OK",
                    "shards.PIN.OK",
                    "shards.RESIZE.OK",
                    "admin.MOVE_NAMESPACE.OK"
                })
                .allMatch(name -> coverage.path(name).asLong() > 0);
    }

    /** Some seeds cannot complete a phase, because a node cannot lose its state or the group has changed meanwhile. */
    @ParameterizedTest
    @CsvSource({
        "TIME_BOUNDS, check.time_bounds, 2",
        "BACKLOG_OF_BACKUP, check.backlog_of_backup, 4",
        "RETURN_AFTER_DECLARED_LOSS, check.return_after_declared_loss, 4",
        "OBSOLETE_DECLARATION, check.obsolete_declaration.members_3, 20",
        "SUPERSEDED_DISK, check.superseded_disk, 6",
        "SLOW_DEVICES, check.slow_devices, 10",
        "BUFFER_SHORTAGES, check.bulk_watch_event, 10",
        "SLOW_LOG_TRANSFER, check.slow_log_transfer, 4",
        "REPLACEMENTS, check.lock_across_replacement, 8",
        "DEADLINES, check.deadline_across_epochs, 10",
        "EXCESS_LOSS, check.refusal_after_excess_loss, 4"
    })
    void passesEachOptionalPhase(String phase, String counter, String runCount) throws IOException {
        int exitCode = runCommand("--phase", phase, "--runs", runCount, "--threads", "2", "--json");

        assertThat(exitCode).as(errors.toString()).isZero();
        JsonNode coverage = new ObjectMapper().readTree(output.toString()).get("coverage");
        assertThat(coverage.path(counter).asLong()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {101, 102, 103})
    void repeatsASeedExactlyWithAndWithoutTracing(long seed) {
        Simulation.Result first = Simulation.runSeed(seed, null, null);
        Simulation.Result second = Simulation.runSeed(seed, null, new PrintStream(OutputStream.nullOutputStream()));

        assertThat(second.traceHash()).isEqualTo(first.traceHash());
        assertThat(second.counters()).isEqualTo(first.counters());
        assertThat(Simulation.runSeed(-seed, null, null).traceHash()).isNotEqualTo(first.traceHash());
    }

    /** About one such seed in ten has several groups that recover without the node. */
    @Test
    void nodeThatWasDeclaredLostExitsAtMostOnce() {
        int exitCode = runCommand(
                "--phase", "RETURN_AFTER_DECLARED_LOSS", "--seed", "49000000", "--runs", "31", "--threads", "2");
        assertThat(exitCode).as(errors.toString()).isZero();
    }

    @Test
    void rejectsAnInvalidRunCount() {
        assertThat(runCommand("--runs", "0")).isEqualTo(2);
        assertThat(errors.toString()).contains("--runs must be positive");
    }

    private int runCommand(String... arguments) {
        return new CommandLine(new SimulateCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
    }
}
