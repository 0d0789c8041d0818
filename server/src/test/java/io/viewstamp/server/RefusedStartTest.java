package io.viewstamp.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class RefusedStartTest {
    @TempDir
    Path dataDirectory;

    @TempDir(factory = SharedMemoryFactory.class)
    Path runtimeDirectory;

    static final class SharedMemoryFactory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
                throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "viewstamp-test");
        }
    }

    @Test
    void startUnderAnotherNameKeepsTheWatermark() throws IOException {
        startServer("n1").abort();
        Path watermark = runtimeDirectory.resolve("watermark");
        byte[] expected = Files.readAllBytes(watermark);

        assertThatThrownBy(() -> startServer("node1")).hasMessageContaining("belongs to node n1");

        assertThat(watermark).hasBinaryContent(expected);
    }

    private Server startServer(String name) throws IOException {
        return Server.start(
                ServerOptions.createBuilder(name, TestNode.formatAddress(TestCluster.findFreePort()), dataDirectory)
                        .setRuntimeDirectory(runtimeDirectory)
                        .setEventLoopCount(1)
                        .build());
    }
}
