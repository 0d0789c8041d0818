package io.viewstamp.cli.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HeartbeatsTest {
    private int sentCount;
    private long nowNanos;
    private final Heartbeats heartbeats = new Heartbeats(Duration.ofSeconds(1), () -> sentCount++, 0);

    @Test
    void timeoutCountsFromTheUnansweredHeartbeat() {
        assertThat(pollFor(100)).isTrue();
        assertThat(sentCount).isEqualTo(1);
        assertThat(pollFor(980)).isTrue();
        assertThat(sentCount).isEqualTo(1);
        assertThat(pollFor(20)).isFalse();
    }

    @Test
    void answersToEarlierEventsRestartTheTimeout() {
        for (int index = 0; index < 10; index++) {
            assertThat(pollFor(900)).isTrue();
            heartbeats.onAnswer();
        }
        assertThat(pollFor(1000)).isFalse();
    }

    @Test
    void burstOfEventsContainsHeartbeats() {
        for (int index = 0; index < 48; index++) {
            heartbeats.onEventSent();
        }
        assertThat(sentCount).isEqualTo(3);
        for (int index = 0; index < 3; index++) {
            assertThat(pollFor(900)).isTrue();
            heartbeats.onHeartbeat();
        }
        assertThat(sentCount).isEqualTo(3);
    }

    @Test
    void pauseOfTheSupervisorIsNotCounted() {
        pollFor(100);
        nowNanos += TimeUnit.MINUTES.toNanos(1);
        assertThat(pollFor(500)).isTrue();
    }

    private boolean pollFor(int durationMillis) {
        boolean isHealthy = true;
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 20) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(20);
            isHealthy &= heartbeats.poll(nowNanos);
        }
        return isHealthy;
    }
}
