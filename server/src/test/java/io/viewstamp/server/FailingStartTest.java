package io.viewstamp.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.server.api.NodeObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailingStartTest {
    @TempDir
    Path directory;

    @Test
    void stopRequestEndsAStartThatWaitsForItsDisk() throws IOException {
        Files.createDirectories(directory.resolve("data/manifest.tmp/undeletable"));
        CompletableFuture<Void> stopRequest = new CompletableFuture<>();
        ServerOptions options = ServerOptions.createBuilder(
                        "n1", TestNode.formatAddress(TestCluster.findFreePort()), directory.resolve("data"))
                .setRuntimeDirectory(directory.resolve("runtime"))
                .setObserver(new NodeObserver() {
                    @Override
                    public void onStorageFailed(Throwable cause) {
                        stopRequest.complete(null);
                    }
                })
                .build();
        assertThatThrownBy(() -> Server.start(options, stopRequest)).hasMessage("the node was stopped");
    }

    @Test
    void startFailsIfAFileCannotBeOpened() {
        TestNode node = new TestNode("n1", TestCluster.findFreePort(), directory, List.of(), 1);
        node.start();
        node.stop();
        node.disk.makeFilesUnreadable();
        assertThatThrownBy(node::start).hasMessageContaining("manifest: Input/output error");
        node.stop();
    }
}
