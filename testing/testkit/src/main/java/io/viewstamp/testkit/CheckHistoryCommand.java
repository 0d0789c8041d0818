package io.viewstamp.testkit;

import io.viewstamp.testkit.bench.Report;
import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.checker.HistoryChecker;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.History;
import io.viewstamp.testkit.history.HistoryFormatException;
import io.viewstamp.testkit.history.JsonHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "check-history", description = "Checks a recorded history against the service's guarantees.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class CheckHistoryCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "A JSON Lines file, or a directory with a compact history.")
    private Path path;

    @Option(
            names = "--clock-uncertainty",
            paramLabel = "D",
            description = "The greatest offset between the clocks of two clients. Default: 0.")
    private Duration clockUncertainty = Duration.ZERO;

    @Option(names = "--json", description = "Prints the result as one JSON object.")
    private boolean json;

    @Override
    public Integer call() {
        CommandLine commandLine = spec.commandLine();
        CheckResult verdict = HistoryChecker.checkHistory(readHistory(), clockUncertainty);
        if (json) {
            new Report()
                    .addVerdict(verdict)
                    .addField(
                            "violations",
                            verdict.violations().stream().map(Object::toString).toList())
                    .print(commandLine.getOut(), true);
        } else {
            commandLine.getOut().println(verdict);
        }
        return verdict.isValid() ? 0 : 1;
    }

    private History readHistory() {
        try {
            return Files.isDirectory(path) ? CompactHistory.openDirectory(path) : JsonHistory.readFile(path);
        } catch (HistoryFormatException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage(), e);
        } catch (IOException e) {
            throw new ParameterException(spec.commandLine(), "cannot read FILE=" + path + ": " + e, e);
        }
    }
}
