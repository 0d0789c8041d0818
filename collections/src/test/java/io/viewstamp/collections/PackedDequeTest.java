package io.viewstamp.collections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatIndexOutOfBoundsException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class PackedDequeTest {
    private static final int[] MAX_LENGTHS = {1, 40, 600, 3 * ChunkPool.CHUNK_BYTES};

    private record OpenSnapshot(PackedDeque.Snapshot snapshot, TreeMap<Long, byte[]> expected) {}

    /** Applies random operations to a deque and to a map. */
    private static final class Model {
        final PackedDeque deque = new PackedDeque(7);
        final TreeMap<Long, byte[]> expected = new TreeMap<>();
        final List<OpenSnapshot> snapshots = new ArrayList<>();
        long snapshotEndIndex;

        void runStep(Random random) {
            int choice = random.nextInt(100);
            if (choice < 80) {
                boolean isAligned = choice == 0;
                byte[] element = new byte
                        [isAligned ? ChunkPool.CHUNK_BYTES : random.nextInt(MAX_LENGTHS[choice % MAX_LENGTHS.length])];
                random.nextBytes(element);
                expected.put(deque.getEndIndex(), element);
                if (choice >= 55) {
                    deque.addLastByReference(element.clone());
                } else {
                    deque.addLast(element);
                }
            } else if (choice < 94) {
                if (!expected.isEmpty() && expected.lastKey() >= snapshotEndIndex) {
                    expected.pollLastEntry();
                    deque.removeLast();
                }
            } else if (choice < 96) {
                assertElements(deque::get, expected);
                long index = random.nextLong(deque.getFirstIndex(), deque.getEndIndex() + 1);
                expected.headMap(index).clear();
                deque.removeBefore(index);
            } else if (choice < 97) {
                snapshots.add(new OpenSnapshot(deque.takeSnapshot(), new TreeMap<>(expected)));
                snapshotEndIndex = deque.getEndIndex();
            } else if (choice < 99 && !snapshots.isEmpty()) {
                OpenSnapshot open = snapshots.remove(random.nextInt(snapshots.size()));
                assertElements(open.snapshot()::get, open.expected());
                byte[] buffer = new byte[10_000];
                assertElements(
                        index -> Arrays.copyOf(
                                open.snapshot().readElement(index, buffer),
                                open.snapshot().getLength(index)),
                        open.expected());
                open.snapshot().release();
            }
        }
    }

    private static void assertElements(LongFunction<byte[]> reader, Map<Long, byte[]> expected) {
        expected.forEach((index, element) ->
                assertThat(Arrays.mismatch(reader.apply(index), element)).isEqualTo(-1));
    }

    @Test
    void dequesThatShareThePoolKeepTheirElementsAndSnapshots() {
        Random random = new Random(1);
        List<Model> models = List.of(new Model(), new Model(), new Model());
        for (int step = 0; step < 40_000; step++) {
            Model model = models.get(random.nextInt(models.size()));
            model.runStep(random);
            assertThat(model.deque.getBytesFrom(model.deque.getFirstIndex()))
                    .isEqualTo(model.expected.values().stream()
                            .mapToLong(element -> element.length)
                            .sum());
        }
    }

    @Test
    void reusesChunksOnlyAfterTheReleaseOfASnapshot() {
        PackedDeque deque = new PackedDeque(0);
        for (byte value = 0; value < 2; value++) {
            byte[] element = new byte[ChunkPool.CHUNK_BYTES];
            Arrays.fill(element, (byte) (value + 1));
            deque.addLast(element);
        }
        PackedDeque.Snapshot snapshot = deque.takeSnapshot();
        deque.removeBefore(1);
        Arrays.fill(ChunkPool.acquireChunk(), (byte) 0);
        assertThat(snapshot.get(0)).containsOnly(1);
        assertThatIllegalStateException().isThrownBy(deque::removeLast);

        snapshot.release();
        deque.removeBefore(2);
        assertThat(ChunkPool.acquireChunk()).containsOnly(2);
        assertThatIllegalStateException().isThrownBy(() -> snapshot.get(1));
    }

    @Test
    void poolDiscardsOnlyChunksThatStayUnusedForAWholeInterval() {
        byte[] unused = new byte[ChunkPool.CHUNK_BYTES];
        byte[] reused = new byte[ChunkPool.CHUNK_BYTES];
        ChunkPool.releaseChunk(unused);
        ChunkPool.releaseChunk(reused);
        ChunkPool.trimChunks(ChunkPool.TRIM_INTERVAL_NANOS);
        ChunkPool.releaseChunk(ChunkPool.acquireChunk());
        ChunkPool.trimChunks(2 * ChunkPool.TRIM_INTERVAL_NANOS);
        ChunkPool.trimChunks(3 * ChunkPool.TRIM_INTERVAL_NANOS - 1);
        assertThat(ChunkPool.acquireChunk()).isSameAs(reused);
        assertThat(ChunkPool.acquireChunk()).isNotSameAs(unused);
    }

    @Test
    void keepsIndexesWhenItShrinks() {
        PackedDeque deque = new PackedDeque(5);
        for (int index = 5; index < 2000; index++) {
            deque.addLast(new byte[] {(byte) index, 0});
        }
        deque.removeBefore(1998);
        assertThat(deque.getPrefix(1999, 1)).containsExactly((byte) 1999);
        assertThatIndexOutOfBoundsException().isThrownBy(() -> deque.get(1997));
        assertThatIndexOutOfBoundsException().isThrownBy(() -> deque.get(2000));
    }
}
