package io.viewstamp.statemachine.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.codec.KeyWriteResponse;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ClientEntryTest {
    @Test
    void resultsMatchAListWhileTheRingGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        ClientEntry entry = new ClientEntry();
        ArrayDeque<Response> expected = new ArrayDeque<>();
        for (int round = 0; round < 300; round++) {
            int targetCount = random.nextInt(1 << random.nextInt(10));
            while (expected.size() < targetCount) {
                long revision = random.nextLong(1, 1L << random.nextInt(1, 63));
                boolean isConditional = random.nextBoolean();
                expected.add(new KeyWriteResponse(0, revision, isConditional).toMessage());
                if (round > 20 && random.nextInt(4) == 0) {
                    entry.addResult(expected.getLast());
                } else {
                    entry.addKeyWriteResult(revision, isConditional);
                }
            }
            while (expected.size() > targetCount) {
                expected.remove();
                entry.removeFirstResult();
            }

            long number = entry.getFirstResultNumber();
            for (Response result : expected) {
                assertThat(entry.getResult(number++)).isEqualTo(result);
            }
            assertThat(entry.nextRequestNumber).isEqualTo(number);
            assertThat(entry.getResultBytes())
                    .isEqualTo(expected.stream()
                            .mapToLong(result -> 96 + result.getSerializedSize())
                            .sum());
        }
    }
}
