package io.viewstamp.simulator;

import io.viewstamp.simulator.runtime.TraceLoggerProvider;
import picocli.CommandLine;

/** The entry point of {@code bin/viewstamp-test simulate}. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.setProperty("slf4j.provider", TraceLoggerProvider.class.getName());
        System.setProperty("slf4j.internal.verbosity", "WARN");
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }
}
