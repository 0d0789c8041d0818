package io.viewstamp.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.server.capacity.GroupBudget;
import io.viewstamp.server.capacity.MemberReports;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.TestLoops;
import io.viewstamp.statemachine.GroupService;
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
        MemoryLedger ledger = new MemoryLedger("n1", new NodeBudget("n1", ResourceLimits.UNLIMITED));
        GroupBudget budget = new GroupBudget(1, loop, ledger, null, new MemberReports("n1", ledger, () -> null), null);
        HostedState state =
                new HostedState(createStub(ReplicaRunner.class, _ -> false), loop, null, null, budget, null);
        List<String> serviceCalls = new ArrayList<>();

        state.deferLoading(0, false);
        state.recordNote(new byte[0]);
        assertThat(state.summarizeNotes()).isEmpty();
        state.setService(createStub(GroupService.class, serviceCalls::add));
        state.recordNote(new byte[0]);

        assertThat(serviceCalls).containsExactly("onNotesMissed", "recordNote");
    }
}
