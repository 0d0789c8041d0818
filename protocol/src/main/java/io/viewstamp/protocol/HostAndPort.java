package io.viewstamp.protocol;

/** A parsed node address. */
public record HostAndPort(String host, int port) {
    /** Parses HOST:PORT, with an IPv6 host in brackets, or throws {@link IllegalArgumentException}. */
    public static HostAndPort parse(String address) {
        if (!isValid(address)) {
            throw new IllegalArgumentException(
                    "address '" + address + "' is not HOST:PORT with a port from 1 to 65535");
        }
        int colonIndex = address.lastIndexOf(':');
        String host = address.substring(0, colonIndex);
        int port = Integer.parseInt(address.substring(colonIndex + 1));
        return new HostAndPort(
                host.startsWith("[") && host.endsWith("]") ? host.substring(1, host.length() - 1) : host, port);
    }

    public static boolean isValid(String address) {
        int colonIndex = address.lastIndexOf(':');
        String portText = address.substring(colonIndex + 1);
        int port = portText.matches("[0-9]{1,5}") ? Integer.parseInt(portText) : 0;
        return colonIndex >= 1 && port >= 1 && port <= 65_535;
    }
}
