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
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class BackupTest {
    private static final KeyValue LARGE = ScriptedTest.createKeyValue("a", 3).toBuilder()
            .setValue(ByteString.copyFrom(new byte[300_000]))
            .build();
    private static final KeyValue EPHEMERAL =
            ScriptedTest.createKeyValue("b", 4).toBuilder().setSessionId(9).build();
    private static final KeyValue SMALL = ScriptedTest.createKeyValue("c", 5);

    private final List<AdminRequest> adminRequests = new CopyOnWriteArrayList<>();
    private volatile ClusterStatus status = ClusterStatus.newBuilder()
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
                    .setGetNamespaceInfo(NamespaceInfo.newBuilder().setSuccessorDelayMillis(90_000));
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
                                .setSuccessorDelayMillis(90_000))
                        .build());
    }

    @ParameterizedTest
    @CsvSource({"1, 3, true", "2, 1, true", "3, 1, false", "2, 2, false"})
    void restoreWaitsForLocksIfTheCatalogMayNot(int catalogLevel, int otherLevel, boolean expectsWait)
            throws InterruptedException {
        ClusterStatus.Builder mixed = ClusterStatus.newBuilder();
        mixed.addNodesBuilder().setName("n1").setFeatureLevel(catalogLevel);
        mixed.addNodesBuilder().setName("n2").setFeatureLevel(otherLevel);
        mixed.getCatalogBuilder().addMembersBuilder().setNode("n1");
        status = mixed.build();

        assertRestoreWait(expectsWait);
    }

    @Test
    void restoreWaitsForLocksWhileARemovedNodeOfLevelOneIsInTheCatalog() throws InterruptedException {
        setStatusWithRemovedCatalogMember();

        assertRestoreWait(true);
    }

    @Test
    void forcedRecoveryIsRefusedWhileARemovedNodeOfLevelOneIsTheCatalogPrimary() {
        setStatusWithRemovedCatalogMember();

        assertThatThrownBy(() -> client.getAdmin().forceRecovery("orders"))
                .isInstanceOf(NotAppliedException.class)
                .hasMessageContaining("[n2]");
    }

    private void setStatusWithRemovedCatalogMember() {
        ClusterStatus.Builder mixed = ClusterStatus.newBuilder();
        mixed.addNodesBuilder().setName("n1").setState("alive").setFeatureLevel(3);
        mixed.addNodesBuilder().setName("n2").setState("removed").setFeatureLevel(1);
        mixed.getCatalogBuilder().setPrimary("n2").addMembersBuilder().setNode("n2");
        status = mixed.build();
    }

    private void assertRestoreWait(boolean expectsWait) throws InterruptedException {
        FutureTask<BackupProgress> restore = new FutureTask<>(this::restoreBackup);
        Thread thread = new Thread(restore);

        thread.start();
        while (thread.isAlive()
                && Arrays.stream(thread.getStackTrace())
                        .noneMatch(frame -> frame.getMethodName().equals("sleep"))) {
            thread.join(10);
        }
        thread.interrupt();
        thread.join();

        assertThat(adminRequests).hasSize(expectsWait ? 0 : 4);
        if (expectsWait) {
            assertThatThrownBy(restore::get).hasCauseInstanceOf(InterruptedIOException.class);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0, alive, orders, true",
        "1, alive, orders, true",
        "1, dead, orders, true",
        "1, removed, orders, false",
        "1, alive, _catalog, false",
        "2, alive, orders, false"
    })
    void forcedRecoveryIsRefusedWhileANodeWouldNotDelayLocks(
            int featureLevel, String nodeState, String namespace, boolean expectsRefusal) {
        ClusterStatus.Builder mixed = ClusterStatus.newBuilder();
        mixed.addNodesBuilder().setName("n1").setState("alive").setFeatureLevel(3);
        mixed.addNodesBuilder().setName("n2").setState(nodeState).setFeatureLevel(featureLevel);
        mixed.getCatalogBuilder().addMembersBuilder().setNode("n1");
        status = mixed.build();

        if (expectsRefusal) {
            assertThatThrownBy(() -> client.getAdmin().forceRecovery(namespace))
                    .isInstanceOf(NotAppliedException.class)
                    .hasMessageContaining("[n2]");
        } else {
            client.getAdmin().forceRecovery(namespace);
        }

        assertThat(adminRequests).hasSize(expectsRefusal ? 0 : 1);
    }

    @Test
    void forcedRecoveryIgnoresTheStatusOfANodeThatHasNotJoined() {
        isNextStatusUnjoined.set(true);

        forcedRecoveryIsRefusedWhileANodeWouldNotDelayLocks(1, "alive", "orders", true);
    }

    @Test
    void restoreIgnoresTheStatusOfANodeThatHasNotJoined() throws InterruptedException {
        isNextStatusUnjoined.set(true);

        restoreWaitsForLocksIfTheCatalogMayNot(1, 3, true);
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
        bytes[11] = 3;
        Files.write(file, bytes);
        assertThatThrownBy(this::restoreBackup).hasMessageContaining("format version 3, expected 1 to 2");
    }
}
