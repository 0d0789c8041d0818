package io.viewstamp.cli;

import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.cli.security.AccessFile;
import io.viewstamp.cli.security.AccessFileRevocations;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.server.Server;
import io.viewstamp.server.ServerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * The launcher's training run for the JVM's class data archive: runs the common client commands against a private
 * cluster, then a failover, a recovery and the restart of a node with TLS, so that the archive holds every class that they load.
 */
final class StartupTraining {
    private static final List<String> NODES = List.of("n1", "n2", "n3");
    private static final List<String> COMMANDS = List.of(
            "init",
            "put key value",
            "get key",
            "get key --json",
            "cas other value --expected-revision 0",
            "list",
            "watch --from-revision 1 --count 1",
            "delete key",
            "status",
            "status --json",
            "namespace list",
            "server --help",
            "--help");

    /** These values fill the log until a checkpoint replaces it. */
    private static final int LARGE_VALUE_COUNT = 32;

    private static final int LARGE_VALUE_BYTES = 64 * 1024;
    private static final Duration LOG_TRIM_DELAY = Duration.ofMillis(1200);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private StartupTraining() {}

    /** The argument is an empty directory, which the caller deletes. The caller also limits the time. */
    public static void main(String[] arguments) {
        try {
            runTraining(Path.of(arguments[0]));
            runSecuredTraining(Path.of(arguments[0], "secured"));
        } catch (IOException | InterruptedException | RuntimeException e) {
            LoggerFactory.getLogger(StartupTraining.class).error("The training run failed", e);
            System.exit(1);
        }
        System.exit(0);
    }

    private static void runTraining(Path directory) throws IOException, InterruptedException {
        List<String> addresses = allocateAddresses();
        List<Server> servers = new ArrayList<>();
        for (int index = 0; index < NODES.size(); index++) {
            servers.add(startNode(directory.resolve("first"), addresses, index));
        }
        Terminal terminal = new Terminal(
                System.in, System.out, System.err, Map.of("VIEWSTAMP_ENDPOINTS", String.join(",", addresses)));
        for (String command : COMMANDS) {
            runCommand(terminal, command.split(" ", -1));
        }
        try (ViewstampClient client =
                ViewstampClient.builder().endpoints(addresses).build()) {
            Namespace namespace = client.getNamespace(NamespaceNames.DEFAULT);
            for (int index = 0; index < LARGE_VALUE_COUNT; index++) {
                namespace.put("large", "x".repeat(LARGE_VALUE_BYTES));
            }
            WorkerExitTraining.runTraining(addresses, client);
            Thread.sleep(LOG_TRIM_DELAY);
            int primaryIndex = NODES.indexOf(getGroup(client).getPrimary());
            servers.get(primaryIndex).abort();
            namespace.put("key", "after the failover");
            startNode(directory.resolve("second"), addresses, primaryIndex);
            while (!getGroup(client).getMembersList().stream()
                    .allMatch(member -> member.getStatus().equals("normal") && !member.getLoading())) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Without this, a node with TLS takes about 300 ms longer to start. */
    private static void runSecuredTraining(Path directory) throws IOException {
        String address = allocateAddresses().getFirst();
        Terminal terminal = new Terminal(
                System.in,
                System.out,
                System.err,
                Map.of(
                        "VIEWSTAMP_ENDPOINTS", address,
                        "VIEWSTAMP_TLS_CA", directory.resolve("ca.crt").toString(),
                        "VIEWSTAMP_TLS_CERTIFICATE",
                                directory.resolve("client-admin.crt").toString(),
                        "VIEWSTAMP_TLS_KEY",
                                directory.resolve("client-admin.key").toString()));
        runCommand(terminal, "certificates", directory.toString(), "--node", "n1", "--client", "admin");
        try (NodeSecurity security = NodeSecurity.start(
                "n1",
                new TlsFiles(
                        directory.resolve("ca.crt"),
                        directory.resolve("node-n1.crt"),
                        directory.resolve("node-n1.key")),
                Files.writeString(directory.resolve("access.toml"), "[clients.admin]\nadmin = [\"*\"]\n"),
                AccessFile::parsePolicy,
                AccessFileRevocations::applyRevocations)) {
            for (String command : List.of("init", "list")) {
                Server server = Server.start(createOptions(directory, List.of(address), 0)
                        .setSecurity(security)
                        .build());
                runCommand(terminal, command.split(" ", -1));
                server.abort();
            }
        }
    }

    private static void runCommand(Terminal terminal, String... arguments) {
        if (Main.runCommand(terminal, arguments) != ExitCode.SUCCESS) {
            throw new IllegalStateException("the command '" + String.join(" ", arguments) + "' failed");
        }
    }

    private static NamespaceStatus getGroup(ViewstampClient client) throws InterruptedException {
        ClusterStatus status = client.getAdmin().getStatus();
        // A node with an empty disk lists no namespace at first.
        while (status.getNamespacesCount() == 0) {
            Thread.sleep(POLL_INTERVAL);
            status = client.getAdmin().getStatus();
        }
        return status.getNamespaces(0);
    }

    private static List<String> allocateAddresses() throws IOException {
        Set<String> addresses = new LinkedHashSet<>();
        while (addresses.size() < NODES.size()) {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                addresses.add("127.0.0.1:" + socket.getLocalPort());
            }
        }
        return List.copyOf(addresses);
    }

    private static Server startNode(Path directory, List<String> addresses, int index) throws IOException {
        return Server.start(createOptions(directory, addresses, index).build());
    }

    private static ServerOptions.Builder createOptions(Path directory, List<String> addresses, int index) {
        String name = NODES.get(index);
        return ServerOptions.createBuilder(name, addresses.get(index), directory.resolve(name))
                .setSeeds(addresses)
                .setRuntimeDirectory(directory.resolve(name + "-runtime"))
                .setEventLoopCount(1);
    }
}
