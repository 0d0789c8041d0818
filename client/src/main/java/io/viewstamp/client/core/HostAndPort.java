package io.viewstamp.client.core;

/** A parsed node address. */
public record HostAndPort(String host, int port) {
    /** Parses HOST:PORT, with an IPv6 host in brackets. */
    public static HostAndPort parse(String address) {
        int colonIndex = address.lastIndexOf(':');
        String portText = address.substring(colonIndex + 1);
        int port = portText.matches("[0-9]{1,5}") ? Integer.parseInt(portText) : 0;
        if (colonIndex < 1 || port < 1 || port > 65_535) {
            throw new IllegalArgumentException(
                    "address '" + address + "' is not HOST:PORT with a port from 1 to 65535");
        }
        String host = address.substring(0, colonIndex);
        return new HostAndPort(
                host.startsWith("[") && host.endsWith("]") ? host.substring(1, host.length() - 1) : host, port);
    }
}
