package io.viewstamp.management;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private TestCluster cluster;
    private TestNode primary;
    private TestNode backup;
    private TestNode otherBackup;

    @BeforeEach
    void createGroup() {
        cluster = TestCluster.create(1, 3, 1);
        cluster.runFor(ofSeconds(2));
        List<String> members = cluster.protocol.groups.get(1L).descriptor.members();
        primary = cluster.nodes.get(members.get(0));
        backup = cluster.nodes.get(members.get(1));
        otherBackup = cluster.nodes.get(members.get(2));
    }

    @Test
    void pausedPrimaryFailsWithinTheTimeoutAndSuspectsNobodyAfterwards() {
        primary.pauseFor(ofSeconds(5));
        Duration detectionTime = cluster.runUntil(ofMillis(410), () -> !backup.manager.isReachable(primary.name));
        assertThat(detectionTime).isGreaterThan(ofMillis(290));
        cluster.runFor(ofSeconds(5));
        assertThat(backup.manager.isReachable(primary.name)).isTrue();
        cluster.runFor(ofSeconds(5));
        assertThat(primary.unreachableVerdictCount).isZero();
    }

    @Test
    void pausedBackupDoesNotSuspectItsPrimary() {
        for (int pauseMillis = 50; pauseMillis < 5000; pauseMillis += 130) {
            backup.pauseFor(ofMillis(pauseMillis));
            cluster.runFor(ofMillis(pauseMillis + 333));
        }
        assertThat(backup.unreachableVerdictCount).isZero();
    }

    @Test
    void backupIsWatchedFastByItsPrimaryAndSlowlyByTheOtherBackup() {
        backup.pauseFor(ofMillis(1400));
        cluster.runUntil(ofMillis(450), () -> !primary.manager.isReachable(backup.name));
        cluster.runFor(ofSeconds(5));
        assertThat(otherBackup.unreachableVerdictCount).isZero();
        backup.pauseFor(ofSeconds(5));
        cluster.runUntil(ofMillis(2600), () -> !otherBackup.manager.isReachable(backup.name));
    }

    @Test
    void recurringPausesOfASlowWatcherDoNotHideAFailure() {
        backup.pauseFor(ofSeconds(60));
        // The watcher runs for 4.5 s in total, and never for the 2.5 s of its timeout at once.
        for (int cycle = 0; cycle < 3; cycle++) {
            otherBackup.pauseFor(ofMillis(400));
            cluster.runFor(ofMillis(1900));
        }
        assertThat(otherBackup.manager.isReachable(backup.name)).isFalse();
    }

    @Test
    void slowWatcherSuspectsNobodyAfterPausesOfAllNodes() {
        for (int pauseMillis = 250; pauseMillis < 8000; pauseMillis += 130) {
            for (TestNode node : cluster.getRunningNodes()) {
                node.pauseFor(ofMillis(pauseMillis));
            }
            cluster.runFor(ofMillis(pauseMillis + 333));
        }
        assertThat(cluster.getRunningNodes()).allMatch(node -> node.unreachableVerdictCount == 0);
    }

    @Test
    void refusedConnectionFailsTheNodeAtOnce() {
        primary.kill();
        cluster.runFor(ofMillis(5));
        backup.manager.onPeerRefused(primary.name);
        assertThat(backup.manager.isReachable(primary.name)).isFalse();
        primary.start();
        cluster.runUntil(ofMillis(50), () -> backup.manager.isReachable(primary.name));
    }

    @Test
    void stallsAreReportedAfterTheirOwnTimeouts() {
        primary.syncStallNanos = ofMillis(900).toNanos();
        cluster.runFor(ofSeconds(1));
        assertThat(backup.unreachableVerdictCount).isZero();
        primary.syncStallNanos = ofSeconds(2).toNanos();
        cluster.runUntil(ofMillis(150), () -> !backup.manager.isReachable(primary.name));
        primary.syncStallNanos = 0;
        cluster.runUntil(ofMillis(150), () -> backup.manager.isReachable(primary.name));
        primary.loopStallNanos = ofSeconds(1).toNanos();
        cluster.runUntil(ofMillis(150), () -> !backup.manager.isReachable(primary.name));
    }

    @Test
    void oneWayCutIsSeenAtBothEndsAndByNoOtherNode() {
        cluster.cutLinks = (from, to) -> from == backup && to == primary;
        cluster.runFor(ofMillis(450));
        assertThat(primary.manager.isReachable(backup.name)).isFalse();
        assertThat(backup.manager.isReachable(primary.name)).isFalse();
        cluster.runFor(ofSeconds(8));
        assertThat(primary.manager.isReachable(backup.name)).isFalse();
        assertThat(backup.manager.isReachable(primary.name)).isFalse();
        assertThat(otherBackup.unreachableVerdictCount).isZero();

        cluster.heal();
        cluster.runUntil(
                ofMillis(400),
                () -> primary.manager.isReachable(backup.name) && backup.manager.isReachable(primary.name));
    }

    @Test
    void timeoutGrowsWithDelaysAndShrinksAgain() {
        for (int pauseMillis = 250; pauseMillis <= 600; pauseMillis += 5) {
            primary.pauseFor(ofMillis(pauseMillis));
            cluster.runFor(ofMillis(pauseMillis + 400 + cluster.random.nextInt(100)));
        }
        assertThat(backup.unreachableVerdictCount).isZero();
        cluster.runFor(ofSeconds(60));
        primary.pauseFor(ofSeconds(5));
        cluster.runUntil(ofMillis(410), () -> !backup.manager.isReachable(primary.name));
    }

    @Test
    void tenMinutesOfRandomPausesCauseNoSuspicion() {
        TestCluster busyCluster = TestCluster.create(2, 10, 50);
        for (int step = 0; step < 2000; step++) {
            for (TestNode node : busyCluster.getRunningNodes()) {
                if (busyCluster.random.nextInt(10) == 0) {
                    node.pauseFor(ofMillis(busyCluster.random.nextInt(10, 280)));
                }
            }
            busyCluster.runFor(ofMillis(300));
        }
        assertThat(busyCluster.getRunningNodes()).allMatch(node -> node.unreachableVerdictCount == 0);
    }
}
