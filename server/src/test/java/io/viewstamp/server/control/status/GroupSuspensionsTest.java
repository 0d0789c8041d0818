package io.viewstamp.server.control.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.management.ClusterDirectory;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlProto.ControlMessage;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.ControlProto.SurveyReply;
import io.viewstamp.server.control.rpc.NodeRpc;
import io.viewstamp.server.control.rpc.Scheduler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Of five nodes, n1 has restarted. */
class GroupSuspensionsTest {
    private static final long GROUP_ID = 7;
    private static final List<String> MEMBERS = List.of("n1", "n2", "n3");

    private final Map<String, ControlMessage> callsByNode = new HashMap<>();
    private final List<String> nodeNames = new ArrayList<>(List.of("n1", "n2", "n3", "n4", "n5"));
    private final DataPlane dataPlane = createFake(DataPlane.class);
    private final Scheduler scheduler = new Scheduler(dataPlane);
    private final NodeRpc rpc = new NodeRpc("n1", dataPlane, scheduler, createFake(NodeRpc.Receiver.class));
    private final GroupSuspensions suspensions = new GroupSuspensions(
            new ControlContext(
                    new NodeIdentity("n1", "n1:1", "", List.of(), Duration.ofSeconds(30)),
                    createFake(ClusterDirectory.class),
                    scheduler,
                    rpc),
            dataPlane,
            _ -> new CompletableFuture<>(),
            () -> {});
    private GroupDescriptor group = Descriptors.createInitial(GROUP_ID, "orders", MEMBERS);

    GroupSuspensionsTest() {
        ReplicaReport report = new ReplicaReport(
                Configuration.createInitial(MEMBERS),
                ReplicaStatus.NORMAL,
                0,
                0,
                "n1",
                true,
                0,
                0,
                false,
                List.of(),
                List.of());
        suspensions.onReplicaChanged(
                new HostedReplica(GROUP_ID, report, false, false, NamespaceInfo.getDefaultInstance(), 0, 0));
    }

    @Test
    void confirmedMemberOfThisReleaseConfirmsTheGroup() {
        answerPoll("n2", createMemberReply().setGossipSummary(ByteString.copyFromUtf8("summary")));

        assertThat(suspensions.isUnconfirmed(GROUP_ID)).isFalse();
    }

    private static SurveyReply.Builder createMemberReply() {
        return SurveyReply.newBuilder().addReplicas(ReplicaState.newBuilder().setGroupId(GROUP_ID));
    }

    private void answerPoll(String node, SurveyReply.Builder reply) {
        suspensions.onPeerConnected(node);
        ControlMessage call = Objects.requireNonNull(callsByNode.remove(node));
        rpc.onMessage(
                node,
                call.toBuilder()
                        .setReply(Reply.newBuilder().setSurvey(reply))
                        .build()
                        .toByteArray());
    }

    /** The timers of the result never fire. */
    private <T> T createFake(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> answerCall(method.getName(), arguments)));
    }

    private @Nullable Object answerCall(String method, Object[] arguments) throws InvalidProtocolBufferException {
        return switch (method) {
            case "getNanoTime", "getClusterId" -> 1L;
            case "getRandom" -> new SplittableRandom(1);
            case "findDescriptor" -> group;
            case "getSuccessorIds" -> List.of();
            case "summarizeGossip" -> ByteString.copyFromUtf8("summary");
            case "getMembers" ->
                nodeNames.stream()
                        .map(name -> new Member(
                                name,
                                name + ":1",
                                "",
                                List.of(),
                                1,
                                Member.State.ALIVE,
                                NodeIntent.ACTIVE,
                                0,
                                0,
                                0,
                                0,
                                2))
                        .toList();
            case "publishDescriptor" -> {
                group = (GroupDescriptor) arguments[0];
                yield null;
            }
            case "sendControlMessage" ->
                callsByNode.put((String) arguments[0], ControlMessage.parseFrom((byte[]) arguments[1]));
            default -> null;
        };
    }
}
