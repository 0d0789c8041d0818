package io.viewstamp.cli;

import io.viewstamp.cli.command.BaseCommand;
import io.viewstamp.cli.command.ExitCode;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
        name = "completion",
        header = "Print a completion script for bash and zsh.",
        description = "Enable it with: source <(viewstamp completion)")
final class CompletionCommand extends BaseCommand {
    @Override
    protected int run() {
        getTerminal().printLine(AutoComplete.bash("viewstamp", getSpec().root().commandLine()));
        return ExitCode.SUCCESS;
    }
}
