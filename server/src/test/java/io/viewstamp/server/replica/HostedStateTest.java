package io.viewstamp.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.server.capacity.CapacityHost;
import io.viewstamp.server.capacity.GroupMemory;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.TestLoops;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.snapshot.SnapshotSize;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class HostedStateTest {
    private static <T> T createStub(Class<T> type, Function<String, Object> resultByMethodName) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> resultByMethodName.apply(method.getName())));
    }

    @Test
    void stateThatIsBeingLoadedHasNoSummaryAndLearnsThatItMissedNotes() {
        Loop loop = TestLoops.createClockOnlyLoop(
                createStub(NodeRuntime.class, name -> name.equals("getNanoTime") ? 0L : null));
        MemoryLedger ledger = new MemoryLedger("n1", new NodeBudget("n1", ResourceLimits.UNLIMITED), 1 << 20, 1 << 20);
        GroupMemory memory = new GroupMemory(
                1, ledger, createStub(CapacityHost.class, name -> name.equals("findService") ? null : 0L));
        HostedState state =
                new HostedState(createStub(ReplicaRunner.class, _ -> false), loop, null, null, memory, null);
        List<String> serviceCalls = new ArrayList<>();

        state.deferLoading(0, false, SnapshotSize.ZERO);
        state.recordNote(new byte[0]);
        assertThat(state.summarizeNotes()).isEmpty();
        state.setService(createStub(GroupService.class, serviceCalls::add));
        state.recordNote(new byte[0]);

        assertThat(serviceCalls).containsExactly("onNotesMissed", "recordNote");
    }
}
