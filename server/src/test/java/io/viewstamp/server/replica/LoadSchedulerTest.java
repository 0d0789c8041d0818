package io.viewstamp.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.server.capacity.CapacityHost;
import io.viewstamp.server.capacity.GroupMemory;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.TestLoops;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.snapshot.SnapshotSize;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadSchedulerTest {
    private static final long STEP_MILLIS = 100;
    private static final ServiceFactory SERVICES =
            new ServiceFactory(createStub(ServiceContext.class, _ -> 0L), NamespaceOptions.DEFAULT);

    private final List<Runnable> tasks = new ArrayList<>();
    private long nowNanos;
    private long cpuNanos;

    private final EventLoop eventLoop = new EventLoop() {
        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            tasks.add(task);
        }

        @Override
        public long getCpuNanos() {
            return cpuNanos;
        }
    };

    private final Loop loop = TestLoops.createLoop(
            eventLoop, createStub(NodeRuntime.class, name -> name.equals("getNanoTime") ? nowNanos : null));
    private final LoadScheduler scheduler = new LoadScheduler(loop);

    private static <T> T createStub(Class<T> type, Function<String, Object> resultByMethodName) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> resultByMethodName.apply(method.getName())));
    }

    private HostedState createWaitingState(boolean isPrimary) {
        MemoryLedger ledger = new MemoryLedger("n1", new NodeBudget("n1", ResourceLimits.UNLIMITED), 1 << 20, 1 << 20);
        GroupMemory memory = new GroupMemory(
                1, ledger, createStub(CapacityHost.class, name -> name.equals("findService") ? null : 0L));
        ReplicaRunner runner = createStub(ReplicaRunner.class, name -> isPrimary && name.equals("isPrimary"));
        HostedState state = new HostedState(runner, loop, null, null, memory, SERVICES);
        state.deferLoading(0, false, SnapshotSize.ZERO);
        scheduler.updateState(state);
        return state;
    }

    private HostedState createLoadingState(boolean isPrimary) {
        HostedState state = createWaitingState(isPrimary);
        state.startLoader();
        scheduler.updateState(state);
        return state;
    }

    @ParameterizedTest
    @CsvSource({"10, 2000", "50, 5000"})
    void backupWaitsLongerOnABusyLoop(int cpuPercent, long expectedMillis) {
        HostedState primary = createLoadingState(true);
        primary.setService(createStub(GroupService.class, _ -> null));
        scheduler.updateState(primary);
        StateLoader backupLoader =
                Objects.requireNonNull(createWaitingState(false).getLoader());

        while (!backupLoader.isStarted() && nowNanos < TimeUnit.MINUTES.toNanos(1)) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(STEP_MILLIS);
            cpuNanos = nowNanos * cpuPercent / 100;
            scheduler.startNextLoader(false);
        }

        assertThat(TimeUnit.NANOSECONDS.toMillis(nowNanos)).isEqualTo(expectedMillis);
    }

    @Test
    void iterationHasOneSliceOfABackup() {
        List<HostedState> backups = List.of(createLoadingState(false), createLoadingState(false));
        List<HostedState> slicedStates = new ArrayList<>();
        backups.forEach(backup -> scheduler.scheduleSlice(backup, () -> slicedStates.add(backup)));
        while (slicedStates.isEmpty()) {
            tasks.removeFirst().run();
        }

        assertThat(slicedStates).hasSize(1);
    }
}
