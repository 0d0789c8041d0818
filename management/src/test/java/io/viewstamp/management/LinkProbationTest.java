package io.viewstamp.management;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LinkProbationTest {
    private static final List<String> LINK_ENDS = List.of("n1", "n2");

    private final TestCluster cluster = TestCluster.create(7, 7, 28);

    @Test
    void balancerAvoidsARestoredLinkForTwoMinutes() {
        cluster.runFor(ofSeconds(15));
        cluster.cutLinks = (from, to) -> from != to && LINK_ENDS.contains(from.name) && LINK_ENDS.contains(to.name);
        cluster.runUntil(ofMinutes(2), () -> countGroupsWithBothEnds() == 0);

        cluster.cutLinks = (_, _) -> false;
        cluster.runFor(ofSeconds(110));

        assertThat(countGroupsWithBothEnds()).isZero();
    }

    private long countGroupsWithBothEnds() {
        return cluster.protocol.getDescriptors().stream()
                .filter(group -> group.members().containsAll(LINK_ENDS))
                .count();
    }
}
