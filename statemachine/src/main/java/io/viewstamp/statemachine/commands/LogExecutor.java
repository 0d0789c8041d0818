package io.viewstamp.statemachine.commands;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperationResult;
import io.viewstamp.protocol.TxnResponse;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.SessionList;
import io.viewstamp.statemachine.keys.DeletionGuard;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.namespace.AllocationLimit;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Executes log entries on a {@link NamespaceState}: once per request number, atomically, and in bounded steps. */
public final class LogExecutor {
    private final NamespaceState state;
    private final EntryExecution execution;
    private final GrowthEstimator estimator;
    private boolean isFirstStep;

    /** The failure of an entry whose rollback needs another step. */
    private @Nullable Response rollbackResponse;

    private AllocationLimit.@Nullable Shortfall rollbackShortfall;

    public LogExecutor(NamespaceState state) {
        this.state = state;
        this.execution = new EntryExecution(state);
        this.estimator = new GrowthEstimator(state);
    }

    /**
     * Executes one step of an entry, fills the state's effects, and returns the response to a write, without its id. If
     * the state is suspended afterwards, the response is void and the call must be repeated.
     */
    public Response apply(long opNumber, LogEntry entry, WorkBudget stepBudget) {
        execution.startStep(opNumber, entry, stepBudget);
        Response response = applyEntry(opNumber, entry);
        execution.finishStep();
        return response;
    }

    private Response applyEntry(long opNumber, LogEntry entry) {
        isFirstStep = !state.isSuspended();
        if (isFirstStep) {
            state.heapDiscount.updateLimit();
        }
        state.setSuspended(false);
        state.effects.clear();
        if (entry.hasWrite()) {
            try {
                return applyWrite(entry);
            } catch (RequestException exception) {
                return toResponse(exception);
            }
        }
        if (entry.hasFeatureLevel()) {
            if (!state.hasFeatureLevel(FeatureLevel.LOCK_HOLDS) && entry.getFeatureLevel() >= FeatureLevel.LOCK_HOLDS) {
                state.lockDelays.recordEarlierLocks();
            }
            boolean hadLockWait = state.hasFeatureLevel(FeatureLevel.STATED_LOCK_WAIT);
            state.raiseFeatureLevel(entry.getFeatureLevel());
            if (!hadLockWait) {
                state.lockWait.adoptInferredWait();
            }
            commitRevision();
        } else if (entry.hasAllocation()) {
            state.allocationLimit.setAllocation(entry.getAllocation());
        } else if (state.isActive()) {
            applyInternalEntry(opNumber, entry);
            if (!state.isSuspended()) {
                commitRevision();
            }
        }
        return Response.getDefaultInstance();
    }

    /** As {@link #apply}, in one step. Returns null if the key has changed; the response is then a {@code KeyWriteResponse}. */
    public @Nullable Response applyKeyWrite(KeyWrite write) {
        state.heapDiscount.updateLimit();
        state.effects.clear();
        try {
            state.checkActive();
            Response firstResult = write.clientId() == 0
                    ? null
                    : state.clients.findResult(write.clientId(), write.requestNumber(), write.lowestPendingNumber());
            if (firstResult != null) {
                return firstResult;
            }
        } catch (RequestException exception) {
            return toResponse(exception);
        }
        Response result = executeKeyWrite(write);
        if (write.clientId() != 0 && result == null) {
            long initialBytes = state.clients.getResultBytes();
            state.clients.addKeyWriteResult(
                    write.clientId(), state.keys.getRevision(), write.isConditional(), state.settings);
            state.allocationLimit.displaceResults(state.clients.getResultBytes() - initialBytes);
        } else if (write.clientId() != 0 && result != null) {
            cacheResult(write.clientId(), result);
        }
        return result;
    }

    /** A write with a shortfall keeps its request number for the next attempt. */
    private void cacheResult(long clientId, Response result) {
        if (state.effects.shortfall == null) {
            long initialBytes = state.clients.getResultBytes();
            state.clients.addResult(clientId, result, state.settings);
            state.allocationLimit.displaceResults(state.clients.getResultBytes() - initialBytes);
        }
    }

    private @Nullable Response executeKeyWrite(KeyWrite write) {
        byte[] previous = state.keys.tree.get(write.key());
        boolean succeeds = !write.isConditional()
                || write.expectedRevision() == (previous == null ? 0 : Records.getModRevision(previous));
        try {
            if (write.fence() != null) {
                state.elections.checkFence(write.fence());
            }
            if (succeeds) {
                state.checkKeyOwner(write.key(), write.value(), write.sessionId(), write.isConditional());
                state.keys.put(write.key(), previous, write.value(), write.sessionId());
                state.recordRewrite(previous, write.sessionId(), false);
            }
            if (write.isConditional() && write.sessionId() != 0) {
                state.acquisitions.recordAcquisition(ByteString.copyFrom(write.key()), write.sessionId());
            }
            if (succeeds) {
                checkQuota();
            }
            int resultBytes = succeeds || previous == null || write.clientId() == 0 ? 0 : previous.length;
            state.allocationLimit.checkKeyChanges(write.sessionId() != 0, resultBytes);
        } catch (RequestException exception) {
            state.keys.rollBack(new WorkBudget(Integer.MAX_VALUE));
            return toResponse(exception);
        }
        long readRevision = state.keys.getRevision();
        commitRevision();
        return succeeds ? null : createMismatchResponse(readRevision, previous);
    }

    /** Returns the response to a compare-and-set whose key has the record {@code current}. */
    private Response createMismatchResponse(long readRevision, byte @Nullable [] current) {
        RangeResponse.Builder range = RangeResponse.newBuilder().setRevision(readRevision);
        if (current != null) {
            state.replayCost.chargeCopy(current.length);
            range.addKeyValues(Records.toKeyValue(current, true));
        }
        TxnResponse.Builder txn = TxnResponse.newBuilder()
                .setRevision(readRevision)
                .addResults(TxnOperationResult.newBuilder().setRange(range));
        return Response.newBuilder()
                .setWrite(CommandResult.newBuilder()
                        .setRevision(state.keys.getRevision())
                        .setTxn(txn))
                .build();
    }

    private void applyInternalEntry(long opNumber, LogEntry entry) {
        switch (entry.getBodyCase()) {
            case EXPIRE_SESSIONS ->
                execution.deleteSessionKeys(
                        () -> findSessions(entry.getExpireSessions()), DeletionGuard.NONE, expired -> {
                            if (entry.getExpireSessions().getExited()) {
                                expired.forEach(state.shardSets::markExited);
                            }
                            expired.forEach(session -> execution.endSession(session, true));
                        });
            case RENEW_SESSIONS -> findSessions(entry.getRenewSessions()).forEach(state.sessions::clearIdle);
            case MARK_SESSIONS_IDLE -> {
                state.replayCost.chargeScan(state.sessions.getSessions().size());
                state.sessions.markAllIdle();
            }
            case MARK_LATE_SESSIONS -> state.sessions.markLate(entry.getMarkLateSessions());
            case SERVING_CLOCK_MILLIS -> state.sessions.servingClockMillis = entry.getServingClockMillis();
            case END_HOLD_ID -> {
                state.lockWait.onHoldEnded(entry.getEndHoldId());
                if (state.elections.endHold(entry.getEndHoldId())) {
                    state.shardSets.onGrantsResumed();
                }
            }
            case HOLD_LIMIT -> state.effects.holdLimit = entry.getHoldLimit();
            case ELAPSED_TIMERS -> entry.getElapsedTimers().getIdsList().forEach(state.shardSets.timers::fire);
            case TIMER_PROGRESS -> {
                state.replayCost.chargeScan(state.shardSets.timers.getRunningCount());
                state.shardSets.timers.applyProgress(entry.getTimerProgress());
            }
            case SHARD_PLAN -> state.shardSets.applyPlan(entry.getShardPlan(), opNumber);
            case UNSERVED_TIMES -> state.shardSets.applyUnservedTimes(entry.getUnservedTimes());
            case ADVANCE_REVISION -> state.keys.commit(true);
            case COMPACT_REVISION -> {
                if (entry.getCompactRevision() > state.keys.getCompactRevision()) {
                    state.keys.listedRevisions.beforeCompaction(entry.getCompactRevision());
                    state.keys.compact(entry.getCompactRevision());
                }
            }
            case WRITE, FEATURE_LEVEL, ALLOCATION, BODY_NOT_SET ->
                throw new IllegalStateException("the entry at opNumber=" + opNumber + " has no known body");
        }
    }

    private List<Session> findSessions(SessionList references) {
        return references.getSessionsList().stream()
                .map(state.sessions::findSession)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private Response applyWrite(LogEntry entry) {
        Write write = entry.getWrite();
        // Lifecycle commands are idempotent, and must work while no client can register.
        boolean isLifecycleCommand =
                CommandHandlers.getHandler(write.getCommand()).isLifecycleHandler();
        if (!isLifecycleCommand) {
            state.checkActive();
        }
        if (isLifecycleCommand || write.getClientId() == 0) {
            return executeAtomically(entry);
        }
        if (entry.getRegistersClient() && isFirstStep) {
            ClientCommands.registerClient(state, write.getClientId());
        }
        state.clients.extendTimeout(write.getClientId(), entry.getClientTimeoutMillis());
        Response result =
                state.clients.findResult(write.getClientId(), write.getRequestNumber(), write.getLowestPendingNumber());
        if (result == null) {
            result = executeAtomically(entry);
            if (!state.isSuspended()) {
                cacheResult(write.getClientId(), result);
            }
        }
        return result;
    }

    /** Only key changes are rolled back: every other command checks its preconditions before its first change. */
    private Response executeAtomically(LogEntry entry) {
        if (entry.hasRefusal()) {
            return Response.newBuilder().setFailure(entry.getRefusal()).build();
        }
        Command command = entry.getWrite().getCommand();
        if (rollbackResponse != null) {
            state.effects.shortfall = rollbackShortfall;
            return rollBack(rollbackResponse);
        }
        CommandHandler handler = CommandHandlers.getHandler(command);
        CommandResult.Builder result = CommandResult.newBuilder();
        try {
            if (command.hasFence()) {
                state.elections.checkFence(command.getFence());
            }
            if (command.hasExpectedSettingsVersion() && state.hasFeatureLevel(FeatureLevel.SETTINGS_VERSIONS)) {
                state.settingsVersion.checkVersion(
                        command.getExpectedSettingsVersion(), handler.getCommutingKind(command));
            }
            if (isFirstStep && !entry.getBypassesAllocation() && state.allocationLimit.isLimited()) {
                long addedBytes = handler.estimateGrowth(command, estimator);
                state.allocationLimit.checkGrowth(addedBytes, handler.mayUseReserve(command, estimator));
            }
            handler.execute(command, execution, result);
            if (state.isSuspended()) {
                return Response.getDefaultInstance();
            }
            checkQuota();
        } catch (RequestException exception) {
            return rollBack(toResponse(exception));
        }
        if (handler.isAdministrative(command) && state.hasFeatureLevel(FeatureLevel.SETTINGS_VERSIONS)) {
            state.settingsVersion.recordCommand(handler.getCommutingKind(command));
        }
        commitRevision();
        handler.completeResult(command, state, result);
        return Response.newBuilder()
                .setWrite(result.setRevision(state.keys.getRevision()))
                .build();
    }

    private void checkQuota() {
        if (state.isActive()
                && state.keys.getStoredBytes() > Math.max(state.quotaBytes, state.keys.getCommittedStoredBytes())) {
            throw new RequestException(
                    FailureCode.QUOTA_EXCEEDED,
                    "stored_bytes=" + state.keys.getStoredBytes() + " would exceed quota_bytes=" + state.quotaBytes);
        }
    }

    private void commitRevision() {
        state.elections.updateGrants(state.keys.getRevision() + 1);
        state.shardSets.updateGrants(state.keys.getRevision() + 1);
        state.effects.keyChangeCount = state.keys.commit(!state.effects.grants.changedElections.isEmpty());
    }

    private static Response toResponse(RequestException exception) {
        return Response.newBuilder().setFailure(exception.getFailure()).build();
    }

    private Response rollBack(Response failure) {
        execution.cancelTask();
        state.setSuspended(!state.keys.rollBack(execution.getBudget()));
        rollbackResponse = state.isSuspended() ? failure : null;
        rollbackShortfall = state.effects.shortfall;
        return failure;
    }
}
