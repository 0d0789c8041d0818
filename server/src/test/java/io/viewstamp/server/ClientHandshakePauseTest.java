package io.viewstamp.server;

import static io.viewstamp.server.ClientHandshakePause.MAX_DURATION_NANOS;
import static io.viewstamp.server.ClientHandshakePause.MAX_EXTENSION_NANOS;
import static io.viewstamp.server.ClientHandshakePause.MAX_STALLED_POLL_COUNT;
import static io.viewstamp.server.ClientHandshakePause.POLL_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.ReplicaStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientHandshakePauseTest {
    private static final int REPLICA_COUNT = 20;

    private final List<Boolean> pauseChanges = new ArrayList<>();
    private final Map<Long, Runnable> timersByDelay = new HashMap<>();
    private int recoveringCount = REPLICA_COUNT;
    private boolean isLimitReached;

    private final ClientHandshakePause pause = new ClientHandshakePause(
            pauseChanges::add, () -> isLimitReached, timersByDelay::put, callback -> callback.accept(listStatuses()));

    private List<ReplicaStatus> listStatuses() {
        return IntStream.range(0, REPLICA_COUNT)
                .mapToObj(index -> index < recoveringCount ? ReplicaStatus.RECOVERING : ReplicaStatus.NORMAL)
                .toList();
    }

    @Test
    void endsWhenAtMostATenthOfTheReplicasRecover() {
        pause.startIfRecovering(listStatuses());
        recoveringCount = 3;
        timersByDelay.remove(POLL_INTERVAL_NANOS).run();
        assertThat(pauseChanges).containsExactly(true);

        recoveringCount = 2;
        timersByDelay.remove(POLL_INTERVAL_NANOS).run();
        assertThat(pauseChanges).containsExactly(true, false);
        assertThat(timersByDelay).doesNotContainKey(POLL_INTERVAL_NANOS);
    }

    @Test
    void endsAtItsTimeoutWhileAllReplicasRecover() {
        pause.startIfRecovering(listStatuses());
        timersByDelay.remove(MAX_DURATION_NANOS).run();
        assertThat(pauseChanges).containsExactly(true, false);

        timersByDelay.remove(POLL_INTERVAL_NANOS).run();
        assertThat(pauseChanges).containsExactly(true, false);
        assertThat(timersByDelay).isEmpty();
    }

    @Test
    void continuesAtTheLimitOfHandshakesUntilTheReplicasHaveRecovered() {
        pause.startIfRecovering(listStatuses());
        isLimitReached = true;
        timersByDelay.remove(MAX_DURATION_NANOS).run();
        timersByDelay.remove(POLL_INTERVAL_NANOS).run();
        assertThat(pauseChanges).containsExactly(true);

        recoveringCount = 0;
        timersByDelay.remove(POLL_INTERVAL_NANOS).run();
        assertThat(pauseChanges).containsExactly(true, false);
    }

    @Test
    void extensionWaitsForTheFirstRecoveryAndEndsWhenNoneFollows() {
        pause.startIfRecovering(listStatuses());
        isLimitReached = true;
        timersByDelay.remove(MAX_DURATION_NANOS).run();
        runPolls(2 * MAX_STALLED_POLL_COUNT);
        recoveringCount--;
        runPolls(MAX_STALLED_POLL_COUNT);
        assertThat(pauseChanges).containsExactly(true);

        runPolls(1);
        assertThat(pauseChanges).containsExactly(true, false);
    }

    private void runPolls(int pollCount) {
        for (int index = 0; index < pollCount; index++) {
            timersByDelay.remove(POLL_INTERVAL_NANOS).run();
        }
    }

    @Test
    void endsAfterItsExtensionWhileAllReplicasRecover() {
        pause.startIfRecovering(listStatuses());
        isLimitReached = true;
        timersByDelay.remove(MAX_DURATION_NANOS).run();
        timersByDelay.remove(MAX_EXTENSION_NANOS).run();

        assertThat(pauseChanges).containsExactly(true, false);
    }

    @Test
    void doesNotBeginOnANodeWithoutRecoveringReplicas() {
        recoveringCount = 0;
        pause.startIfRecovering(listStatuses());
        pause.startIfRecovering(List.of());

        assertThat(pauseChanges).isEmpty();
        assertThat(timersByDelay).isEmpty();
    }
}
