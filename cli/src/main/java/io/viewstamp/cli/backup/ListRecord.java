package io.viewstamp.cli.backup;

import io.viewstamp.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** What the directory of a continuous backup of all namespaces records of its follower's lists of namespaces. */
public record ListRecord(Path directory) {
    /** Returns the time of the last complete list, or 0. */
    long readCompleteMillis() throws IOException {
        return getTimeFile().readMillis();
    }

    /** Each listed namespace must have a history. */
    void recordCompleteList(long timeMillis) throws IOException {
        getTimeFile().writeMillis(timeMillis);
        Files.deleteIfExists(getOmissionPath());
    }

    void recordFilteredList() throws IOException {
        BackupFiles.createMarkerFile(getOmissionPath());
    }

    /** Fails if a namespace without a history may have existed at {@code time}, which is null for the latest state. */
    public void checkComplete(@Nullable Instant time) throws IOException {
        long completeMillis = readCompleteMillis();
        if (Files.exists(getOmissionPath()) && (time == null || time.toEpochMilli() > completeMillis)) {
            throw CommandException.ofUsage("backup " + directory
                    + " lacks namespaces that its follower had no right to read; restore each history with --namespace"
                    + (completeMillis == 0 ? "" : ", or all with --at-time " + Instant.ofEpochMilli(completeMillis)));
        }
    }

    private TimeFile getTimeFile() {
        return new TimeFile(directory.resolve("last-list-time"));
    }

    private Path getOmissionPath() {
        return directory.resolve("lacks-namespaces");
    }
}
