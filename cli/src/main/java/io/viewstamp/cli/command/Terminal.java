package io.viewstamp.cli.command;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** The standard streams and the environment of a command. Results go to output, all else to error. */
public record Terminal(InputStream input, PrintStream output, PrintStream error, Map<String, String> environment) {
    public static Terminal ofProcess() {
        return new Terminal(
                System.in,
                new PrintStream(
                        new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)),
                        false,
                        StandardCharsets.UTF_8),
                new PrintStream(new FileOutputStream(FileDescriptor.err), true, StandardCharsets.UTF_8),
                System.getenv());
    }

    /** Buffered until {@link #flush}. */
    public void printLine(Object line) {
        output.println(line);
    }

    /** Fails if output was lost, for example in a closed pipe or on a full disk. */
    public void flush() {
        if (output.checkError()) {
            throw new CommandException(ExitCode.OUTCOME_UNKNOWN, "cannot write to standard output");
        }
    }

    public void printDiagnostic(String message) {
        error.println("viewstamp: " + Text.escapeControls(message));
    }
}
