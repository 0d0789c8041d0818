package io.viewstamp.cli.node;

import io.viewstamp.cli.command.BaseCommand;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.OptionSources;
import io.viewstamp.cli.command.Parsers;
import io.viewstamp.etcd.EtcdAddress;
import io.viewstamp.etcd.EtcdDomain;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.security.Identity;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.server.Server;
import io.viewstamp.server.ServerOptions;
import io.viewstamp.storage.FilePrefetcher;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "server",
        header = "Run one node.",
        customSynopsis = "viewstamp server --name NAME --listen HOST:PORT --seeds LIST --data-directory DIR [OPTIONS]",
        description = {
            "Each option can also come from the environment (--data-directory is VIEWSTAMP_DATA_DIRECTORY) or from"
                    + " the --config file, in that order of precedence.",
            "SIGTERM hands this node's primaries to other members, then exits."
        })
public final class ServerCommand extends BaseCommand {
    @Option(names = "--name", paramLabel = "NAME", description = "The node's permanent, unique identity.")
    @Nullable
    String name;

    @Option(names = "--listen", paramLabel = "HOST:PORT", description = "The address for peers and clients.")
    @Nullable
    HostAndPort listenAddress;

    @Option(
            names = "--advertise",
            paramLabel = "HOST:PORT",
            description = "The address that others connect to. Default: --listen.")
    @Nullable
    HostAndPort advertisedAddress;

    @Option(
            names = "--seeds",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Some nodes of the cluster. May include this one.")
    @Nullable
    List<HostAndPort> seeds;

    @Option(names = "--data-directory", paramLabel = "DIR", description = "Holds the log and the checkpoints.")
    @Nullable
    Path dataDirectory;

    @Option(names = "--zone", paramLabel = "ZONE", description = "The failure domain. Replicas spread over zones.")
    String zone = "";

    @Option(
            names = "--label",
            split = ",",
            paramLabel = "KEY=VALUE",
            description = "A label that namespaces can require. May be repeated.")
    List<String> labels = List.of();

    @Option(
            names = "--replacement-timeout",
            paramLabel = "DURATION",
            description = "How long a node is dead before its replicas are replaced. Default: 30s.")
    @Nullable
    Duration replacementTimeout;

    @Option(
            names = "--removal-timeout",
            paramLabel = "DURATION",
            description = "How long a node without replicas is dead before it is removed. Default: 72h.")
    @Nullable
    Duration removalTimeout;

    @Option(
            names = "--runtime-directory",
            paramLabel = "DIR",
            description = "A directory on tmpfs that lets a restarted process resume without recovery. Default:"
                    + " chosen automatically.")
    @Nullable
    Path runtimeDirectory;

    @Option(
            names = "--trust-disk",
            description = "Treat an intact disk as current after a reboot. A disk restored from an old copy can then"
                    + " lose acknowledged writes.")
    boolean trustDisk;

    @Option(
            names = "--event-loops",
            paramLabel = "N",
            description = "Threads that run replicas. Default: three quarters of the cores, at most 8.")
    int eventLoopCount = ServerOptions.getDefaultEventLoopCount();

    @Option(
            names = "--http-listen",
            paramLabel = "HOST:PORT",
            description = "Serve the status page, /metrics, /live and /ready on this address.")
    @Nullable
    HostAndPort httpAddress;

    @Option(
            names = "--etcd-listen",
            split = ",",
            paramLabel = "[NAMESPACE=]HOST:PORT",
            description = "Serve the etcd v3 API on these addresses; with NAMESPACE, for that namespace only.")
    @Nullable
    List<EtcdAddress> etcdAddresses;

    @Option(
            names = "--etcd-advertise",
            split = ",",
            paramLabel = "[NAMESPACE=]HOST:PORT",
            description = "The addresses that the member list gives to etcd clients. Default: --etcd-listen, with the"
                    + " host of --advertise for a wildcard.")
    @Nullable
    List<EtcdAddress> advertisedEtcdAddresses;

    @Option(
            names = "--etcd-domain",
            paramLabel = "DOMAIN",
            description = "An etcd client that connects to the host NAME.DOMAIN uses the namespace NAME.")
    EtcdDomain etcdDomain = EtcdDomain.NONE;

    @Mixin
    SecurityOptions securityOptions = new SecurityOptions();

    @Option(names = "--insecure", description = "Allow unencrypted, unauthenticated access on a non-loopback address.")
    boolean insecure;

    @Option(
            names = "--audit-log",
            paramLabel = "FILE",
            description = "Append a JSON line for each write and administrative change, without values.")
    @Nullable
    Path auditFile;

    @Option(names = "--config", paramLabel = "FILE", description = "A TOML file with lines such as: zone = \"a\"")
    @Nullable
    Path configFile;

    private final ListenHosts listenHosts = new ListenHosts();

    @Override
    protected void loadOptions(OptionSources sources) {
        sources.applyEnvironment(getTerminal().environment(), sources.listOptionNames());
        if (configFile != null) {
            ConfigFile.applyFile(configFile, sources);
        }
    }

    @Override
    protected LogLevel getDefaultLogLevel() {
        return LogLevel.INFO;
    }

    @Override
    protected int run() {
        getTerminal().makeErrorNonBlocking();
        ServerOptions.Builder builder = createBuilder();
        try (FilePrefetcher prefetcher = Server.startPrefetch(requireOption("--data-directory", dataDirectory));
                NodeSecurity security = securityOptions.startSecurity(requireOption("--name", name));
                NodeRunner runner = new NodeRunner(Server::close, security, auditFile)) {
            prefetcher.stopReading();
            if (httpAddress == null) {
                runner.startNode(builder);
            } else {
                runner.startMonitoredNode(
                        builder,
                        getLocalAddress().toString(),
                        listenHosts.resolveAddress("--http-listen", httpAddress));
            }
            if (etcdAddresses != null) {
                runner.startEtcdApi(
                        requireOption("--name", name),
                        getLocalAddress().toString(),
                        etcdAddresses.stream().map(this::resolveEtcdAddress).toList(),
                        etcdDomain,
                        eventLoopCount);
            }
            runner.waitForStop();
        }
        return ExitCode.SUCCESS;
    }

    private ServerOptions.Builder createBuilder() {
        String nodeName = requireOption("--name", name);
        if (!Identity.isValidName(nodeName)) {
            throw CommandException.ofUsage("--name \"" + nodeName
                    + "\" must have 1 to 253 ASCII letters, digits, '.', '_' or '-', and begin with a letter or digit");
        }
        HostAndPort listen = requireOption("--listen", listenAddress);
        ServerOptions.Builder builder = ServerOptions.createBuilder(
                        nodeName,
                        listenHosts.resolveAddress("--listen", listen).toString(),
                        requireOption("--data-directory", dataDirectory))
                .setSeeds(HostAndPort.formatAll(requireOption("--seeds", seeds)))
                .setAdvertisedAddress(
                        Objects.requireNonNullElse(advertisedAddress, listen).toString())
                .setZone(zone.strip())
                .setLabels(Parsers.parseLabels("--label", labels))
                .setRuntimeDirectory(runtimeDirectory)
                .setTrustDisk(trustDisk)
                .setEventLoopCount(eventLoopCount);
        if (removalTimeout != null) {
            builder.setRemovalTimeout(removalTimeout);
        }
        if (replacementTimeout != null) {
            builder.setReplacementTimeout(replacementTimeout);
        }
        if (eventLoopCount < 1 || eventLoopCount > ServerOptions.MAX_EVENT_LOOP_COUNT) {
            throw CommandException.ofUsage(
                    "--event-loops " + eventLoopCount + " is not between 1 and " + ServerOptions.MAX_EVENT_LOOP_COUNT);
        }
        checkListenAddress("--listen", listen);
        if (isWildcard("--listen", listen) && advertisedAddress == null) {
            throw CommandException.ofUsage("--listen " + listen + " is a wildcard address, so --advertise is required");
        }
        if (httpAddress != null) {
            checkListenAddress("--http-listen", httpAddress);
            findReachableAddress("--http-listen", httpAddress)
                    .ifPresent(address -> builder.setHttpAddress(address.toString()));
        }
        if (etcdAddresses != null) {
            etcdAddresses.forEach(listener -> checkListenAddress("--etcd-listen", listener.address()));
            List<EtcdAddress> defaults = etcdAddresses.stream()
                    .flatMap(listener -> findReachableAddress("--etcd-listen", listener.address())
                            .map(address -> new EtcdAddress(listener.namespace(), address))
                            .stream())
                    .toList();
            builder.setEtcdAddresses(Objects.requireNonNullElse(advertisedEtcdAddresses, defaults).stream()
                    .map(EtcdAddress::toString)
                    .toList());
        } else if (advertisedEtcdAddresses != null) {
            throw CommandException.ofUsage("--etcd-advertise needs --etcd-listen");
        }
        return builder;
    }

    /** Returns the address, without a wildcard, at which a client of this node reaches {@code listener}. */
    private Optional<HostAndPort> findReachableAddress(String optionName, HostAndPort listener) {
        HostAndPort listen = requireOption("--listen", listenAddress);
        if (isWildcard(optionName, listener)) {
            return Optional.of(new HostAndPort(
                    Objects.requireNonNullElse(advertisedAddress, listen).host(), listener.port()));
        }
        return isLoopback("--listen", listen) || !isLoopback(optionName, listener)
                ? Optional.of(listener)
                : Optional.empty();
    }

    /** Returns an address at which this process reaches its own node. */
    private HostAndPort getLocalAddress() {
        HostAndPort listen = requireOption("--listen", listenAddress);
        return isWildcard("--listen", listen)
                ? new HostAndPort(ClientCommand.DEFAULT_ENDPOINT.host(), listen.port())
                : listenHosts.resolveAddress("--listen", listen);
    }

    /** Rejects a host that needs TLS. */
    private void checkListenAddress(String optionName, HostAndPort listen) {
        if (!isLoopback(optionName, listen) && !insecure && !securityOptions.isEnabled()) {
            throw CommandException.ofUsage(optionName + " " + listen
                    + " is not a loopback address, and without TLS anyone who reaches it has full access; pass "
                    + SecurityOptions.OPTION_NAMES + ", or --insecure to accept that");
        }
    }

    private boolean isWildcard(String optionName, HostAndPort address) {
        return listenHosts.resolveHost(optionName, address).isAnyLocalAddress();
    }

    private boolean isLoopback(String optionName, HostAndPort address) {
        return listenHosts.resolveHost(optionName, address).isLoopbackAddress();
    }

    private EtcdAddress resolveEtcdAddress(EtcdAddress listener) {
        return new EtcdAddress(listener.namespace(), listenHosts.resolveAddress("--etcd-listen", listener.address()));
    }

    private static <T> T requireOption(String optionName, @Nullable T value) {
        if (value == null || value.toString().isEmpty()) {
            throw CommandException.ofUsage(optionName + " is required, as an option, as "
                    + OptionSources.getVariableName(optionName) + " or in the --config file");
        }
        return value;
    }
}
