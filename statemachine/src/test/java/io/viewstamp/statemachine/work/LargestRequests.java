package io.viewstamp.statemachine.work;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.compact;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.leaveShardSet;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.resign;
import static io.viewstamp.statemachine.Requests.revokeSession;
import static io.viewstamp.statemachine.Requests.seal;
import static io.viewstamp.statemachine.Requests.toFence;
import static io.viewstamp.statemachine.Requests.toSessionRef;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static io.viewstamp.statemachine.Requests.write;
import static io.viewstamp.statemachine.Requests.writeNumbered;

import io.viewstamp.protocol.AcquireTicketRequest;
import io.viewstamp.protocol.BoundProcessesRequest;
import io.viewstamp.protocol.ClearStuckMemberRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.GetLeaderRequest;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ListElectionsRequest;
import io.viewstamp.protocol.ListSessionsRequest;
import io.viewstamp.protocol.LockWaitStatement;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.ObserveLeaderRequest;
import io.viewstamp.protocol.ObserveShardSetRequest;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.ProclaimRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.ReportPreparationsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.SetLockWaitRequest;
import io.viewstamp.protocol.SetQuotaRequest;
import io.viewstamp.protocol.ShardSetSettings;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The most expensive requests of each kind. The switches have no default, so a new kind does not compile without its cases. */
final class LargestRequests {
    /** {@code requestFactory} first builds the state that makes its request expensive. */
    record Case(String name, Function<LargeNamespace, Request.Builder> requestFactory) {}

    private static final Empty EMPTY = Empty.getDefaultInstance();

    private LargestRequests() {}

    /** Returns no case for a request that reaches no state machine. */
    static List<Case> listCases(Request.BodyCase kind) {
        return switch (kind) {
            case PING, LOCATE_PRIMARY, RESOLVE, ADMIN, BODY_NOT_SET -> List.of();
            case WRITE ->
                Arrays.stream(Command.BodyCase.values())
                        .flatMap(command -> listCases(command).stream())
                        .toList();
            case RANGE ->
                List.of(
                        new Case("range", state -> read(state.addKeys().selectKeys())),
                        new Case(
                                "range sorted by value",
                                state -> read(
                                        state.addKeys().selectKeys().setSortTarget(RangeRequest.SortTarget.VALUE))));
            case READ_TXN ->
                List.of(new Case(
                        "read_txn",
                        state -> Request.newBuilder()
                                .setReadTxn(repeatOperation(_ -> TxnOperation.newBuilder()
                                        .setRange(state.addKeys().selectKeys().setLimit(100))))));
            case RENEW_SESSIONS ->
                List.of(new Case(
                        "renew_sessions",
                        state -> Request.newBuilder()
                                .setRenewSessions(RenewSessionsRequest.newBuilder()
                                        .addAllSessions(state.addSessions().listSessions()))));
            case GET_SESSION ->
                List.of(
                        new Case("get_session with keys", state -> getSession(state.addKeys())),
                        new Case("get_session with shards", state -> getSession(state.addShards())));
            case LIST_SESSIONS ->
                List.of(
                        new Case("list_sessions", state -> listSessions(state.addSessions(), false)),
                        new Case("list_sessions with details", state -> listSessions(state.addSessions(), true)));
            case REPORT_EXIT ->
                List.of(new Case(
                        "report_exit",
                        state -> Request.newBuilder()
                                .setReportExit(state.addShards().createExitReport())));
            case GET_LEADER ->
                List.of(new Case(
                        "get_leader",
                        state -> Request.newBuilder()
                                .setGetLeader(GetLeaderRequest.newBuilder().setElection(state.addCandidates()))));
            case OBSERVE_LEADER ->
                List.of(new Case(
                        "observe_leader",
                        state -> Request.newBuilder()
                                .setObserveLeader(
                                        ObserveLeaderRequest.newBuilder().setElection(state.addCandidates()))));
            case LIST_ELECTIONS ->
                List.of(new Case("list_elections", state -> {
                    state.addElections();
                    return Request.newBuilder().setListElections(ListElectionsRequest.getDefaultInstance());
                }));
            case GET_SHARD_SET ->
                List.of(onShards(
                        "get_shard_set",
                        request -> request.setGetShardSet(GetShardSetRequest.newBuilder()
                                .setShardSet(LargeNamespace.SHARD_SET)
                                .setWithStatistics(true))));
            case LIST_SHARD_SETS -> List.of(onShards("list_shard_sets", request -> request.setListShardSets(EMPTY)));
            case GET_SETTINGS -> List.of(onShards("get_settings", request -> request.setGetSettings(EMPTY)));
            case GET_NAMESPACE_INFO ->
                List.of(onShards("get_namespace_info", request -> request.setGetNamespaceInfo(EMPTY)));
            case OBSERVE_SHARD_SET ->
                List.of(onShards(
                        "observe_shard_set",
                        request -> request.setObserveShardSet(ObserveShardSetRequest.newBuilder()
                                .setShardSet(LargeNamespace.SHARD_SET)
                                .setAcceptPackedOwners(true))));
            case WATCH_GRANTS -> List.of(new Case("watch_grants", state -> watchGrants(state.addShards().ownerId)));
            case WATCH ->
                List.of(new Case("watch", state -> {
                    Request.Builder request = watch("k", "l", state.addKeys().deleteKeys());
                    request.getWatchBuilder().setAcceptFragments(true);
                    return request;
                }));
            case CANCEL_STREAM ->
                List.of(new Case("cancel_stream", state -> state.addWatch().setCancelStream(EMPTY)));
            case REQUEST_PROGRESS ->
                List.of(new Case("request_progress", state -> state.addWatch().setRequestProgress(EMPTY)));
            case ACQUIRE_TICKET ->
                List.of(new Case(
                        "acquire_ticket",
                        state -> Request.newBuilder()
                                .setAcquireTicket(AcquireTicketRequest.newBuilder()
                                        .setRequestId(1)
                                        .setLifetimeMillis(1000)
                                        .setCommand(revokeSession(state.addKeys().ownerId)))));
            case RETURN_TICKET ->
                List.of(new Case("return_ticket", _ -> Request.newBuilder().setReturnTicket(1)));
        };
    }

    static List<Case> listCases(Command.BodyCase kind) {
        return switch (kind) {
            case BODY_NOT_SET -> List.of();
            case PUT -> List.of(onKeys("put", _ -> put("k", "v".repeat(Limits.MAX_VALUE_BYTES))));
            case DELETE_RANGE -> List.of(onKeys("delete_range", _ -> delete("k", "l")));
            case TXN ->
                List.of(onKeys(
                        "txn",
                        _ -> Command.newBuilder()
                                .setTxn(repeatOperation(index -> TxnOperation.newBuilder()
                                        .setDeleteRange(delete("k" + index, "k" + index + "~")
                                                .getDeleteRange())))));
            case COMPACT -> List.of(onKeys("compact", state -> compact(state.deleteKeys())));
            case REGISTER_CLIENT -> List.of(onKeys("register_client", _ -> registerClient()));
            case UNREGISTER_CLIENT ->
                List.of(new Case(
                        "unregister_client",
                        state -> writeNumbered(
                                state.addClient(),
                                Limits.MAX_PENDING_WRITES_PER_CLIENT,
                                1,
                                Command.newBuilder().setUnregisterClient(EMPTY))));
            case OPEN_SESSION ->
                List.of(new Case("open_session", state -> {
                    state.addSessions();
                    return write(Command.newBuilder()
                            .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(1000)));
                }));
            case CLOSE_SESSION ->
                List.of(
                        onKeys("close_session with keys", state -> closeSession(state.ownerId)),
                        onOwner("close_session with shards", LargestRequests::closeOwner),
                        new Case("close_session with elections", state -> write(closeOwner(state.addElections()))));
            case REVOKE_SESSION ->
                List.of(
                        onKeys("revoke_session with keys", state -> revokeSession(state.ownerId)),
                        onOwner("revoke_session with shards", state -> revokeSession(state.ownerId)));
            case CAMPAIGN ->
                List.of(new Case("campaign", state -> write(campaign(state.addCandidates(), state.openSession()))));
            case RESIGN -> List.of(new Case("resign", state -> write(resign(state.addCandidates(), state.ownerId, 0))));
            case PROCLAIM ->
                List.of(new Case("proclaim", state -> {
                    String election = state.addCandidates();
                    long token = state.group.getLeader(election).getToken();
                    return write(Command.newBuilder()
                            .setProclaim(ProclaimRequest.newBuilder().setFence(toFence(election, token))));
                }));
            case JOIN_SHARD_SET ->
                List.of(
                        new Case("join_shard_set of a new set", state -> write(state.createJoin(state.ownerId, "w"))),
                        onOwner("join_shard_set", state -> state.createJoin(state.openSession(), "new")),
                        onOwner(
                                "join_shard_set as a successor",
                                state -> state.createJoin(state.openSession(), LargeNamespace.OWNER)));
            case LEAVE_SHARD_SET ->
                List.of(onOwner("leave_shard_set", state -> leaveShardSet(LargeNamespace.SHARD_SET, state.ownerId)));
            case START_LEAVING_SHARD_SET ->
                List.of(onOwner(
                        "start_leaving_shard_set",
                        state -> Command.newBuilder()
                                .setStartLeavingShardSet(leaveShardSet(LargeNamespace.SHARD_SET, state.ownerId)
                                        .getLeaveShardSet())));
            case CLEAR_STUCK_MEMBER ->
                List.of(onOwner(
                        "clear_stuck_member",
                        state -> Command.newBuilder()
                                .setClearStuckMember(ClearStuckMemberRequest.newBuilder()
                                        .setShardSet(LargeNamespace.SHARD_SET)
                                        .setSession(toSessionRef(state.ownerId)))));
            case RESIGN_SHARDS ->
                List.of(onOwner(
                        "resign_shards", state -> Command.newBuilder().setResignShards(state.createResignation())));
            case REPORT_PREPARATIONS ->
                List.of(onOwner(
                        "report_preparations",
                        state -> Command.newBuilder()
                                .setReportPreparations(ReportPreparationsRequest.newBuilder()
                                        .setShardSet(LargeNamespace.SHARD_SET)
                                        .setSession(toSessionRef(state.ownerId))
                                        .addAllResults(IntStream.range(0, Limits.MAX_SHARD_COUNT)
                                                .mapToObj(shard -> ReportPreparationsRequest.Result.newBuilder()
                                                        .setShard(shard)
                                                        .setId(1)
                                                        .build())
                                                .toList()))));
            case MANAGE_SHARD_SET ->
                Arrays.stream(ManageShardSetRequest.ActionCase.values())
                        .filter(action -> action != ManageShardSetRequest.ActionCase.ACTION_NOT_SET)
                        .map(action -> onOwner(
                                "manage_shard_set " + action.name().toLowerCase(Locale.ROOT),
                                _ -> Command.newBuilder().setManageShardSet(createManagement(action))))
                        .toList();
            case IMPORT_KEYS ->
                List.of(new Case(
                        "import_keys", state -> write(Command.newBuilder().setImportKeys(state.createImport()))));
            case ACTIVATE ->
                List.of(new Case("activate", state -> {
                    ImportRequest keys = state.createImport();
                    state.group.execute(Command.newBuilder().setImportKeys(keys));
                    return write(activate(2, 0, 0));
                }));
            case BOUND_PROCESSES ->
                List.of(onOwner("bound_processes", state -> {
                    Command.Builder join = state.createJoin(state.openSession(), "unnumbered");
                    join.getJoinShardSetBuilder()
                            .setInstanceId("unnumbered")
                            .getProcessBuilder()
                            .setId(1);
                    state.group.execute(join);
                    return Command.newBuilder()
                            .setBoundProcesses(BoundProcessesRequest.newBuilder()
                                    .setJoinId(1)
                                    .setNumber(1));
                }));
            case SEAL -> List.of(onOwner("seal", _ -> seal()));
            case SET_QUOTA ->
                List.of(onKeys(
                        "set_quota",
                        _ -> Command.newBuilder()
                                .setSetQuota(SetQuotaRequest.newBuilder().setQuotaBytes(1))));
            case SET_LOCK_WAIT ->
                List.of(onKeys(
                        "set_lock_wait",
                        _ -> Command.newBuilder()
                                .setSetLockWait(SetLockWaitRequest.newBuilder()
                                        .setStatement(LockWaitStatement.getDefaultInstance()))));
            case CONFIGURE ->
                List.of(new Case("configure", state -> {
                    state.addSessions();
                    return write(Command.newBuilder()
                            .setConfigure(NamespaceConfiguration.newBuilder().setSessionsPerClient(1)));
                }));
        };
    }

    private static ManageShardSetRequest.Builder createManagement(ManageShardSetRequest.ActionCase action) {
        ManageShardSetRequest.Builder request =
                ManageShardSetRequest.newBuilder().setShardSet(LargeNamespace.SHARD_SET);
        return switch (action) {
            case RESIZE -> request.setResize(1);
            case MOVE ->
                request.setMove(
                        ManageShardSetRequest.Move.newBuilder().setWorker("w0").setPin(true));
            case UNPIN -> request.setUnpin(0);
            case DRAIN -> request.setDrain(LargeNamespace.OWNER);
            case RESUME -> request.setResume(LargeNamespace.OWNER);
            case EVICT -> request.setEvict(LargeNamespace.OWNER);
            case CONFIGURE ->
                request.setConfigure(ShardSetSettings.newBuilder().setStandbyCount(Limits.MAX_STANDBY_COUNT));
            case ACTION_NOT_SET -> request;
        };
    }

    private static Case onKeys(String name, Function<LargeNamespace, Command.Builder> command) {
        return new Case(name, state -> write(command.apply(state.addKeys())));
    }

    private static Case onOwner(String name, Function<LargeNamespace, Command.Builder> command) {
        return new Case(name, state -> write(command.apply(state.addShards())));
    }

    private static Case onShards(String name, UnaryOperator<Request.Builder> request) {
        return new Case(name, state -> {
            state.addShards();
            return request.apply(Request.newBuilder());
        });
    }

    private static Command.Builder closeOwner(LargeNamespace state) {
        return closeSession(state.ownerId);
    }

    private static Request.Builder getSession(LargeNamespace state) {
        return Request.newBuilder()
                .setGetSession(GetSessionRequest.newBuilder()
                        .setSessionId(state.ownerId)
                        .setWithKeys(true));
    }

    /** A page with details starts after the last but one session. */
    private static Request.Builder listSessions(LargeNamespace state, boolean withDetails) {
        return Request.newBuilder()
                .setListSessions(ListSessionsRequest.newBuilder()
                        .setWithDetails(withDetails)
                        .setAfterGeneration(withDetails ? state.group.commitNumber - 2 : 0));
    }

    private static TxnRequest.Builder repeatOperation(IntFunction<TxnOperation.Builder> operation) {
        TxnRequest.Builder txn = TxnRequest.newBuilder();
        IntStream.range(0, Limits.MAX_TXN_OPERATIONS).mapToObj(operation).forEach(txn::addSuccess);
        return txn;
    }
}
