package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.viewstamp.cli.Main;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs the viewstamp command against given endpoints, in this JVM or as a process. */
final class CommandRunner implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    record Outcome(int exitCode, ByteString output, String error) {
        /** Returns the output of a successful command, without its final newline. */
        String getText() {
            assertThat(exitCode).as(error).isZero();
            return output.toStringUtf8().replaceFirst("\n\\z", "");
        }

        JsonNode getJson() {
            try {
                return new ObjectMapper().readTree(getText());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        void assertFailure(int expectedExitCode, String expectedMessage) {
            assertThat(error).contains(expectedMessage).hasLineCount(1);
            assertThat(exitCode).as(error).isEqualTo(expectedExitCode);
            assertThat(output.toStringUtf8()).isEmpty();
        }
    }

    private final Map<String, String> environment;
    private final List<Process> processes = new ArrayList<>();

    CommandRunner(List<String> endpoints) {
        environment = Map.of("VIEWSTAMP_ENDPOINTS", String.join(",", endpoints), "VIEWSTAMP_TIMEOUT", "30s");
    }

    String getEndpoints() {
        return environment.get("VIEWSTAMP_ENDPOINTS");
    }

    /** Splits commandLine at spaces. */
    Outcome run(String commandLine) {
        return runWithInput(ByteString.EMPTY, commandLine.split(" ", -1));
    }

    Outcome runWithInput(ByteString input, String... arguments) {
        ByteString.Output output = ByteString.newOutput();
        ByteString.Output error = ByteString.newOutput();
        Terminal terminal = new Terminal(
                input.newInput(),
                new PrintStream(output, true, StandardCharsets.UTF_8),
                new PrintStream(error, true, StandardCharsets.UTF_8),
                environment);
        int exitCode = Main.runCommand(terminal, arguments);
        return new Outcome(exitCode, output.toByteString(), error.toByteString().toStringUtf8());
    }

    /** The process is killed by {@link #close()}. */
    Process startProcess(String... arguments) {
        return startInDirectory(Path.of("."), arguments);
    }

    Process startInDirectory(Path directory, String... arguments) {
        return startProcess(
                new ProcessBuilder(ChildProcesses.buildViewstampCommand("client", List.of(), List.of(arguments)))
                        .directory(directory.toFile()));
    }

    /** Starts the process in directory after revoking the permission to enter it, also from root. */
    Process startInInaccessibleDirectory(Path directory, String... arguments) {
        String script = """
                chmod 600 .
                ((EUID != 0)) || set -- setpriv --inh-caps=-all --bounding-set=-dac_override,-dac_read_search "$@"
                exec "$@"
                """;
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", script, "bash").directory(directory.toFile());
        builder.command().addAll(ChildProcesses.buildViewstampCommand("client", List.of(), List.of(arguments)));
        return startProcess(builder);
    }

    /** Starts the JVM as bin/viewstamp does, but on this JVM's class path. bash expands shellArguments. */
    Process startThroughLauncher(Map<String, String> localeVariables, String shellArguments) {
        String script = """
                root=../..
                source $root/bin/lib/launcher.sh
                JAVA_HOME=$0 class_path=$1 build_directory=$root/cli/src/main/resources/jvm
                load_class_path() { :; }
                exec_java client cli io.viewstamp.cli.Main\s""" + shellArguments;
        ProcessBuilder builder = new ProcessBuilder(
                "bash", "-c", script, System.getProperty("java.home"), System.getProperty("java.class.path"));
        builder.environment().keySet().removeIf(name -> name.startsWith("LC_") || name.startsWith("LANG"));
        builder.environment().putAll(localeVariables);
        return startProcess(builder);
    }

    private Process startProcess(ProcessBuilder builder) {
        builder.environment().putAll(environment);
        Process process = ChildProcesses.start(builder.redirectError(ProcessBuilder.Redirect.INHERIT));
        processes.add(process);
        return process;
    }

    static String readLine(Process process) throws IOException {
        return process.inputReader(StandardCharsets.UTF_8).readLine();
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }
}
