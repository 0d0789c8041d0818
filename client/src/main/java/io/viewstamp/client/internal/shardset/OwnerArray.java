package io.viewstamp.client.internal.shardset;

import io.viewstamp.client.ShardOwner;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The immutable owners of a set's shards, in about 12 bytes per shard. A successor copies only the chunks that it changes, so
 * building it, and comparing it with its predecessor, take time in proportion to the difference.
 */
final class OwnerArray {
    private static final int CHUNK_SIZE = 128;
    private static final Chunk EMPTY_CHUNK = new Chunk(new Worker[CHUNK_SIZE], new long[CHUNK_SIZE]);

    static final OwnerArray EMPTY = new OwnerArray(new Chunk[0]);

    record Worker(String name, String instanceId, long sessionId) {}

    /** The token of a shard without a worker is 0. */
    private static final class Chunk {
        final @Nullable Worker[] workers;
        final long[] tokens;

        Chunk(@Nullable Worker[] workers, long[] tokens) {
            this.workers = workers;
            this.tokens = tokens;
        }

        boolean hasOwner(int offset, @Nullable Worker worker, long token) {
            return tokens[offset] == token && Objects.equals(workers[offset], worker);
        }
    }

    private final Chunk[] chunks;

    private OwnerArray(Chunk[] chunks) {
        this.chunks = chunks;
    }

    private Chunk getChunk(int index) {
        return index < chunks.length ? chunks[index] : EMPTY_CHUNK;
    }

    Optional<ShardOwner> getOwner(int shard) {
        if (shard < 0) {
            return Optional.empty();
        }
        Chunk chunk = getChunk(shard / CHUNK_SIZE);
        Worker worker = chunk.workers[shard % CHUNK_SIZE];
        return worker == null
                ? Optional.empty()
                : Optional.of(new ShardOwner(
                        worker.name(), worker.instanceId(), worker.sessionId(), chunk.tokens[shard % CHUNK_SIZE]));
    }

    /** Returns, in ascending order, the shards that have another owner in {@code other}. */
    int[] listDifferences(OwnerArray other) {
        IntStream.Builder shards = IntStream.builder();
        for (int index = 0; index < Math.max(chunks.length, other.chunks.length); index++) {
            Chunk chunk = getChunk(index);
            Chunk otherChunk = other.getChunk(index);
            if (!chunk.equals(otherChunk)) {
                for (int offset = 0; offset < CHUNK_SIZE; offset++) {
                    if (!chunk.hasOwner(offset, otherChunk.workers[offset], otherChunk.tokens[offset])) {
                        shards.add(index * CHUNK_SIZE + offset);
                    }
                }
            }
        }
        return shards.build().toArray();
    }

    Builder toBuilder() {
        return new Builder(this);
    }

    /** Must not be used after {@link #build}. */
    static final class Builder {
        private final OwnerArray predecessor;
        private Chunk[] chunks;

        private Builder(OwnerArray predecessor) {
            this.predecessor = predecessor;
            this.chunks = predecessor.chunks.clone();
        }

        /** Ignores {@code token} if {@code worker} is null. */
        void setOwner(int shard, @Nullable Worker worker, long token) {
            int index = shard / CHUNK_SIZE;
            int formerLength = chunks.length;
            if (index >= formerLength) {
                chunks = Arrays.copyOf(chunks, Math.max(1, 2 * Integer.highestOneBit(index)));
                Arrays.fill(chunks, formerLength, chunks.length, EMPTY_CHUNK);
            }
            Chunk chunk = chunks[index];
            if (chunk.equals(predecessor.getChunk(index))) {
                chunk = new Chunk(chunk.workers.clone(), chunk.tokens.clone());
                chunks[index] = chunk;
            }
            chunk.workers[shard % CHUNK_SIZE] = worker;
            chunk.tokens[shard % CHUNK_SIZE] = worker == null ? 0 : token;
        }

        OwnerArray build() {
            return new OwnerArray(chunks);
        }
    }
}
