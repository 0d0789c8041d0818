package io.viewstamp.server.netty;

import io.viewstamp.protocol.HostAndPort;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;

/** Converts HOST:PORT to socket addresses. */
public final class SocketAddresses {
    private SocketAddresses() {}

    /** Throws {@link IllegalArgumentException} if {@code address} is malformed. */
    public static InetSocketAddress parseUnresolved(String address) {
        HostAndPort parsed = HostAndPort.parse(address);
        return InetSocketAddress.createUnresolved(parsed.host(), parsed.port());
    }

    /** Blocks unless the host is an IP literal. */
    public static List<InetSocketAddress> resolveAddresses(InetSocketAddress address) throws UnknownHostException {
        return Stream.of(InetAddress.getAllByName(address.getHostString()))
                .map(resolved -> new InetSocketAddress(resolved, address.getPort()))
                .toList();
    }
}
