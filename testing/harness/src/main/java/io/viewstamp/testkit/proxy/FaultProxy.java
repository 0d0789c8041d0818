package io.viewstamp.testkit.proxy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.testkit.process.ChildProcesses;
import io.viewstamp.testkit.proxy.ProxyCommand.Listen;
import io.viewstamp.testkit.proxy.ProxyCommand.SetFault;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Injects network faults between parties: nodes by name, clients by label, or {@link #ANY}. A fault is in force when
 * its method returns, and overrides earlier faults on the same links.
 *
 * <p>The proxy learns a connection's source from its first frame. So a connection attempt over a dropping link is
 * accepted and then stays silent, and a dead node refuses connections from both sides of a partition.
 */
public final class FaultProxy implements AutoCloseable {
    /** Matches every node and every client label. */
    public static final String ANY = "*";

    /** The label of clients that connect to advertised addresses. */
    public static final String CLIENTS = "clients";

    /** Spreads the two sockets per connection over processes, each with its own file descriptor limit and CPU share. */
    private static final int NODES_PER_PROCESS = 5;

    private record Backend(Process process, int port, Map<String, String> addressesByLabel) {}

    private final ObjectMapper mapper = new ObjectMapper();
    private final IntSupplier portAllocator;
    private final List<Process> processes = new ArrayList<>();
    private final Map<String, Backend> backends = new HashMap<>();

    /** The rules since the last heal, for processes that start later. */
    private final List<SetFault> rules = new ArrayList<>();

    public FaultProxy(IntSupplier portAllocator) {
        this.portAllocator = portAllocator;
    }

    /** Returns the HOST:PORT address that the node listening on the loopback port backendPort must advertise. */
    public synchronized String addNode(String node, int backendPort) {
        if (backends.size() % NODES_PER_PROCESS == 0) {
            Process process = startProcess();
            processes.add(process);
            rules.forEach(rule -> execute(List.of(process), rule));
        }
        backends.put(node, new Backend(processes.getLast(), backendPort, new HashMap<>()));
        return getAddress(CLIENTS, node);
    }

    /** Returns an address of the node on which client connections belong to clientLabel. */
    public synchronized String getAddress(String clientLabel, String node) {
        Backend backend = backends.get(node);
        if (backend == null) {
            throw new IllegalArgumentException("node=" + node + " is not behind the proxy");
        }
        return backend.addressesByLabel().computeIfAbsent(clientLabel, _ -> {
            int port = portAllocator.getAsInt();
            execute(List.of(backend.process()), new Listen(node, port, backend.port(), clientLabel));
            return "127.0.0.1:" + port;
        });
    }

    /** Sets the fault of what each source sends to each destination. The reverse direction is unchanged. */
    public synchronized void setFault(Collection<String> sources, Collection<String> destinations, LinkFault fault) {
        SetFault rule = new SetFault(List.copyOf(sources), List.copyOf(destinations), fault);
        if (rule.matches(ANY, ANY)) {
            rules.clear();
        }
        rules.add(rule);
        execute(processes, rule);
    }

    public synchronized void setFaultBothWays(Collection<String> sideA, Collection<String> sideB, LinkFault fault) {
        setFault(sideA, sideB, fault);
        setFault(sideB, sideA, fault);
    }

    /** Silently drops all traffic between the sides. Parties on neither side reach both. */
    public void partition(Collection<String> sideA, Collection<String> sideB) {
        setFaultBothWays(sideA, sideB, LinkFault.DROP);
    }

    /** Silently drops all traffic from and to one party. */
    public void isolate(String party) {
        partition(List.of(party), List.of(ANY));
    }

    /** Removes all faults. */
    public void heal() {
        setFault(List.of(ANY), List.of(ANY), LinkFault.NONE);
    }

    @Override
    public synchronized void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        processes.clear();
    }

    private static Process startProcess() {
        return ChildProcesses.start(new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseSerialGC",
                        "-XX:-UsePerfData",
                        "-Xmx256m",
                        "-XX:MaxDirectMemorySize=4g",
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Dio.netty.leakDetection.level=disabled",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ProxyServer.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT));
    }

    private void execute(List<Process> targets, ProxyCommand command) {
        try {
            String line = mapper.writeValueAsString(command) + "\n";
            for (Process process : targets) {
                Writer writer = process.outputWriter(StandardCharsets.UTF_8);
                writer.write(line);
                writer.flush();
            }
            for (Process process : targets) {
                String reply = process.inputReader(StandardCharsets.UTF_8).readLine();
                if (!ProxyServer.ACKNOWLEDGEMENT.equals(reply)) {
                    throw new IOException("proxy process pid=" + process.pid() + " replied " + reply);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("proxy command " + command + " failed", e);
        }
    }
}
