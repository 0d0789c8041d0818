package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Text;
import io.viewstamp.client.BackupProgress;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Parameters;

/** A backup or restore, with at most one progress line a second on standard error. */
abstract class TransferCommand extends AdminCommand {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    @Parameters(paramLabel = "FILE")
    Path file = Path.of("");

    private long lastProgressNanos = System.nanoTime();

    final void reportProgress(BackupProgress progress) {
        if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
            lastProgressNanos = System.nanoTime();
            getTerminal().printDiagnostic(formatSize(progress) + " so far");
        }
    }

    final int reportTransfer(String verb, BackupProgress total) {
        printResult(
                Text.escapeControls(verb + " namespace " + getNamespaceName() + " as of revision " + total.revision()
                        + ": " + formatSize(total)),
                result -> result.put("namespace", getNamespaceName())
                        .put("revision", total.revision())
                        .put("key_count", total.keyCount())
                        .put("byte_count", total.byteCount()));
        return ExitCode.SUCCESS;
    }

    private static String formatSize(BackupProgress progress) {
        return progress.keyCount() + " keys, " + progress.byteCount() + " bytes";
    }
}
