package io.viewstamp.statemachine.namespace;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.renewSession;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.seal;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.ListSessionsRequest;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.codec.LogEntries;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.testsupport.ExpectedFailure;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LifecycleTest {
    @Test
    void importedKeysAreServedAfterActivationAndGrantsAfterTheDelay() throws IOException {
        TestGroup source = TestGroup.createActive();
        source.execute(executeAll(put("a", "1"), putEphemeral("b", "2", source.openSession(1000)), put("c", "3")));
        assertThat(source.backup.exportKeys(toBytes("a\0"), 1))
                .extracting(KeyValue::getKey)
                .containsExactly(toBytes("c"));
        List<KeyValue> exported = source.backup.exportKeys(ByteString.EMPTY, 1000);
        Command.Builder importKeys =
                Command.newBuilder().setImportKeys(ImportRequest.newBuilder().addAllKeyValues(exported));

        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.execute(importKeys);
        group.execute(importKeys);
        assertThat(List.of(write(put("k", "v")), read(selectRange("a", "")), renewSession(1), watch("a", "", 0)))
                .allSatisfy(request -> assertThat(group.getFailureCode(request)).isEqualTo(FailureCode.UNAVAILABLE));
        group.execute(activate(1000, 3000, 0));
        assertThat(group.execute(activate(5000, 0, 0)).getRevision()).isEqualTo(1000);
        assertThat(group.getFailureCode(importKeys)).isEqualTo(FailureCode.FAILED_PRECONDITION);
        assertThat(group.call(read(selectRange("a", "\0"))).getRange().getKeyValuesList())
                .hasSize(2)
                .isEqualTo(exported);
        assertThat(group.getFailureCode(watch("a", "", 3))).isEqualTo(FailureCode.COMPACTED);

        long sessionId = group.openSession(60_000);
        group.execute(campaign("e", sessionId));
        group.execute(joinShardSet("s", 1, sessionId));
        group.restoreBackup();
        group.changeView(true, 0);
        group.advanceTime(2980);
        assertThat(group.getRevision()).isEqualTo(1000);
        group.advanceTime(60);
        assertThat(group.getLeader("e").getToken()).isEqualTo(1001);
        assertThat(group.getLeader("s/0").getToken()).isEqualTo(1001);
    }

    @Test
    void lockHoldAndLongestLockTtlSurviveASnapshot() throws IOException {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        Command.Builder activation = activate(1, 1000, 0);
        activation.getActivateBuilder().setLockDelayMillis(3000);
        group.execute(activation);
        long sessionId = group.openSession(400_000);
        Command.Builder acquisition = executeAll(putEphemeral("truck", "owner", sessionId));
        acquisition
                .getTxnBuilder()
                .addComparesBuilder()
                .setKey(toBytes("truck"))
                .setCreateRevision(0);
        group.restoreBackup();
        group.changeView(true, 0);

        group.advanceTime(2980);
        group.execute(putEphemeral("data", "", sessionId));
        assertThat(group.getFailureCode(acquisition)).isEqualTo(FailureCode.FAILED_PRECONDITION);
        group.advanceTime(60);
        group.execute(acquisition);

        group.restoreBackup();
        group.changeView(true, 0);
        assertThat(group.execute(seal()).getNamespaceInfo().getLongestGrantTtlMillis())
                .isEqualTo(400_000);
    }

    @Test
    void upperBoundOfTheSuccessorDelayCountsOnlyPossibleLocks() {
        TestGroup group = TestGroup.createActive();
        long sessionId = group.openSession(400_000);
        Command.Builder dataPut = putEphemeral("data", "value", sessionId);
        Command.Builder keepSession = put("data", "value");
        keepSession.getPutBuilder().setKeepSession(true);
        Command.Builder open = Command.newBuilder();
        open.getOpenSessionBuilder().setSessionId(77).setTtlMillis(500_000);

        assertThat(computeMaxDelayMillis(group, put("k", "v"), dataPut, open)).isEqualTo(60_000);
        assertThat(computeMaxDelayMillis(group, putEphemeral("/locks/a", "", sessionId)))
                .isEqualTo(400_000);
        assertThat(computeMaxDelayMillis(group, executeAll(executeAll(dataPut))))
                .isEqualTo(400_000);
        assertThat(computeMaxDelayMillis(group, keepSession)).isEqualTo(400_000);
        assertThat(computeMaxDelayMillis(group, open, putEphemeral("/locks/a", "", 77)))
                .isEqualTo(500_000);
        assertThat(computeMaxDelayMillis(group, activate(1, 600_000, 0))).isEqualTo(600_000);
        open.getOpenSessionBuilder().setTtlMillis(200_000);
        assertThat(computeMaxDelayMillis(group, open)).isEqualTo(200_000);
    }

    private static long computeMaxDelayMillis(TestGroup group, Command.Builder... commands) {
        return group.backup.computeMaxSuccessorDelayMillis(Stream.of(commands)
                .map(command -> LogEntries.encode(LogEntry.newBuilder()
                        .setWrite(Write.newBuilder().setCommand(command))
                        .build()))
                .toList());
    }

    @Test
    void lockWithATtlAboveOneDayCountsInFullFromFeatureLevelThree() {
        for (int featureLevel = 2; featureLevel <= 3; featureLevel++) {
            TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
            group.supportedFeatureLevel = featureLevel;
            group.execute(activate(1, 0, 0));
            group.execute(putEphemeral("/locks/truck", "", group.openSession(TimeUnit.DAYS.toMillis(2))));

            NamespaceInfo info = group.execute(seal()).getNamespaceInfo();

            long expectedMillis = TimeUnit.DAYS.toMillis(featureLevel == 3 ? 2 : 1);
            assertThat(info.getLongestGrantTtlMillis()).isEqualTo(expectedMillis);
            assertThat(info.getSuccessorDelayMillis()).isEqualTo(expectedMillis);
        }
    }

    @Test
    @ExpectedFailure("Below feature level 3, a replacement waits at most 24 hours for a lock")
    void lockWithATtlAboveOneDayCountsInFullAtFeatureLevelTwo() {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = 2;
        long ttlMillis = TimeUnit.DAYS.toMillis(2);
        group.execute(activate(1, 0, 0));
        group.execute(putEphemeral("/locks/truck", "", group.openSession(ttlMillis)));

        assertThat(group.execute(seal()).getNamespaceInfo().getSuccessorDelayMillis())
                .isEqualTo(ttlMillis);
    }

    @Test
    @ExpectedFailure("A second replacement shortens a wait for locks to 24 hours")
    void lockDelayAboveOneDayCountsInFullForTheNextSuccessor() {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        long delayMillis = TimeUnit.DAYS.toMillis(2);
        group.execute(activate(1, delayMillis, 0));

        assertThat(group.execute(seal()).getNamespaceInfo().getLongestGrantTtlMillis())
                .isEqualTo(delayMillis);
    }

    @Test
    @ExpectedFailure("Locks do not wait if only nodes of earlier releases activate a group of feature level 1")
    void groupOfFeatureLevelOneRefusesLocksDuringItsGrantDelay() {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = 1;
        group.execute(activate(1, 60_000, 0));

        assertThat(group.getFailureCode(putEphemeral("/locks/truck", "", group.openSession(10_000))))
                .isEqualTo(FailureCode.FAILED_PRECONDITION);
    }

    @Test
    void lockFromBeforeFeatureLevelThreeCountsWithItsTtl() {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = 2;
        group.execute(activate(1, 0, 0));
        group.execute(putEphemeral("truck", "", group.openSession(600_000)));
        group.execute(putEphemeral("event", "data", group.openSession(3_600_000)));

        group.supportedFeatureLevel = 3;

        assertThat(group.execute(seal()).getNamespaceInfo().getLongestGrantTtlMillis())
                .isEqualTo(600_000);
    }

    @Test
    void npmElectionFromBeforeFeatureLevelThreeCountsWithItsTtl() {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = 2;
        group.execute(activate(1, 0, 0));
        // The key has the decimal id, which equals the hexadecimal one below 10.
        for (int index = 0; index < 10; index++) {
            group.openSession(10_000);
        }
        long sessionId = group.openSession(900_000);
        group.execute(putEphemeral("election/dispatch/" + sessionId, "leader", sessionId));
        group.execute(putEphemeral("event/" + sessionId, "data", group.openSession(3_600_000)));

        group.supportedFeatureLevel = 3;

        assertThat(group.execute(seal()).getNamespaceInfo().getLongestGrantTtlMillis())
                .isEqualTo(900_000);
    }

    @Test
    void emptyKeyFromBeforeFeatureLevelThreeCountsOnlyUntilItsSessionEnds() throws IOException {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = 2;
        group.execute(activate(1, 0, 0));
        Request.Builder getInfo = Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance());
        long sessionId = group.openSession(43_200_000);
        group.execute(putEphemeral("marker", "", sessionId));
        group.supportedFeatureLevel = 3;
        group.runTicks(5000, group::runUntilIdle);
        group.execute(putEphemeral("event", "data", group.openSession(3_600_000)));
        group.restoreBackup();
        group.swapPrimary();
        assertThat(group.call(getInfo).getGetNamespaceInfo().getSuccessorDelayMillis())
                .isEqualTo(43_200_000);

        group.execute(revokeSession(sessionId));

        assertThat(group.call(getInfo).getGetNamespaceInfo().getSuccessorDelayMillis())
                .isEqualTo(300_000);
        assertThat(group.execute(seal()).getNamespaceInfo().getLongestGrantTtlMillis())
                .isEqualTo(60_000);
    }

    @Test
    void sealFailsRequestsThatArrivedBeforeIt() {
        TestGroup group = TestGroup.createActive();
        long leaderId = group.openSession(2000);
        long revokedId = group.openSession(3000);
        group.openSession(9000);
        group.execute(campaign("a", leaderId));
        group.execute(campaign("b", revokedId));
        group.execute(revokeSession(revokedId));
        List<TestCaller> callers = new ArrayList<>(List.of(group.openStream(watch("a", "", 0))));
        callers.add(group.send(renewSession(leaderId)));
        callers.add(group.send(read(selectRange("a", ""))));
        callers.add(group.send(watchGrants(leaderId)));
        TestCaller sealer = group.send(write(seal()));
        callers.add(group.send(write(put("k", "v"))));
        callers.add(group.send(write(activate(1, 0, 0))));
        group.commitEntries();
        group.advanceTime(10_000);
        assertThat(callers).extracting(TestCaller::getFailureCode).containsOnly(FailureCode.NAMESPACE_NOT_FOUND);
        assertThat(sealer.getOnlyResponse().getWrite().getNamespaceInfo().getLongestGrantTtlMillis())
                .isEqualTo(3000);
        assertThat(group.call(write(seal()))).isEqualTo(sealer.getOnlyResponse());
    }

    @Test
    void clientCannotSendLifecycleCommands() {
        TestCaller caller = new TestCaller();
        caller.isNode = false;
        assertThat(TestGroup.createActive().send(write(seal()), caller).getFailureCode())
                .isEqualTo(FailureCode.PERMISSION_DENIED);
    }

    @Test
    void unconfirmedPrimaryGivesNoAnswerNotEvenANegativeOne() {
        TestGroup group = TestGroup.createActive();
        List<TestCaller> callers = List.of(
                        read(selectRange("a", "")),
                        read(selectRange("a", "").setRevision(99)),
                        renewSession(99),
                        watchGrants(99),
                        watch("a", "", 0),
                        Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance()),
                        Request.newBuilder().setListSessions(ListSessionsRequest.getDefaultInstance()))
                .stream()
                .map(group::send)
                .toList();
        group.runTicks(5000, () -> {});
        group.changeView(true, 0);
        assertThat(callers).allSatisfy(caller -> {
            assertThat(caller.getFailureCode()).isEqualTo(FailureCode.NOT_PRIMARY);
            assertThat(caller.getOnlyResponse().getFailure().getRoute()).isEqualTo(group.getRoute());
        });
    }
}
