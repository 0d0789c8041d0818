package io.viewstamp.cli.admin;

import io.viewstamp.client.BackupProgress;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A backup or restore, with at most one progress line a second on standard error. */
abstract class TransferCommand extends AdminCommand {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** With {@code --all}, each namespace is the file with its name and this suffix. */
    static final String FILE_SUFFIX = ".backup";

    @Parameters(paramLabel = "FILE")
    Path file = Path.of("");

    @Option(names = "--all", description = "All namespaces. FILE is then a directory with one NAME.backup for each.")
    boolean allNamespaces;

    private long lastProgressNanos = System.nanoTime();

    final void reportProgress(BackupProgress progress) {
        if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
            lastProgressNanos = System.nanoTime();
            getTerminal().printDiagnostic(formatSize(progress) + " so far");
        }
    }
}
