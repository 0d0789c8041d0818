package io.viewstamp.cli.command;

import io.viewstamp.client.FencingToken;
import io.viewstamp.protocol.HostAndPort;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.TypeConversionException;

/** The parser settings of every command line. */
public final class Parsers {
    private static final int HELP_WIDTH = 100;

    private Parsers() {}

    /** Must be called after the subcommands have been added. */
    public static CommandLine configure(CommandLine commandLine) {
        return commandLine
                // A key or value that starts with "@" is data, not the name of an argument file.
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(HELP_WIDTH)
                .setUsageHelpLongOptionsMaxWidth(32)
                .registerConverter(Duration.class, Durations::parse)
                .registerConverter(HostAndPort.class, Parsers::parseAddress)
                .registerConverter(FencingToken.class, Parsers::parseFence);
    }

    public static HostAndPort parseAddress(String text) {
        try {
            return HostAndPort.parse(text.strip());
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }

    private static FencingToken parseFence(String text) {
        int separator = text.lastIndexOf(':');
        String token = text.substring(separator + 1);
        if (separator < 1 || !token.matches("[0-9]{1,18}")) {
            throw new TypeConversionException("'" + text + "' is not ELECTION:TOKEN with a numeric token");
        }
        return new FencingToken(text.substring(0, separator), Long.parseLong(token));
    }
}
