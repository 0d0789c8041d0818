package io.viewstamp.server.serving;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.HistoryPins;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BackupReportsTest {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long CLIENT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

    private long nowNanos = -123_456_789;
    private final RenewalBacklog backlog = new RenewalBacklog(nowNanos);
    private final BackupReports backup = new BackupReports(() -> nowNanos, backlog);
    private final BackupReports primary = new BackupReports(() -> nowNanos, new RenewalBacklog(nowNanos));
    private final List<ServingMessage> messages = new ArrayList<>();

    @BeforeEach
    void serveForAMinute() {
        nowNanos += TimeUnit.MINUTES.toNanos(1);
    }

    private void runTicks(int tickCount, long pinnedRevision) {
        for (int index = 0; index < tickCount; index++) {
            nowNanos += TICK_NANOS;
            backup.sendPin(pinnedRevision, message -> messages.add(message.build()));
            backup.sendBacklog(message -> {
                messages.add(message.build());
                if (message.hasRenewalBacklog()) {
                    primary.onRenewalBacklog(message.getHasLoopDelay());
                }
            });
        }
    }

    @Test
    void olderPinIsReportedAtOnceAndRepeatedUntilItEnds() {
        runTicks(100, HistoryPins.NO_REVISION);
        runTicks(1, 7);
        runTicks(1, 5);
        runTicks(20, 9);
        runTicks(100, HistoryPins.NO_REVISION);
        assertThat(messages)
                .map(ServingMessage::getPinnedRevision)
                .containsExactly(7L, 5L, 9L, 9L, HistoryPins.NO_REVISION);
    }

    @Test
    void backlogOfABackupReachesThePrimaryWithoutGapsAndThenLapses() {
        backup.onRenewal();
        backlog.recordLoopDelay(100 * TICK_NANOS, nowNanos);
        for (int tickCount = 0; tickCount < 200; tickCount++) {
            runTicks(1, HistoryPins.NO_REVISION);
            assertThat(primary.mayRenewalsBeWaiting()).isTrue();
        }
        runTicks(50, HistoryPins.NO_REVISION);
        assertThat(primary.mayRenewalsBeWaiting()).isFalse();
        assertThat(messages).hasSize(20);
    }

    @Test
    void primaryDistinguishesABackupsLoopDelayFromItsSlowClients() {
        for (int index = 0; index < 50; index++) {
            backup.onRenewal();
            backlog.recordClientDelay(CLIENT_DELAY_NANOS, nowNanos);
        }
        runTicks(20, HistoryPins.NO_REVISION);
        assertThat(primary.mayRenewalsBeWaiting()).isTrue();
        assertThat(primary.hasRecentLoopDelay()).isFalse();

        backlog.recordLoopDelay(5 * TICK_NANOS, nowNanos);
        runTicks(20, HistoryPins.NO_REVISION);
        assertThat(primary.hasRecentLoopDelay()).isTrue();

        runTicks(100, HistoryPins.NO_REVISION);
        assertThat(primary.mayRenewalsBeWaiting()).isTrue();
        assertThat(primary.hasRecentLoopDelay()).isFalse();
    }

    @Test
    void backupWithoutRenewalsReportsNoBacklog() {
        backlog.recordLoopDelay(100 * TICK_NANOS, nowNanos);
        runTicks(10, HistoryPins.NO_REVISION);
        assertThat(messages).isEmpty();
    }

    @Test
    void pauseOfADeposedPrimaryIsNoBacklogInItsNextView() {
        backup.onRenewal();
        backup.onViewStarted();
        nowNanos += TICK_NANOS;
        backlog.recordLoopDelay(100 * TICK_NANOS, nowNanos);
        runTicks(200, HistoryPins.NO_REVISION);
        assertThat(messages).isEmpty();
    }

    @Test
    void delayOfARenewalThatMayHaveWaitedForTheFormerPrimaryIsNoBacklog() {
        primary.onViewStarted();
        nowNanos += 140 * TICK_NANOS;
        primary.recordRenewalDelay(CLIENT_DELAY_NANOS);
        assertThat(primary.mayRenewalsBeWaiting()).isFalse();
        nowNanos += 20 * TICK_NANOS;
        primary.recordRenewalDelay(CLIENT_DELAY_NANOS);
        assertThat(primary.mayRenewalsBeWaiting()).isTrue();
    }

    @Test
    void oneLateRenewalPostponesExpiryOnlyBriefly() {
        primary.recordRenewalDelay(TimeUnit.DAYS.toNanos(50));
        assertThat(primary.mayRenewalsBeWaiting()).isTrue();
        nowNanos += 10 * TICK_NANOS;
        assertThat(primary.mayRenewalsBeWaiting()).isFalse();
    }
}
