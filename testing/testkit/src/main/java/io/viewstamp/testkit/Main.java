package io.viewstamp.testkit;

import io.viewstamp.cli.command.Durations;
import io.viewstamp.cli.command.Parsers;
import io.viewstamp.testkit.bench.BenchCommand;
import io.viewstamp.testkit.conformance.ConformanceCommand;
import io.viewstamp.testkit.promises.CheckPromisesCommand;
import io.viewstamp.testkit.scenario.ScenarioCommand;
import java.time.Duration;
import java.time.Instant;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code viewstamp-test}, except for {@code simulate}, which the launcher dispatches. */
@Command(
        name = "viewstamp-test",
        description = "Benchmarks and checks Viewstamp. For the simulator, see 'viewstamp-test simulate --help'.",
        subcommands = {
            BenchCommand.class,
            ScenarioCommand.class,
            CheckHistoryCommand.class,
            CheckPromisesCommand.class,
            ConformanceCommand.class
        },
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
        return Parsers.configure(new CommandLine(new Main()))
                .registerConverter(Duration.class, Main::parseDuration)
                .registerConverter(Instant.class, Main::parseTime)
                .setExitCodeExceptionMapper(error ->
                        error instanceof CommandLine.ParameterException ? EXIT_INVALID_INPUT : EXIT_INCOMPLETE);
    }

    /** A number is seconds since 1970. */
    private static Instant parseTime(String text) {
        return text.matches("[0-9.]+")
                ? Instant.ofEpochMilli(Math.round(1000 * Double.parseDouble(text)))
                : Instant.parse(text);
    }

    /** A number without a unit is seconds. */
    private static Duration parseDuration(String text) {
        return Durations.parse(text.matches("[0-9.]+") ? text + "s" : text);
    }
}
