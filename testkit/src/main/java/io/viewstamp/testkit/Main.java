package io.viewstamp.testkit;

import io.viewstamp.testkit.bench.BenchCommand;
import java.time.Duration;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code viewstamp-test}, except for {@code simulate}, which the launcher dispatches. */
@Command(
        name = "viewstamp-test",
        description = "Benchmarks and checks Viewstamp. For the simulator, see 'viewstamp-test simulate --help'.",
        subcommands = {BenchCommand.class, CheckHistoryCommand.class},
        footer = "%nExit codes: 0 no violation; 1 a violation; 2 invalid input; 3 the run could not complete.")
public final class Main {
    private static final int EXIT_INVALID_INPUT = 2;
    private static final int EXIT_INCOMPLETE = 3;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Prints this help.")
    boolean helpRequested;

    private Main() {}

    public static void main(String[] arguments) {
        System.setProperty("org.slf4j.simpleLogger.showDateTime", "true");
        System.setProperty("org.slf4j.simpleLogger.dateTimeFormat", "HH:mm:ss");
        System.setProperty("org.slf4j.simpleLogger.showThreadName", "false");
        System.setProperty("org.slf4j.simpleLogger.showLogName", "false");
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new Main())
                .registerConverter(Duration.class, Main::parseDuration)
                .setExitCodeExceptionMapper(error ->
                        error instanceof CommandLine.ParameterException ? EXIT_INVALID_INPUT : EXIT_INCOMPLETE);
    }

    private static Duration parseDuration(String text) {
        java.util.regex.Matcher m =
                java.util.regex.Pattern.compile("(\\d{1,9})(ms|s|m)?").matcher(text);
        if (!m.matches()) {
            throw new CommandLine.TypeConversionException("'" + text + "' is not a duration such as 500ms, 30s or 10m");
        }
        long count = Long.parseLong(m.group(1));
        return "ms".equals(m.group(2))
                ? Duration.ofMillis(count)
                : "m".equals(m.group(2)) ? Duration.ofMinutes(count) : Duration.ofSeconds(count);
    }
}
