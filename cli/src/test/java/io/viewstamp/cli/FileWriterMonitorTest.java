package io.viewstamp.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.security.FileWriterMonitor;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileWriterMonitorTest {
    @TempDir
    Path directory;

    private Path file;
    private FileWriterMonitor monitor;
    private long nowSeconds;

    @BeforeEach
    void startMonitor() throws IOException {
        file = Files.createFile(
                Files.createDirectory(directory.resolve("target")).resolve("access.toml"));
        Path link = Files.createSymbolicLink(directory.resolve("link"), file);
        monitor = new FileWriterMonitor(link, () -> TimeUnit.SECONDS.toNanos(nowSeconds));
    }

    @AfterEach
    void closeMonitor() {
        monitor.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeEndsWithTheClose(boolean deletesFile) throws IOException {
        if (deletesFile) {
            Files.delete(file);
        }
        try (OutputStream output = Files.newOutputStream(file)) {
            output.write('#');
            Files.writeString(file.resolveSibling("other"), "#");
            assertThat(monitor.isWriteInProgress()).isTrue();
            assertThat(monitor.isWriteInProgress()).isTrue();
        }
        assertThat(monitor.isWriteInProgress()).isFalse();
    }

    @Test
    void renameEndsTheWriteOfTheReplacedFile() throws IOException {
        try (OutputStream output = Files.newOutputStream(file)) {
            output.write('#');
            assertThat(monitor.isWriteInProgress()).isTrue();
            Files.move(Files.writeString(file.resolveSibling("new"), "#"), file, StandardCopyOption.ATOMIC_MOVE);
            output.write('#');
            assertThat(monitor.isWriteInProgress()).isFalse();
        }
    }

    @Test
    void changeOfTheModificationTimeIsNoWrite() throws IOException, InterruptedException {
        Files.writeString(file, "#");
        assertThat(Files.readString(file)).isEqualTo("#");

        // The JDK would open the file, and set both times.
        assertThat(new ProcessBuilder("touch", "-m", "-c", file.toString())
                        .start()
                        .waitFor())
                .isZero();

        assertThat(monitor.isWriteInProgress()).isFalse();
    }

    @Test
    void closeOfAReaderDoesNotEndTheWrite() throws IOException {
        try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.APPEND)) {
            assertThat(Files.readString(file)).isEmpty();
            assertThat(monitor.isWriteInProgress()).isFalse();
            output.write('#');
            assertThat(Files.readString(file)).isEqualTo("#");
            assertThat(monitor.isWriteInProgress()).isTrue();
        }
        assertThat(monitor.isWriteInProgress()).isFalse();
    }

    @Test
    void furtherWritesDoNotExtendTheTimeout() throws IOException {
        try (OutputStream output = Files.newOutputStream(file)) {
            for (; nowSeconds < 60; nowSeconds++) {
                output.write('#');
                assertThat(monitor.isWriteInProgress())
                        .as("after %d s", nowSeconds)
                        .isEqualTo(nowSeconds < 30);
            }
        }
    }
}
