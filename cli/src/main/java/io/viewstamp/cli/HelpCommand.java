package io.viewstamp.cli;

import io.viewstamp.cli.command.BaseCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "help", header = "Print a command's help.")
final class HelpCommand extends BaseCommand {
    @Parameters(paramLabel = "COMMAND")
    List<String> commandPath = List.of();

    @Override
    protected int run() {
        CommandLine command = getSpec().root().commandLine();
        for (String name : commandPath) {
            command = command.getSubcommands().get(name);
            if (command == null) {
                throw CommandException.ofUsage("unknown command '" + String.join(" ", commandPath) + "'");
            }
        }
        command.usage(getTerminal().output());
        return ExitCode.SUCCESS;
    }
}
