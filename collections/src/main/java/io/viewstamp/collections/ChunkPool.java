package io.viewstamp.collections;

import java.util.ArrayDeque;

/**
 * The unused chunks of all deques in this process. A reused chunk is already in the old generation, so a steady write
 * rate causes neither copying nor promotion. Chunks are heap arrays: one that is never returned is not leaked.
 */
final class ChunkPool {
    static final int CHUNK_BYTES = 8 * 1024;
    private static final int MAX_CHUNK_COUNT = 2048;
    private static final ArrayDeque<byte[]> CHUNKS = new ArrayDeque<>();

    private ChunkPool() {}

    /** Returns a chunk with arbitrary contents. */
    static synchronized byte[] acquireChunk() {
        return CHUNKS.isEmpty() ? new byte[CHUNK_BYTES] : CHUNKS.removeLast();
    }

    static synchronized void releaseChunk(byte[] chunk) {
        if (CHUNKS.size() < MAX_CHUNK_COUNT) {
            CHUNKS.addLast(chunk);
        }
    }
}
