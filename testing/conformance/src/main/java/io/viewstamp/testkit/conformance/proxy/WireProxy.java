package io.viewstamp.testkit.conformance.proxy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.RouteMember;
import io.viewstamp.security.TlsFiles;
import io.viewstamp.testkit.cluster.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;

/**
 * Stands between one client and all nodes, with TLS on both sides. It replaces the addresses in routes with its own, so
 * the client needs no address translation. It reaches the nodes directly, also one that is cut off from its peers.
 */
public final class WireProxy implements AutoCloseable {
    private final SSLContext nodeContext;
    private final DefectEmulator emulator;
    private final Map<String, ServerSocket> listenersByNode = new LinkedHashMap<>();
    private final Set<ProxiedConnection> connections = ConcurrentHashMap.newKeySet();
    private volatile Interceptor interceptor = Interceptor.FORWARD;

    /** The client is shown {@code serverFiles}, and the nodes {@code clientFiles}. */
    public WireProxy(List<LocalNode> nodes, TlsFiles serverFiles, TlsFiles clientFiles, Defect defect) {
        this.emulator = new DefectEmulator(defect);
        try {
            SSLContext serverContext = buildContext(SslContextBuilder.forServer(
                    serverFiles.certificateFile().toFile(),
                    serverFiles.keyFile().toFile()));
            this.nodeContext = buildContext(SslContextBuilder.forClient()
                    .trustManager(clientFiles.caFile().toFile())
                    .keyManager(
                            clientFiles.certificateFile().toFile(),
                            clientFiles.keyFile().toFile()));
            for (LocalNode node : nodes) {
                listenersByNode.put(
                        node.getName(),
                        serverContext
                                .getServerSocketFactory()
                                .createServerSocket(0, 50, InetAddress.getLoopbackAddress()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        nodes.forEach(node -> Thread.startVirtualThread(() -> acceptConnections(node)));
    }

    public List<String> getEndpoints() {
        return listenersByNode.keySet().stream().map(this::getAddress).toList();
    }

    public DefectEmulator getEmulator() {
        return emulator;
    }

    public void setInterceptor(Interceptor newInterceptor) {
        interceptor = newInterceptor;
    }

    /** Closes the present connections. Only later ones use {@code newInterceptor}, so no stream continues after a gap. */
    public void restartWith(Interceptor newInterceptor) {
        synchronized (connections) {
            connections.forEach(ProxiedConnection::close);
            interceptor = newInterceptor;
        }
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listenersByNode.values()) {
            listener.close();
        }
        restartWith(Interceptor.FORWARD);
    }

    Interceptor getInterceptor() {
        return interceptor;
    }

    Socket connectToNode(LocalNode node) throws IOException {
        HostAndPort address = HostAndPort.parse(node.getDirectAddress());
        return nodeContext.getSocketFactory().createSocket(address.host(), address.port());
    }

    Response replaceAddresses(Response response) {
        Response.Builder builder = response.toBuilder();
        List<RouteMember.Builder> members = switch (response.getBodyCase()) {
            case ROUTE -> builder.getRouteBuilder().getMembersBuilderList();
            case ROUTE_CHANGE -> builder.getRouteChangeBuilder().getMembersBuilderList();
            case ADDRESS_CHANGE -> List.of(builder.getAddressChangeBuilder());
            default ->
                response.getFailure().hasRoute()
                        ? builder.getFailureBuilder().getRouteBuilder().getMembersBuilderList()
                        : List.of();
        };
        members.forEach(member -> member.setAddress(getAddress(member.getNode())));
        return builder.build();
    }

    private ServerSocket getListener(String nodeName) {
        return Objects.requireNonNull(listenersByNode.get(nodeName));
    }

    private String getAddress(String nodeName) {
        return "127.0.0.1:" + getListener(nodeName).getLocalPort();
    }

    private static SSLContext buildContext(SslContextBuilder builder) throws IOException {
        return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
    }

    private void acceptConnections(LocalNode node) {
        try {
            while (true) {
                ProxiedConnection connection = new ProxiedConnection(
                        this, node, getListener(node.getName()).accept());
                synchronized (connections) {
                    connections.add(connection);
                }
                Thread.startVirtualThread(() -> {
                    connection.relayMessages();
                    connections.remove(connection);
                });
            }
        } catch (IOException e) {
            // The proxy has been closed.
        }
    }
}
