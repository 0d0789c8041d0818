package io.viewstamp.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.cli.backup.HistoryReader.RestorePoint;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.client.internal.admin.BackupFile;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.NamespaceSettings;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The history has the revisions 10 to 40, each at the second of its number. Logs begin at 10, 20 and 30, and backups at 10 and 30. */
class HistoryReaderTest {
    private static final long GROUP_ID = 7;

    private final Map<Long, List<KeyValue>> statesByRevision = new TreeMap<>();
    private final Map<String, KeyValue> state = new TreeMap<>();
    private HistoryDirectory directory;
    private Path output;
    private ChangeLogWriter log;

    @BeforeEach
    void writeHistory(@TempDir Path parent) throws IOException {
        directory = new HistoryDirectory(Files.createDirectory(parent.resolve("orders.history")));
        output = parent.resolve("output");
        Random random = new Random(1);
        List.of("k1", "k4").forEach(key -> state.put(key, createKeyValue(key, 5)));
        statesByRevision.put(10L, List.copyOf(state.values()));
        writeBase(10);
        startLog(10, 9_500);
        for (long revision = 11; revision <= 40; revision++) {
            for (int change = 0; change < 2; change++) {
                String key = "k" + (3 * change + random.nextInt(3));
                KeyValue keyValue = createKeyValue(key, revision);
                boolean isDeleted = random.nextInt(3) == 0;
                state.compute(key, (_, _) -> isDeleted ? null : keyValue);
                log.appendEvent(Event.newBuilder()
                        .setDeleted(isDeleted)
                        .setKeyValue(keyValue)
                        .build());
            }
            statesByRevision.put(revision, List.copyOf(state.values()));
            log.commit(createMark(revision, revision), revision == 25 ? createSettings(25) : null, 0);
            if (revision == 20 || revision == 30) {
                log.recordSuccessor();
                startLog(revision, 0);
            }
        }
        writeBase(30);
    }

    @Test
    void givesTheStateAndSettingsOfEachRevisionAndTime() throws IOException {
        for (long revision = 10; revision <= 40; revision++) {
            RestorePoint point = openReader().findRevision(revision);
            assertThat(readState(point)).isEqualTo(statesByRevision.get(revision));
            assertThat(BackupFile.readBlocks(output, (_, _) -> {}).settings()).isEqualTo(createSettings(revision));
            assertThat(openReader().findTime(Instant.ofEpochMilli(revision * 1000 + 999)))
                    .contains(point);
        }
        assertThat(openReader().findLatestState().revision()).isEqualTo(40);
    }

    @Test
    void refusesWhatLiesOutsideTheHistory() {
        assertThatThrownBy(() -> openReader().findRevision(9)).hasMessageContaining("begins at revision 10");
        assertThatThrownBy(() -> openReader().findRevision(41)).hasMessageContaining("ends with revision 40");
        assertThatThrownBy(() -> openReader().findTime(Instant.ofEpochSecond(43)))
                .hasMessageContaining("ends with revision 40");
    }

    @Test
    void timeWithoutAMarkIsKnownOnlyIfNothingHasChanged() throws IOException {
        log.commit(createMark(100, 40), null, 0);
        log.commit(createMark(200, 41), null, 0);

        assertThat(openReader()
                        .findTime(Instant.ofEpochSecond(70))
                        .orElseThrow()
                        .revision())
                .isEqualTo(40);
        assertThatThrownBy(() -> openReader().findTime(Instant.ofEpochSecond(150)))
                .hasMessageContainingAll("revision 40 at 1970-01-01T00:01:40Z", "revision 41 at", "--at-revision");
    }

    @Test
    void knowsWhenTheNamespaceDidNotExist() throws IOException {
        log.recordDeletion(50_000);

        assertThat(openReader().findLatestState().isDeleted()).isTrue();
        assertThat(openReader().findTime(Instant.ofEpochSecond(5))).isEmpty();
        assertThat(openReader().findTime(Instant.ofEpochSecond(50))).isEmpty();
        assertThatThrownBy(() -> openReader().findTime(Instant.ofEpochSecond(45)))
                .isInstanceOf(CommandException.class);
    }

    @Test
    void namesEachMissingFile() throws IOException {
        Files.delete(directory.getLogPath(30));
        assertThatThrownBy(() -> openReader().findLatestState())
                .hasMessageContainingAll("lacks the log after", "020.changes");
        Files.delete(directory.getLogPath(10));
        assertThatThrownBy(() -> readState(openReader().findRevision(25)))
                .hasMessageContainingAll("gap between revision 10 and", "020.changes");
        Files.delete(directory.getBasePath(10));
        assertThatThrownBy(() -> readState(openReader().findRevision(25)))
                .hasMessageContaining("lacks the full backup");
    }

    @Test
    void refusesEachFlippedByteAndEachTruncationByName() throws IOException {
        Path file = directory.getLogPath(30);
        byte[] original = Files.readAllBytes(file);
        for (int index = 0; index < original.length; index++) {
            byte[] flipped = original.clone();
            flipped[index] ^= 1;
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(original, index))) {
                Files.write(file, damaged);
                assertThatThrownBy(() -> readState(openReader().findLatestState()))
                        .isInstanceOf(CommandException.class)
                        .hasMessageContaining(file.toString());
            }
        }
        assertThat(readState(openReader().findTime(Instant.ofEpochSecond(25)).orElseThrow()))
                .isEqualTo(statesByRevision.get(25L));
    }

    @Test
    void ignoresAndOverwritesAnUncommittedTail() throws IOException {
        Files.write(directory.getLogPath(30), new byte[1000], StandardOpenOption.APPEND);
        assertThat(readState(openReader().findLatestState())).isEqualTo(statesByRevision.get(40L));

        log = new ChangeLogWriter(ChangeLog.readLog(directory.getLogPath(30)));
        log.appendEvent(
                Event.newBuilder().setKeyValue(createKeyValue("new", 41)).build());
        log.commit(createMark(41, 41), null, 0);

        assertThat(readState(openReader().findLatestState())).contains(createKeyValue("new", 41));
    }

    @Test
    void expiryKeepsWhatTheCutoffNeeds() throws IOException {
        directory.deleteExpiredFiles(29_999);
        assertThat(readState(openReader().findRevision(29))).isEqualTo(statesByRevision.get(29L));

        directory.deleteExpiredFiles(Long.MAX_VALUE);

        assertThat(directory.listBases()).containsOnlyKeys(30L);
        assertThat(directory.listLogFiles()).containsOnlyKeys(30L);
        assertThat(readState(openReader().findLatestState())).isEqualTo(statesByRevision.get(40L));
    }

    private HistoryReader openReader() throws IOException {
        return new HistoryReader(directory);
    }

    private List<KeyValue> readState(RestorePoint point) throws IOException {
        openReader().writeBackup(point, output);
        List<KeyValue> keyValues = new ArrayList<>();
        BackupFile.readBlocks(output, (block, _) -> keyValues.addAll(block.getKeyValuesList()));
        return keyValues;
    }

    private void startLog(long revision, long absentMillis) throws IOException {
        log = ChangeLogWriter.createLog(
                directory.getLogPath(revision),
                GROUP_ID,
                new Absence(0, absentMillis),
                createMark(revision, revision),
                createSettings(revision),
                0);
    }

    private void writeBase(long revision) throws IOException {
        try (OutputStream stream = Files.newOutputStream(directory.getBasePath(revision))) {
            BackupFile.Writer writer = new BackupFile.Writer(
                    stream,
                    revision,
                    BackupSource.newBuilder().setGroupId(GROUP_ID).build(),
                    NamespaceSettings.getDefaultInstance());
            for (KeyValue keyValue : statesByRevision.get(revision)) {
                writer.writeKeyValue(keyValue);
            }
            writer.finish();
        }
    }

    private static Mark createMark(long seconds, long revision) {
        return new Mark(seconds * 1000 - 5, seconds * 1000, revision);
    }

    private static NamespaceSettings createSettings(long revision) {
        return NamespaceSettings.newBuilder()
                .setQuotaBytes(revision < 25 ? 1000 : 2000)
                .build();
    }

    private static KeyValue createKeyValue(String key, long revision) {
        return KeyValue.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFromUtf8("v" + revision))
                .setModRevision(revision)
                .build();
    }
}
