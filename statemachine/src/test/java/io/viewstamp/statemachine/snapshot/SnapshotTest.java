package io.viewstamp.statemachine.snapshot;

import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.compact;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.statemachine.Snapshot;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.format.CandidateState;
import io.viewstamp.statemachine.format.ElectionState;
import io.viewstamp.statemachine.format.ManagedSetState;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.format.SnapshotHeader;
import io.viewstamp.statemachine.serving.NamespaceService;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;

class SnapshotTest {
    private final TestGroup group = TestGroup.createActive();

    @Test
    void snapshotIsUnaffectedByConcurrentWrites() throws IOException {
        Random random = new Random(1);
        long clientId = group.execute(registerClient()).getClientId();
        long sessionId = group.openSession(60_000);
        long number = 0;
        for (int round = 0; round < 5; round++) {
            byte[] expected = TestGroup.serializeSnapshot(group.backup.takeSnapshot());
            Snapshot snapshot = group.primary.takeSnapshot();
            CompletableFuture<byte[]> concurrent =
                    CompletableFuture.supplyAsync(() -> TestGroup.serializeSnapshot(snapshot));
            for (int index = 0; index < 5000; index++) {
                String key = "k" + random.nextInt(20_000);
                Command.Builder command = index % 50 == 0
                        ? delete(key, key + "z")
                        : putEphemeral(key, "v" + index, index % 3 == 0 ? sessionId : 0);
                assertThat(group.call(writeNumbered(clientId, ++number, Math.max(1, number - 10), command))
                                .hasWrite())
                        .isTrue();
            }
            group.execute(compact(group.getRevision() - 1000));
            assertThat(concurrent.join()).isEqualTo(expected);
            assertThat(TestGroup.serializeSnapshot(snapshot)).isEqualTo(expected);
            group.restoreBackup();
        }
        group.execute(closeSession(sessionId));
        group.restoreBackup();
    }

    @Test
    void putOfAnEqualLengthChangesNeitherAnOpenSnapshotNorAnEarlierResponse() throws IOException {
        group.execute(put("k", "v1"));
        Snapshot first = group.primary.takeSnapshot();
        byte[] expectedFirst = TestGroup.serializeSnapshot(first);
        group.execute(put("k", "v2"));
        Snapshot second = group.primary.takeSnapshot();
        byte[] expectedSecond = TestGroup.serializeSnapshot(second);
        assertThat(TestGroup.serializeSnapshot(first)).isEqualTo(expectedFirst);
        first.release();
        group.execute(put("k", "v3"));
        assertThat(TestGroup.serializeSnapshot(second)).isEqualTo(expectedSecond);
        second.release();

        KeyValue exported = group.primary.exportKeys(ByteString.EMPTY, 1024).getFirst();
        Command.Builder command = put("k", "v4");
        command.getPutBuilder().setReturnPrevious(true);
        KeyValue previous = group.execute(command).getPut().getPrevious();
        group.execute(put("k", "v5"));
        assertThat(exported.getValue().toStringUtf8()).isEqualTo("v3");
        assertThat(previous).isEqualTo(exported);
        group.restoreBackup();
    }

    @Test
    void truncatedSnapshotIsRefused() {
        group.execute(put("k", "v"));
        byte[] snapshot = TestGroup.serializeSnapshot(group.primary.takeSnapshot());
        for (int length = 0; length < snapshot.length; length++) {
            InputStream input = new ByteArrayInputStream(snapshot, 0, length);
            assertThatThrownBy(() -> NamespaceService.restore(group, input)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void contradictoryHeaderIsRefused() throws IOException {
        new TestFleet(group, "loads", 2).start(2);
        assertHeaderRefused(
                "contradict",
                header -> header.addElections(ElectionState.newBuilder()
                        .setName("leader")
                        .addCandidates(CandidateState.newBuilder().setSessionId(7))
                        .build()
                        .toByteString()));
        assertHeaderRefused(
                "contradict",
                header -> header.addElections(ElectionState.newBuilder()
                        .setName("leader")
                        .setToken(1)
                        .build()
                        .toByteString()));
        assertHeaderRefused("contradict", header -> {
            ShardSetState.Builder set = ShardSetState.parseFrom(header.getShardSets(0)).toBuilder();
            set.getShardsBuilder(0).clearCandidates();
            header.setShardSets(0, set.build().toByteString());
        });
        assertHeaderRefused("worker_id=", header -> {
            ShardSetState.Builder set = ShardSetState.parseFrom(header.getShardSets(0)).toBuilder();
            set.setManaged(ManagedSetState.parseFrom(set.getManaged()).toBuilder()
                    .removeWorkers(0)
                    .build()
                    .toByteString());
            header.setShardSets(0, set.build().toByteString());
        });
        assertHeaderRefused("lifecycle=9", header -> header.setLifecycleValue(9));
    }

    private void assertHeaderRefused(String expectedText, ThrowingConsumer<SnapshotHeader.Builder> damage)
            throws IOException {
        byte[] valid = TestGroup.serializeSnapshot(group.primary.takeSnapshot());
        int headerOffset = 2 * Integer.BYTES;
        InputStream rest = new ByteArrayInputStream(valid, headerOffset, valid.length - headerOffset);
        SnapshotHeader.Builder header = SnapshotHeader.parseDelimitedFrom(rest).toBuilder();
        damage.accept(header);
        ByteArrayOutputStream damaged = new ByteArrayOutputStream();
        damaged.write(valid, 0, headerOffset);
        header.build().writeDelimitedTo(damaged);
        rest.transferTo(damaged);

        assertThatThrownBy(() -> NamespaceService.restore(group, new ByteArrayInputStream(damaged.toByteArray())))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(expectedText);
    }

    @Test
    void unknownFormatVersionsAreRefused() {
        byte[] snapshot = TestGroup.serializeSnapshot(group.primary.takeSnapshot());
        snapshot[4] = 9;
        assertThatThrownBy(() -> NamespaceService.restore(group, new ByteArrayInputStream(snapshot)))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("version=9");
        assertThatThrownBy(() -> group.backup.apply(2, new byte[] {9})).hasMessageContaining("version=9");
    }
}
