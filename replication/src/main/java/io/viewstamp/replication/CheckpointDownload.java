package io.viewstamp.replication;

import io.viewstamp.replication.Message.CheckpointChunk;
import io.viewstamp.replication.Message.GetCheckpointChunk;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Pulls one checkpoint file in checksummed chunks, and resumes at the first missing one after a loss. */
final class CheckpointDownload {
    static final int CHUNK_BYTES = 256 * 1024;
    private static final int MIN_WINDOW_BYTES = 2 * CHUNK_BYTES;
    private static final int MAX_WINDOW_BYTES = 64 * CHUNK_BYTES;

    /** A window that takes less time doubles, and one that takes twice as long halves, so a slow link queues little. */
    private static final long WINDOW_DURATION_MILLIS = 500;

    private static final long RETRY_MILLIS = 1_000;

    final long opNumber;

    /** The host has asked for this checkpoint, and needs it even if the commit number is beyond it. */
    boolean isRequested;

    private final ReplicaContext context;
    private final String source;
    private final long sizeBytes;

    private final Checkpoints.Receiver receiver;
    private final BulkReplyMonitor monitor;
    private final Map<Long, byte[]> earlyChunks = new HashMap<>();
    private long requestedBytes;
    private long receivedBytes;
    private long writtenBytes;
    private int windowBytes;
    private long windowStartBytes;
    private long windowStartMillis;
    private boolean failed;
    private @Nullable Runnable replaceStateMachine;

    CheckpointDownload(ReplicaContext context, String source, long opNumber, long sizeBytes) {
        this.context = context;
        this.source = source;
        this.opNumber = opNumber;
        this.sizeBytes = sizeBytes;
        // With equal windows, the largest of a node's downloads would end long after the others.
        windowBytes = Math.clamp(sizeBytes / 5, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES / 2);
        receiver = context.host.getCheckpoints().openReceiver(opNumber, sizeBytes);
        monitor = new BulkReplyMonitor(context, source, RETRY_MILLIS);
        windowStartMillis = context.clock.getMillis();
        context.host.onEvent(ProtocolEvent.CHECKPOINT_DOWNLOAD_STARTED);
        requestChunks();
    }

    static int computeChecksum(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private void requestChunks() {
        int allowedBytes = Math.clamp(context.host.getMaxDownloadWindowBytes(source), MIN_WINDOW_BYTES, windowBytes);
        while (requestedBytes < Math.min(sizeBytes, writtenBytes + allowedBytes)) {
            if (!earlyChunks.containsKey(requestedBytes)) {
                monitor.sendRequest(new GetCheckpointChunk(opNumber, requestedBytes));
            }
            requestedBytes += CHUNK_BYTES;
        }
    }

    void onChunk(String sender, CheckpointChunk chunk) {
        long offset = chunk.offset();
        if (!sender.equals(source)
                || chunk.opNumber() != opNumber
                || offset < receivedBytes
                || offset >= Math.min(sizeBytes, requestedBytes)) {
            return;
        }
        if (chunk.bytes().length != Math.min(CHUNK_BYTES, sizeBytes - offset)) {
            failed = true;
        } else if (computeChecksum(chunk.bytes()) == chunk.checksum()) {
            earlyChunks.put(offset, chunk.bytes());
            monitor.recordProgress();
            writeChunks();
        }
    }

    private void writeChunks() {
        while (earlyChunks.containsKey(receivedBytes)) {
            byte[] bytes = earlyChunks.remove(receivedBytes);
            receivedBytes += bytes.length;
            receiver.write(bytes, () -> {
                writtenBytes += bytes.length;
                updateWindow();
                requestChunks();
            });
        }
        if (receivedBytes == sizeBytes) {
            receiver.finish(action -> {
                replaceStateMachine = action;
                failed = action == null;
            });
        }
    }

    private void updateWindow() {
        if (writtenBytes - windowStartBytes >= windowBytes) {
            long durationMillis = context.clock.getMillisSince(windowStartMillis);
            if (durationMillis < WINDOW_DURATION_MILLIS) {
                windowBytes = Math.min(2 * windowBytes, MAX_WINDOW_BYTES);
            } else if (durationMillis > 2 * WINDOW_DURATION_MILLIS) {
                windowBytes = Math.max(windowBytes / 2, MIN_WINDOW_BYTES);
            }
            windowStartBytes = writtenBytes;
            windowStartMillis = context.clock.getMillis();
        }
    }

    /** Retransmits requests. Returns false once the download has failed. */
    boolean tick() {
        if (receivedBytes < sizeBytes) {
            long responseDelayMillis = monitor.getResponseDelayMillis();
            failed |= responseDelayMillis >= Timeouts.DOWNLOAD_STALL_MILLIS
                    || (responseDelayMillis >= RETRY_MILLIS && !context.host.isReachable(source));
            if (monitor.pollLoss()) {
                requestedBytes = receivedBytes;
                requestChunks();
            }
        }
        return !failed;
    }

    boolean isLoaded() {
        return replaceStateMachine != null;
    }

    void install() {
        Objects.requireNonNull(replaceStateMachine).run();
        context.state.resetToCheckpoint(opNumber);
        context.host.onEvent(ProtocolEvent.CHECKPOINT_INSTALLED);
    }

    /** Replaces the host's checkpoint and keeps the log, whose commit number must have reached {@link #opNumber}. */
    void installBeforeLog() {
        Objects.requireNonNull(replaceStateMachine).run();
        context.state.adoptCheckpoint(opNumber);
        context.state.writeChanges();
        context.host.onEvent(ProtocolEvent.CHECKPOINT_INSTALLED);
    }

    void close() {
        receiver.close();
    }
}
