package io.viewstamp.cli.node;

import io.viewstamp.cli.agent.Agent;
import io.viewstamp.cli.command.BaseCommand;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.EtcdAddress;
import io.viewstamp.etcd.EtcdDomain;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.server.Server;
import io.viewstamp.server.ServerOptions;
import io.viewstamp.server.budget.ResourceLimits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "dev",
        header = "Run a local cluster in the foreground, for development.",
        description =
                "All nodes and an agent run in this process. The nodes listen on 127.0.0.1. The first run initializes the cluster and"
                        + " creates the namespace \"default\"; later runs continue with its data.")
public final class DevCommand extends BaseCommand {
    private static final int DEFAULT_NODE_COUNT = 3;
    private static final int MAX_NODE_COUNT = 100;
    private static final int ZONE_COUNT = 3;
    private static final int HTTP_PORT_OFFSET = 100;
    private static final int ETCD_PORT_OFFSET = 200;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

    @Option(names = "--nodes", paramLabel = "N", description = "Default: as many as in the last run, or 3.")
    @Nullable
    Integer requestedNodeCount;

    @Option(names = "--data-directory", paramLabel = "DIR", description = "Default: ./viewstamp-data.")
    Path dataDirectory = Path.of("viewstamp-data");

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The port of the first node; the others follow it. Default: 7401.")
    int basePort = ClientCommand.DEFAULT_ENDPOINT.port();

    @Option(
            names = "--http-base-port",
            paramLabel = "PORT",
            description = "The first node's port for the status page and metrics; the others follow it. Default:"
                    + " --base-port plus 100.")
    @Nullable
    Integer requestedHttpBasePort;

    @Option(
            names = "--etcd-base-port",
            paramLabel = "PORT",
            description =
                    "The first node's port for the etcd API; the others follow it. Default: --base-port plus 200.")
    @Nullable
    Integer requestedEtcdBasePort;

    @Override
    protected LogLevel getDefaultLogLevel() {
        return LogLevel.WARN;
    }

    @Override
    protected int run() {
        getTerminal().makeErrorNonBlocking();
        int nodeCount = chooseNodeCount();
        List<String> endpoints = HostAndPort.formatAll(listAddresses("--base-port", basePort, nodeCount));
        List<HostAndPort> httpAddresses = listAddresses(
                "--http-base-port",
                Objects.requireNonNullElse(requestedHttpBasePort, basePort + HTTP_PORT_OFFSET),
                nodeCount);
        List<HostAndPort> etcdAddresses = listAddresses(
                "--etcd-base-port",
                Objects.requireNonNullElse(requestedEtcdBasePort, basePort + ETCD_PORT_OFFSET),
                nodeCount);
        // All nodes stop together, so none could take over a primary.
        try (NodeRunner runner = new NodeRunner(Server::abort, null, null)) {
            for (int index = 0; index < nodeCount; index++) {
                String name = getNodeName(index);
                runner.startMonitoredNode(
                        ServerOptions.createBuilder(name, endpoints.get(index), dataDirectory.resolve(name))
                                .setSeeds(endpoints)
                                .setHttpAddress(httpAddresses.get(index).toString())
                                .setEtcdAddresses(
                                        List.of(etcdAddresses.get(index).toString()))
                                .setZone(Character.toString('a' + index % ZONE_COUNT))
                                .setEventLoopCount(1)
                                .setLimits(ResourceLimits.measureProcess(nodeCount)),
                        endpoints.get(index),
                        httpAddresses.get(index));
                runner.startEtcdApi(
                        name,
                        endpoints.get(index),
                        List.of(new EtcdAddress("", etcdAddresses.get(index))),
                        EtcdDomain.NONE,
                        1);
            }
            if (runner.runUnlessStopped(() -> prepareCluster(endpoints))) {
                Path agentSocket = startAgent(endpoints);
                printInstructions(endpoints, httpAddresses.getFirst(), etcdAddresses.getFirst(), agentSocket);
            }
            runner.waitForStop();
        }
        return ExitCode.SUCCESS;
    }

    /** The agent runs until the process exits. Returns its socket, or null if it cannot start; the cluster works without it. */
    private @Nullable Path startAgent(List<String> endpoints) {
        Path socket = dataDirectory.resolve("agent.sock").toAbsolutePath().normalize();
        try {
            Agent.start(
                    socket,
                    ViewstampClient.builder()
                            .endpoints(endpoints)
                            .directExecutor()
                            .build());
            return socket;
        } catch (CommandException e) {
            getTerminal().printDiagnostic("running without an agent: " + e.getMessage());
            return null;
        }
    }

    private static List<HostAndPort> listAddresses(String optionName, int firstPort, int nodeCount) {
        int maxFirstPort = HostAndPort.MAX_PORT - nodeCount + 1;
        if (firstPort < 1 || firstPort > maxFirstPort) {
            throw CommandException.ofUsage(optionName + " " + firstPort + " is not between 1 and " + maxFirstPort);
        }
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new HostAndPort(ClientCommand.DEFAULT_ENDPOINT.host(), firstPort + index))
                .toList();
    }

    private int chooseNodeCount() {
        int existingCount = 0;
        while (Files.isDirectory(dataDirectory.resolve(getNodeName(existingCount)))) {
            existingCount++;
        }
        if (requestedNodeCount == null) {
            return existingCount > 0 ? existingCount : DEFAULT_NODE_COUNT;
        }
        if (requestedNodeCount < 1 || requestedNodeCount > MAX_NODE_COUNT) {
            throw CommandException.ofUsage("--nodes " + requestedNodeCount + " is not between 1 and " + MAX_NODE_COUNT);
        }
        if (requestedNodeCount < existingCount) {
            throw CommandException.ofUsage("--nodes " + requestedNodeCount + " is below the " + existingCount
                    + " nodes in " + dataDirectory + "; use another --data-directory");
        }
        return requestedNodeCount;
    }

    /** Returns once the namespace "default" serves. */
    private static void prepareCluster(List<String> endpoints) {
        try (ViewstampClient client = ViewstampClient.builder()
                .endpoints(endpoints)
                .timeout(START_TIMEOUT)
                .build()) {
            runUnlessExisting(() -> client.getAdmin().initCluster());
            runUnlessExisting(() -> client.getAdmin().createNamespace(NamespaceNames.DEFAULT, 0));
            client.getNamespace(NamespaceNames.DEFAULT).getInfo();
        }
    }

    private static void runUnlessExisting(Runnable creation) {
        try {
            creation.run();
        } catch (ViewstampException e) {
            if (e.getCode() != FailureCode.ALREADY_EXISTS) {
                throw e;
            }
        }
    }

    private void printInstructions(
            List<String> endpoints, HostAndPort httpAddress, HostAndPort etcdAddress, @Nullable Path agentSocket) {
        Terminal terminal = getTerminal();
        terminal.printLine("Viewstamp is ready on " + String.join(",", endpoints) + ", with its data in "
                + dataDirectory + ". Ctrl-C stops it.");
        terminal.printLine("Status page: http://" + httpAddress + "/");
        terminal.printLine("In another terminal:");
        if (basePort != ClientCommand.DEFAULT_ENDPOINT.port()) {
            terminal.printLine("  export VIEWSTAMP_ENDPOINTS=" + String.join(",", endpoints));
        }
        if (agentSocket != null) {
            terminal.printLine(
                    "  export VIEWSTAMP_AGENT='" + agentSocket.toString().replace("'", "'\\''") + "'");
        }
        terminal.printLine("  viewstamp put greeting hello");
        terminal.printLine("  viewstamp get greeting");
        terminal.printLine("  etcdctl --endpoints " + etcdAddress + " get greeting");
        terminal.flush();
    }

    private static String getNodeName(int index) {
        return "n" + (index + 1);
    }
}
