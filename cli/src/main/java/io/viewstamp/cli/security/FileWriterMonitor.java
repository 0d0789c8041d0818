package io.viewstamp.cli.security;

import static io.viewstamp.cli.security.Inotify.IN_CLOSE_NOWRITE;
import static io.viewstamp.cli.security.Inotify.IN_CLOSE_WRITE;
import static io.viewstamp.cli.security.Inotify.IN_DELETE;
import static io.viewstamp.cli.security.Inotify.IN_EXCL_UNLINK;
import static io.viewstamp.cli.security.Inotify.IN_MODIFY;
import static io.viewstamp.cli.security.Inotify.IN_MOVED_TO;
import static io.viewstamp.cli.security.Inotify.IN_OPEN;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports whether a process of this host has modified a file and has not closed it yet. Not thread-safe. */
public final class FileWriterMonitor implements AutoCloseable {
    /** A writer that never closes the file delays its changes by this much. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

    private static final Logger LOG = LoggerFactory.getLogger(FileWriterMonitor.class);
    private static final int CLOSE_MASK = IN_CLOSE_WRITE | IN_CLOSE_NOWRITE;
    private static final int REPLACEMENT_MASK = IN_MOVED_TO | IN_DELETE;
    private static final int EVENT_MASK = IN_OPEN | IN_MODIFY | CLOSE_MASK | REPLACEMENT_MASK | IN_EXCL_UNLINK;

    /** The file's open descriptors that each watch has reported; no count is 0. IN_OPEN does not tell readers from writers. */
    private final Map<Integer, Integer> openCountsByWatch = new HashMap<>();

    private final Path file;
    private final LongSupplier nanoClock;
    private @Nullable Inotify inotify;

    /** Reports the writes to a file that is bind-mounted alone. */
    private int fileWatch = -1;

    /** Reports the first writes to a file that was deleted and created again. */
    private int directoryWatch = -1;

    private String fileName = "";
    private boolean isModified;

    /** When {@link #isWriteInProgress} first returned true since it last returned false. */
    private @Nullable Long waitStartNanos;

    public FileWriterMonitor(Path file, LongSupplier nanoClock) {
        this.file = file;
        this.nanoClock = nanoClock;
        try {
            inotify = new Inotify();
            updateWatches(inotify);
        } catch (IOException e) {
            LOG.warn("Cannot detect the writers of {}, so replace it only by a rename: {}", file, e.getMessage());
        }
    }

    /** Returns false once it has returned true for {@link #WRITE_TIMEOUT}, until the writer has closed the file. */
    public boolean isWriteInProgress() {
        if (inotify == null) {
            return false;
        }
        updateWatches(inotify);
        for (Inotify.Event event : inotify.readEvents()) {
            if (event.watchDescriptor() == fileWatch
                    || (event.watchDescriptor() == directoryWatch
                            && event.name().equals(fileName))) {
                applyEvent(event);
            }
        }
        // truncate(2) and a change of the modification time cause IN_MODIFY without a descriptor, so no close follows.
        isModified &= !openCountsByWatch.isEmpty();
        if (!isModified) {
            waitStartNanos = null;
            return false;
        }
        long now = nanoClock.getAsLong();
        if (waitStartNanos == null) {
            waitStartNanos = now;
            LOG.info(
                    "A writer has {} open, so only its serial numbers apply for up to {} s",
                    file,
                    WRITE_TIMEOUT.toSeconds());
        }
        return now - waitStartNanos < WRITE_TIMEOUT.toNanos();
    }

    private void applyEvent(Inotify.Event event) {
        int mask = event.mask();
        if ((mask & IN_OPEN) != 0) {
            openCountsByWatch.merge(event.watchDescriptor(), 1, Integer::sum);
        } else if ((mask & CLOSE_MASK) != 0) {
            openCountsByWatch.computeIfPresent(event.watchDescriptor(), (_, count) -> count > 1 ? count - 1 : null);
        } else if ((mask & REPLACEMENT_MASK) != 0) {
            openCountsByWatch.clear();
        }
        if ((mask & (IN_OPEN | IN_CLOSE_NOWRITE)) == 0) {
            isModified = (mask & IN_MODIFY) != 0;
        }
    }

    /** A rename or a symbolic link can put another inode at the path. */
    private void updateWatches(Inotify instance) {
        try {
            Path target = file.toRealPath();
            int watch = instance.addWatch(target, EVENT_MASK);
            if (watch != fileWatch) {
                isModified = false;
                openCountsByWatch.clear();
            }
            fileWatch = watch;
            directoryWatch = instance.addWatch(Objects.requireNonNull(target.getParent()), EVENT_MASK);
            fileName = String.valueOf(target.getFileName());
        } catch (IOException _) {
            // The file is missing. The watch of its directory reports its creation.
        }
    }

    @Override
    public void close() {
        if (inotify != null) {
            inotify.close();
            inotify = null;
        }
    }
}
