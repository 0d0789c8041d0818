package io.viewstamp.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.cli.security.AccessFile;
import io.viewstamp.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Everything that the command decides without a cluster. */
@Timeout(60)
class UsageTest {
    private record Outcome(int exitCode, String output, String error) {}

    @TempDir
    Path directory;

    private final Map<String, String> environment = new HashMap<>();

    /** Bound but not listening, so that it refuses connections and no other process can take its port. */
    private final Socket refusingSocket = new Socket();

    private String input = "";

    @BeforeEach
    void setEndpoint() throws IOException {
        refusingSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        environment.put("VIEWSTAMP_ENDPOINTS", "127.0.0.1:" + refusingSocket.getLocalPort());
    }

    @AfterEach
    void closeSocket() throws IOException {
        refusingSocket.close();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "unknown | Commands: dev, server",
                "namespace | Commands: create, list",
                "get | KEY",
                "get a b | 'b'",
                "put a | either VALUE or --value-file",
                "put a b --value-file - | either VALUE or --value-file",
                "put a --value-file /nonexistent/value | /nonexistent/value: no such file",
                "put a b --fence jobs | ELECTION:TOKEN",
                "put a b --fence jobs:x | ELECTION:TOKEN",
                "put ! b --base64 | KEY is not Base64",
                "cas a b | --expected-revision",
                "cas a b --expected-revision -1 | must not be negative",
                "get a --timeout 10 | not a duration",
                "get a --endpoints localhost | 'localhost' is not HOST:PORT",
                "get a --endpoints localhost:65536 | is not HOST:PORT",
                "namespace create a --replicas 4 | '4' is not 3 or 5",
                "elect jobs | COMMAND",
                "elect jobs --ttl 100ms -- true | --ttl 100ms is not between",
                "restore /nonexistent/backup | does not exist",
                "dev --nodes 0 | --nodes 0",
                "server | --name is required",
                "server --etcd-advertise _catalog=a:1 | '_catalog' is not a namespace name",
                "server --name a,b | ASCII letters",
                "help unknown | unknown command"
            })
    void invalidInputGivesOneLineThatNamesTheCause(String arguments, String expectedMessage) {
        assertUsageError(runCommand(arguments.split(" ", -1)), expectedMessage);
    }

    @Test
    void everyCommandHasHelpAndCompletion() {
        String completion = runCommand("completion").output();
        List<String> commands = runCommand("--help")
                .output()
                .lines()
                .filter(line -> line.matches("  [a-z]+  .*"))
                .map(line -> line.strip().replaceAll(" .*", ""))
                .toList();

        assertThat(commands).contains("dev", "server", "elect", "restore");
        for (String command : commands) {
            assertThat(runCommand(command, "--help").output()).contains("viewstamp " + command);
            assertThat(completion).contains("_picocli_viewstamp_" + command);
        }
        assertThat(runCommand("help", "namespace", "move").output()).contains("--to");
    }

    @Test
    void unreachableClusterIsReportedAsNotApplied() {
        for (List<String> arguments : List.of(List.of("get", "a"), List.of("put", "a", "b"), List.of("status"))) {
            environment.put("VIEWSTAMP_TIMEOUT", "200ms");
            Outcome outcome = runCommand(arguments.toArray(String[]::new));

            assertThat(outcome.exitCode()).as(outcome.error()).isEqualTo(ExitCode.UNAVAILABLE);
            assertThat(outcome.output()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "namespace delete a",
                "namespace force-recover _catalog",
                "confirm-restart",
                "node remove n1 --lost",
                "node remove n1 --without-majority"
            })
    void destructiveCommandNeedsConfirmation(String command) {
        String[] arguments = (command + " --timeout 100ms").split(" ", -1);

        assertThat(runCommand(arguments).exitCode()).isEqualTo(ExitCode.USAGE);
        input = "no\n";
        assertThat(runCommand(arguments).exitCode()).isEqualTo(ExitCode.NEGATIVE);
        input = "yes\n";
        assertThat(runCommand(arguments).exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    }

    @Test
    void oversizedValueOnStandardInputIsRefused() {
        input = "x".repeat(Limits.MAX_VALUE_BYTES + 1);

        assertUsageError(runCommand("put", "a", "--value-file", "-"), "limit of 1556480 bytes");
    }

    @Test
    void serverRefusesNonLoopbackAddress() throws IOException {
        assertUsageError(runServer("", "--listen=0.0.0.0:7401"), "--insecure");
        assertUsageError(
                runServer("", "--listen=127.0.0.1:7401", "--etcd-listen=0.0.0.0:2379"),
                "--etcd-listen 0.0.0.0:2379 is not a loopback address");
        assertUsageError(
                runServer("", "--listen=127.0.0.1:7401", "--http-listen=0.0.0.0:7501"),
                "--http-listen 0.0.0.0:7501 is not a loopback address");
        assertUsageError(runServer("", "--listen=127.0.0.1:7401", "--etcd-advertise=a:1"), "needs --etcd-listen");
        assertUsageError(runServer("insecure = true", "--listen=0.0.0.0:7401"), "--advertise is required");
    }

    @Test
    void optionOverridesEnvironmentWhichOverridesFile() throws IOException {
        String config = "listen = '127.0.0.1:7401'\nevent-loops = 101";

        assertUsageError(runServer(config), "--event-loops 101");
        environment.put("VIEWSTAMP_EVENT_LOOPS", "102");
        assertUsageError(runServer(config), "--event-loops 102");
        assertUsageError(runServer(config, "--event-loops=103"), "--event-loops 103");
    }

    @Test
    void badSettingNamesItsSource() throws IOException {
        assertUsageError(runServer("zones = 'a'"), "node.toml: key \"zones\" is unknown");
        assertUsageError(runServer("replacement-timeout = 30"), "node.toml: key \"replacement-timeout\"");
        assertUsageError(runServer("trust-disk = 'maybe'"), "node.toml: key \"trust-disk\"");
        assertUsageError(runServer("[zone]\na = 1"), "key \"zone\" must not be a table");
        assertUsageError(runServer("zone ="), "node.toml:4: invalid TOML");
        environment.put("VIEWSTAMP_ADVERTISE", "nowhere");
        assertUsageError(runServer(""), "environment variable VIEWSTAMP_ADVERTISE");
    }

    @Test
    void tomlFilesMayBeginWithAByteOrderMark() throws IOException {
        String mark = Character.toString(0xFEFF);
        Path file = Files.writeString(directory.resolve("node.toml"), mark + "name = 'n1'\r\n");

        assertUsageError(runCommand("server", "--config=" + file), "--listen is required");
        assertThat(AccessFile.parsePolicy(mark + "[clients.worker]\r\nread = ['*']\r\n")
                        .clientsByName())
                .containsOnlyKeys("worker");
    }

    @Test
    void devRefusesToStartFewerNodesThanItsDirectoryHolds() throws IOException {
        Files.createDirectory(directory.resolve("n1"));
        Files.createDirectory(directory.resolve("n2"));

        assertUsageError(runCommand("dev", "--nodes=1", "--data-directory=" + directory), "below the 2 nodes");
    }

    private Outcome runServer(String config, String... arguments) throws IOException {
        Path file = directory.resolve("node.toml");
        Files.writeString(
                file,
                "name = 'n1'\nseeds = ['127.0.0.1:7401', '127.0.0.1:7402']\ndata-directory = '" + directory + "'\n"
                        + config);
        return runCommand(Stream.concat(Stream.of("server", "--config=" + file), Stream.of(arguments))
                .toArray(String[]::new));
    }

    private static void assertUsageError(Outcome outcome, String expectedMessage) {
        assertThat(outcome.error()).contains(expectedMessage).hasLineCount(1);
        assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE);
        assertThat(outcome.output()).isEmpty();
    }

    private Outcome runCommand(String... arguments) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        ByteArrayOutputStream error = new ByteArrayOutputStream();
        Terminal terminal = new Terminal(
                new ByteArrayInputStream(input.getBytes(StandardCharsets.UTF_8)),
                new PrintStream(output, true, StandardCharsets.UTF_8),
                new PrintStream(error, true, StandardCharsets.UTF_8),
                environment);
        int exitCode = Main.runCommand(terminal, arguments);
        return new Outcome(exitCode, output.toString(StandardCharsets.UTF_8), error.toString(StandardCharsets.UTF_8));
    }
}
