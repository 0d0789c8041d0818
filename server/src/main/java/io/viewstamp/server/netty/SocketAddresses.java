package io.viewstamp.server.netty;

import io.viewstamp.protocol.HostAndPort;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Converts HOST:PORT to socket addresses. */
public final class SocketAddresses {
    private SocketAddresses() {}

    /** Throws {@link IllegalArgumentException} if {@code address} is malformed. */
    public static InetSocketAddress parseUnresolved(String address) {
        HostAndPort parsed = HostAndPort.parse(address);
        return InetSocketAddress.createUnresolved(parsed.host(), parsed.port());
    }

    /** Blocks unless the host is an IP literal. */
    public static InetSocketAddress resolveAddress(InetSocketAddress address) throws UnknownHostException {
        InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
        if (resolved.isUnresolved()) {
            throw new UnknownHostException("host=" + address.getHostString() + " does not resolve");
        }
        return resolved;
    }
}
