package io.viewstamp.statemachine.keys;

import static io.viewstamp.statemachine.Requests.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTreeTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void treeAndItsSnapshotsMatchASortedMapWhileItGrowsAndShrinks(long seed) {
        Random random = new Random(seed);
        KeyTree tree = new KeyTree();
        TreeMap<String, byte[]> expected = new TreeMap<>();
        Map<KeyTree, TreeMap<String, byte[]>> snapshots = new LinkedHashMap<>();
        for (int step = 0; step < 160_000; step++) {
            String key = generateKey(random);
            int phase = step / 20_000 % 4;
            if (random.nextInt(10) < (phase == 0 ? 9 : 1)) {
                byte[] keyBytes = toBytes(key).toByteArray();
                byte[] record = Records.encode(keyBytes, ByteString.EMPTY, 1, step, 1, 0);
                assertThat(tree.get(keyBytes)).isSameAs(expected.get(key));
                assertThat(tree.put(keyBytes, record)).isSameAs(expected.put(key, record));
                assertThat(tree.get(keyBytes)).isSameAs(record);
            } else if (!expected.isEmpty()) {
                // Deleting from one end empties whole subtrees; deleting at random merges them.
                String removedKey = phase == 1 && step < 80_000
                        ? expected.firstKey()
                        : Objects.requireNonNullElse(expected.ceilingKey(key), expected.lastKey());
                expected.remove(removedKey);
                tree.remove(toBytes(removedKey).toByteArray());
                assertThat(tree.get(toBytes(removedKey).toByteArray())).isNull();
            }
            if (step % 2000 == 0) {
                snapshots.put(tree.takeSnapshot(), new TreeMap<>(expected));
            }
        }
        snapshots.forEach((snapshot, contents) -> assertContents(snapshot, contents, random));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 48, 49, 48 * 48 + 1, 10_000})
    void treeLoadedFromSortedRecordsCanBeSearchedAndEmptied(int recordCount) {
        Random random = new Random(recordCount);
        TreeMap<String, byte[]> expected = new TreeMap<>();
        while (expected.size() < recordCount) {
            expected.computeIfAbsent(
                    generateKey(random),
                    key -> Records.encodeAbsent(toBytes(key).toByteArray()));
        }
        KeyTree tree = new KeyTree();

        tree.loadSorted(List.copyOf(expected.values()));

        assertContents(tree, expected, random);
        while (!expected.isEmpty()) {
            String key = Objects.requireNonNullElse(expected.ceilingKey(generateKey(random)), expected.lastKey());
            expected.remove(key);
            tree.remove(toBytes(key).toByteArray());
            if (expected.size() % 1000 == 0) {
                assertContents(tree, expected, random);
            }
        }
    }

    private static String generateKey(Random random) {
        // Long shared prefixes, zero bytes and bytes above 127 exercise the ties between truncated keys.
        return Integer.toString(random.nextInt(50_000), 5)
                .replace("1", "\0")
                .replace("2", "directory/")
                .replace("4", "\u00ff");
    }

    private static void assertContents(KeyTree tree, NavigableMap<String, byte[]> expected, Random random) {
        assertThat(tree.getRecordCount()).isEqualTo(expected.size());
        assertThat(expected.entrySet().stream()
                        .allMatch(entry ->
                                Arrays.equals(tree.get(toBytes(entry.getKey()).toByteArray()), entry.getValue())))
                .isTrue();
        String start = generateKey(random);
        String end = generateKey(random);
        KeyRange range = KeyRange.of(toBytes(start), toBytes(end));
        List<byte[]> selected = start.compareTo(end) < 0
                ? new ArrayList<>(expected.subMap(start, end).values())
                : List.of();
        assertThat(tree.countRecords(range)).isEqualTo(selected.size());
        boolean descending = random.nextBoolean();
        List<byte[]> scanned = new ArrayList<>();
        tree.scan(range, descending, scanned::add);
        assertThat(scanned).isEqualTo(descending ? selected.reversed() : selected);
    }
}
