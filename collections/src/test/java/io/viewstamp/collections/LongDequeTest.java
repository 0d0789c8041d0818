package io.viewstamp.collections;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LongDequeTest {
    @Test
    void dequeAndItsCopiesMatchAList() {
        Random random = new Random(1);
        LongDeque deque = new LongDeque(1000);
        List<Long> expected = new ArrayList<>();
        Map<LongDeque, List<Long>> copies = new LinkedHashMap<>();
        for (int step = 0; step < 600; step++) {
            int count = random.nextInt(1 << random.nextInt(16));
            int offset = Math.max(0, expected.size() - count);
            switch (expected.isEmpty() ? 4 : random.nextInt(6)) {
                case 0 -> {
                    deque.removeBefore(deque.getFirstIndex() + offset);
                    expected.subList(0, offset).clear();
                }
                case 1 -> {
                    deque.removeFrom(deque.getFirstIndex() + offset);
                    expected.subList(offset, expected.size()).clear();
                }
                case 2 -> {
                    deque.set(deque.getFirstIndex() + offset / 2, step);
                    expected.set(offset / 2, (long) step);
                }
                case 3 -> copies.put(deque.copy(), List.copyOf(expected));
                default -> {
                    for (int index = 0; index < count; index++) {
                        expected.add(random.nextLong());
                        deque.addLast(expected.getLast());
                    }
                }
            }
        }
        copies.forEach((copy, elements) -> assertThat(LongStream.range(copy.getFirstIndex(), copy.getEndIndex())
                        .mapToObj(copy::get)
                        .toList())
                .isEqualTo(elements));
    }
}
