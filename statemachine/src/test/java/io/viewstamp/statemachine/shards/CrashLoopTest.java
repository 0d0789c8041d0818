package io.viewstamp.statemachine.shards;

import static io.viewstamp.statemachine.Requests.leaveShardSet;
import static io.viewstamp.statemachine.TestFleet.BATCH_MILLIS;
import static io.viewstamp.statemachine.TestFleet.TTL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.LeaveShardSetRequest;
import io.viewstamp.protocol.ProcessIdentity;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The crash loops of a worker that is absent between its processes. */
class CrashLoopTest {
    private static final int SHARE = 30;

    enum Crash {
        PROOF_OF_EXIT,
        FAILED_LEAVE,
        EXPIRY
    }

    private final TestFleet fleet = new TestFleet(4 * SHARE);
    private List<Member> healthy = List.of();
    private long lastProcessNumber;

    @BeforeEach
    void startHealthyWorkers() {
        fleet.hasAgent = true;
        healthy = fleet.start(3);
    }

    private JoinShardSetRequest.Builder createJoin(boolean hasInstanceId) {
        lastProcessNumber++;
        return hasInstanceId
                ? fleet.createJoin("faulty")
                        .setProcess(ProcessIdentity.newBuilder()
                                .setId(lastProcessNumber)
                                .setNumber(lastProcessNumber))
                : fleet.createPlainJoin("faulty");
    }

    private void endMember(Member member, Crash crash) {
        member.crash();
        switch (crash) {
            case PROOF_OF_EXIT -> assertThat(member.reportExit()).isTrue();
            case FAILED_LEAVE -> member.leaveAfterFailure();
            case EXPIRY -> fleet.runFor(TTL_MILLIS + 1000);
        }
        fleet.runFor(500);
    }

    private void runCrashLoop(int startCount, Crash crash, boolean hasInstanceId) throws IOException {
        for (int count = 0; count < startCount; count++) {
            Member faulty = fleet.join(createJoin(hasInstanceId));
            fleet.runFor(1500);
            endMember(faulty, crash);
            fleet.group.restoreBackup();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "PROOF_OF_EXIT, true",
        "PROOF_OF_EXIT, false",
        "FAILED_LEAVE, true",
        "FAILED_LEAVE, false",
        "EXPIRY, true"
    })
    void workerBacksOffFromItsSecondCrashUntilItKeepsRunning(Crash crash, boolean hasInstanceId) throws IOException {
        runCrashLoop(2, crash, hasInstanceId);
        healthy.forEach(member -> member.grantTimesMillis.clear());

        runCrashLoop(38, crash, hasInstanceId);
        assertThat(healthy)
                .flatMap(member -> member.grantTimesMillis)
                .as("shards that have returned to the healthy workers")
                .isEmpty();

        Member repaired = fleet.join(createJoin(hasInstanceId));
        fleet.runFor(40_000);
        assertThat(repaired.getShards()).hasSize(SHARE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void processThatOutlivesItsSessionsDoesNotBackOff(boolean hasInstanceId) {
        JoinShardSetRequest.Builder join = createJoin(hasInstanceId);
        for (int count = 0; count < 4; count++) {
            Member member = fleet.join(join);
            fleet.runFor(BATCH_MILLIS);
            assertThat(member.getShards()).hasSize(SHARE);
            endMember(member, Crash.EXPIRY);
        }
    }

    @Test
    void successorOfAWorkerThatKeptItsReservedShardsTakesThemOver() {
        Member member = fleet.join(createJoin(true).setRejoinTimeoutMillis(120_000));
        for (int count = 0; count < 2; count++) {
            fleet.runFor(BATCH_MILLIS);
            endMember(member, Crash.PROOF_OF_EXIT);
            member = fleet.join(createJoin(true).setRejoinTimeoutMillis(120_000));
        }
        fleet.runFor(BATCH_MILLIS);
        List<Integer> shards = member.getShards();

        Member successor = fleet.join(createJoin(true).setRejoinTimeoutMillis(120_000));
        fleet.runFor(BATCH_MILLIS);

        assertThat(successor.getShards()).hasSize(SHARE).isEqualTo(shards);
    }

    @Test
    void killDuringAFailedLeaveIsOneCrash() {
        Member failing = fleet.join(createJoin(true));
        fleet.runFor(BATCH_MILLIS);
        LeaveShardSetRequest leave =
                leaveShardSet(fleet.name, failing.sessionId).getLeaveShardSet();
        failing.crash();
        fleet.group.execute(
                Command.newBuilder().setStartLeavingShardSet(leave.toBuilder().setFailed(true)));

        Member restarted = fleet.join(createJoin(true));
        fleet.runFor(TTL_MILLIS + BATCH_MILLIS);

        assertThat(restarted.getShards()).hasSize(SHARE);
        assertThat(restarted.getMemberInfo().getState()).isEqualTo(ShardSetInfo.Member.State.ACTIVE);
    }

    @Test
    void workerKeepsItsReservedShardsAcrossCrashes() {
        for (int count = 0; count < 4; count++) {
            Member member = fleet.join(createJoin(true).setRejoinTimeoutMillis(120_000));
            fleet.runFor(BATCH_MILLIS);
            assertThat(member.getShards()).hasSize(SHARE);
            endMember(member, Crash.PROOF_OF_EXIT);
        }
    }
}
