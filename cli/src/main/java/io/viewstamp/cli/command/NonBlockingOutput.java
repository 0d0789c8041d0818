package io.viewstamp.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Writes to a target on its own thread. While the queue is full it drops output, and later reports how much. */
final class NonBlockingOutput extends OutputStream {
    static final int MAX_QUEUED_BYTES = 1 << 20;

    private static final long CLOSE_TIMEOUT_SECONDS = 2;

    private final PrintStream target;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("log-writer").daemon().factory());
    private ByteArrayOutputStream queue = new ByteArrayOutputStream();
    private long droppedBytes;

    NonBlockingOutput(PrintStream target) {
        this.target = target;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        if (queue.size() == 0 && droppedBytes == 0 && !writer.isShutdown()) {
            writer.execute(() -> target.writeBytes(takeQueuedBytes()));
        }
        if (droppedBytes > 0 || length > MAX_QUEUED_BYTES - queue.size()) {
            droppedBytes += length;
        } else {
            queue.write(bytes, offset, length);
        }
    }

    private synchronized byte[] takeQueuedBytes() {
        if (droppedBytes > 0) {
            queue.writeBytes(
                    ("viewstamp: dropped " + droppedBytes + " bytes of the log because standard error was blocked\n")
                            .getBytes(UTF_8));
            droppedBytes = 0;
        }
        byte[] bytes = queue.toByteArray();
        queue = new ByteArrayOutputStream();
        return bytes;
    }

    /** Waits until the queue is written, unless the target stays blocked. */
    @Override
    public void close() {
        synchronized (this) {
            writer.shutdown();
        }
        try {
            writer.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
