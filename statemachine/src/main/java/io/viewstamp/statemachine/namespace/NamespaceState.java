package io.viewstamp.statemachine.namespace;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.CampaignRequest;
import io.viewstamp.protocol.ClearStuckMemberRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.LeaveShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.ShardMembershipInfo;
import io.viewstamp.protocol.TxnOperationResult;
import io.viewstamp.protocol.TxnResponse;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.clients.ClientTable;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.elections.Elections;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.SessionList;
import io.viewstamp.statemachine.format.Settings;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.keys.ResponseLimit;
import io.viewstamp.statemachine.keys.Transaction;
import io.viewstamp.statemachine.legacy.AcquisitionLimit;
import io.viewstamp.statemachine.legacy.HeapDiscount;
import io.viewstamp.statemachine.legacy.LockKeys;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTable;
import io.viewstamp.statemachine.shards.ShardSets;
import io.viewstamp.statemachine.work.ReplayCost;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated state of a namespace: a function of the log alone, with no access to a clock. */
public final class NamespaceState implements FeatureLevelSource {
    public final Effects effects = new Effects();
    public final KeyStore keys = new KeyStore();
    public final SessionTable sessions = new SessionTable();
    public final ReplayCost replayCost = new ReplayCost();
    public final Elections elections = new Elections(effects, replayCost);
    public final ShardSets shardSets = new ShardSets(this, effects, elections);
    public final ClientTable clients = new ClientTable();
    public final HeapDiscount heapDiscount = new HeapDiscount(this);
    public NamespaceInfo.Lifecycle lifecycle = NamespaceInfo.Lifecycle.CREATED;
    public Settings settings = Settings.getDefaultInstance();
    public long quotaBytes;
    public int featureLevel = FeatureLevel.INITIAL;

    // Of an entry that needs more than one step.
    private boolean isSuspended;
    private @Nullable ResumableTask<?> suspendedTask;
    private @Nullable Response rollbackResponse;

    /** Of the step in progress. */
    private WorkBudget budget = new WorkBudget(0);

    /** Returns true between the steps of an entry. Until its last step, only sessions and committed history may be read. */
    public boolean isSuspended() {
        return isSuspended;
    }

    @Override
    public boolean hasFeatureLevel(int level) {
        return featureLevel >= level;
    }

    public static boolean isLifecycleCommand(Command command) {
        return command.hasImportKeys() || command.hasActivate() || command.hasSeal();
    }

    public boolean isActive() {
        return lifecycle == NamespaceInfo.Lifecycle.ACTIVE;
    }

    public void checkActive() {
        checkNotSealed();
        if (!isActive()) {
            throw new RequestException(FailureCode.UNAVAILABLE, "the namespace is not active yet");
        }
    }

    private void checkNotSealed() {
        if (lifecycle == NamespaceInfo.Lifecycle.SEALED) {
            throw newSealedException();
        }
    }

    public static RequestException newSealedException() {
        return new RequestException(FailureCode.NAMESPACE_NOT_FOUND, "the namespace is deleted");
    }

    public NamespaceInfo getInfo() {
        return NamespaceInfo.newBuilder()
                .setLifecycle(lifecycle)
                // The next group of the namespace starts its revisions, and with them its incarnations, above a sealed
                // one's.
                .setRevision(Math.max(
                        keys.getRevision(),
                        lifecycle == NamespaceInfo.Lifecycle.SEALED ? shardSets.incarnations.lastNumber : 0))
                .setCompactRevision(keys.getCompactRevision())
                .setKeyCount(keys.tree.getRecordCount())
                .setStoredBytes(keys.getStoredBytes())
                .setQuotaBytes(quotaBytes)
                .setFeatureLevel(featureLevel)
                .setSessionCount(sessions.getSessions().size())
                .setLongestGrantTtlMillis(
                        lifecycle == NamespaceInfo.Lifecycle.SEALED ? GrantDelay.computeAfterSeal(this) : 0)
                .setSuccessorDelayMillis(GrantDelay.computeWithoutSeal(this))
                .setLockDelayElapsed(lifecycle == NamespaceInfo.Lifecycle.SEALED
                        && hasFeatureLevel(FeatureLevel.LOCK_HOLDS)
                        && GrantDelay.hasElapsed(this))
                .setPendingLockDelayMillis(
                        lifecycle == NamespaceInfo.Lifecycle.SEALED ? 0 : GrantDelay.getPendingMillis(this))
                .addAllShardSets(shardSets.getNames())
                .setShardTotals(shardSets.computeTotals())
                .build();
    }

    /**
     * Executes an entry, fills {@link #effects}, and returns the response to a write, without its id. If the state
     * {@link #isSuspended} afterwards, the response is void and the call must be repeated. Each repetition starts from
     * the top, so all that a command does before {@link #advanceTask} must be idempotent.
     */
    public Response apply(long opNumber, LogEntry entry, WorkBudget stepBudget) {
        budget = stepBudget;
        if (!isSuspended) {
            heapDiscount.updateLimit();
        }
        isSuspended = false;
        effects.clear();
        if (entry.hasWrite()) {
            try {
                return applyWrite(opNumber, entry);
            } catch (RequestException exception) {
                return toResponse(exception);
            }
        }
        if (entry.hasFeatureLevel()) {
            if (!hasFeatureLevel(FeatureLevel.LOCK_HOLDS) && entry.getFeatureLevel() >= FeatureLevel.LOCK_HOLDS) {
                GrantDelay.recordEarlierLocks(this);
            }
            raiseFeatureLevel(entry.getFeatureLevel());
            commitRevision();
        } else if (isActive()) {
            applyInternalEntry(opNumber, entry);
            if (!isSuspended) {
                commitRevision();
            }
        }
        return Response.getDefaultInstance();
    }

    /** As {@link #apply}, in one step. Returns null if the key has changed; the response is then a {@code KeyWriteResponse}. */
    public @Nullable Response applyKeyWrite(KeyWrite write) {
        heapDiscount.updateLimit();
        effects.clear();
        try {
            checkActive();
            Response firstResult = write.clientId() == 0
                    ? null
                    : clients.findResult(write.clientId(), write.requestNumber(), write.lowestPendingNumber());
            if (firstResult != null) {
                return firstResult;
            }
        } catch (RequestException exception) {
            return toResponse(exception);
        }
        Response result = executeKeyWrite(write);
        if (write.clientId() != 0 && result == null) {
            clients.addKeyWriteResult(write.clientId(), keys.getRevision(), write.isConditional(), settings);
        } else if (write.clientId() != 0 && result != null) {
            clients.addResult(write.clientId(), result, settings);
        }
        return result;
    }

    private @Nullable Response executeKeyWrite(KeyWrite write) {
        byte[] previous = keys.tree.get(write.key());
        boolean succeeds = !write.isConditional()
                || write.expectedRevision() == (previous == null ? 0 : Records.getModRevision(previous));
        try {
            if (write.fence() != null) {
                elections.checkFence(write.fence());
            }
            if (succeeds) {
                checkKeyOwner(write.key(), write.value(), write.sessionId(), write.isConditional());
                keys.put(write.key(), previous, write.value(), write.sessionId());
                Transaction.recordRewrite(this, previous, write.sessionId(), false);
            }
            if (write.isConditional() && write.sessionId() != 0) {
                Transaction.recordAcquisition(this, ByteString.copyFrom(write.key()), write.sessionId());
            }
            if (succeeds) {
                checkQuota();
            }
        } catch (RequestException exception) {
            keys.rollBack(new WorkBudget(Integer.MAX_VALUE));
            return toResponse(exception);
        }
        long readRevision = keys.getRevision();
        commitRevision();
        return succeeds ? null : createMismatchResponse(readRevision, previous);
    }

    /** Returns the response to a compare-and-set whose key has the record {@code current}. */
    private Response createMismatchResponse(long readRevision, byte @Nullable [] current) {
        RangeResponse.Builder range = RangeResponse.newBuilder().setRevision(readRevision);
        if (current != null) {
            replayCost.chargeCopy(current.length);
            range.addKeyValues(Records.toKeyValue(current, true));
        }
        TxnResponse.Builder txn = TxnResponse.newBuilder()
                .setRevision(readRevision)
                .addResults(TxnOperationResult.newBuilder().setRange(range));
        return Response.newBuilder()
                .setWrite(CommandResult.newBuilder()
                        .setRevision(keys.getRevision())
                        .setTxn(txn))
                .build();
    }

    public void raiseFeatureLevel(int level) {
        if (level > FeatureLevel.CURRENT) {
            throw new IllegalStateException(
                    "the group has feature_level=" + level + "; this build supports " + FeatureLevel.CURRENT);
        }
        featureLevel = Math.max(featureLevel, level);
        if (hasFeatureLevel(FeatureLevel.DELETION_SUMMARY)) {
            keys.deletions.startRecording(keys.getRevision() + 1);
        }
        if (hasFeatureLevel(FeatureLevel.MANAGED_SHARD_SETS)) {
            shardSets.enableManagedSets();
        }
    }

    private void applyInternalEntry(long opNumber, LogEntry entry) {
        switch (entry.getBodyCase()) {
            case EXPIRE_SESSIONS ->
                deleteSessionKeys(
                        () -> findSessions(entry.getExpireSessions()),
                        AcquisitionLimit.UNLIMITED,
                        expired -> expired.forEach(session -> endSession(session, true)));
            case RENEW_SESSIONS -> findSessions(entry.getRenewSessions()).forEach(sessions::clearIdle);
            case MARK_SESSIONS_IDLE -> {
                replayCost.chargeScan(sessions.getSessions().size());
                sessions.markAllIdle();
            }
            case MARK_LATE_SESSIONS -> sessions.markLate(entry.getMarkLateSessions());
            case SERVING_CLOCK_MILLIS -> sessions.servingClockMillis = entry.getServingClockMillis();
            case END_HOLD_ID -> {
                if (elections.endHold(entry.getEndHoldId())) {
                    shardSets.onGrantsResumed();
                }
            }
            case ELAPSED_TIMERS -> entry.getElapsedTimers().getIdsList().forEach(shardSets.timers::fire);
            case TIMER_PROGRESS -> {
                replayCost.chargeScan(shardSets.timers.getRunningCount());
                shardSets.timers.applyProgress(entry.getTimerProgress());
            }
            case ADVANCE_REVISION -> keys.commit(true);
            case COMPACT_REVISION -> {
                if (entry.getCompactRevision() > keys.getCompactRevision()) {
                    keys.compact(entry.getCompactRevision());
                }
            }
            case WRITE, FEATURE_LEVEL, BODY_NOT_SET ->
                throw new IllegalStateException("the entry at opNumber=" + opNumber + " has no known body");
        }
    }

    private List<Session> findSessions(SessionList references) {
        return references.getSessionsList().stream()
                .map(sessions::findSession)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private Response applyWrite(long opNumber, LogEntry entry) {
        Write write = entry.getWrite();
        // Lifecycle commands are idempotent, and must work while no client can register.
        boolean isLifecycleCommand = isLifecycleCommand(write.getCommand());
        if (!isLifecycleCommand) {
            checkActive();
        }
        if (isLifecycleCommand || write.getClientId() == 0) {
            return executeAtomically(opNumber, entry);
        }
        clients.extendTimeout(write.getClientId(), entry.getClientTimeoutMillis());
        Response result =
                clients.findResult(write.getClientId(), write.getRequestNumber(), write.getLowestPendingNumber());
        if (result == null) {
            result = executeAtomically(opNumber, entry);
            if (!isSuspended) {
                clients.addResult(write.getClientId(), result, settings);
            }
        }
        return result;
    }

    /** Only key changes are rolled back: every other command checks its preconditions before its first change. */
    private Response executeAtomically(long opNumber, LogEntry entry) {
        if (entry.hasRefusal()) {
            return Response.newBuilder().setFailure(entry.getRefusal()).build();
        }
        Command command = entry.getWrite().getCommand();
        if (rollbackResponse != null) {
            return rollBack(rollbackResponse);
        }
        CommandResult.Builder result = CommandResult.newBuilder();
        try {
            if (command.hasFence()) {
                elections.checkFence(command.getFence());
            }
            executeCommand(opNumber, entry, result);
            if (isSuspended) {
                return Response.getDefaultInstance();
            }
            checkQuota();
        } catch (RequestException exception) {
            return rollBack(toResponse(exception));
        }
        commitRevision();
        if (command.hasCampaign()) {
            result.setLeader(elections.getLeaderInfo(command.getCampaign().getElection(), keys.getRevision()));
        }
        return Response.newBuilder()
                .setWrite(result.setRevision(keys.getRevision()))
                .build();
    }

    private void checkQuota() {
        if (isActive() && keys.getStoredBytes() > Math.max(quotaBytes, keys.getCommittedStoredBytes())) {
            throw new RequestException(
                    FailureCode.QUOTA_EXCEEDED,
                    "stored_bytes=" + keys.getStoredBytes() + " would exceed quota_bytes=" + quotaBytes);
        }
    }

    /** Throws a {@link RequestException} unless a put may attach its key to {@code sessionId}, which is 0 for none. */
    public void checkKeyOwner(byte[] key, ByteString value, long sessionId, boolean isConditional) {
        if (sessionId == 0) {
            return;
        }
        boolean isLock = hasFeatureLevel(FeatureLevel.LOCK_HOLDS)
                && LockKeys.isAcquisition(key, value, sessionId, isConditional);
        if (isLock) {
            // As behind a holder, a candidate whose lease has expired waits before it learns of that.
            GrantDelay.checkLockDelayElapsed(this);
        }
        Session session = sessions.getSession(sessionId, 0);
        GrantDelay.checkElapsed(this);
        if (isLock) {
            sessions.maxLockTtlMillis = Math.max(sessions.maxLockTtlMillis, session.ttlMillis);
        }
    }

    private Response rollBack(Response failure) {
        suspendedTask = null;
        isSuspended = !keys.rollBack(budget);
        rollbackResponse = isSuspended ? failure : null;
        return failure;
    }

    /** Starts or continues the task of the current entry, and passes on its result once it has one. */
    @SuppressWarnings("unchecked") // Every step of an entry passes the same factory.
    private <T> void advanceTask(Supplier<ResumableTask<T>> taskFactory, Consumer<T> resultConsumer) {
        ResumableTask<T> task = suspendedTask == null ? taskFactory.get() : (ResumableTask<T>) suspendedTask;
        T result = task.advance(budget);
        isSuspended = result == null;
        suspendedTask = isSuspended ? task : null;
        if (result != null) {
            resultConsumer.accept(result);
        }
    }

    private void executeCommand(long opNumber, LogEntry entry, CommandResult.Builder result) {
        Command command = entry.getWrite().getCommand();
        switch (command.getBodyCase()) {
            case PUT ->
                result.setPut(Transaction.putKey(this, command.getPut(), false, new ResponseLimit(settings), budget));
            case DELETE_RANGE ->
                advanceTask(
                        () -> AcquisitionLimit.fromCommand(this, command)
                                .startDeletion(this, command.getDeleteRange(), new ResponseLimit(settings)),
                        result::setDeleteRange);
            case TXN ->
                advanceTask(
                        () -> new Transaction(
                                this, keys.liveReader, command.getTxn(), AcquisitionLimit.fromCommand(this, command)),
                        response -> {
                            Transaction.forEachOperation(
                                    command.getTxn(),
                                    operation -> Transaction.recordAcquisition(
                                            this,
                                            operation.getPut().getKey(),
                                            Transaction.resolveSessionId(this, operation.getPut())));
                            result.setTxn(response);
                        });
            case COMPACT -> {
                keys.compact(command.getCompact().getRevision());
                keys.deletions.discardBefore(keys.getCompactRevision());
            }
            case REGISTER_CLIENT -> {
                clients.register(opNumber, settings);
                result.setClientId(opNumber);
            }
            case UNREGISTER_CLIENT -> clients.unregister(entry.getWrite().getClientId());
            case OPEN_SESSION -> {
                if (command.getOpenSession().getSessionId() != 0) {
                    // The holder of this id in the previous group could renew the new session.
                    GrantDelay.checkElapsed(this);
                }
                Session session = shardSets.incarnations.executeWithNextNumber(
                        this, opNumber, generation -> sessions.openSession(command.getOpenSession(), generation));
                effects.openedSession = session;
                result.setSession(describeSession(session, session.ttlMillis));
            }
            case CLOSE_SESSION ->
                deleteSessionKeys(
                        () -> List.of(sessions.getSession(command.getCloseSession())),
                        AcquisitionLimit.UNLIMITED,
                        closed -> endSession(closed.getFirst(), false));
            case REVOKE_SESSION ->
                revokeSessions(
                        () -> List.of(sessions.getSession(command.getRevokeSession())),
                        AcquisitionLimit.fromCommand(this, command),
                        opNumber);
            case CAMPAIGN -> {
                CampaignRequest request = command.getCampaign();
                elections.campaign(
                        request.getElection(), sessions.getSession(request.getSession()), request.getValue());
            }
            case RESIGN ->
                elections.resign(
                        command.getResign(),
                        sessions.getSession(command.getResign().getSession()));
            case PROCLAIM ->
                elections.proclaim(
                        command.getProclaim().getFence(), command.getProclaim().getValue());
            case JOIN_SHARD_SET -> {
                JoinShardSetRequest request = command.getJoinShardSet();
                ShardMembershipInfo membership = shardSets.incarnations.executeWithNextNumber(
                        this,
                        opNumber,
                        maxIncarnation -> shardSets.join(
                                request,
                                sessions.getSession(request.getSession()),
                                opNumber,
                                maxIncarnation,
                                entry.getPreferenceSeed()));
                if (membership != null) {
                    result.setMembership(membership);
                }
            }
            case LEAVE_SHARD_SET -> {
                LeaveShardSetRequest request = command.getLeaveShardSet();
                shardSets.leave(request.getShardSet(), sessions.getSession(request.getSession()));
            }
            case START_LEAVING_SHARD_SET -> {
                LeaveShardSetRequest request = command.getStartLeavingShardSet();
                shardSets.startLeaving(request.getShardSet(), sessions.getSession(request.getSession()));
            }
            case CLEAR_STUCK_MEMBER -> {
                ClearStuckMemberRequest request = command.getClearStuckMember();
                shardSets.clearStuckMember(request.getShardSet(), sessions.getSession(request.getSession()));
            }
            case MANAGE_SHARD_SET ->
                revokeSessions(
                        () -> shardSets.manage(command.getManageShardSet()), AcquisitionLimit.UNLIMITED, opNumber);
            case SET_QUOTA -> quotaBytes = command.getSetQuota().getQuotaBytes();
            case IMPORT_KEYS -> importKeys(command.getImportKeys());
            case ACTIVATE -> activate(opNumber, command.getActivate(), entry.getSettings());
            case SEAL -> {
                lifecycle = NamespaceInfo.Lifecycle.SEALED;
                result.setNamespaceInfo(getInfo());
            }
            case BODY_NOT_SET ->
                throw new IllegalStateException("the command at opNumber=" + opNumber + " has no known body");
        }
    }

    private void commitRevision() {
        elections.updateGrants(keys.getRevision() + 1);
        shardSets.updateGrants(keys.getRevision() + 1);
        effects.keyChangeCount = keys.commit(!effects.changedElections.isEmpty());
    }

    public SessionInfo.Builder describeSession(Session session, long remainingMillis) {
        return SessionInfo.newBuilder()
                .setSessionId(session.id)
                .setGeneration(session.generation)
                .setTtlMillis(session.ttlMillis)
                .setRemainingMillis(remainingMillis)
                .setRevision(keys.getRevision());
    }

    private void revokeSessions(Supplier<List<Session>> selector, AcquisitionLimit limit, long opNumber) {
        deleteSessionKeys(selector, limit, revokedSessions -> {
            elections.holdGrants(revokedSessions, opNumber);
            revokedSessions.forEach(session -> endSession(session, false));
        });
    }

    /**
     * Calls {@code selector} in the first step of the entry, and {@code onDeleted} in the last.
     *
     * @param limit requires exactly one session, unless it is {@link AcquisitionLimit#UNLIMITED}
     */
    private void deleteSessionKeys(
            Supplier<List<Session>> selector, AcquisitionLimit limit, Consumer<List<Session>> onDeleted) {
        advanceTask(
                () -> {
                    List<Session> selected = selector.get();
                    Iterator<ByteString> uncheckedKeys = limit.isUnlimited()
                            ? Collections.emptyIterator()
                            : keys.getSessionKeys(selected.getFirst().id).iterator();
                    return stepBudget -> {
                        while (uncheckedKeys.hasNext()) {
                            if (stepBudget.isExhausted()) {
                                return null;
                            }
                            ByteString key = uncheckedKeys.next();
                            stepBudget.chargeRecord(key.size());
                            limit.checkKey(this, key);
                        }
                        return selected.stream().allMatch(session -> keys.deleteSessionKeys(session.id, stepBudget))
                                ? selected
                                : null;
                    };
                },
                onDeleted);
    }

    /** Ends a session whose keys are deleted. */
    private void endSession(Session session, boolean isExpired) {
        shardSets.removeSession(session, isExpired);
        elections.removeSession(session);
        sessions.removeSession(session);
        effects.endedSessions.add(session);
    }

    private void importKeys(ImportRequest request) {
        checkNotSealed();
        if (isActive()) {
            throw new RequestException(FailureCode.FAILED_PRECONDITION, "import_keys is not accepted after activation");
        }
        for (KeyValue keyValue : request.getKeyValuesList()) {
            long modRevision = Math.max(1, keyValue.getModRevision());
            keys.load(Records.encode(
                    keyValue.getKey().toByteArray(),
                    keyValue.getValue(),
                    Math.max(1, keyValue.getCreateRevision()),
                    modRevision,
                    Math.max(1, keyValue.getVersion()),
                    0));
            advanceRevisionTo(modRevision);
        }
    }

    private void activate(long opNumber, ActivateRequest request, Settings loggedSettings) {
        checkNotSealed();
        if (isActive()) {
            return;
        }
        lifecycle = NamespaceInfo.Lifecycle.ACTIVE;
        settings = loggedSettings;
        quotaBytes = request.getQuotaBytes() == 0 ? Limits.DEFAULT_QUOTA_BYTES : request.getQuotaBytes();
        advanceRevisionTo(request.getStartRevision());
        // After a restore the start revision is large, so the ids of the former group's sessions are not reused.
        sessions.nextSessionId = keys.getRevision();
        GrantDelay.addHolds(this, opNumber, request);
    }

    private void advanceRevisionTo(long minRevision) {
        long revision = Math.max(keys.getRevision(), minRevision);
        keys.setRevisions(revision, revision);
        keys.deletions.discardBefore(revision);
    }

    private static Response toResponse(RequestException exception) {
        return Response.newBuilder().setFailure(exception.getFailure()).build();
    }
}
