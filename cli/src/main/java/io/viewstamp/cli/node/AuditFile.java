package io.viewstamp.cli.node;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.viewstamp.cli.command.CommandException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends lines to a file on its own thread, because a slow or full disk must not stop the node. Lines that do not fit the
 * queue, or cannot be written, are counted in a later line. Each batch opens the path anew, so a rotation needs no signal.
 */
final class AuditFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AuditFile.class);
    private static final long MAX_QUEUED_CHARS = 16 << 20;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(50);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

    private final Path path;
    private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    private final AtomicLong queuedChars = new AtomicLong();
    private final AtomicLong droppedCount = new AtomicLong();
    private final Thread writer;
    private volatile boolean isClosing;
    private boolean isFailing;

    AuditFile(Path path) throws IOException {
        this.path = path;
        openChannel().close();
        writer = Thread.ofPlatform().daemon().name("audit-writer").start(this::writeUntilClosed);
    }

    void addLine(String line) {
        if (queuedChars.addAndGet(line.length()) > MAX_QUEUED_CHARS) {
            queuedChars.addAndGet(-line.length());
            droppedCount.incrementAndGet();
        } else {
            lines.add(line);
        }
    }

    private FileChannel openChannel() throws IOException {
        return FileChannel.open(
                path,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.APPEND),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    private void writeUntilClosed() {
        while (!isClosing) {
            LockSupport.parkNanos(WRITE_INTERVAL.toNanos());
            writeBatch();
        }
        writeBatch();
    }

    private void writeBatch() {
        List<String> batch = new ArrayList<>();
        lines.drainTo(batch);
        long reportedCount = droppedCount.getAndSet(0);
        if (batch.isEmpty() && reportedCount == 0) {
            return;
        }
        // A failed write may have left a part of a line.
        StringBuilder text = new StringBuilder(isFailing ? "\n" : "");
        batch.forEach(line -> text.append(line).append('\n'));
        if (reportedCount > 0) {
            text.append(JsonNodeFactory.instance
                            .objectNode()
                            .put("time", Instant.now().toString())
                            .put("dropped_records", reportedCount))
                    .append('\n');
        }
        try (FileChannel channel = openChannel()) {
            for (ByteBuffer bytes = StandardCharsets.UTF_8.encode(text.toString()); bytes.hasRemaining(); ) {
                channel.write(bytes);
            }
            isFailing = false;
        } catch (IOException e) {
            if (!isFailing) {
                LOG.error(
                        "Cannot write the audit log {}, so its records are dropped: {}",
                        path,
                        CommandException.describe(e));
            }
            isFailing = true;
            droppedCount.addAndGet(reportedCount + batch.size());
        }
        queuedChars.addAndGet(-batch.stream().mapToLong(String::length).sum());
    }

    @Override
    public void close() {
        isClosing = true;
        try {
            writer.join(CLOSE_TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
