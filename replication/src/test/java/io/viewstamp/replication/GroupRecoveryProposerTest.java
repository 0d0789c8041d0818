package io.viewstamp.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members that refuse entries, as for lack of memory, come first in the order of proposers. */
class GroupRecoveryProposerTest {
    @ParameterizedTest
    @CsvSource({"ABC, A, ABC, ''", "ABC, A, AB, ''", "ABC, A, AC, ''", "ABC, A, A, C", "ABCDE, AB, ABCDE, ''"})
    void groupRecoversAlthoughItsFirstMembersCannotFetchTheLog(
            String names, String laggingNames, String rebootedNames, String wipedNames) {
        var group = new TestGroup(1, names.split(""));
        group.getNode("A").replica.transferPrimary("C");
        group.run(1_000);
        group.dropRule = packet -> laggingNames.contains(packet.to())
                && (packet.is(Message.Prepare.class)
                        || packet.is(Message.StartView.class)
                        || packet.is(Message.NewState.class));
        group.commit("w");

        for (TestNode node : group.getRunningNodes()) {
            if (rebootedNames.contains(node.name)) {
                node.reboot();
            } else if (wipedNames.contains(node.name)) {
                node.wipe(group.initial);
            }
        }
        group.run(30_000);

        group.commit("x");
        assertThat(group.findPrimary().commands).containsExactly("w", "x");
        group.assertConverges("w", "x");
    }
}
