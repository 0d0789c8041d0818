package io.viewstamp.server.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.management.ClusterDirectory;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlProto.ControlMessage;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.NodeRpc;
import io.viewstamp.server.control.rpc.Scheduler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Covers the result of an earlier release, which no node of the simulator computes. Only n1 is upgraded. */
class OutdatedSealsTest {
    private static final GroupDescriptor GROUP = Descriptors.createInitial(7, "orders", List.of("n1", "n2", "n3"));
    private static final GroupDescriptor CATALOG = Descriptors.createInitial(1, "", List.of("n2"));

    private final Map<String, ControlMessage> callsByNode = new HashMap<>();
    private List<String> knownNodes = GROUP.members();
    private final DataPlane dataPlane = createFake(DataPlane.class);
    private final Scheduler scheduler = new Scheduler(dataPlane);
    private final NodeRpc rpc = new NodeRpc("catalog", dataPlane, scheduler, createFake(NodeRpc.Receiver.class));
    private final ControlContext context = new ControlContext(
            new NodeIdentity("catalog", "catalog:1", "", List.of(), Duration.ofSeconds(30)),
            createFake(ClusterDirectory.class),
            scheduler,
            rpc);

    @Test
    void waitOfAnUpgradedBackupReplacesThatOfAnOutdatedPrimary() {
        CompletableFuture<NamespaceInfo> confirmed = OutdatedSeals.confirmWait(context, GROUP, createSealedInfo(0));

        callsByNode.forEach((node, call) -> {
            Reply.Builder reply = Reply.newBuilder();
            reply.getSurveyBuilder()
                    .addReplicasBuilder()
                    .setGroupId(GROUP.groupId())
                    .setInfo(createSealedInfo(node.equals("n1") ? 50_000 : 0));
            rpc.onMessage(node, call.toBuilder().setReply(reply).build().toByteArray());
        });

        assertThat(confirmed).isCompletedWithValue(createSealedInfo(50_000));
    }

    @Test
    void forwardingWaitsForTheCatalogIfGossipLacksTheNamespace() {
        assertThat(OutdatedSeals.checkForwarding(context, "orders", "n2", FailureCode.FAILED_PRECONDITION))
                .isNotDone();
        assertThat(callsByNode.values())
                .extracting(message -> message.getCall().getCatalogRequest().getResolve())
                .containsExactly("orders");
    }

    @Test
    void catalogPrimaryOfUnknownFeatureLevelGetsNoExportAndNoActivation() {
        Request.Builder activation = Request.newBuilder();
        activation.getWriteBuilder().getCommandBuilder().getActivateBuilder().setGrantDelayMillis(60_000);
        knownNodes = List.of("n1");

        assertThatThrownBy(() -> new OutdatedCatalogGuard(context).checkGroupRequest("unknown", activation.build()))
                .hasMessageContaining("does not know the feature level");
        assertThatThrownBy(() ->
                        OutdatedCatalogGuard.checkForcedRecovery(context, "unknown", FailureCode.FAILED_PRECONDITION))
                .hasMessageContaining("does not know the feature level");
    }

    private static NamespaceInfo createSealedInfo(long waitMillis) {
        return NamespaceInfo.newBuilder()
                .setLifecycle(NamespaceInfo.Lifecycle.SEALED)
                .setSessionCount(1)
                .setLongestGrantTtlMillis(waitMillis)
                .build();
    }

    private static Member createMember(String name) {
        int featureLevel = name.equals("n2") || name.equals("n3") ? 1 : 3;
        return new Member(
                name, name + ":1", "", List.of(), 1, Member.State.ALIVE, NodeIntent.ACTIVE, 0, 0, 0, 0, featureLevel);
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
            case "isReachable" -> true;
            case "findMember" -> arguments[0].equals("unknown") ? null : createMember((String) arguments[0]);
            case "findCatalog" -> CATALOG;
            case "findDescriptor" -> arguments[0].equals("orders") ? null : CATALOG;
            case "getMembers" ->
                knownNodes.stream().map(OutdatedSealsTest::createMember).toList();
            case "sendControlMessage" ->
                callsByNode.put((String) arguments[0], ControlMessage.parseFrom((byte[]) arguments[1]));
            default -> null;
        };
    }
}
