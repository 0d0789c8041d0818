package io.viewstamp.cli.backup;

import io.viewstamp.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The continuous backup of one namespace: the directory NAME.history, with the full backups REVISION.backup and the logs
 * REVISION.changes, which have the changes after that revision. Revisions rise also across the groups of a name. The empty file
 * REVISION.successor marks the first log of a group whose predecessor may have been lost.
 */
public record HistoryDirectory(Path path) {
    private static final String SUFFIX = ".history";
    private static final String BASE_SUFFIX = ".backup";
    private static final String LOG_SUFFIX = ".changes";
    private static final String SUCCESSOR_SUFFIX = ".successor";
    private static final int REVISION_DIGIT_COUNT = 19;

    static HistoryDirectory forNamespace(Path parent, String namespace) {
        return new HistoryDirectory(parent.resolve(namespace + SUFFIX));
    }

    /** Returns the histories in {@code directory} by namespace, or {@code directory} itself if it is one. */
    public static SortedMap<String, HistoryDirectory> listHistories(Path directory) throws IOException {
        SortedMap<String, HistoryDirectory> histories = new TreeMap<>();
        if (!new HistoryDirectory(directory).listBases().isEmpty()) {
            histories.put(getNamespace(directory.toRealPath()), new HistoryDirectory(directory));
        }
        try (DirectoryStream<Path> children = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
            children.forEach(child -> histories.put(getNamespace(child), new HistoryDirectory(child)));
        }
        return histories;
    }

    private static String getNamespace(Path directory) {
        return directory.getFileName().toString().replaceFirst("\\" + SUFFIX + "$", "");
    }

    Path getBasePath(long revision) {
        return getPath(revision, BASE_SUFFIX);
    }

    Path getLogPath(long revision) {
        return getPath(revision, LOG_SUFFIX);
    }

    /** Of the first log after a gap, while its full backup is being written. */
    Path getPendingLogPath() {
        return path.resolve("next" + LOG_SUFFIX + BackupFiles.PARTIAL_SUFFIX);
    }

    Path getSuccessorPath(long revision) {
        return getPath(revision, SUCCESSOR_SUFFIX);
    }

    /** When the name was last seen not to exist, while it may have a namespace without a log. */
    TimeFile getAbsenceFile() {
        return new TimeFile(path.resolve("last-absence-time"));
    }

    private Path getPath(long revision, String suffix) {
        return path.resolve(String.format(Locale.ROOT, "%0" + REVISION_DIGIT_COUNT + "d%s", revision, suffix));
    }

    NavigableMap<Long, Path> listBases() throws IOException {
        return listFiles(BASE_SUFFIX);
    }

    NavigableMap<Long, Path> listLogFiles() throws IOException {
        return listFiles(LOG_SUFFIX);
    }

    NavigableMap<Long, Path> listSuccessorFiles() throws IOException {
        return listFiles(SUCCESSOR_SUFFIX);
    }

    private NavigableMap<Long, Path> listFiles(String suffix) throws IOException {
        NavigableMap<Long, Path> files = new TreeMap<>();
        try (DirectoryStream<Path> children =
                Files.newDirectoryStream(path, "[0-8]" + "[0-9]".repeat(REVISION_DIGIT_COUNT - 1) + suffix)) {
            children.forEach(file ->
                    files.put(Long.parseLong(file.getFileName().toString().substring(0, REVISION_DIGIT_COUNT)), file));
        }
        return files;
    }

    /** An empty history makes a restore of all namespaces fail, which is right only while its namespace exists. */
    void deleteIfEmpty() throws IOException {
        try {
            Files.delete(path);
        } catch (DirectoryNotEmptyException _) {
            // The history of a deleted namespace stays.
        }
    }

    /** Deletes the files that a killed follower has left incomplete. */
    void deletePartialFiles() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(path, "*" + BackupFiles.PARTIAL_SUFFIX)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    /**
     * Deletes the files that no restore to {@code cutoffMillis} or later needs. The last state of each group stays, because it may be
     * the only copy of a deleted or lost namespace.
     */
    void deleteExpiredFiles(long cutoffMillis) throws IOException {
        LogHeader previous = null;
        long groupStartRevision = 0;
        long cutoffRevision = 0;
        for (Path file : listLogFiles().values()) {
            LogHeader header;
            try {
                header = LogHeader.readHeader(file);
            } catch (CommandException _) {
                // A damaged log expires with the logs after it.
                continue;
            }
            if (header.first().endMillis() > cutoffMillis) {
                break;
            }
            if (previous != null && (previous.deletedMillis() != 0 || !previous.mayBelongTo(header.groupId()))) {
                deleteFilesBetween(groupStartRevision, cutoffRevision);
                groupStartRevision = header.first().revision();
            }
            cutoffRevision = header.first().revision();
            previous = header;
        }
        deleteFilesBetween(groupStartRevision, cutoffRevision);
    }

    /** Deletes the files from {@code startRevision} on that the log of {@code logRevision} and the later ones do not need. */
    private void deleteFilesBetween(long startRevision, long logRevision) throws IOException {
        NavigableMap<Long, Path> bases = listBases();
        NavigableMap<Long, Path> logFiles = listLogFiles();
        Long baseRevision = bases.floorKey(logRevision);
        Long endRevision = baseRevision == null ? null : logFiles.floorKey(baseRevision);
        if (endRevision != null && endRevision > startRevision) {
            for (NavigableMap<Long, Path> files : List.of(listSuccessorFiles(), bases, logFiles)) {
                for (Path file : files.subMap(startRevision, endRevision).values()) {
                    Files.delete(file);
                }
            }
        }
    }
}
