package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.server.budget.DiskSpace;
import io.viewstamp.simulator.control.ScriptedNode;
import io.viewstamp.statemachine.NamespaceOptions;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups whose quorum needs a member that is short of disk space. */
class FullDiskQuorumTest extends ScriptedFailureTest {
    private static final String VALUE = "x".repeat(1500);

    /** Leaves {@code backup} only the disk space for deletions, so that it misses the last writes. */
    private void exceedDiskLimit(ScriptedNode backup) {
        long sessionId = client.openSession().getId();
        client.startCalls(300, 20, index -> putEphemeralKey(sessionId, "key" + index))
                .forEach(client::await);
        backup.setDiskSpace(new DiskSpace(1L << 30, 900 << 10));
        cluster.runForMillis(1000);
        client.startCalls(200, 20, index -> putEphemeralKey(sessionId, "key" + (300 + index)))
                .forEach(client::await);
        assertThat(cluster.getStatus(primary, ScriptedClient.NAMESPACE).getMembersList())
                .anyMatch(member -> member.getCommitNumber() < 400);
    }

    private CompletableFuture<CommandResult> putEphemeralKey(long sessionId, String key) {
        return client.namespace
                .getRaw()
                .execute(Command.newBuilder()
                        .setPut(PutRequest.newBuilder()
                                .setKey(ByteString.copyFromUtf8(key))
                                .setValue(ByteString.copyFromUtf8(VALUE))
                                .setSessionId(sessionId))
                        .build());
    }

    private void assertDeletionSucceeds() {
        assertThatCode(() -> client.await(client.namespace.deleteAsync(KeyRange.prefix("key"))))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laggingBackupCatchesUpWhileAWipedMemberRecovers(boolean isPrimary) {
        startCluster(createOptions(NamespaceOptions.DEFAULT, 2 << 20, 256 << 10, 16_384));
        IntStream.range(0, 20).forEach(index -> client.put("large" + index, VALUE.repeat(400)));
        ScriptedNode laggingBackup = cluster.getNode(backups.getFirst());
        exceedDiskLimit(laggingBackup);

        // Otherwise the backup can fetch its short suffix while the wiped member is unreachable.
        laggingBackup.pause(1000);
        cluster.getNode(isPrimary ? primary : backups.getLast()).restartEmpty();
        cluster.runForMillis(10_000);

        assertDeletionSucceeds();
        assertThat(cluster.getStatus(primary, ScriptedClient.NAMESPACE).getMembersList())
                .anyMatch(member -> member.getStatus().equals("recovering"));
    }

    /** Returns a backup whose disk fails any write beyond its capacity, which has no room for a second checkpoint. */
    private ScriptedNode startClusterWithSmallDisk() {
        return startClusterWithSmallDisk(NamespaceOptions.DEFAULT);
    }

    private ScriptedNode startClusterWithSmallDisk(NamespaceOptions options) {
        startCluster(createOptions(options, 1 << 20, 4 << 20, 16_384));
        overwriteLargeKeys(240, "a");
        cluster.runForMillis(5000);
        ScriptedNode backup = cluster.getNode(backups.getFirst());
        long capacityBytes = backup.disk.getUsedBytes() + (2 << 20);
        // The window's margin is one WAL segment, which holds several Prepares only at its production size.
        backup.disk.setCapacityBytes(capacityBytes + (1 << 20));
        backup.setDiskProbe(() -> new DiskSpace(1L << 30, capacityBytes - backup.disk.getUsedBytes()));
        cluster.runForMillis(1000);
        return backup;
    }

    private void overwriteLargeKeys(int putCount, String character) {
        IntStream.range(0, putCount).forEach(index -> client.put("large" + index % 20, character.repeat(200_000)));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void backupWithoutRoomForTwoCheckpointsCompletesAQuorum(boolean isPrimaryKilled, boolean restartsDuringDownload) {
        ScriptedNode backup = startClusterWithSmallDisk();
        backup.pause(20_000);
        overwriteLargeKeys(120, "b");
        cluster.runForMillis(30_000);
        assertThat(backup.countEvents(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED))
                .isZero();

        cluster.getNode(isPrimaryKilled ? primary : backups.getLast()).kill();
        if (restartsDuringDownload) {
            var _ = client.namespace.putAsync("key", "");
            cluster.waitUntil(
                    "the backup has discarded its state",
                    () -> backup.countEvents(ProtocolEvent.REDUNDANT_STATE_DISCARDED) > 0);
            cluster.runForMillis(100);
            backup.kill();
            backup.start();
        }
        cluster.runForMillis(10_000);

        assertDeletionSucceeds();
        assertThat(client.getValue("large19")).isEqualTo("b".repeat(200_000));
    }

    /** The reserve is two WAL segments, which have 512 KiB here. */
    @ParameterizedTest
    @CsvSource({"250000, 0", "900000, 1"})
    void downloadInPlaceOfACheckpointLeavesTheReserveOfTheOtherGroups(int remainingBytes, int expectedDiscardCount) {
        NamespaceOptions withoutHistory = new NamespaceOptions(1, 1, 65_536, 64L << 20, 2 << 20);
        ScriptedNode backup = startClusterWithSmallDisk(withoutHistory);
        int checkpointBytes = backup.disk.listFiles().stream()
                .filter(name -> name.startsWith("checkpoint-"))
                .mapToInt(backup.disk::getSizeBytes)
                .max()
                .orElseThrow();
        // The next checkpoint has 20 large values and the added keys.
        int addedBytes = checkpointBytes + (2 << 20) - remainingBytes - 20 * 200_000;
        backup.pause(20_000);
        IntStream.range(0, 10).forEach(index -> client.put("added" + index, "a".repeat(addedBytes / 10)));
        overwriteLargeKeys(120, "b");
        cluster.runForMillis(30_000);

        cluster.getNode(backups.getLast()).kill();
        var _ = client.namespace.putAsync("key", "");
        cluster.runForMillis(10_000);

        assertThat(backup.countEvents(ProtocolEvent.REDUNDANT_STATE_DISCARDED)).isEqualTo(expectedDiscardCount);
    }

    /** The primary still has the entries that the backup lacks, but they exceed the backup's free space. */
    @Test
    void backupWithoutRoomForItsMissingEntriesCompletesAQuorum() {
        ScriptedNode backup = startClusterWithSmallDisk();
        backup.pause(20_000);
        client.await(client.namespace
                .getRaw()
                .execute(Command.newBuilder()
                        .setCompact(CompactRequest.newBuilder().setRevision(client.put("key", "")))
                        .build()));
        overwriteLargeKeys(40, "b");
        cluster.runForMillis(30_000);

        cluster.getNode(backups.getLast()).kill();
        cluster.runForMillis(10_000);

        assertDeletionSucceeds();
        assertThat(client.getValue("large19")).isEqualTo("b".repeat(200_000));
    }

    private void fillDisksWithLog() {
        startCluster();
        long sessionId = client.openSession().getId();
        for (String name : cluster.getNodeNames()) {
            ScriptedNode node = cluster.getNode(name);
            long capacityBytes = node.disk.getUsedBytes() + (1 << 20);
            node.disk.setCapacityBytes(capacityBytes);
            node.setDiskProbe(() -> new DiskSpace(1L << 30, capacityBytes - node.disk.getUsedBytes()));
        }
        client.startCalls(1500, 10, index -> putEphemeralKey(sessionId, "key" + index));
        cluster.runForMillis(30_000);
    }

    @Test
    void deletionSucceedsAfterTheLogHasFilledTheDisks() {
        fillDisksWithLog();

        assertDeletionSucceeds();
    }

    @Test
    void deletionSucceedsOnceTheFilledDisksHaveSpace() {
        fillDisksWithLog();

        for (String name : cluster.getNodeNames()) {
            cluster.getNode(name).disk.setFull(false);
            cluster.getNode(name).setDiskSpace(DiskSpace.UNLIMITED);
        }
        cluster.runForMillis(30_000);

        assertDeletionSucceeds();
    }
}
