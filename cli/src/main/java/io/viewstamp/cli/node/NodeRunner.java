package io.viewstamp.cli.node;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.process.Signal;
import io.viewstamp.etcd.EtcdAddress;
import io.viewstamp.etcd.EtcdDomain;
import io.viewstamp.etcd.EtcdOptions;
import io.viewstamp.etcd.server.EtcdServer;
import io.viewstamp.monitoring.MonitoringOptions;
import io.viewstamp.monitoring.MonitoringServer;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.security.NodeSecurity;
import io.viewstamp.server.Server;
import io.viewstamp.server.ServerOptions;
import io.viewstamp.server.budget.NodeBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs nodes in this JVM until SIGTERM or SIGINT arrives, or one of them fails. */
final class NodeRunner implements AutoCloseable {
    private final Consumer<Server> stopMethod;
    private final @Nullable NodeSecurity security;
    private final AuditWriter auditWriter;
    private final List<Server> servers = new ArrayList<>();
    private final List<EtcdServer> etcdServers = new ArrayList<>();
    private final List<MonitoringServer> monitoringServers = new ArrayList<>();
    private final CompletableFuture<Signal> stopRequest = new CompletableFuture<>();

    /** stopMethod stops one node, with or without a handover of its primaries. security covers all listeners. */
    NodeRunner(Consumer<Server> stopMethod, @Nullable NodeSecurity security, @Nullable Path auditFile) {
        this.auditWriter = new AuditWriter(auditFile);
        this.stopMethod = stopMethod;
        this.security = security;
        for (Signal signal : List.of(Signal.TERM, Signal.INT)) {
            signal.setHandler(() -> {
                // A second signal skips the handover of primaries. A crash loses nothing.
                if (!stopRequest.complete(signal)) {
                    Runtime.getRuntime().halt(signal.getExitCode());
                }
            });
        }
        ClassPreloader.initializeClasses();
    }

    /** Starts the HTTP listener first, because a liveness probe must succeed while a large state loads. */
    void startMonitoredNode(ServerOptions.Builder builder, String nodeAddress, HostAndPort httpAddress) {
        MonitoringServer monitoring;
        try {
            monitoring = MonitoringServer.start(new MonitoringOptions(
                    builder.build().identity().name(), nodeAddress, httpAddress.host(), httpAddress.port(), security));
        } catch (IOException e) {
            throw new CommandException(
                    ExitCode.NEGATIVE, "cannot start the HTTP listener: " + CommandException.describe(e));
        }
        monitoringServers.add(monitoring);
        startNode(builder.setObserver(monitoring.getObserver()));
        monitoring.setNode(servers.getLast().getNode());
    }

    void startNode(ServerOptions.Builder builder) {
        try {
            servers.add(Server.start(
                    builder.setSecurity(security)
                            .setAuditLog(auditWriter)
                            .setExitHandler(reason ->
                                    stopRequest.completeExceptionally(new CommandException(ExitCode.NEGATIVE, reason)))
                            .build(),
                    stopRequest));
        } catch (IllegalArgumentException e) {
            throw CommandException.ofUsage(String.valueOf(e.getMessage()));
        } catch (IOException e) {
            if (stopRequest.state() == Future.State.SUCCESS) {
                throw new CommandException(ExitCode.SUCCESS, "stopped before the node had started");
            }
            throw new CommandException(ExitCode.NEGATIVE, "cannot start the node: " + CommandException.describe(e));
        }
    }

    void startEtcdApi(
            String nodeName, String nodeAddress, List<EtcdAddress> addresses, EtcdDomain domain, int eventLoopCount) {
        NodeBudget budget = servers.getLast().getNode().getBudget();
        try {
            etcdServers.add(EtcdServer.start(new EtcdOptions(
                    nodeName,
                    nodeAddress,
                    addresses,
                    domain,
                    eventLoopCount,
                    budget.getBuffers(),
                    budget.getConnectionsByHost(),
                    security,
                    auditWriter)));
        } catch (IOException e) {
            throw new CommandException(ExitCode.NEGATIVE, "cannot start the etcd API: " + CommandException.describe(e));
        }
    }

    /** Returns true once the task has finished, or false if a stop was requested first. */
    boolean runUnlessStopped(Runnable task) {
        CompletableFuture.anyOf(stopRequest, CompletableFuture.runAsync(task)).join();
        return !stopRequest.isDone();
    }

    /** Returns after a signal, and throws if a node has failed. */
    void waitForStop() {
        stopRequest.join();
    }

    @Override
    public void close() {
        // The HTTP listeners and the etcd API stop first, because their last calls need the nodes.
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (MonitoringServer server : monitoringServers) {
                executor.execute(server::close);
            }
            for (EtcdServer server : etcdServers) {
                executor.execute(server::close);
            }
        }
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            servers.forEach(server -> executor.execute(() -> stopMethod.accept(server)));
        }
        auditWriter.close();
    }
}
