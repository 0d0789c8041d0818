package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReceiveWindowTest extends ScriptedGroupTest {
    private void narrowWindow(TestNode node, ReceiveWindow window) {
        node.receiveWindow = window;
        group.commit("probe");
        group.run(100);
    }

    @Test
    void clientsWaitForTheWindowOfAnyBackupAtFirst() {
        narrowWindow(c, ReceiveWindow.RESTRICTED);
        assertThat(a.replica.getWriteWindow()).isEqualTo(ReceiveWindow.RESTRICTED);
        assertThat(a.replica.getLimitingMember()).isEqualTo("C");

        c.receiveWindow = ReceiveWindow.OPEN;
        group.run(20);

        assertThat(a.replica.getWriteWindow()).isEqualTo(ReceiveWindow.OPEN);
    }

    @Test
    void backupThatTheQuorumDoesNotNeedStaysBehindAndKeepsItsRoom() {
        narrowWindow(c, ReceiveWindow.RESTRICTED);
        group.run(Timeouts.WINDOW_WAIT_MILLIS);
        assertThat(a.replica.getWriteWindow()).isEqualTo(ReceiveWindow.OPEN);

        group.commit("x");
        group.run(2000);
        assertThat(c.commands).containsExactly("probe");

        c.receiveWindow = ReceiveWindow.OPEN;
        group.assertConverges("probe", "x");
    }

    @Test
    void backupThatWasLeftBehindLimitsTheClientsOnceTheQuorumNeedsIt() {
        narrowWindow(c, ReceiveWindow.CRITICAL);
        group.run(Timeouts.WINDOW_WAIT_MILLIS);
        group.commit("x");

        group.isolate("B");
        group.run(100);

        assertThat(a.replica.getWriteWindow()).isEqualTo(ReceiveWindow.CRITICAL);
        group.commit("deletion");
    }

    @Test
    void closedWindowAcceptsNoEntryUntilItOpens() {
        b.receiveWindow = ReceiveWindow.CLOSED;
        c.receiveWindow = ReceiveWindow.CLOSED;

        group.submit(a, "x");
        group.run(10_000);
        assertThat(group.committed).isEmpty();
        assertThat(a.replica.getWriteWindow()).isEqualTo(ReceiveWindow.CLOSED);
        AtomicBoolean isReadConfirmed = group.startRead(a);
        group.run(20);
        assertThat(isReadConfirmed).isTrue();

        c.receiveWindow = ReceiveWindow.OPEN;
        group.run(20);
        assertThat(group.committed).containsExactly("x");
    }

    @Test
    void lostUpdateOfAWindowIsRepeated() {
        narrowWindow(b, ReceiveWindow.RESTRICTED);
        narrowWindow(c, ReceiveWindow.RESTRICTED);
        group.run(5000);
        group.dropRule = packet -> packet.is(Message.PrepareOk.class);
        b.receiveWindow = ReceiveWindow.OPEN;
        group.run(100);

        group.dropRule = _ -> false;
        group.run(1000);

        assertThat(a.replica.getWriteWindow()).isEqualTo(ReceiveWindow.OPEN);
    }

    @Test
    void primaryOfTheEarlierReleaseIsSentNoWindowButCannotOverfillTheBackup() {
        a.decodesReceiveWindows = false;
        narrowWindow(c, ReceiveWindow.CLOSED);
        group.run(1000);

        assertThat(a.replica.getWriteWindow()).isEqualTo(ReceiveWindow.OPEN);
        assertThat(c.commands).isEmpty();

        c.receiveWindow = ReceiveWindow.OPEN;
        group.assertConverges("probe");
    }
}
