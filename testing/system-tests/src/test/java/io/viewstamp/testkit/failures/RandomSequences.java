package io.viewstamp.testkit.failures;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Subscription;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.CampaignRequest;
import io.viewstamp.protocol.ClearStuckMemberRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Fence;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.ImportKeysRequest;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.InitRequest;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.LeaveShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ListElectionsRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.MoveNamespaceRequest;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.NodeName;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.ProclaimRequest;
import io.viewstamp.protocol.RemoveNodeRequest;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResignRequest;
import io.viewstamp.protocol.ResizeNamespaceRequest;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.SetBalancerRequest;
import io.viewstamp.protocol.SetQuotaRequest;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.protocol.TransferPrimaryRequest;
import io.viewstamp.testkit.etcd.EtcdClient;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The request types that {@link RandomBursts} lacks, because they depend on earlier results. A sequence continues after a failure. */
final class RandomSequences {
    private static final Duration ETCD_TIMEOUT = Duration.ofSeconds(5);

    private final SplittableRandom random;
    private final ViewstampClient client;
    private final Namespace namespace;
    private final EtcdClient etcd;
    private final Consumer<CompletableFuture<?>> outcomeRecorder;
    private final String name;
    private final ByteString value;

    RandomSequences(
            SplittableRandom random,
            ViewstampClient client,
            Namespace namespace,
            EtcdClient etcd,
            Consumer<CompletableFuture<?>> outcomeRecorder) {
        this.random = random;
        this.client = client;
        this.namespace = namespace;
        this.etcd = etcd.withNamespace(namespace.getName());
        this.outcomeRecorder = outcomeRecorder;
        name = "sequence-" + random.nextInt(1_000_000);
        value = ByteString.copyFrom(new byte[1 << random.nextInt(13)]);
    }

    void runSequence() {
        switch (random.nextInt(6)) {
            case 0 -> runElection();
            case 1 -> runShardSet();
            case 2 -> runEtcdLease();
            case 3 -> runEtcdKeys();
            case 4 -> runNamespaceLifecycle();
            default -> runClusterAdministration();
        }
    }

    private SessionRef openSession() {
        CommandResult result = executeCommand(Command.newBuilder()
                .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(10_000)));
        return SessionRef.newBuilder()
                .setSessionId(result.getSession().getSessionId())
                .build();
    }

    private void runElection() {
        SessionRef session = openSession();
        CompletableFuture<Subscription> observer = namespace.observeLeaderAsync(name, _ -> {});
        long token = executeCommand(Command.newBuilder()
                        .setCampaign(
                                CampaignRequest.newBuilder().setElection(name).setSession(session)))
                .getRevision();
        executeCommand(Command.newBuilder()
                .setProclaim(ProclaimRequest.newBuilder()
                        .setFence(Fence.newBuilder().setElection(name).setToken(token))
                        .setValue(value)));
        sendRequest(Request.newBuilder()
                .setRenewSessions(RenewSessionsRequest.newBuilder().addSessions(session)));
        sendRequest(Request.newBuilder()
                .setGetSession(GetSessionRequest.newBuilder()
                        .setSessionId(session.getSessionId())
                        .setWithKeys(true)));
        sendRequest(Request.newBuilder().setListElections(ListElectionsRequest.getDefaultInstance()));
        outcomeRecorder.accept(namespace.getLeaderAsync(name));
        outcomeRecorder.accept(namespace.listSessionsAsync());
        executeCommand(Command.newBuilder()
                .setResign(ResignRequest.newBuilder()
                        .setElection(name)
                        .setSession(session)
                        .setToken(token)));
        executeCommand(Command.newBuilder().setRevokeSession(session));
        outcomeRecorder.accept(observer.thenAccept(Subscription::close));
    }

    private void runShardSet() {
        SessionRef session = openSession();
        executeCommand(Command.newBuilder()
                .setJoinShardSet(JoinShardSetRequest.newBuilder()
                        .setShardSet(name)
                        .setShardCount(1 << random.nextInt(11))
                        .setSession(session)
                        .setValue(value)
                        .setInstanceId(name)
                        .setAcceptsResize(true)));
        CompletableFuture<Subscription> observer = namespace.observeShardSetAsync(name, _ -> {});
        manageShardSet(ManageShardSetRequest.newBuilder().setResize(1 << random.nextInt(13)));
        manageShardSet(ManageShardSetRequest.newBuilder()
                .setMove(ManageShardSetRequest.Move.newBuilder().setWorker(name).setPin(true)));
        manageShardSet(ManageShardSetRequest.newBuilder().setUnpin(0));
        manageShardSet(ManageShardSetRequest.newBuilder().setDrain(name));
        outcomeRecorder.accept(namespace.getShardSetStatusAsync(name));
        outcomeRecorder.accept(namespace.listShardSetsAsync());
        manageShardSet(ManageShardSetRequest.newBuilder().setResume(name));
        executeCommand(Command.newBuilder()
                .setClearStuckMember(
                        ClearStuckMemberRequest.newBuilder().setShardSet(name).setSession(session)));
        LeaveShardSetRequest leave = LeaveShardSetRequest.newBuilder()
                .setShardSet(name)
                .setSession(session)
                .build();
        if (random.nextBoolean()) {
            manageShardSet(ManageShardSetRequest.newBuilder().setEvict(name));
        } else {
            executeCommand(Command.newBuilder().setStartLeavingShardSet(leave));
            executeCommand(Command.newBuilder().setLeaveShardSet(leave));
            executeCommand(Command.newBuilder().setCloseSession(session));
        }
        outcomeRecorder.accept(observer.thenAccept(Subscription::close));
    }

    private void runEtcdLease() {
        long leaseId = callEtcd(
                        EtcdMethods.LEASE_GRANT,
                        Etcd.LeaseGrantRequest.newBuilder().setTtlSeconds(10).build())
                .getId();
        Etcd.LeaseId lease = Etcd.LeaseId.newBuilder().setId(leaseId).build();
        Etcd.LeaderRequest election = Etcd.LeaderRequest.newBuilder()
                .setName(copyFromUtf8("load/" + name))
                .build();
        openEtcdStream(EtcdMethods.LEASE_KEEP_ALIVE, List.of(lease, lease));
        openEtcdStream(EtcdMethods.OBSERVE, List.of(election));
        Etcd.LeaderKey leader = callEtcd(
                        EtcdMethods.CAMPAIGN,
                        Etcd.CampaignRequest.newBuilder()
                                .setName(election.getName())
                                .setLease(leaseId)
                                .build())
                .getLeader();
        callEtcd(
                EtcdMethods.PROCLAIM,
                Etcd.ProclaimRequest.newBuilder()
                        .setLeader(leader)
                        .setValue(value)
                        .build());
        callEtcd(EtcdMethods.LEADER, election);
        callEtcd(
                EtcdMethods.LEASE_TIME_TO_LIVE,
                Etcd.LeaseTimeToLiveRequest.newBuilder()
                        .setId(leaseId)
                        .setKeys(true)
                        .build());
        callEtcd(EtcdMethods.LEASE_LEASES, Etcd.NoFields.getDefaultInstance());
        callEtcd(
                EtcdMethods.RESIGN,
                Etcd.ResignRequest.newBuilder().setLeader(leader).build());
        ByteString lockKey = callEtcd(
                        EtcdMethods.LOCK,
                        Etcd.LockRequest.newBuilder()
                                .setName(election.getName())
                                .setLease(leaseId)
                                .build())
                .getKey();
        callEtcd(
                EtcdMethods.UNLOCK,
                Etcd.UnlockRequest.newBuilder().setKey(lockKey).build());
        callEtcd(EtcdMethods.LEASE_REVOKE, lease);
    }

    private void runEtcdKeys() {
        openEtcdStream(
                EtcdMethods.WATCH,
                List.of(
                        Etcd.WatchRequest.newBuilder()
                                .setCreate(Etcd.WatchCreateRequest.newBuilder()
                                        .setKey(copyFromUtf8("load/"))
                                        .setRangeEnd(copyFromUtf8("load0"))
                                        .setPrevKv(true))
                                .build(),
                        Etcd.WatchRequest.newBuilder()
                                .setProgress(Etcd.NoFields.getDefaultInstance())
                                .build(),
                        Etcd.WatchRequest.newBuilder()
                                .setCancel(Etcd.WatchCancelRequest.newBuilder().setWatchId(random.nextInt(3)))
                                .build()));
        callEtcd(
                EtcdMethods.DELETE_RANGE,
                Etcd.DeleteRangeRequest.newBuilder()
                        .setKey(copyFromUtf8("load/5000/0/"))
                        .setRangeEnd(copyFromUtf8("load/5000/00"))
                        .setPrevKv(true)
                        .build());
        long revision = callEtcd(EtcdMethods.STATUS, Etcd.NoFields.getDefaultInstance())
                .getHeader()
                .getRevision();
        callEtcd(
                EtcdMethods.COMPACT,
                Etcd.CompactionRequest.newBuilder().setRevision(revision).build());
        callEtcd(EtcdMethods.MEMBER_LIST, Etcd.NoFields.getDefaultInstance());
        callEtcd(EtcdMethods.ALARM, Etcd.AlarmRequest.getDefaultInstance());
        callEtcd(
                EtcdMethods.AUTHENTICATE,
                Etcd.AuthenticateRequest.newBuilder().setName(name).build());
    }

    /** Uses a namespace of its own, whose keys nobody checks. */
    private void runNamespaceLifecycle() {
        long groupId = callAdmin(AdminRequest.newBuilder()
                        .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                                .setNamespace(name)
                                .setRestore(true)
                                .setRequestToken(random.nextLong())))
                .getRoute()
                .getGroupId();
        ImportRequest.Builder keys = ImportRequest.newBuilder();
        for (int index = 100; index < 300; index++) {
            keys.addKeyValues(KeyValue.newBuilder()
                    .setKey(copyFromUtf8("key" + index))
                    .setValue(value)
                    .setCreateRevision(1)
                    .setModRevision(1)
                    .setVersion(1));
        }
        callAdmin(AdminRequest.newBuilder()
                .setImportKeys(ImportKeysRequest.newBuilder()
                        .setNamespace(name)
                        .setGroupId(groupId)
                        .setKeys(keys)));
        callAdmin(AdminRequest.newBuilder()
                .setFinishRestore(FinishRestoreRequest.newBuilder()
                        .setNamespace(name)
                        .setGroupId(groupId)
                        .setBackupRevision(1)));
        NamespaceName target = NamespaceName.newBuilder().setNamespace(name).build();
        callAdmin(
                switch (random.nextInt(3)) {
                    case 0 ->
                        AdminRequest.newBuilder()
                                .setResizeNamespace(ResizeNamespaceRequest.newBuilder()
                                        .setNamespace(name)
                                        .setReplicaCount(3));
                    case 1 ->
                        AdminRequest.newBuilder()
                                .setMoveNamespace(MoveNamespaceRequest.newBuilder()
                                        .setNamespace(name)
                                        .addAllNodes(List.of("n3", "n2", "n1")));
                    default -> AdminRequest.newBuilder().setForceRecovery(target);
                });
        callAdmin(AdminRequest.newBuilder().setDeleteNamespace(target));
    }

    /** Three nodes cannot be drained or removed, so those requests only occupy the catalog. */
    private void runClusterAdministration() {
        NodeName node =
                NodeName.newBuilder().setNode("n" + random.nextInt(1, 4)).build();
        callAdmin(AdminRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()));
        callAdmin(AdminRequest.newBuilder().setListNamespaces(Empty.getDefaultInstance()));
        executeCommand(Command.newBuilder()
                .setSetQuota(
                        SetQuotaRequest.newBuilder().setQuotaBytes(random.nextInt(1, 4) * Limits.DEFAULT_QUOTA_BYTES)));
        callAdmin(
                switch (random.nextInt(5)) {
                    case 0 ->
                        AdminRequest.newBuilder()
                                .setTransferPrimary(TransferPrimaryRequest.newBuilder()
                                        .setNamespace(namespace.getName())
                                        .setNode(node.getNode()));
                    case 1 ->
                        AdminRequest.newBuilder()
                                .setSetBalancer(SetBalancerRequest.newBuilder().setPaused(random.nextBoolean()));
                    case 2 -> AdminRequest.newBuilder().setDrainNode(node);
                    case 3 ->
                        AdminRequest.newBuilder()
                                .setRemoveNode(RemoveNodeRequest.newBuilder().setNode("absent"));
                    default -> AdminRequest.newBuilder().setInit(InitRequest.getDefaultInstance());
                });
        callAdmin(AdminRequest.newBuilder().setResumeNode(node));
    }

    /** Half of the streams read no response. All end after some seconds. */
    private <Q, R> void openEtcdStream(MethodDescriptor<Q, R> method, List<Q> requests) {
        ClientCall<Q, R> stream = etcd.openStream(method, _ -> {}, _ -> {});
        if (random.nextBoolean()) {
            stream.request(Integer.MAX_VALUE);
        }
        requests.forEach(stream::sendMessage);
        if (method.getType().clientSendsOneMessage()) {
            // gRPC holds the only request of a call until this.
            stream.halfClose();
        }
        // The future takes the exception of a cancellation after the client has been closed.
        var _ = CompletableFuture.runAsync(
                () -> {
                    // gRPC never releases the unread responses of a stream that the node has ended.
                    stream.request(Integer.MAX_VALUE);
                    stream.cancel("the sequence has ended", null);
                },
                CompletableFuture.delayedExecutor(random.nextInt(1, 6), TimeUnit.SECONDS));
    }

    /** Returns an empty response after a failure, as do the next methods. */
    private <Q, R> R callEtcd(MethodDescriptor<Q, R> method, Q request) {
        return awaitResult(
                etcd.callAsync(method, request, ETCD_TIMEOUT), method.parseResponse(ByteString.EMPTY.newInput()));
    }

    private AdminResponse callAdmin(AdminRequest.Builder request) {
        return awaitResult(client.getAdmin().callAsync(request.build()), AdminResponse.getDefaultInstance());
    }

    private CommandResult executeCommand(Command.Builder command) {
        return awaitResult(namespace.getRaw().execute(command.build()), CommandResult.getDefaultInstance());
    }

    private void manageShardSet(ManageShardSetRequest.Builder request) {
        executeCommand(Command.newBuilder().setManageShardSet(request.setShardSet(name)));
    }

    private void sendRequest(Request.Builder request) {
        outcomeRecorder.accept(namespace.getRaw().call(request.build()));
    }

    private <T> T awaitResult(CompletableFuture<T> call, T failedResult) {
        outcomeRecorder.accept(call);
        return call.exceptionally(_ -> failedResult).join();
    }
}
