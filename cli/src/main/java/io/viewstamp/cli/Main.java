package io.viewstamp.cli;

import io.viewstamp.cli.admin.BackupCommand;
import io.viewstamp.cli.admin.BalancerCommands;
import io.viewstamp.cli.admin.ConfirmRestartCommand;
import io.viewstamp.cli.admin.ImportCommand;
import io.viewstamp.cli.admin.InitCommand;
import io.viewstamp.cli.admin.NamespaceCommands;
import io.viewstamp.cli.admin.NodeCommands;
import io.viewstamp.cli.admin.RestoreCommand;
import io.viewstamp.cli.admin.SetAsideCommands;
import io.viewstamp.cli.admin.StatusCommand;
import io.viewstamp.cli.admin.TopCommand;
import io.viewstamp.cli.agent.AgentCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Parsers;
import io.viewstamp.cli.command.RootCommand;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.cli.election.ElectCommand;
import io.viewstamp.cli.election.LeaderCommand;
import io.viewstamp.cli.keys.CasCommand;
import io.viewstamp.cli.keys.DeleteCommand;
import io.viewstamp.cli.keys.GetCommand;
import io.viewstamp.cli.keys.IncrementCommand;
import io.viewstamp.cli.keys.ListCommand;
import io.viewstamp.cli.keys.PutCommand;
import io.viewstamp.cli.keys.WatchCommand;
import io.viewstamp.cli.node.DevCommand;
import io.viewstamp.cli.node.ServerCommand;
import io.viewstamp.cli.process.ProcessLocale;
import io.viewstamp.cli.security.CertificatesCommand;
import io.viewstamp.cli.security.TokenCommand;
import io.viewstamp.cli.shards.SessionCommands;
import io.viewstamp.cli.shards.ShardsCommands;
import io.viewstamp.client.ViewstampException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;

/** The entry point of the viewstamp command. */
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DevCommand.class,
            ServerCommand.class,
            AgentCommand.class,
            InitCommand.class,
            StatusCommand.class,
            TopCommand.class,
            NamespaceCommands.class,
            NodeCommands.class,
            BalancerCommands.class,
            ConfirmRestartCommand.class,
            PutCommand.class,
            GetCommand.class,
            CasCommand.class,
            IncrementCommand.class,
            DeleteCommand.class,
            ListCommand.class,
            WatchCommand.class,
            ElectCommand.class,
            LeaderCommand.class,
            ShardsCommands.class,
            SessionCommands.class,
            BackupCommand.class,
            RestoreCommand.class,
            ImportCommand.class,
            SetAsideCommands.class,
            CertificatesCommand.class,
            TokenCommand.class,
            CompletionCommand.class,
            HelpCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        DnsCache.applyNegativeTtl();
        Terminal terminal = Terminal.ofProcess();
        Optional<String> decodingError = ProcessLocale.findDecodingError(arguments);
        if (decodingError.isPresent()) {
            terminal.printDiagnostic(decodingError.get());
            System.exit(ExitCode.USAGE);
        }
        System.exit(runCommand(terminal, arguments));
    }

    /** Returns the exit code. */
    public static int runCommand(Terminal terminal, String... arguments) {
        CommandLine commandLine = new CommandLine(new RootCommand(terminal));
        selectCommands(arguments).forEach(commandLine::addSubcommand);
        PrintWriter output = new PrintWriter(terminal.output(), false, StandardCharsets.UTF_8);
        int exitCode = Parsers.configure(commandLine)
                .setOut(output)
                .setErr(new PrintWriter(terminal.error(), true, StandardCharsets.UTF_8))
                .setParameterExceptionHandler((error, _) -> reportUsageError(terminal, error))
                .setExecutionExceptionHandler((error, _, _) -> reportFailure(terminal, error))
                .execute(arguments);
        output.flush();
        return exitCode;
    }

    /** Reflection over all commands is a large part of the start-up time, so only the named one is loaded. */
    private static List<Class<?>> selectCommands(String[] arguments) {
        for (Class<?> command : COMMANDS) {
            if (arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(arguments[0])) {
                return command == CompletionCommand.class || command == HelpCommand.class ? COMMANDS : List.of(command);
            }
        }
        return COMMANDS;
    }

    private static int reportUsageError(Terminal terminal, ParameterException error) {
        CommandLine command = error.getCommandLine();
        if (command.getParent() == null
                && command.getParseResult().originalArgs().isEmpty()) {
            command.usage(command.getErr());
            return ExitCode.USAGE;
        }
        String message = String.valueOf(error.getMessage());
        if (!command.getSubcommands().isEmpty()) {
            message +=
                    ". Commands: " + String.join(", ", command.getSubcommands().keySet());
        }
        terminal.printDiagnostic(message + " (see '" + command.getCommandSpec().qualifiedName() + " --help')");
        return ExitCode.USAGE;
    }

    private static int reportFailure(Terminal terminal, Exception error) {
        Throwable cause = error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
        LoggerFactory.getLogger(Main.class).debug("the command failed", cause);
        return switch (cause) {
            case CommandException failure -> {
                terminal.printDiagnostic(String.valueOf(failure.getMessage()));
                yield failure.getExitCode();
            }
            case ViewstampException failure -> {
                String code = failure.getCode().name().toLowerCase(Locale.ROOT).replace('_', ' ');
                terminal.printDiagnostic(code + ": " + failure.getMessage());
                yield ExitCode.fromFailure(failure.getCode());
            }
            default -> {
                terminal.printDiagnostic("internal error: " + cause + " (--log-level debug prints the stack trace)");
                yield ExitCode.OUTCOME_UNKNOWN;
            }
        };
    }
}
