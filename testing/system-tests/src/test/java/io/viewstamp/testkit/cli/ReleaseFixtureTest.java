package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.server.Server;
import io.viewstamp.testkit.cluster.FileTrees;
import io.viewstamp.testkit.cluster.PortAllocator;
import io.viewstamp.testkit.release.ReleaseFixtures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a node on the data directory that each release stored, with checkpoints and logs, and restores its backup. */
class ReleaseFixtureTest {
    @TempDir
    Path directory;

    /** queries.txt has commands that list keys, leaders and shard owners, each followed by its output on the release. */
    @ParameterizedTest
    @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0", "0.4.0"})
    void nodeAnswersAsTheReleaseDid(String version) throws IOException {
        String expectedTranscript = Files.readString(ReleaseFixtures.getFile(version, "queries.txt"));
        runNode(ReleaseFixtures.getFile(version, "node.zip"), cli -> {
            StringBuilder transcript = new StringBuilder();
            expectedTranscript
                    .lines()
                    .filter(line -> line.startsWith("$ "))
                    .forEach(line -> transcript.append(
                            line + "\n" + cli.run(line.substring(2)).getText() + "\n"));
            assertThat(transcript.toString()).isEqualTo(expectedTranscript);
            assertThat(cli.run("namespace list").getText())
                    .contains("default", "restored")
                    .doesNotContain("deleted");

            cli.run("restore " + ReleaseFixtures.getFile(version, "node.backup") + " -n copy")
                    .getText();
            assertThat(cli.run("list --json -n copy").getJson().get("entries"))
                    .hasSize(7)
                    .isEqualTo(cli.run("list --json -n restored").getJson().get("entries"));
            for (String namespace : List.of("default", "restored", "copy")) {
                assertThat(Long.parseLong(
                                cli.run("put new value -n " + namespace).getText()))
                        .isGreaterThan(60);
            }
            cli.run("namespace create deleted").getText();
        });
    }

    /** continuous.txt has a revision, and the keys that the release has restored at that revision and at the latest one. */
    @Test
    void restoresTheContinuousBackupAndTheSettingsOfThePreviousRelease() throws IOException {
        Path history = ReleaseFixtures.extractDirectory(
                ReleaseFixtures.getFile("0.4.0", "continuous.zip"), "default.history", directory);
        List<String> lines = Files.readAllLines(ReleaseFixtures.getFile("0.4.0", "continuous.txt"));
        runNode(ReleaseFixtures.getFile("0.4.0", "node.zip"), cli -> {
            cli.run("restore " + history + " -n at-revision --at-revision " + lines.getFirst())
                    .getText();
            cli.run("restore " + history + " -n at-end").getText();
            cli.run("restore " + ReleaseFixtures.getFile("0.4.0", "node.backup") + " -n copy")
                    .getText();

            assertThat(getEntries(cli.run("list --json -n at-revision").getText()))
                    .isEqualTo(getEntries(lines.get(1)));
            assertThat(getEntries(cli.run("list --json -n at-end").getText())).isEqualTo(getEntries(lines.get(2)));
            try (ViewstampClient client = ViewstampClient.connect(cli.getEndpoints())) {
                for (String namespace : List.of("default", "restored", "copy", "at-end")) {
                    NamespaceSettings settings = client.getAdmin().getSettings(namespace);
                    assertThat(settings.getQuotaBytes()).isEqualTo(123_456_789);
                    assertThat(settings.getShardSetsList())
                            .map(shardSet -> shardSet.getShardSet() + "="
                                    + shardSet.getSettings().getMaxMoves())
                            .containsExactly("logged-routes=7");
                }
            }
        });
    }

    private static JsonNode getEntries(String listing) {
        try {
            return new ObjectMapper().readTree(listing).required("entries");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void opensTheSmallDataDirectoryAndBackupOfTheFirstRelease() throws IOException {
        runNode(ReleaseFixtures.getFile("0.1.0", "data.zip"), cli -> {
            cli.run("restore " + ReleaseFixtures.getFile("0.1.0", "default.backup") + " -n restored")
                    .getText();

            assertThat(cli.run("get order -n orders").getText()).isEqualTo("42");
            for (String namespace : List.of("default", "restored")) {
                assertThat(cli.run("list -n " + namespace).getText().lines())
                        .containsExactly("checkpointed\tfirst", "logged\tsecond", "token\t5");
                assertThat(Long.parseLong(
                                cli.run("put new value -n " + namespace).getText()))
                        .isGreaterThan(12);
            }
        });
    }

    private void runNode(Path archive, Consumer<CommandRunner> test) throws IOException {
        Path dataDirectory = ReleaseFixtures.extractDataDirectory(archive, directory);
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
                test.accept(cli);
            }
        } finally {
            FileTrees.deleteTree(Server.getDefaultRuntimeDirectory(dataDirectory));
        }
    }
}
