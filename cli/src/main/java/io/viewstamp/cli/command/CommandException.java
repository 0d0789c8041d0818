package io.viewstamp.cli.command;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;

/** Ends a command with one line on standard error and an {@link ExitCode}. */
public final class CommandException extends RuntimeException {
    private final int exitCode;

    public CommandException(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public static CommandException ofUsage(String message) {
        return new CommandException(ExitCode.USAGE, message);
    }

    /** Reports a file that the user named; action is a verb such as "read". */
    public static CommandException ofFile(String action, Path file, IOException cause) {
        return ofUsage("cannot " + action + " " + file + ": " + describe(cause));
    }

    /** The JDK's message for the most common file errors is only the path. */
    public static String describe(IOException error) {
        return switch (error) {
            case NoSuchFileException _ -> "no such file or directory";
            case AccessDeniedException _ -> "permission denied";
            default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
        };
    }

    public int getExitCode() {
        return exitCode;
    }
}
