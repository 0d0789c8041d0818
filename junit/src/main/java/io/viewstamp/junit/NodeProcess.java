package io.viewstamp.junit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One node on a loopback port, which it keeps across restarts. Not thread-safe. */
final class NodeProcess implements AutoCloseable {
    static final String HOST = "127.0.0.1";

    /** Sends SIGKILL to the node when standard input ends, so that it cannot outlive a killed test JVM. */
    private static final String SUPERVISOR_SCRIPT =
            "trap : INT TERM HUP; bash \"$@\" & cat <&0 & wait -n; kill -KILL $(jobs -p); wait";

    private static final String JVM_OPTIONS = "-Xmx1g -XX:TieredStopAtLevel=1";

    private final String name;
    private final Path launcher;
    private final Path directory;

    /** Bound but not listening: the kernel gives the port to no other socket, and the node can still bind it. */
    private final Socket portReservation = new Socket();

    private @Nullable Process process;

    @SuppressWarnings("AddressSelection") // HOST is an IP address.
    NodeProcess(String name, Path launcher, Path directory) throws IOException {
        this.name = name;
        this.launcher = launcher;
        this.directory = Files.createDirectories(directory);
        portReservation.setReuseAddress(true);
        portReservation.bind(new InetSocketAddress(HOST, 0));
    }

    String getName() {
        return name;
    }

    String getAddress() {
        return HOST + ":" + portReservation.getLocalPort();
    }

    /** Returns at once. Does nothing if the node was started and not killed since. */
    void start(List<String> serverOptions) {
        if (process != null) {
            return;
        }
        ProcessBuilder builder = new ProcessBuilder(
                        "bash",
                        "-p", // Ignores SHELLOPTS and BASH_ENV.
                        "-c",
                        SUPERVISOR_SCRIPT,
                        "viewstamp-junit",
                        launcher.toString(),
                        "server",
                        "--name=" + name,
                        "--listen=" + getAddress(),
                        "--data-directory=" + directory.resolve("data"),
                        "--runtime-directory=" + directory.resolve("runtime"),
                        "--trust-disk",
                        "--event-loops=1")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        builder.command().addAll(serverOptions);
        setEnvironment(builder.environment());
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start node " + name + ", which needs Linux and bash", e);
        }
    }

    /** The launcher searches further if JAVA_HOME is not the JDK that nodes need. */
    private static void setEnvironment(Map<String, String> environment) {
        environment.keySet().removeIf(variable -> variable.startsWith("VIEWSTAMP_"));
        environment.put("VIEWSTAMP_JAVA_OPTIONS", JVM_OPTIONS);
        environment.put(
                "JAVA_HOME",
                System.getProperty(
                        "viewstamp.java.home", environment.getOrDefault("JAVA_HOME", System.getProperty("java.home"))));
    }

    /** Throws if the node has exited without {@link #kill}. */
    void checkNoExit() {
        if (process != null && !process.isAlive()) {
            throw new IllegalStateException("node " + name + " exited. " + describeLog());
        }
    }

    String describeLog() {
        try {
            return "Log of " + name + ":\n" + new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getLogFile() {
        return directory.resolve("log");
    }

    /** Returns when the process has ended. */
    void kill() {
        if (process != null) {
            Closeables.closeQuietly(process.getOutputStream());
            process.onExit().join();
            process = null;
        }
    }

    @Override
    public void close() {
        kill();
        Closeables.closeQuietly(portReservation);
    }
}
