package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.Server;
import io.viewstamp.testkit.cluster.FileTrees;
import io.viewstamp.testkit.cluster.PortAllocator;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens what each release stored: the data directory of a one-node cluster, with a checkpoint and a log after it, and
 * a backup. The files in src/test/resources/releases must never be regenerated.
 */
class ReleaseFixtureTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = "0.1.0")
    void opensTheDataDirectoryAndBackupOfRelease(String version) throws Exception {
        Path fixtures = Path.of("src/test/resources/releases", version).toAbsolutePath();
        extractArchive(fixtures.resolve("data.zip"));
        try (PortAllocator ports = new PortAllocator()) {
            int port = ports.allocatePort();
            try (CommandRunner cli = new CommandRunner(List.of("127.0.0.1:" + port))) {
                Process node = cli.startProcess(
                        "dev",
                        "--base-port=" + port,
                        "--http-base-port=" + ports.allocatePort(),
                        "--etcd-base-port=" + ports.allocatePort(),
                        "--data-directory=" + directory);
                assertThat(CommandRunner.readLine(node)).contains("is ready");
                cli.run("restore " + fixtures.resolve("default.backup") + " -n restored")
                        .getText();

                assertThat(cli.run("get order -n orders").getText()).isEqualTo("42");
                for (String namespace : List.of("default", "restored")) {
                    assertThat(cli.run("list -n " + namespace).getText().lines())
                            .containsExactly("checkpointed\tfirst", "logged\tsecond", "token\t5");
                    assertThat(Long.parseLong(
                                    cli.run("put new value -n " + namespace).getText()))
                            .isGreaterThan(12);
                }
            }
        } finally {
            FileTrees.deleteTree(Server.getDefaultRuntimeDirectory(directory.resolve("n1")));
        }
    }

    private void extractArchive(Path archive) throws IOException {
        Path target = Files.createDirectory(directory.resolve("n1"));
        try (FileSystem contents = FileSystems.newFileSystem(archive);
                Stream<Path> files = Files.list(contents.getPath("n1"))) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(file.getFileName().toString()));
            }
        }
    }
}
