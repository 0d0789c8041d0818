package io.viewstamp.protocol;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a port. An IPv6 host has brackets only in the text form. */
public record HostAndPort(String host, int port) {
    public static final int MAX_PORT = 65_535;

    private static final Pattern SYNTAX = Pattern.compile("(?:([\\w.-]+)|\\[([\\w:.%-]+)]):([0-9]{1,5})");

    /** Parses HOST:PORT, or throws {@link IllegalArgumentException}. */
    public static HostAndPort parse(String address) {
        Matcher matcher = SYNTAX.matcher(address);
        if (!matchesWithValidPort(matcher)) {
            throw new IllegalArgumentException(
                    "address '" + address + "' is not HOST:PORT with a port from 1 to " + MAX_PORT);
        }
        return new HostAndPort(
                matcher.group(1) != null ? matcher.group(1) : matcher.group(2), Integer.parseInt(matcher.group(3)));
    }

    public static boolean isValid(String address) {
        return matchesWithValidPort(SYNTAX.matcher(address));
    }

    public static List<String> formatAll(List<HostAndPort> addresses) {
        return addresses.stream().map(HostAndPort::toString).toList();
    }

    private static boolean matchesWithValidPort(Matcher matcher) {
        int port = matcher.matches() ? Integer.parseInt(matcher.group(3)) : 0;
        return port >= 1 && port <= MAX_PORT;
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
