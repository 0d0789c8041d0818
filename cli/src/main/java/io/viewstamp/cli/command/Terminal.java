package io.viewstamp.cli.command;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** The standard streams and the environment of a command. Results go to output, all else to error. */
public record Terminal(InputStream input, PrintStream output, PrintStream error, Map<String, String> environment) {
    public static Terminal ofProcess() {
        return new Terminal(
                System.in,
                new PrintStream(new BufferedOutputStream(new StandardOutput()), false, StandardCharsets.UTF_8),
                new StandardError(),
                System.getenv());
    }

    /** Buffered until {@link #flush}. */
    public void printLine(Object line) {
        output.println(line);
    }

    /** Fails if output was lost, for example on a full disk. */
    public void flush() {
        if (output.checkError()) {
            throw new CommandException(ExitCode.OUTCOME_UNKNOWN, "cannot write to standard output");
        }
    }

    public void printDiagnostic(String message) {
        error.println("viewstamp: " + Text.escapeControls(message));
    }

    /** From now on, a log reader that has stopped blocks neither an event loop nor the exit of the process. */
    public void makeErrorNonBlocking() {
        if (error instanceof StandardError standardError) {
            standardError.makeNonBlocking();
        }
    }

    private static final class StandardError extends PrintStream {
        StandardError() {
            super(new FileOutputStream(FileDescriptor.err), true, StandardCharsets.UTF_8);
        }

        void makeNonBlocking() {
            NonBlockingOutput queue = new NonBlockingOutput(new StandardError());
            out = queue;
            System.setErr(this);
            Runtime.getRuntime().addShutdownHook(new Thread(queue::close));
        }
    }

    /** The JVM ignores SIGPIPE. This restores its effect, so that "viewstamp watch | head" ends quietly. */
    private static final class StandardOutput extends FileOutputStream {
        private static final int SIGPIPE_EXIT_CODE = 141;

        StandardOutput() {
            super(FileDescriptor.out);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            try {
                super.write(bytes, offset, length);
            } catch (IOException e) {
                if ("Broken pipe".equals(e.getMessage())) {
                    System.exit(SIGPIPE_EXIT_CODE);
                }
                throw e;
            }
        }
    }
}
