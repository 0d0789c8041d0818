package io.viewstamp.cli.command;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Parses durations such as 500ms, 1.5s and 1h30m. */
public final class Durations {
    private static final Pattern TERM = Pattern.compile("\\s*([0-9]*\\.?[0-9]+)\\s*([a-z]+)\\s*");
    private static final Duration MIN = Duration.ofMillis(1);

    /** The wire protocol carries timeouts as 32-bit milliseconds. */
    private static final Duration MAX = Duration.ofDays(24);

    private Durations() {}

    public static Duration parse(String text) {
        return parseInRange(text, MIN, MAX);
    }

    /** The bounds are inclusive, and {@code max} is a number of days or seconds. */
    public static Duration parseInRange(String text, Duration min, Duration max) {
        if (min.isZero() && text.equals("0")) {
            return Duration.ZERO;
        }
        Matcher matcher = TERM.matcher(text.toLowerCase(Locale.ROOT));
        double totalNanos = 0;
        do {
            if (!matcher.lookingAt()) {
                throw createSyntaxError(text);
            }
            totalNanos += Double.parseDouble(matcher.group(1))
                    * (double) parseUnit(matcher.group(2), text).toNanos(1);
            matcher.region(matcher.end(), matcher.regionEnd());
        } while (matcher.regionStart() < matcher.regionEnd());
        Duration duration = Duration.ofNanos(Math.round(totalNanos));
        if (duration.compareTo(min) < 0 || duration.compareTo(max) > 0) {
            String maxText = max.toDays() > 0 ? max.toDays() + "d" : max.toSeconds() + "s";
            throw new TypeConversionException("'" + text + "' is not between " + min.toMillis() + "ms and " + maxText);
        }
        return duration;
    }

    /** Throws a usage error that names {@code option} unless {@code value} is in the inclusive range. */
    public static void checkRange(String option, Duration value, long minMillis, long maxMillis) {
        if (value.toMillis() < minMillis || value.toMillis() > maxMillis) {
            throw CommandException.ofUsage(
                    option + " " + value.toMillis() + "ms is not between " + minMillis + "ms and " + maxMillis + "ms");
        }
    }

    private static TimeUnit parseUnit(String unit, String text) {
        return switch (unit) {
            case "ms", "millisecond", "milliseconds" -> TimeUnit.MILLISECONDS;
            case "s", "sec", "second", "seconds" -> TimeUnit.SECONDS;
            case "m", "min", "minute", "minutes" -> TimeUnit.MINUTES;
            case "h", "hour", "hours" -> TimeUnit.HOURS;
            case "d", "day", "days" -> TimeUnit.DAYS;
            default -> throw createSyntaxError(text);
        };
    }

    private static TypeConversionException createSyntaxError(String text) {
        return new TypeConversionException("'" + text + "' is not a duration such as 500ms, 10s or 1m30s");
    }
}
