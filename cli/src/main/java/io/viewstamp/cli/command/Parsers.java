package io.viewstamp.cli.command;

import io.viewstamp.client.FencingToken;
import io.viewstamp.etcd.EtcdAddress;
import io.viewstamp.etcd.EtcdDomain;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.protocol.Labels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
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
                .registerConverter(Instant.class, Parsers::parseTime)
                .registerConverter(Path.class, toConverter(Parsers::parsePath))
                .registerConverter(HostAndPort.class, toConverter(text -> HostAndPort.parse(text.strip())))
                .registerConverter(EtcdAddress.class, toConverter(EtcdAddress::parse))
                .registerConverter(EtcdDomain.class, toConverter(EtcdDomain::parse))
                .registerConverter(FencingToken.class, Parsers::parseFence);
    }

    /** picocli prints only a {@link TypeConversionException} without its class name. */
    private static <T> ITypeConverter<T> toConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        };
    }

    /** No shell has expanded a path in a file, in a variable or after {@code =}, nor removed the spaces around it. */
    static Path parsePath(String text) {
        Path literal = Path.of(text);
        Path path = Path.of(text.strip());
        if (path.startsWith("~")) {
            path = Path.of(System.getProperty("user.home"), text.strip().substring(1));
        }
        if (!path.equals(literal) && Files.exists(literal)) {
            throw new IllegalArgumentException("'" + text + "' means '" + path + "', but '" + literal.toAbsolutePath()
                    + "' exists; to use that, write '" + literal.toAbsolutePath() + "/'");
        }
        return path;
    }

    /** Accepts RFC 3339, also with a space for the T, without the seconds or the offset, and with an offset such as " +0100" or " UTC". */
    static Instant parseTime(String text) {
        try {
            TemporalAccessor time = DateTimeFormatter.ISO_DATE_TIME.parseBest(
                    normalizeTime(text), ZonedDateTime::from, LocalDateTime::from);
            return Instant.from(time instanceof LocalDateTime local ? local.atZone(ZoneId.systemDefault()) : time);
        } catch (DateTimeParseException _) {
            throw new TypeConversionException("'" + text + "' is not a time such as 2027-01-07T12:00:00Z");
        }
    }

    private static String normalizeTime(String text) {
        return text.strip()
                .replaceFirst(" ", "T")
                .replace(',', '.')
                .replaceFirst(" ?UTC$", "Z")
                .replaceFirst(" ?([+-][0-9]{2}):?([0-9]{2})$", "$1:$2");
    }

    private static FencingToken parseFence(String text) {
        int separator = text.lastIndexOf(':');
        String token = text.substring(separator + 1);
        if (separator < 1 || !token.matches("[0-9]{1,18}")) {
            throw new TypeConversionException("'" + text + "' is not ELECTION:TOKEN with a numeric token");
        }
        return new FencingToken(text.substring(0, separator), Long.parseLong(token));
    }

    /** Returns the sorted labels of {@code option}, without surrounding spaces and empty elements. */
    public static List<String> parseLabels(String option, List<String> texts) {
        List<String> labels = texts.stream()
                .map(text -> text.strip().replaceFirst("\\s*=\\s*", "="))
                .filter(label -> !label.isEmpty())
                .distinct()
                .sorted()
                .toList();
        Labels.findError(labels).ifPresent(error -> {
            throw CommandException.ofUsage(option + ": " + error);
        });
        return labels;
    }
}
