package io.viewstamp.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.StartMode;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlProto.GroupConfiguration;
import io.viewstamp.server.control.rpc.Formats;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaAdapterTest {
    @Test
    void descriptorInAnUnknownFormatAffectsOnlyItsOwnGroup() {
        List<String> calls = new ArrayList<>();
        DataPlane dataPlane = (DataPlane) Proxy.newProxyInstance(
                DataPlane.class.getClassLoader(), new Class<?>[] {DataPlane.class}, (_, method, arguments) -> {
                    calls.add(method.getName() + " " + arguments[0]);
                    return null;
                });
        ReplicaAdapter adapter = new ReplicaAdapter(dataPlane, _ -> {}, (_, start) -> start.run());
        ByteString laterFormat = GroupConfiguration.newBuilder()
                .setFormatVersion(Formats.VERSION + 1)
                .build()
                .toByteString();
        GroupDescriptor unknown = new GroupDescriptor(1, "a", 0, List.of("n1"), List.of(), false, laterFormat);

        adapter.startReplica(unknown, StartMode.RECOVERY);
        adapter.announceDescriptor(unknown);
        adapter.startReplica(Descriptors.createInitial(2, "b", List.of("n1")), StartMode.RECOVERY);

        assertThat(calls).containsExactly("startRecoveringReplica 2");
    }
}
