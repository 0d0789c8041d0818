package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.cli.command.Text;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Option;

/** The prompt before an operation that destroys data. */
final class Confirmation {
    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask for confirmation.")
    boolean confirmed;

    void require(Terminal terminal, String warning) {
        if (!confirmed && !isYes(readAnswer(terminal, warning + " Continue? [y/N]"))) {
            throw createRefusal();
        }
    }

    static boolean isYes(String answer) {
        return answer.matches("(?i)y|yes");
    }

    static CommandException createRefusal() {
        return new CommandException(ExitCode.NEGATIVE, "not confirmed; nothing was changed");
    }

    static String readAnswer(Terminal terminal, String question) {
        terminal.error().print(Text.escapeControls(question) + " ");
        terminal.error().flush();
        String response;
        try {
            response = new BufferedReader(new InputStreamReader(terminal.input(), StandardCharsets.UTF_8)).readLine();
        } catch (IOException e) {
            response = null;
        }
        if (response == null) {
            terminal.error().println();
            throw CommandException.ofUsage("standard input has no answer; pass --yes to confirm");
        }
        return response.strip();
    }
}
