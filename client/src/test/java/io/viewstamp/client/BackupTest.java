package io.viewstamp.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BackupTest {
    private static final KeyValue LARGE = ScriptedTest.createKeyValue("a", 3).toBuilder()
            .setValue(ByteString.copyFrom(new byte[300_000]))
            .build();
    private static final KeyValue EPHEMERAL =
            ScriptedTest.createKeyValue("b", 4).toBuilder().setSessionId(9).build();
    private static final KeyValue SMALL = ScriptedTest.createKeyValue("c", 5);

    private final List<AdminRequest> adminRequests = new CopyOnWriteArrayList<>();
    private final ClusterStatus status = ClusterStatus.newBuilder()
            .setClusterId(7)
            .setCatalog(NamespaceStatus.getDefaultInstance())
            .build();
    private final AtomicBoolean isNextStatusUnjoined = new AtomicBoolean();
    private LoopbackNode node;
    private ViewstampClient client;
    private Path file;
    private BackupProgress backup;

    @BeforeEach
    void takeBackup(@TempDir Path directory) throws IOException {
        node = new LoopbackNode(this::respondToRequest);
        client = ViewstampClient.connect(node.getAddress());
        file = directory.resolve("backup");
        try (OutputStream output = Files.newOutputStream(file)) {
            backup = client.getAdmin().backupNamespace("source", output, progress -> {});
        }
    }

    @AfterEach
    void stopNode() throws IOException {
        client.close();
        node.close();
    }

    private Response.Builder respondToRequest(Request request) {
        if (request.hasGetNamespaceInfo()) {
            return Response.newBuilder()
                    .setGetNamespaceInfo(NamespaceInfo.newBuilder().setLongestTtlMillis(90_000));
        }
        if (request.getAdmin().hasStatus() && isNextStatusUnjoined.getAndSet(false)) {
            ClusterStatus.Builder unjoined = ClusterStatus.newBuilder().setReportingNode("n6");
            unjoined.addNodesBuilder().setName("n6").setState("alive").setFeatureLevel(3);
            return Response.newBuilder().setAdmin(AdminResponse.newBuilder().setStatus(unjoined));
        }
        if (request.getAdmin().hasStatus()) {
            return Response.newBuilder().setAdmin(AdminResponse.newBuilder().setStatus(status));
        }
        if (request.hasAdmin()) {
            adminRequests.add(request.getAdmin());
            return Response.newBuilder()
                    .setAdmin(AdminResponse.newBuilder()
                            .setRoute(Route.newBuilder().setNamespace("copy").setGroupId(8)));
        }
        return request.getRange().getRevision() == 20
                ? ScriptedTest.createRange(21, false, SMALL)
                : ScriptedTest.createRange(20, true, LARGE, EPHEMERAL);
    }

    private BackupProgress restoreBackup() throws IOException {
        return client.getAdmin().restoreNamespace("copy", 3, file, progress -> {});
    }

    @Test
    void backupIgnoresTheStatusOfANodeThatHasNotJoined() throws IOException {
        isNextStatusUnjoined.set(true);
        try (OutputStream output = Files.newOutputStream(file)) {
            client.getAdmin().backupNamespace("source", output, progress -> {});
        }

        restoreBackup();

        assertThat(isNextStatusUnjoined).isFalse();
        assertThat(adminRequests.get(3).getFinishRestore().getSource().getClusterId())
                .isEqualTo(7);
    }

    @Test
    void restoreImportsAllButEphemeralKeys() throws IOException {
        assertThat(restoreBackup()).isEqualTo(backup).isEqualTo(new BackupProgress(20, 2, 300_004));
        assertThat(adminRequests).hasSize(4);
        assertThat(adminRequests.get(0).getCreateNamespace().getRestore()).isTrue();
        assertThat(adminRequests)
                .flatMap(request -> request.getImportKeys().getKeys().getKeyValuesList())
                .containsExactly(LARGE, SMALL);
        assertThat(adminRequests.get(3).getFinishRestore())
                .isEqualTo(FinishRestoreRequest.newBuilder()
                        .setNamespace("copy")
                        .setGroupId(8)
                        .setBackupRevision(20)
                        .setSource(BackupSource.newBuilder()
                                .setClusterId(7)
                                .setNamespace("source")
                                .setLongestTtlMillis(90_000))
                        .build());
    }

    @Test
    void damagedFileIsRefusedBeforeAnythingChanges() throws IOException {
        byte[] original = Files.readAllBytes(file);
        for (int distance = 0; distance < 48; distance++) {
            for (int index : new int[] {distance, original.length - 1 - distance}) {
                byte[] flipped = original.clone();
                flipped[index] ^= 1;
                for (byte[] damaged : List.of(
                        flipped, Arrays.copyOf(original, index), Arrays.copyOf(original, original.length + 1))) {
                    Files.write(file, damaged);
                    assertThatThrownBy(this::restoreBackup).isInstanceOf(InvalidArgumentException.class);
                }
            }
        }
        assertThat(adminRequests).isEmpty();
    }

    @Test
    void unknownVersionIsNamed() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[11] = 4;
        Files.write(file, bytes);
        assertThatThrownBy(this::restoreBackup).hasMessageContaining("format version 4, expected 1 to 3");
    }
}
