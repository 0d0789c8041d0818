package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.cli.process.Signal;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ShardSetStatus;
import io.viewstamp.protocol.ResignRequest;
import io.viewstamp.protocol.ResignShardsRequest;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.proxy.FaultProxy;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands "shards" and "session" against node processes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShardsTest {
    /** Prints "acquired SHARD" or "REASON SHARD" for each event, and exits with 7 at the end of its input. */
    private static final String WORKER = """
            while IFS=' ,:{}' read -r _ _ event _ shard _ detail _; do
              if [[ $event == '"release"' ]]; then
                echo "${detail//\\"/} $shard"
                echo '{"event": "released", "shard": '$shard'}'
              else
                echo "acquired $shard"
              fi
            done
            exit 7
            """;

    private static final String HEARTBEAT_WORKER = WORKER.replace("  else\n", """
              elif [[ $event == '"heartbeat"' ]]; then
                echo '{"event": "heartbeat"}'
              else
            """);
    /** As {@link #WORKER}, and also prints "prepare SHARD" and "discard SHARD". The argument is its answer to "prepare". */
    private static final String PREPARING_WORKER = """
            while IFS=' ,:{}' read -r _ _ event _ shard _; do
              echo "${event//\\"/} $shard"
              case $event in
                '"release"') echo '{"event": "released", "shard": '$shard'}' ;;
                '"prepare"') %s ;;
              esac
            done
            """;

    private static final String PREPARED = "echo '{\"event\": \"prepared\", \"shard\": '$shard'}'";

    private static LocalCluster cluster;
    private final CommandRunner cli = new CommandRunner(cluster.getEndpoints());
    private final Namespace namespace = cluster.getClient().getNamespace("default");

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3).setProxied(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void stopProcesses() {
        cli.close();
        cluster.getProxy().heal();
    }

    @Test
    void loadEventsGiveAnOversizedShardAWorkerToItself() throws Exception {
        String script = """
                while IFS=' ,:{}' read -r _ _ event _ shard _; do
                  if [[ $event == '"release"' ]]; then
                    echo '{"event": "released", "shard": '$shard'}'
                  else
                    echo '{"event": "load", "shard": '$shard', "load": '$((shard == 0 ? 100 : 1))'.5}'
                    echo '{"event": "load", "shard": '$shard', "load": NaN}'
                  fi
                done
                """;
        startWorker("loaded --shards 6 --worker a --key-hashing --ttl 6s", script);
        startWorker("loaded --shards 6 --worker b --ttl 6s", script);

        Polling.waitUntil("the oversized shard to be alone", Duration.ofSeconds(90), () -> {
            if (namespace.listShardSets().stream().noneMatch(set -> set.name().equals("loaded"))) {
                return false;
            }
            ShardSetStatus.Shard shard =
                    namespace.getShardSetStatus("loaded").shards().getFirst();
            return shard.oversized()
                    && shard.owner()
                            .filter(owner -> owner.ownedShardCount() == 1)
                            .isPresent();
        });

        assertThat(cli.run("shards status loaded").getText()).contains("100.5 (oversized)");
        assertThat(cli.run("shards status loaded --workers").getText()).contains("LOAD", "100.5");
        JsonNode status = cli.run("shards status loaded --json").getJson();
        assertThat(status.at("/shards/0/load").asDouble()).isEqualTo(100.5);
        assertThat(status.get("load_move_count").asInt()).isPositive();
        assertThat(status.get("key_hashing").asBoolean()).isTrue();
        cli.run("shards resize loaded --shards 7").assertFailure(1, "hash keys");
    }

    @Test
    void successorTakesOverAndSigtermHandsOver() throws Exception {
        Process first = startWorker("deploy --shards 2 --worker v1 --instance-id pod", WORKER);
        expectLines(first, "acquired 0", "acquired 1");
        Process second = startWorker("deploy --shards 2 --worker v2 --instance-id pod --rejoin-timeout 1h", WORKER);
        expectLines(first, "handoff 0", "handoff 1");
        expectLines(second, "acquired 0", "acquired 1");
        assertThat(first.waitFor()).isZero();

        Process conflicting = startWorker("deploy --shards 3 --worker v3 --instance-id pod", "echo started");
        assertThat(conflicting.waitFor()).isEqualTo(2);
        assertThat(CommandRunner.readLine(conflicting)).isNull();

        Signal.TERM.sendToProcess(second.pid());
        expectLines(second, "handoff 0", "handoff 1");
        assertThat(second.waitFor()).isEqualTo(7);
        assertThat(cli.run("shards status deploy").getText()).containsPattern("1 +- +- +reserved +v2");
        assertThat(cli.run("shards list").getText()).containsPattern("deploy +2 +0 +2 +2");
    }

    @Test
    void predecessorServesUntilItsSuccessorIsReady(@TempDir Path directory) throws Exception {
        String arguments = "ready --shards 1 --instance-id pod --wait-ready --worker ";
        String ready = "echo '{\"event\": \"ready\"}'\n";
        Process first = startWorker(arguments + "v1", ready + WORKER);
        expectLines(first, "acquired 0");
        long token = namespace.getLeader("ready/0").orElseThrow().token();

        assertThat(startWorker(arguments + "broken", "exit 9").waitFor()).isEqualTo(9);
        Process stopped = startWorker(arguments + "stopped", "echo starting\n" + WORKER);
        expectLines(stopped, "starting");
        Signal.TERM.sendToProcess(stopped.pid());
        assertThat(stopped.waitFor()).isEqualTo(7);
        assertThat(startWorker("ready --shards 2 --wait-ready --worker refused", ready + WORKER)
                        .waitFor())
                .isEqualTo(2);
        // The heartbeat timeout does not apply before "ready".
        Path gate = directory.resolve("gate");
        Process slow = startWorker(
                arguments + "v2 --heartbeat-timeout 5s",
                "sleep 6; echo starting; until [[ -e " + gate + " ]]; do sleep 0.05; done\n" + ready
                        + HEARTBEAT_WORKER);
        expectLines(slow, "starting");
        assertThat(namespace.getLeader("ready/0").orElseThrow().token()).isEqualTo(token);

        Files.createFile(gate);

        expectLines(first, "handoff 0");
        expectLines(slow, "acquired 0");
        assertThat(first.waitFor()).isZero();
    }

    @Test
    void brokenSuccessorLeavesTheShardWithItsPredecessorAndAWorkingOnePreparesIt() throws Exception {
        String options = "prepared --shards 1 --instance-id pod --prepare --worker ";
        Process first = startWorker(options + "v1", PREPARING_WORKER.formatted(PREPARED));
        expectLines(first, "acquired 0");
        Process broken =
                startWorker(options + "v2", PREPARING_WORKER.formatted(PREPARED.replace("prepared", "prepare_failed")));
        expectLines(broken, "prepare 0");
        expectLines(broken, "discard 0");
        Signal.TERM.sendToProcess(broken.pid());
        assertThat(broken.waitFor()).isZero();
        assertThat(namespace.getShardSetStatus("prepared").workers())
                .singleElement()
                .matches(worker -> worker.name().equals("v1") && worker.state() == ShardSetStatus.WorkerState.ACTIVE);

        Process working = startWorker(options + "v3", PREPARING_WORKER.formatted(PREPARED));
        expectLines(working, "prepare 0");
        expectLines(working, "acquired 0");
        expectLines(first, "release 0");
        assertThat(first.waitFor()).isZero();
    }

    @Test
    void stoppedCommandIsKilledAndItsShardsMove() throws Exception {
        Process frozen = startWorker(
                "frozen --shards 1 --worker a --release-timeout 1h --heartbeat-timeout 4s",
                "echo $$\n" + HEARTBEAT_WORKER);
        ProcessHandle command =
                ProcessHandle.of(Long.parseLong(CommandRunner.readLine(frozen))).orElseThrow();
        expectLines(frozen, "acquired 0");
        assertThat(frozen.waitFor(Duration.ofSeconds(6)))
                .as("a command that answers is ended")
                .isFalse();

        Signal.STOP.sendToProcess(command.pid());

        expectLines(startWorker("frozen --shards 1 --worker b", WORKER), "acquired 0");
        assertThat(command.isAlive()).isFalse();
        assertThat(frozen.waitFor()).isEqualTo(3);
    }

    @Test
    void standbyGetsTheShardOfACommandThatExitsDuringItsWarmUp() throws Exception {
        cli.run("shards configure standby --standbys 1").getText();
        cli.run("shards configure standby --max-moves 3").getText();
        // This command exits with 0 on SIGUSR1. Its leave must not wait for the standby, which never answers.
        Process owner = startWorker(
                "standby --shards 1 --worker a --prepare --zone z1 --worker-version 1 --leave-timeout 1h",
                "trap 'exit 0' USR1; " + PREPARING_WORKER.formatted(PREPARED));
        expectLines(owner, "acquired 0");
        Process standby = startWorker(
                "standby --shards 1 --worker b --prepare --prepare-timeout 1h --zone z2 --worker-version 2",
                PREPARING_WORKER.formatted(":"));
        expectLines(standby, "prepare 0");
        ShardSetInfo info = namespace.getShardSet("standby");
        assertThat(List.of(
                        info.getSettings().getStandbyCount(), info.getSettings().getMaxMoves()))
                .containsExactly(1, 3);
        assertThat(info.getMembersList())
                .extracting(member -> member.getZone() + "/" + member.getVersion())
                .containsExactly("z1/1", "z2/2");

        Signal.USR1.sendToProcess(owner.pid());

        expectLines(standby, "acquired 0");
        assertThat(owner.waitFor()).isZero();
    }

    @Test
    void answersToEarlierPreparationsRestartTheReleaseTimeout() throws Exception {
        int shardCount = 200;
        // The preparations take at least 8 s in total, and precede the release in the command's input.
        Process worker = startWorker(
                "queued --shards " + shardCount + " --worker serial --prepare --release-timeout 5s --leave-timeout 0s",
                PREPARING_WORKER.formatted("sleep 0.08; " + PREPARED));
        expectLineCount(worker, "acquired", shardCount);
        startWorker("queued --shards " + shardCount + " --worker plain", WORKER);
        expectLineCount(worker, "release", shardCount / 2);
        cli.run("shards configure queued --standbys 1").getText();
        expectLineCount(worker, "prepare", 1);

        Signal.TERM.sendToProcess(worker.pid());

        assertThat(worker.waitFor()).isZero();
    }

    /** With heartbeats, cat empties the pipe at once, so that only their answers show progress. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void progressThroughEarlierAcquisitionsRestartsTheReleaseTimeout(boolean hasHeartbeats) throws Exception {
        // The acquisitions take at least 8 s in total, and precede the releases in the command's input.
        String script = HEARTBEAT_WORKER.replace("echo \"acquired", "sleep 0.04; echo \"acquired");
        String arguments = "acquiring-" + hasHeartbeats + " --shards 200 --worker w --release-timeout 5s";
        Process worker = hasHeartbeats
                ? startWorker(arguments + " --heartbeat-timeout 60s", "cat | { " + script + "}")
                : startWorker(arguments, script);
        expectLineCount(worker, "acquired", 10);

        Signal.TERM.sendToProcess(worker.pid());

        assertThat(worker.waitFor()).isEqualTo(7);
    }

    @Test
    void lateAnswerDoesNotCompleteTheNextPreparation() throws Exception {
        Process owner = startWorker("late --shards 2 --worker owner", WORKER);
        expectLines(owner, "acquired 0", "acquired 1");
        cli.run("shards move late 0 --to owner --pin").getText();
        // Each "prepare" event is answered only with the id of the one before it.
        String lateAnswer = "echo '{\"event\": \"prepared\", \"shard\": '$shard', \"preparation\": '$((id - 1))'}'";
        Process worker = startWorker(
                "late --shards 2 --worker slow --prepare --prepare-timeout 1s",
                PREPARING_WORKER.replace("shard _;", "shard _ id _;").formatted(lateAnswer));

        assertThat(List.of(CommandRunner.readLine(worker), CommandRunner.readLine(worker)))
                .containsExactly("prepare 1", "discard 1");
    }

    private static void expectLineCount(Process worker, String prefix, int count) throws Exception {
        for (int index = 0; index < count; index++) {
            assertThat(CommandRunner.readLine(worker)).startsWith(prefix);
        }
    }

    @Test
    void invalidHandoffOptionsAreNamed() {
        cli.run("shards configure invalid").assertFailure(2, "--standbys");
        cli.run("shards configure invalid --standbys -1").assertFailure(2, "--standbys -1");
        cli.run("shards configure invalid --standbys 1 --max-moves 65537").assertFailure(2, "--max-moves 65537");
        String join = "shards join invalid --shards 1 --worker w ";
        cli.run(join + "--zone= -- true").assertFailure(2, "--zone");
        cli.run(join + "--worker-version " + "v".repeat(257) + " -- true").assertFailure(2, "--worker-version");
        cli.run(join + "--prepare-timeout 1s -- true").assertFailure(2, "--prepare");
        cli.run(join + "--leave-timeout 25h -- true").assertFailure(2, "--leave-timeout");
    }

    @Test
    void releaseCodeIsLoadedBeforeTheFirstHandoff() throws Exception {
        Process worker = startWorker("warm --shards 1 --worker w", WORKER);
        expectLines(worker, "acquired 0");

        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process listing = new ProcessBuilder(jcmd, Long.toString(worker.pid()), "VM.class_hierarchy").start();
        assertThat(listing.inputReader().lines().filter(line -> line.contains("io.viewstamp.protocol.Re")))
                .anyMatch(line -> line.contains(ResignRequest.Builder.class.getName()))
                .anyMatch(line -> line.contains(ResignShardsRequest.Builder.class.getName()));
    }

    @Test
    void operatorResizesPinsDrainsAndEvicts() throws Exception {
        Process worker = startWorker("operated --shards 1 --worker w --weight 3 --max-shards 2", WORKER);
        expectLines(worker, "acquired 0");
        cli.run("shards resize operated --shards 2").getText();
        expectLines(worker, "acquired 1");
        cli.run("shards resize operated --shards 3").getText();
        cli.run("shards move operated 1 --to w --pin").getText();
        JsonNode shards = cli.run("shards status operated --json").getJson().get("shards");
        assertThat(shards.findValuesAsText("state")).containsExactly("owned", "owned", "unowned");
        assertThat(shards.findValuesAsText("pinned_to")).containsExactly("null", "w", "null");
        cli.run("shards move operated 1 --to nobody").assertFailure(1, "nobody");
        cli.run("shards move operated 9 --to w").assertFailure(2, "9");
        cli.run("shards unpin operated 1").getText();
        assertThat(namespace.getShardSetStatus("operated").shards().get(1).pinnedWorker())
                .isEmpty();
        cli.run("shards resize operated --shards 1").getText();
        expectLines(worker, "handoff 1");

        cli.run("shards drain operated w").getText();
        expectLines(worker, "handoff 0");
        assertThat(cli.run("shards status operated --workers").getText())
                .containsPattern("w +- +\\d+ +drained +\\d +0 +3 +2");
        cli.run("shards resume operated w").getText();
        expectLines(worker, "acquired 0");
        cli.run("shards evict operated w").getText();
        expectLines(worker, "lost 0");
        assertThat(worker.waitFor()).isEqualTo(3);
    }

    @Test
    void partitionedWorkerRejoinsButNeverDisplacesItsSuccessor() throws Exception {
        // The command has 15% of the TTL to release its shard. WatchdogDeadlineTest checks that deadline exactly.
        Process worker = startWorker("partitioned --shards 1 --worker old --instance-id pod --ttl 15s", WORKER);
        expectLines(worker, "acquired 0");
        expireSession("old");
        expectLines(worker, "lost 0");
        cluster.getProxy().heal();
        expectLines(worker, "acquired 0");

        expireSession("old");
        try (Session session = namespace.openSession(Duration.ofSeconds(30))) {
            ShardMembership successor = joinAsSuccessor(session, "partitioned", () -> {});
            cluster.getProxy().heal();
            assertThat(worker.waitFor()).isZero();
            expectLines(worker, "lost 0", null);
            Polling.waitUntil("the successor's shard", CommandRunner.TIMEOUT, () -> successor.isOwner(0));
        }
    }

    @Test
    void workerThatIgnoresAReleaseIsKilledBeforeItsShardMoves() throws Exception {
        // The answer precedes the request, so it must not count.
        Process worker = startWorker(
                "hung --shards 1 --worker w --instance-id pod --release-timeout 500ms",
                "trap '' TERM; read -r _; echo '{\"event\": \"released\", \"shard\": 0}'; echo $$; sleep 600");
        long pid = Long.parseLong(CommandRunner.readLine(worker));
        try (Session session = namespace.openSession(Duration.ofSeconds(30))) {
            CompletableFuture<Boolean> overlapped = new CompletableFuture<>();
            joinAsSuccessor(session, "hung", () -> overlapped.complete(ElectTest.isRunning(pid)));
            assertThat(overlapped.get()).isFalse();
        }
        assertThat(worker.waitFor()).isEqualTo(3);
    }

    @Test
    void eachReleaseOfASerialCommandGetsAWholeTimeout() throws Exception {
        int shardCount = 300;
        // The releases take at least 9 s in total.
        Process worker = startWorker(
                "bulk --shards " + shardCount + " --worker w --release-timeout 5s",
                WORKER.replace("]]; then", "]]; then sleep 0.03"));
        expectLines(
                worker,
                IntStream.range(0, shardCount)
                        .mapToObj(shard -> "acquired " + shard)
                        .toArray(String[]::new));

        Signal.TERM.sendToProcess(worker.pid());

        expectLines(
                worker,
                IntStream.range(0, shardCount)
                        .mapToObj(shard -> "handoff " + shard)
                        .toArray(String[]::new));
        assertThat(worker.waitFor()).isEqualTo(7);
    }

    @Test
    void shardsBehindAHungSerialCallbackAreStuckUntilItReturns() {
        CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
        List<Integer> releasedShards = new CopyOnWriteArrayList<>();
        ShardOptions options =
                ShardOptions.defaults().withParallelCallbacks(false).withReleaseTimeout(Duration.ofSeconds(1));
        try (Session session = namespace.openSession(Duration.ofSeconds(30))) {
            CountDownLatch pendingAcquisitions = new CountDownLatch(3);
            session.joinShardSet("serial", 3, "serial", options, new ShardListener() {
                @Override
                public void onAcquired(int shard, long token) {
                    pendingAcquisitions.countDown();
                }

                @Override
                public void onReleased(int shard) {
                    releasedShards.add(shard);
                    unblocked.join();
                }
            });
            Polling.waitUntil("three acquisitions", CommandRunner.TIMEOUT, () -> pendingAcquisitions.getCount() == 0);
            cli.run("shards drain serial serial").getText();

            Polling.waitUntil("two stuck shards", CommandRunner.TIMEOUT, () -> countShards("serial", "stuck") == 2);
            assertThat(releasedShards).hasSize(1);
            unblocked.complete(true);
            Polling.waitUntil("all releases", CommandRunner.TIMEOUT, () -> countShards("serial", "unowned") == 3);
            assertThat(releasedShards).containsExactlyInAnyOrder(0, 1, 2);
        }
    }

    @Test
    @ExpectedFailure("A command without heartbeats that reads its input ahead is killed at the release timeout")
    void commandThatReadsAheadGetsAWholeReleaseTimeout() throws Exception {
        // The command reads the first release, and only then handles the "acquired" events, in 0.3 s each.
        Process worker = startWorker("ahead --shards 100 --worker ahead --ttl 60s --release-timeout 1s", """
                for _ in {1..100}; do read -r _; done; echo read
                read -r line; for _ in {1..100}; do sleep 0.3; done
                while [[ $line ]]; do echo "${line/release/released}"; read -r line; done; true""");
        expectLines(worker, "read");

        Signal.TERM.sendToProcess(worker.pid());

        assertThat(worker.waitFor()).isZero();
    }

    @Test
    void exitOfTheCommandEndsTheMembership() throws Exception {
        Process worker =
                startWorker("exiting --shards 1 --worker exiting --ttl 60s", "read -r _; printf %9000s x; exit 42");
        assertThat(CommandRunner.readLine(worker)).hasSize(9000);
        assertThat(worker.waitFor()).isEqualTo(42);
        assertThat(cli.run("session list").getText()).doesNotContain("exiting");
        assertThat(countShards("exiting", "unowned")).isEqualTo(1);
    }

    @Test
    void blockedOutputPreventsNeitherAHandoffNorTheExit(@TempDir Path directory) throws Exception {
        Path finished = directory.resolve("finished");
        Process worker = startWorker("blocked --shards 1 --worker blocked --release-timeout 5s", """
                read -r _; echo acquired; seq 100000
                read -r _; echo '{"event": "released", "shard": 0}'; read -r _
                touch\s""" + finished);
        expectLines(worker, "acquired");

        Signal.TERM.sendToProcess(worker.pid());

        assertThat(worker.waitFor(CommandRunner.TIMEOUT))
                .as("the worker has exited")
                .isTrue();
        assertThat(worker.exitValue()).isEqualTo(Signal.TERM.getExitCode());
        assertThat(finished).exists();
    }

    @Test
    void listsAndRevokesSessions() {
        Session session = namespace.openSession(Duration.ofSeconds(30));
        session.campaign("revoked", "host\u001b1");
        assertThat(cli.run("session list").getText()).containsPattern(session.getId() + " +30000ms +host\\\\x1b1 +1");
        cli.run("session revoke " + session.getId()).getText();
        Polling.waitUntil("the end of the session", CommandRunner.TIMEOUT, () -> !session.isOpen());
        cli.run("session revoke " + session.getId()).assertFailure(1, "session");
    }

    @Test
    void invalidOptionIsNamedAndChangesNothing() {
        for (String option :
                List.of("--weight 0", "--max-shards 0", "--ttl 61s", "--rejoin-timeout 1s", "--instance-id ")) {
            cli.run("shards join invalid --shards 1 --worker w " + option + " -- true")
                    .assertFailure(2, option.substring(0, option.indexOf(' ')));
        }
        cli.run("shards join invalid --shards 0 --worker w -- true").assertFailure(2, "--shards 0");
        cli.run("shards join invalid --shards 1 --worker w -- /nonexistent").assertFailure(127, "/nonexistent");
        cli.run("shards resize invalid --shards 2").assertFailure(1, "invalid");
        cli.run("shards status invalid").assertFailure(1, "invalid");
    }

    private Process startWorker(String arguments, String script) {
        return cli.startProcess(
                Stream.concat(Stream.of(("shards join " + arguments + " -- bash -c").split(" ", -1)), Stream.of(script))
                        .toArray(String[]::new));
    }

    private int countShards(String shardSet, String state) {
        JsonNode shards =
                cli.run("shards status " + shardSet + " --json").getJson().get("shards");
        return Collections.frequency(shards.findValuesAsText("state"), state);
    }

    private void expireSession(String holder) {
        cluster.getProxy().isolate(FaultProxy.CLIENTS);
        Polling.waitUntil(
                "the expiry of the session of " + holder,
                CommandRunner.TIMEOUT,
                () -> namespace.listSessions().stream()
                        .noneMatch(session -> session.holder().equals(holder)));
    }

    private static ShardMembership joinAsSuccessor(Session session, String shardSet, Runnable onAcquired) {
        return session.joinShardSet(
                shardSet, 1, "successor", ShardOptions.defaults().withInstanceId("pod"), new ShardListener() {
                    @Override
                    public void onAcquired(int shard, long token) {
                        onAcquired.run();
                    }

                    @Override
                    public void onReleased(int shard, LossReason reason) {}
                });
    }

    private static void expectLines(Process worker, String... expected) throws IOException {
        List<String> lines = new ArrayList<>();
        while (lines.size() < expected.length) {
            lines.add(CommandRunner.readLine(worker));
        }
        assertThat(lines).containsExactlyInAnyOrder(expected);
    }
}
