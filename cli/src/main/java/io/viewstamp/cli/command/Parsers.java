package io.viewstamp.cli.command;

import io.viewstamp.client.FencingToken;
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
                .registerConverter(Address.class, Address::parse)
                .registerConverter(FencingToken.class, Parsers::parseFence);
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
