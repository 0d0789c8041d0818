package io.viewstamp.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** {@link TestGroup} fails a read that misses a command which was executed before it began. */
class ReadLeaseTest extends ScriptedGroupTest {
    private static final long LEASE_MILLIS = 1_000;

    private void setLease(long millis) {
        group.commit(TestNode.LEASE_PREFIX + millis);
    }

    private boolean tryRead(TestNode node) {
        AtomicBoolean read = group.startMemberRead(node);
        group.runUntilIdle();
        return read.get();
    }

    /** Gives A a lease and cuts it off. It gets no tick, so it does not step down. */
    private void pauseLeaseHolder() {
        assertThat(tryRead(a)).isTrue();
        assertThat(a.replica.holdsReadLease()).isTrue();
        group.isolate("A");
        a.paused = true;
    }

    /** Writes on the other members as early as they allow, and reads on A after each tick until then. */
    private void assertNoStaleReadOnA() {
        int committedCount = group.committed.size();
        int leasedReadCount = 0;
        for (int tickCount = 0; tickCount < 500 && group.committed.size() == committedCount; tickCount++) {
            group.run(TestGroup.TICK_MILLIS);
            if (group.findPrimary() != null) {
                group.findPrimary().replica.submit("w".getBytes(UTF_8));
                group.runUntilIdle();
            }
            AtomicBoolean read = group.startMemberRead(a);
            a.flush();
            leasedReadCount += read.get() ? 1 : 0;
        }
        assertThat(leasedReadCount).isPositive();
        assertThat(group.committed).hasSizeGreaterThan(committedCount);
        assertThat(a.replica.holdsReadLease()).isFalse();
    }

    @Test
    void readNeedsARoundByDefault() {
        assertThat(tryRead(a)).isTrue();
        group.dropRule = _ -> true;
        assertThat(tryRead(a)).isFalse();
    }

    @Test
    void leaseCountsFromTheStartOfTheRound() {
        setLease(LEASE_MILLIS);
        group.holdRule = packet -> packet.is(Message.ConfirmViewOk.class);
        assertThat(tryRead(a)).isFalse();
        group.nowMillis += LEASE_MILLIS - 1;
        group.deliverHeld();
        assertThat(tryRead(a)).isTrue();
        group.nowMillis += 1;
        assertThat(tryRead(a)).isFalse();
    }

    @Test
    void steadyReadsExtendTheLeaseBeforeItEnds() {
        setLease(LEASE_MILLIS);
        assertThat(tryRead(a)).isTrue();
        group.run(1_000 - TestGroup.TICK_MILLIS);
        assertThat(tryRead(a)).isTrue();
        long sentCount = group.sentCount;
        group.nowMillis += LEASE_MILLIS / 2 - 1;
        assertThat(tryRead(a)).isTrue();
        assertThat(group.sentCount).isEqualTo(sentCount);
    }

    @Test
    void renewalIgnoresTheLease() {
        setLease(LEASE_MILLIS);
        assertThat(tryRead(a)).isTrue();
        group.dropRule = _ -> true;
        AtomicBoolean renewal = group.startRead(a);
        var notedRenewal = new AtomicBoolean();
        a.replica.confirmNote(new byte[] {1}, () -> notedRenewal.set(true));
        assertThat(tryRead(a)).isTrue();
        assertThat(List.of(renewal, notedRenewal)).noneMatch(AtomicBoolean::get);
    }

    @Test
    void turningTheLeaseOffEndsItAtOnce() {
        setLease(LEASE_MILLIS);
        assertThat(tryRead(a)).isTrue();
        setLease(0);
        group.dropRule = _ -> true;
        assertThat(tryRead(a)).isFalse();
    }

    @Test
    void primaryWhoseStateLagsUsesNoLease() {
        setLease(LEASE_MILLIS);
        assertThat(tryRead(a)).isTrue();
        a.isLoading = true;
        group.dropRule = _ -> true;
        assertThat(tryRead(a)).isFalse();
    }

    @Test
    void newPrimaryWaitsForTheLease() {
        setLease(LEASE_MILLIS);
        group.run(1_000);
        pauseLeaseHolder();
        assertNoStaleReadOnA();
    }

    @Test
    void newPrimaryWaitsForALeaseThatItKnowsOnlyAsUncommitted() {
        commitWithoutC(TestNode.LEASE_PREFIX + LEASE_MILLIS);
        pauseLeaseHolder();
        assertThat(b.commands).isEmpty();
        assertNoStaleReadOnA();
    }

    @Test
    void newPrimaryDoesNotCommitAnInheritedEntryDuringTheLease() {
        setLease(LEASE_MILLIS);
        group.dropRule = packet -> packet.is(Message.PrepareOk.class);
        group.submit(a, TestNode.LEASE_PREFIX + 0);
        pauseLeaseHolder();
        group.dropRule = _ -> false;
        assertNoStaleReadOnA();
    }

    @Test
    void newPrimaryWaitsAfterARestartOfAllBackups() {
        setLease(LEASE_MILLIS);
        pauseLeaseHolder();
        b.restart();
        c.restart();
        assertNoStaleReadOnA();
    }

    @Test
    void nextEpochDoesNotBeginDuringTheLease() {
        setLease(LEASE_MILLIS);
        group.dropRule = packet ->
                packet.is(Message.PrepareOk.class) && group.countEvents(ProtocolEvent.RECONFIGURATION_PROPOSED) > 0;
        group.requestMembers("D", "B", "C");
        while (group.countEvents(ProtocolEvent.RECONFIGURATION_PROPOSED) == 0) {
            group.run(TestGroup.TICK_MILLIS);
        }
        pauseLeaseHolder();
        group.dropRule = _ -> false;
        assertNoStaleReadOnA();
        assertThat(group.countEvents(ProtocolEvent.RECONFIGURATION_INHERITED)).isPositive();
        assertThat(group.findPrimary().replica.getConfiguration().members()).contains("D");
    }

    @Test
    void plannedTransferEndsTheLeaseAndWaitsWithAMarginForDrift() {
        setLease(LEASE_MILLIS);
        assertThat(tryRead(a)).isTrue();
        assertThat(a.replica.transferPrimary("B")).isTrue();
        assertThat(a.replica.holdsReadLease()).isFalse();
        group.runUntilIdle();
        group.run(1_100 - TestGroup.TICK_MILLIS);
        assertThat(b.serving).isFalse();
        group.run(TestGroup.TICK_MILLIS);
        assertThat(b.serving).isTrue();
    }

    @Test
    void newPrimaryAssumesTheLongestLeaseUntilItsStateIsLoaded() {
        b.isLoading = true;
        assertThat(a.replica.transferPrimary("B")).isTrue();
        group.run(TestNode.MAX_LEASE_MILLIS);
        assertThat(b.serving).isFalse();

        b.isLoading = false;
        b.replica.flush();
        assertThat(b.serving).isTrue();
    }
}
