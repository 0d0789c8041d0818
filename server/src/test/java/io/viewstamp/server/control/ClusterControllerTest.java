package io.viewstamp.server.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.ResourceLimits;
import io.viewstamp.server.control.cluster.GroupIds;
import io.viewstamp.server.control.rpc.ControlProto.Ballot;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.CatalogDecision;
import io.viewstamp.server.control.rpc.ControlProto.CatalogProposal;
import io.viewstamp.server.control.rpc.ControlProto.ControlMessage;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.ControlProto.StartGroup;
import io.viewstamp.server.control.rpc.Formats;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Checks what one control plane accepts from other nodes. The simulator's tests cover whole workflows. */
class ClusterControllerTest {
    private static final List<String> MEMBERS = List.of("n1", "n2", "n3");
    private static final long CLUSTER_ID = 0xabc;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, byte[]> records = new HashMap<>();
    private final List<Long> startedGroupIds = new ArrayList<>();
    private final List<Runnable> pendingSyncs = new ArrayList<>();
    private final List<Reply> replies = new ArrayList<>();
    private ClusterController controller = startController();

    @Test
    void startupRequestForAnEarlierProcessIsRefused() {
        long earlierProcessId = getProcessId();
        controller = startController();

        Reply refused = call(createStartCall(7, earlierProcessId));
        Reply accepted = call(createStartCall(8, getProcessId()));

        assertThat(refused.getFailure().getMessage()).contains("has restarted");
        assertThat(accepted.hasDone()).isTrue();
        assertThat(startedGroupIds).containsExactly(8L);
    }

    @Test
    void startupRequestIsRefusedOnceTheCatalogIsChosen() {
        CatalogDecision decision = createDecision();
        call(Call.newBuilder().setCommitCatalog(decision));

        Reply chosen = call(createStartCall(decision.getGroupId(), getProcessId()));
        Reply competitor = call(createStartCall(createDecision().getGroupId(), getProcessId()));

        assertThat(chosen.hasFailure()).isTrue();
        assertThat(competitor.hasFailure()).isTrue();
        assertThat(startedGroupIds).isEmpty();
    }

    @Test
    void promisesAndAcceptedProposalsSurviveARestart() {
        CatalogProposal proposal = CatalogProposal.newBuilder()
                .setBallot(createBallot(1))
                .setDecision(createDecision())
                .build();
        call(Call.newBuilder().setAcceptCatalog(proposal));
        call(Call.newBuilder().setPrepareCatalog(createBallot(3)));
        controller = startController();

        Reply outdated =
                call(Call.newBuilder().setAcceptCatalog(proposal.toBuilder().setBallot(createBallot(2))));
        Reply promise = call(Call.newBuilder().setPrepareCatalog(createBallot(4)));

        assertThat(outdated.getFailure().getMessage()).contains("concurrent");
        assertThat(promise.getAccepted()).isEqualTo(proposal);
    }

    @Test
    void malformedAndForeignMessagesAreRefused() {
        call(Call.newBuilder().setCommitCatalog(createDecision()));
        ControlMessage.Builder message = ControlMessage.newBuilder().setCall(Call.getDefaultInstance());

        assertThatThrownBy(() -> controller.onControlMessage("n2", new byte[] {-1}))
                .hasMessageContaining("malformed");
        assertThatThrownBy(() -> deliver(message.setFormatVersion(2))).hasMessageContaining("format_version=2");
        assertThatThrownBy(() -> deliver(message.setFormatVersion(1).setClusterId(0xdef)))
                .hasMessageContainingAll("abc", "def");
    }

    private CatalogDecision createDecision() {
        return CatalogDecision.newBuilder()
                .setClusterId(CLUSTER_ID)
                .setGroupId(GroupIds.createCatalogId(0, random))
                .addAllMembers(MEMBERS)
                .build();
    }

    private static Ballot createBallot(long round) {
        return Ballot.newBuilder().setRound(round).build();
    }

    private static Call.Builder createStartCall(long groupId, long processId) {
        return Call.newBuilder()
                .setStartGroup(StartGroup.newBuilder()
                        .setGroupId(groupId)
                        .addAllMembers(MEMBERS)
                        .setProcessId(processId));
    }

    private long getProcessId() {
        return call(Call.newBuilder().setProbe(Empty.getDefaultInstance()))
                .getProbe()
                .getProcessId();
    }

    private Reply call(Call.Builder call) {
        deliver(ControlMessage.newBuilder().setFormatVersion(Formats.VERSION).setCall(call));
        while (!pendingSyncs.isEmpty()) {
            pendingSyncs.removeFirst().run();
        }
        assertThat(replies).hasSize(1);
        return replies.removeFirst();
    }

    private void deliver(ControlMessage.Builder message) {
        controller.onControlMessage("n2", message.build().toByteArray());
    }

    /** Starts a controller on the stored records, with a data plane whose timers never fire. */
    private ClusterController startController() {
        DataPlane dataPlane = (DataPlane) Proxy.newProxyInstance(
                DataPlane.class.getClassLoader(), new Class<?>[] {DataPlane.class}, (_, method, arguments) -> {
                    recordCall(method.getName(), arguments);
                    if (method.getReturnType() == MemoryLedger.class) {
                        return new MemoryLedger("n1", new NodeBudget("n1", ResourceLimits.UNLIMITED), 1 << 20, 1 << 20);
                    }
                    if (method.getName().equals("getFeatureLevel")) {
                        return FeatureLevel.CURRENT;
                    }
                    if (method.getReturnType() == int.class) {
                        return 0;
                    }
                    if (method.getName().equals("sampleLoops")) {
                        return List.of();
                    }
                    if (method.getReturnType() == RandomGenerator.class) {
                        return random;
                    }
                    return method.getReturnType() == long.class ? (Object) 1L : null;
                });
        ClusterController started =
                new ClusterController(new NodeIdentity("n1", "n1:1", "", List.of(), Duration.ofSeconds(30)), dataPlane);
        started.start(new HashMap<>(records), List.of());
        return started;
    }

    private void recordCall(String method, Object[] arguments) throws InvalidProtocolBufferException {
        switch (method) {
            case "storeRecord" ->
                pendingSyncs.add(() -> {
                    records.put((String) arguments[0], (byte[]) arguments[1]);
                    ((Runnable) arguments[2]).run();
                });
            case "startInitialReplica" -> {
                startedGroupIds.add((Long) arguments[0]);
                pendingSyncs.add((Runnable) arguments[2]);
            }
            case "sendControlMessage" -> {
                ControlMessage message = ControlMessage.parseFrom((byte[]) arguments[1]);
                if (message.hasReply()) {
                    replies.add(message.getReply());
                }
            }
            default -> {}
        }
    }
}
