package io.viewstamp.testkit.scenario.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AssignmentStoreTest {
    private final List<String> violations = new ArrayList<>();
    private final AssignmentStore store = new AssignmentStore(violations::add);

    @Test
    void greaterTokenFencesThePreviousOwner() {
        int firstOwnersLoad = store.readNextLoad("shard", 5);
        int secondOwnersLoad = store.readNextLoad("shard", 6);

        assertThat(store.assignLoad("shard", 5, firstOwnersLoad)).isEqualTo(AssignmentStore.REJECTED);
        assertThat(store.assignLoad("shard", 6, secondOwnersLoad)).isEqualTo(1);
        assertThat(violations).isEmpty();
    }

    @Test
    void tokenThatTwoOwnersHoldCausesAViolation() {
        int firstOwnersLoad = store.readNextLoad("shard", 5);
        int secondOwnersLoad = store.readNextLoad("shard", 5);

        store.assignLoad("shard", 5, firstOwnersLoad);
        store.assignLoad("shard", 5, secondOwnersLoad);

        assertThat(violations).singleElement().asString().contains("load=0", "second time");
    }
}
