package io.viewstamp.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.NodeHealth;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeReadinessTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "healthy, NORMAL, 0, 0, alive alive alive, true",
        "not initialized, NORMAL, 1, 0, alive alive alive, false",
        "one group has lost its other members, VIEW_CHANGE, 1, 1, alive alive draining dead dead removed, true",
        "a replica of a serving group is behind, NORMAL, 2, 1, alive alive alive dead dead, false",
        "its own replica needs recovery, RECOVERING, 1, 1, alive alive dead, false",
        "no group serves, NORMAL, 3, 3, alive alive alive, false",
        "in a minority partition, NORMAL, 1, 1, alive alive suspect dead dead, false"
    })
    void ignoresOnlyOutagesThatOtherNodesCause(
            String description,
            ReplicaStatus status,
            int problemCount,
            int notServingCount,
            String nodeStates,
            boolean expected) {
        NodeHealth health = new NodeHealth(
                Collections.nCopies(problemCount, "problem"),
                List.of(),
                List.of(nodeStates.split(" ", -1)),
                notServingCount,
                0,
                0,
                false,
                0,
                0,
                List.of(),
                Map.of());

        assertThat(Router.isNodeReady(health, List.of(ReplicaStatus.NORMAL, ReplicaStatus.NORMAL, status)))
                .as(description)
                .isEqualTo(expected);
    }
}
