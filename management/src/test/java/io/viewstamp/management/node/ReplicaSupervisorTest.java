package io.viewstamp.management.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.management.LocalReplica;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.management.ReplicaController;
import io.viewstamp.management.ReplicaController.Changes;
import io.viewstamp.management.gossip.GroupDirectory;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A sleeping group is not reported again, so the supervisor must keep its last report, whichever way that arrives. */
class ReplicaSupervisorTest {
    private Consumer<Changes> onChanges;
    private Runnable onDone;

    @SuppressWarnings("unchecked")
    private final ReplicaController controller = (ReplicaController) Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ReplicaController.class}, (_, method, arguments) -> {
                assertThat(method.getName()).isEqualTo("collectChanges");
                onChanges = (Consumer<Changes>) arguments[0];
                onDone = (Runnable) arguments[1];
                return null;
            });

    private final ReplicaSupervisor supervisor =
            new ReplicaSupervisor("n1", null, controller, new GroupDirectory("n1", null), null);

    private static LocalReplica createReport(boolean isLoading) {
        return new LocalReplica(
                1,
                0,
                List.of("n1", "n2", "n3"),
                List.of(),
                ByteString.EMPTY,
                LocalReplica.Phase.NORMAL,
                0,
                "n2",
                false,
                List.of(),
                List.of(),
                0,
                0,
                isLoading,
                0,
                1,
                PlacementConstraints.NONE);
    }

    @Test
    void collectedReportReplacesAnEarlierEventOfTheSameCollection() {
        supervisor.refreshReports(() -> {});
        supervisor.putReport(createReport(true));
        onChanges.accept(new Changes(List.of(), List.of(createReport(false))));
        onDone.run();

        assertThat(supervisor.isAnyLoading()).isFalse();
    }

    @Test
    void eventReplacesAnEarlierReportOfTheSameCollection() {
        supervisor.refreshReports(() -> {});
        onChanges.accept(new Changes(List.of(), List.of(createReport(false))));
        supervisor.putReport(createReport(true));
        onDone.run();

        assertThat(supervisor.isAnyLoading()).isTrue();
    }
}
