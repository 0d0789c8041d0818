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
import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

    private static Command.Builder importKey(long sequenceNumber, String key, long sessionId) {
        return Command.newBuilder()
                .setImportKeys(ImportRequest.newBuilder()
                        .setSequenceNumber(sequenceNumber)
                        .addKeyValues(KeyValue.newBuilder().setKey(toBytes(key)).setSessionId(sessionId)));
    }

    private static List<String> listKeys(TestGroup group) {
        return group.call(read(selectRange("a", "\0"))).getRange().getKeyValuesList().stream()
                .map(keyValue -> keyValue.getKey().toStringUtf8())
                .toList();
    }

    @Test
    void sequencedImportIgnoresDelayedRequestsAndRefusesAGap() throws IOException {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.execute(importKey(1, "deleted", 7));
        Command.Builder second = importKey(2, "kept", 0);
        second.getImportKeysBuilder().addDeletedKeys(toBytes("deleted"));
        group.execute(second);
        group.restoreBackup();
        group.changeView(true, 0);
        group.execute(importKey(1, "deleted", 7));
        assertThat(group.getFailureCode(importKey(4, "early", 0))).isEqualTo(FailureCode.FAILED_PRECONDITION);

        group.execute(activate(1000, 0, 0));

        assertThat(listKeys(group)).containsExactly("kept");
        assertThat(group.hasSession(7)).isFalse();
    }

    @Test
    void importedSessionsHaveTheirWholeTtlFromTheActivationAndNoKeyBecomesPermanent() throws IOException {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        Command.Builder first = importKey(1, "leased", -7);
        first.getImportKeysBuilder().addSessionsBuilder().setSessionId(-7).setTtlMillis(5000);
        group.execute(first);
        group.execute(importKey(2, "without-lease", 8));
        group.restoreBackup();
        group.changeView(true, 0);
        group.advanceTime(60_000);

        group.execute(activate(1000, 0, 0));
        assertThat(listKeys(group)).containsExactly("leased", "without-lease");
        group.advanceTime(1000);
        group.restoreBackup();
        group.changeView(true, 0);
        group.advanceTime(3900);
        assertThat(listKeys(group)).containsExactly("leased");
        group.advanceTime(2000);
        assertThat(listKeys(group)).isEmpty();
    }

    @Test
    void lockHoldOfFeatureLevelThreeSurvivesASnapshot() throws IOException {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = 3;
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
