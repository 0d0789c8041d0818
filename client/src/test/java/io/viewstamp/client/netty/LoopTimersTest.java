package io.viewstamp.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.viewstamp.client.spi.ClientLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoopTimersTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Long> firedMillis = new ArrayList<>();
    private long nowMillis;
    private long suspendedMillis;
    private LoopTimers timers;

    @BeforeEach
    void createTimers() {
        channel.freezeTime();
        timers = LoopTimers.getInstance(
                channel.eventLoop(),
                new BootClock(
                        () -> TimeUnit.MILLISECONDS.toNanos(nowMillis),
                        () -> nowMillis + suspendedMillis,
                        OptionalLong::empty));
    }

    private ClientLoop.Timer scheduleTimer(long delayMillis) {
        return timers.scheduleTask(() -> firedMillis.add(nowMillis), TimeUnit.MILLISECONDS.toNanos(delayMillis));
    }

    private void advanceMillis(int durationMillis) {
        for (int step = 0; step < durationMillis; step++) {
            nowMillis++;
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }

    @Test
    void eachTimerFiresAtItsTimeUnlessCancelled() {
        SplittableRandom random = new SplittableRandom(1);
        List<Long> expectedMillis = new ArrayList<>();
        for (int index = 0; index < 3000; index++) {
            long dueMillis = nowMillis + random.nextInt(1, random.nextBoolean() ? 40 : 3000);
            ClientLoop.Timer timer = scheduleTimer(dueMillis - nowMillis);
            advanceMillis(random.nextInt(20));
            if (dueMillis > nowMillis && random.nextBoolean()) {
                timer.cancel();
            } else {
                expectedMillis.add(dueMillis);
            }
        }
        advanceMillis(3100);

        assertThat(firedMillis).isEqualTo(expectedMillis.stream().sorted().toList());
        assertThat(channel.runScheduledPendingTasks()).isEqualTo(-1);
    }

    @Test
    void suspensionAdvancesATimerInASlot() {
        scheduleTimer(1500);
        suspendedMillis = 1000;
        advanceMillis(2000);
        assertThat(firedMillis).containsExactly(500L);
    }
}
