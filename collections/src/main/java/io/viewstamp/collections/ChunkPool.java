package io.viewstamp.collections;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The unused chunks of all deques in this process. A reused chunk is already in the old generation, so a steady write
 * rate causes neither copying nor promotion. Chunks are heap arrays: one that is never returned is not leaked.
 */
public final class ChunkPool {
    static final int CHUNK_BYTES = 8 * 1024;
    private static final long MAX_CHUNK_COUNT = Runtime.getRuntime().maxMemory() / 8 / CHUNK_BYTES;

    /** Longer than the interval between compactions, at which many groups release chunks at once. */
    static final long TRIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final ArrayDeque<byte[]> CHUNKS = new ArrayDeque<>();
    private static long maxChunkCount = MAX_CHUNK_COUNT;
    private static int minCountSinceTrim;
    private static long lastTrimNanos;

    private ChunkPool() {}

    /** Returns a chunk with arbitrary contents. */
    static synchronized byte[] acquireChunk() {
        byte[] chunk = CHUNKS.pollLast();
        minCountSinceTrim = Math.min(minCountSinceTrim, CHUNKS.size());
        return chunk == null ? new byte[CHUNK_BYTES] : chunk;
    }

    static synchronized void releaseChunk(byte[] chunk) {
        if (chunk.length == CHUNK_BYTES && CHUNKS.size() < maxChunkCount) {
            CHUNKS.addLast(chunk);
        }
    }

    public static synchronized long getBytes() {
        return (long) CHUNKS.size() * CHUNK_BYTES;
    }

    /** Discards the chunks that were unused for a whole interval. Any thread may call it, at any rate. */
    public static synchronized void trimChunks(long nowNanos) {
        if (Math.abs(nowNanos - lastTrimNanos) >= TRIM_INTERVAL_NANOS) {
            lastTrimNanos = nowNanos;
            for (int count = 0; count < minCountSinceTrim; count++) {
                CHUNKS.removeFirst();
            }
            minCountSinceTrim = CHUNKS.size();
        }
    }

    /** Discards the chunks beyond {@code maxBytes}, now and when they are released. */
    public static synchronized void limitBytes(long maxBytes) {
        maxChunkCount = Math.min(MAX_CHUNK_COUNT, maxBytes / CHUNK_BYTES);
        while (CHUNKS.size() > maxChunkCount) {
            CHUNKS.removeFirst();
        }
        minCountSinceTrim = Math.min(minCountSinceTrim, CHUNKS.size());
    }
}
