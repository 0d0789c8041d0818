package io.viewstamp.testkit.driver;

import io.viewstamp.testkit.cluster.PacketFilter;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.cluster.PortAllocator;
import io.viewstamp.testkit.cluster.ServerProcess;
import io.viewstamp.testkit.cluster.TemporaryDirectory;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The server processes of another coordination service, on the cores and disk that Viewstamp's nodes would use. */
public final class PeerCluster implements Driver.Cluster {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

    /** What a server reports about itself. */
    public enum Role {
        LEADER,
        FOLLOWER,
        NOT_SERVING
    }

    private final Driver.Layout layout;
    private final Function<String, Role> roleReader;
    private final PortAllocator ports = new PortAllocator();
    private final TemporaryDirectory dataRoot = new TemporaryDirectory(Path.of("/var/tmp"));
    private final List<PeerServer> members = new ArrayList<>();

    private PeerCluster(Driver.Layout layout, Function<String, Role> roleReader) {
        this.roleReader = roleReader;
        this.layout = layout;
    }

    /** Runs {@code launcher} and waits until the members serve. {@code roleReader} queries a HOST:PORT. */
    public static PeerCluster start(
            Driver.Layout layout, Function<String, Role> roleReader, Consumer<PeerCluster> launcher) {
        PeerCluster cluster = new PeerCluster(layout, roleReader);
        try {
            launcher.accept(cluster);
            cluster.waitForLeaders(Integer.MAX_VALUE);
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
        if (layout.isolatable()) {
            command.addAll(0, PacketFilter.buildOwnerPrefix(members.size()));
        }
        try {
            Path logFile = Files.createDirectories(layout.logDirectory()).resolve(name + ".log");
            builder.command(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
            members.add(new PeerServer(name, endpoint, builder));
            members.getLast().launch();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Function<String, Driver.Placement> waitUntilHealthy() {
        // A leader that has returned may still claim that role.
        List<PeerServer> leaders = waitForLeaders(1);
        List<ServerProcess> followers = new ArrayList<>(members);
        followers.removeAll(leaders);
        return _ -> new Driver.Placement(0, leaders.getFirst(), followers);
    }

    /** Polls until every member serves, and fails at once if one has exited. */
    private List<PeerServer> waitForLeaders(int maxLeaderCount) {
        List<PeerServer> leaders = new ArrayList<>();
        Polling.waitUntil(getEndpoints() + " to serve", START_TIMEOUT, () -> {
            if (!getUnexpectedExits().isEmpty()) {
                throw new IllegalStateException(String.join("\n", getUnexpectedExits()));
            }
            Map<Role, List<PeerServer>> membersByRole = members.stream()
                    .collect(Collectors.groupingBy(member -> roleReader.apply(member.getDirectAddress())));
            leaders.clear();
            leaders.addAll(membersByRole.getOrDefault(Role.LEADER, List.of()));
            return !leaders.isEmpty()
                    && leaders.size() <= maxLeaderCount
                    && !membersByRole.containsKey(Role.NOT_SERVING);
        });
        return leaders;
    }

    @Override
    public List<ServerProcess> getServers() {
        return List.copyOf(members);
    }

    @Override
    public List<String> getEndpoints() {
        return members.stream().map(member -> member.endpoint).toList();
    }

    @Override
    public Duration getCpuTime() {
        return members.stream().map(PeerServer::getCpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public List<String> getUnexpectedExits() {
        return members.stream()
                .flatMap(member -> member.describeUnexpectedExit().stream())
                .toList();
    }

    @Override
    public void close() {
        try (ports;
                dataRoot) {
            members.forEach(PeerServer::kill);
        }
    }
}
