package io.viewstamp.testkit.driver;

import io.viewstamp.testkit.cluster.ChildProcesses;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.cluster.PortAllocator;
import io.viewstamp.testkit.cluster.TemporaryDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The server processes of another coordination service, on the cores and disk that Viewstamp's nodes would use. */
public final class PeerCluster implements Driver.Cluster {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

    private record Member(String name, String endpoint, Path logFile, Process process) {}

    private final Driver.Layout layout;
    private final PortAllocator ports = new PortAllocator();
    private final TemporaryDirectory dataRoot = new TemporaryDirectory(Path.of("/var/tmp"));
    private final List<Member> members = new ArrayList<>();

    private PeerCluster(Driver.Layout layout) {
        this.layout = layout;
    }

    /** Runs {@code launcher}, and ends the members that it has started if it fails. */
    public static PeerCluster start(Driver.Layout layout, Consumer<PeerCluster> launcher) {
        PeerCluster cluster = new PeerCluster(layout);
        try {
            launcher.accept(cluster);
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    public int allocatePort() {
        return ports.allocatePort();
    }

    public Path getDataDirectory(String name) {
        return dataRoot.getPath().resolve(name);
    }

    /** Returns the cores of node {@code nodeIndex}; empty if nodes are not pinned. */
    public List<Integer> getCores(int nodeIndex) {
        return layout.coresByNode().isEmpty() ? List.of() : layout.coresByNode().get(nodeIndex);
    }

    public void launchMember(String name, String endpoint, int nodeIndex, ProcessBuilder builder) {
        List<String> command = new ArrayList<>(builder.command());
        command.addAll(0, ChildProcesses.buildPinningPrefix(getCores(nodeIndex)));
        try {
            Path logFile = Files.createDirectories(layout.logDirectory()).resolve(name + ".log");
            builder.command(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
            members.add(new Member(name, endpoint, logFile, ChildProcesses.start(builder)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Polls {@code isServing}, and fails at once if a member has exited. */
    public void waitUntilServing(String endpoint, BooleanSupplier isServing) {
        Polling.waitUntil(endpoint + " to serve", START_TIMEOUT, () -> {
            if (!getUnexpectedExits().isEmpty()) {
                throw new IllegalStateException(String.join("\n", getUnexpectedExits()));
            }
            return isServing.getAsBoolean();
        });
    }

    @Override
    public List<String> getEndpoints() {
        return members.stream().map(Member::endpoint).toList();
    }

    @Override
    public Duration getCpuTime() {
        return members.stream()
                .flatMap(member -> member.process().info().totalCpuDuration().stream())
                .reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public List<String> getUnexpectedExits() {
        return members.stream()
                .filter(member -> !member.process().isAlive())
                .map(member -> member.name() + " exited with code "
                        + member.process().exitValue() + "; see " + member.logFile())
                .toList();
    }

    @Override
    public void close() {
        try (ports;
                dataRoot) {
            members.forEach(
                    member -> member.process().destroyForcibly().onExit().join());
        }
    }
}
