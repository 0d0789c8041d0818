package io.viewstamp.testkit.conformance;

import static io.viewstamp.testkit.conformance.ClientDirectories.CHECKOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.agent.AgentProtocol;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Builds and starts the programs of examples/. All append to one file, whose order is that of real time. */
final class ExamplePrograms implements AutoCloseable {
    private static final String BUILD_SCRIPT = """
            set -eu
            (source clients/python/tools.sh; require_tools)
            (source clients/go/tools.sh; require_tools; go -C examples/go build -buildvcs=false -o "$1" ./worker)
            (source clients/node/tools.sh; require_tools; build_package; ln -s "$(command -v node)" "$1/node")
            mkdir "$1/node_modules"
            ln -s "$PWD/clients/node" "$1/node_modules/viewstamp"
            cp examples/node/native-worker.mjs examples/node/router.mjs "$1"
            """;

    private final Path directory;
    private final Path logFile;
    private final String endpoints;
    private final Path agentSocket;
    private final List<Process> processes = new ArrayList<>();

    ExamplePrograms(Path directory, Path logFile, List<String> endpoints, Path agentSocket) {
        this.directory = directory;
        this.logFile = logFile;
        this.endpoints = String.join(",", endpoints);
        this.agentSocket = agentSocket;
    }

    void buildPrograms() throws IOException, InterruptedException {
        int exitCode = startProcess(
                        "env", "--chdir=" + CHECKOUT, "bash", "-c", BUILD_SCRIPT, "build", directory.toString())
                .waitFor();
        ClientDirectories.skipIfNotInstalled(exitCode);
        assertThat(exitCode).as("%s", Files.readString(logFile)).isZero();
    }

    Process startWorker(String language, String name) {
        return switch (language) {
            case "go" -> startProcess("./worker", name);
            case "node" -> startProcess("./node", "native-worker.mjs", name);
            case "python" ->
                startProcess(
                        CHECKOUT + "/.build/tools/python/bin/python",
                        CHECKOUT + "/examples/python/native_worker.py",
                        name);
            case "java" ->
                startProcess(
                        System.getProperty("java.home") + "/bin/java",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CHECKOUT + "/examples/java/src/main/java/example/NativeWorker.java",
                        endpoints,
                        name);
            default -> throw new IllegalArgumentException("language=" + language + " has no example");
        };
    }

    /** The router prints the port that it has chosen. */
    void startRouter() {
        startProcess("./node", "router.mjs", "0");
    }

    @Override
    public void close() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    private Process startProcess(String... command) {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()));
        builder.environment()
                .putAll(Map.of(
                        "VIEWSTAMP_ENDPOINTS",
                        endpoints,
                        AgentProtocol.SOCKET_VARIABLE,
                        agentSocket.toString(),
                        "PYTHONPATH",
                        CHECKOUT + "/clients/python/src"));
        Process process = ChildProcesses.start(builder);
        processes.add(process);
        return process;
    }
}
