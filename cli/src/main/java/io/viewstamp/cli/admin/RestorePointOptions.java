package io.viewstamp.cli.admin;

import io.viewstamp.cli.backup.HistoryReader;
import io.viewstamp.cli.backup.HistoryReader.RestorePoint;
import io.viewstamp.cli.command.CommandException;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a state of a continuous backup. */
final class RestorePointOptions {
    @Option(
            names = "--at-revision",
            paramLabel = "R",
            description = "From a continuous backup: the state at this revision.")
    @Nullable
    Long revision;

    @Option(
            names = "--at-time",
            paramLabel = "TIME",
            description =
                    "From a continuous backup: the state at a time such as 2027-01-07T12:00:00Z. Without an offset it is local time.")
    @Nullable
    Instant time;

    boolean isPresent() {
        return revision != null || time != null;
    }

    void validate(boolean allNamespaces) {
        if (revision != null && time != null) {
            throw CommandException.ofUsage("--at-revision and --at-time exclude each other");
        }
        if (revision != null && allNamespaces) {
            throw CommandException.ofUsage(
                    "--at-revision needs one namespace, because each has its own revisions; use --at-time with --all");
        }
    }

    /** Returns nothing if the namespace did not exist at the time. */
    Optional<RestorePoint> findPoint(HistoryReader reader) throws IOException {
        if (time != null) {
            return reader.findTime(time);
        }
        return Optional.of(revision == null ? reader.findLatestState() : reader.findRevision(revision));
    }
}
