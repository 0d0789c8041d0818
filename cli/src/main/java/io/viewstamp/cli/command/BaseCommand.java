package io.viewstamp.cli.command;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that prints to the terminal and has a log level. */
@Command(sortOptions = false, sortSynopsis = false, abbreviateSynopsis = true)
public abstract class BaseCommand implements Callable<Integer> {
    /** The levels of slf4j-simple. */
    public enum LogLevel {
        OFF,
        ERROR,
        WARN,
        INFO,
        DEBUG
    }

    @Spec
    @Nullable
    CommandSpec spec;

    @Option(
            names = "--log-level",
            order = 100,
            paramLabel = "LEVEL",
            description = "What to log on standard error: off, error, warn, info or debug.")
    @Nullable
    LogLevel logLevel;

    @Override
    public final Integer call() throws InterruptedException {
        loadOptions(new OptionSources(getSpec()));
        // slf4j-simple reads these when the first logger is created.
        String prefix = "org.slf4j.simpleLogger.";
        System.setProperty(
                prefix + "defaultLogLevel",
                Objects.requireNonNullElse(logLevel, getDefaultLogLevel()).name());
        System.setProperty(prefix + "log.io.netty", logLevel == LogLevel.OFF ? "off" : "warn");
        // At the debug level gRPC logs every header, and so access tokens.
        System.setProperty(prefix + "log.io.grpc", logLevel == LogLevel.OFF ? "off" : "warn");
        if (logLevel == null) {
            // An unusable agent is an error in the setup, and nothing else would reveal it.
            System.setProperty(prefix + "log.io.viewstamp.client.agent", "warn");
        }
        System.setProperty(prefix + "showDateTime", "true");
        System.setProperty(prefix + "dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        System.setProperty(prefix + "showShortLogName", "true");
        int exitCode = run();
        getTerminal().flush();
        return exitCode;
    }

    /** Returns an {@link ExitCode}. */
    protected abstract int run() throws InterruptedException;

    /** Takes options from sources other than the command line. */
    protected void loadOptions(OptionSources sources) {
        sources.applyEnvironment(getTerminal().environment(), List.of("--log-level"));
    }

    protected LogLevel getDefaultLogLevel() {
        return LogLevel.ERROR;
    }

    protected final CommandSpec getSpec() {
        return Objects.requireNonNull(spec);
    }

    protected final Terminal getTerminal() {
        return ((RootCommand) getSpec().root().userObject()).getTerminal();
    }
}
