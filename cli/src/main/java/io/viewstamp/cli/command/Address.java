package io.viewstamp.cli.command;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** A host name or IP address, and a port. An IPv6 host keeps its brackets. */
public record Address(String host, int port) {
    public static final int MAX_PORT = 65_535;

    /** The first node of "viewstamp dev". */
    public static final Address DEFAULT = new Address("127.0.0.1", 7401);

    private static final Pattern SYNTAX = Pattern.compile("([\\w.-]+|\\[[\\w:.%]+]):([0-9]{1,5})");

    public static Address parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        int port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
        if (port < 1 || port > MAX_PORT) {
            throw new TypeConversionException("'" + text + "' is not HOST:PORT with a port from 1 to " + MAX_PORT);
        }
        return new Address(matcher.group(1), port);
    }

    public static List<String> formatAll(List<Address> addresses) {
        return addresses.stream().map(Address::toString).toList();
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
