package io.viewstamp.testkit.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.viewstamp.client.Entry;
import io.viewstamp.client.Namespace;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.cluster.PortAllocator;
import io.viewstamp.testkit.programs.Programs;
import io.viewstamp.testkit.programs.RunningProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Patroni manages two PostgreSQL servers through the JSON gateway. */
@Timeout(600)
class PatroniTest {
    private static final String LEADER_KEY = "/service/test/leader";

    @TempDir
    Path directory;

    @Test
    void leaderSurvivesTheKillOfEachNodeAndFailsOverAfterItsOwn() throws IOException {
        Path postgresPrograms = Programs.requirePatroni();
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));
        try (LocalCluster cluster = LocalCluster.start(
                        new ClusterOptions(3).setEtcdApi(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
                PortAllocator ports = new PortAllocator();
                Member first = new Member("first", cluster, ports, postgresPrograms)) {
            Namespace keys = cluster.getClient().getNamespace("default");
            first.waitForResult("create table loads (truck int); insert into loads values (7); select 1", "1");
            try (Member second = new Member("second", cluster, ports, postgresPrograms)) {
                second.waitForResult("select truck from loads", "7");
                Entry leader = keys.get(LEADER_KEY).orElseThrow();
                assertThat(leader.valueString()).isEqualTo("first");

                for (LocalNode node : cluster.getNodes()) {
                    node.kill();
                    first.waitForRenewals();
                    node.start();
                    cluster.waitUntilHealthy();
                }
                assertThat(keys.get(LEADER_KEY).orElseThrow().createRevision()).isEqualTo(leader.createRevision());
                assertThat(first.patroni.getOutput()).doesNotContainIgnoringCase("demot");

                first.killProcesses();
                second.waitForResult("insert into loads values (8); select sum(truck) from loads", "15");
                assertThat(keys.get(LEADER_KEY).orElseThrow().valueString()).isEqualTo("second");
            }
        }
    }

    /** A Patroni process and its PostgreSQL server. */
    private final class Member implements AutoCloseable {
        private final Path dataDirectory;
        private final Path postgresPrograms;
        private final int port;
        private final RunningProgram patroni;

        Member(String name, LocalCluster cluster, PortAllocator ports, Path postgresPrograms) throws IOException {
            this.dataDirectory = directory.resolve(name);
            this.postgresPrograms = postgresPrograms;
            this.port = ports.allocatePorts(2);
            Path configuration = Files.writeString(directory.resolve(name + ".yml"), """
                    scope: test
                    name: %1$s
                    etcd3: {hosts: "%2$s"}
                    restapi: {listen: "127.0.0.1:%4$d", connect_address: "127.0.0.1:%4$d"}
                    bootstrap:
                      dcs: {ttl: 20, loop_wait: 1, retry_timeout: 9}
                      initdb: [{auth: trust}, no-sync, no-locale]
                    postgresql:
                      listen: 127.0.0.1:%3$d
                      connect_address: 127.0.0.1:%3$d
                      data_dir: %5$s
                      pgpass: %5$s.pgpass
                      bin_dir: %6$s
                      parameters: {unix_socket_directories: "", shared_buffers: 16MB, dynamic_shared_memory_type: mmap}
                      basebackup: {checkpoint: fast}
                      authentication: {superuser: {username: postgres}, replication: {username: postgres}}
                    """.formatted(
                            name,
                            String.join(",", cluster.getEtcdEndpoints()),
                            port,
                            port + 1,
                            dataDirectory,
                            postgresPrograms));
            List<String> command = new ArrayList<>(List.of("env", "--chdir=" + directory));
            if (new UnixSystem().getUid() == 0) {
                // PostgreSQL refuses to run as root. A change of user clears the parent-death signal.
                command.addAll(List.of(
                        "setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", "--pdeathsig=KILL"));
            }
            command.addAll(List.of("patroni", configuration.toString()));
            patroni = new RunningProgram(command);
        }

        void waitForResult(String statements, String expected) {
            Polling.waitUntil(
                    () -> "the result of '" + statements + "' after:\n" + patroni.getOutput(),
                    RunningProgram.TIMEOUT,
                    () -> runSql(statements).equals(expected));
        }

        private String runSql(String statements) {
            try (RunningProgram psql = new RunningProgram(List.of(
                    postgresPrograms.resolve("psql").toString(),
                    "postgresql://postgres@127.0.0.1:" + port + "/postgres",
                    "-XqAtc",
                    statements))) {
                psql.waitForExit();
                return psql.getOutput();
            }
        }

        /** Patroni logs this line after each successful renewal of the leader's lease. */
        void waitForRenewals() {
            long expectedCount = countRenewals() + 3;
            Polling.waitUntil(
                    () -> "renewals after:\n" + patroni.getOutput(),
                    RunningProgram.TIMEOUT,
                    () -> countRenewals() >= expectedCount);
        }

        private long countRenewals() {
            return patroni.getOutput()
                    .lines()
                    .filter(line -> line.contains("the leader with the lock"))
                    .count();
        }

        @Override
        public void close() throws IOException {
            killProcesses();
        }

        /** Kills Patroni and PostgreSQL, as a failure of their host would. */
        void killProcesses() throws IOException {
            patroni.terminateForcibly();
            Path pidFile = dataDirectory.resolve("postmaster.pid");
            if (Files.exists(pidFile)) {
                long pid = Long.parseLong(Files.readAllLines(pidFile).getFirst());
                Files.delete(pidFile);
                ProcessHandle.of(pid).ifPresent(postmaster -> {
                    List<ProcessHandle> backends = postmaster.descendants().toList();
                    postmaster.destroyForcibly();
                    backends.forEach(ProcessHandle::destroyForcibly);
                });
            }
            patroni.waitForExit();
        }
    }
}
