package io.viewstamp.server.netty;

import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** Parses HOST:PORT, where an IPv6 literal is in brackets. */
public final class SocketAddresses {
    private SocketAddresses() {}

    /** Throws {@link IllegalArgumentException} if {@code address} is malformed. */
    public static InetSocketAddress parseUnresolved(String address) {
        int separatorIndex = address.lastIndexOf(':');
        String portText = address.substring(separatorIndex + 1);
        int port = portText.matches("[0-9]{1,5}") ? Integer.parseInt(portText) : 0;
        if (separatorIndex < 1 || port < 1 || port > 65_535) {
            throw new IllegalArgumentException("address=" + address + " is not HOST:PORT with a port from 1 to 65535");
        }
        String host = address.substring(0, separatorIndex);
        boolean bracketed = host.startsWith("[") && host.endsWith("]");
        return InetSocketAddress.createUnresolved(bracketed ? host.substring(1, host.length() - 1) : host, port);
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
