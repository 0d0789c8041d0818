package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Member B has the disk space for only one checkpoint. */
class SmallDiskTest {
    private final TestGroup group = new TestGroup(1, "A", "C", "B");
    private final TestNode primary = group.getNode("A");
    private final TestNode backup = group.getNode("B");

    /** Only the primary and B have the entry "second", and B has not learned that it is committed. */
    @Test
    void memberKeepsALogOnWhichACommitDepends() {
        group.run(100);
        group.commit("first");
        group.run(1_000);
        backup.writeCheckpoint();
        backup.isDiskSmall = true;
        group.impairedNodes.add("B");
        group.isolate("C");
        group.submit(primary, "second");
        group.runUntilIdle();
        primary.writeCheckpoint();
        group.runUntilIdle();
        assertThat(primary.commands).contains("second");
        assertThat(backup.commands).doesNotContain("second");

        primary.restart();
        group.run(10_000);

        assertThat(group.countEvents(ProtocolEvent.REDUNDANT_STATE_DISCARDED)).isZero();
        backup.isDiskSmall = false;
        group.heal();
        group.assertConverges("first", "second");
    }
}
