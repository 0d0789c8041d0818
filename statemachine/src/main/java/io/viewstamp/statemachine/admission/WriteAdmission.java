package io.viewstamp.statemachine.admission;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.HistoryPins;
import io.viewstamp.statemachine.LaggingBackups;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.WritePriority;
import io.viewstamp.statemachine.admission.Allocator.Decision;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.commands.CommandHandler;
import io.viewstamp.statemachine.commands.CommandHandlers;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.cost.ResultEstimator;
import io.viewstamp.statemachine.cost.WriteBacklog;
import io.viewstamp.statemachine.cost.WriteCost;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.log.LogWriter;
import io.viewstamp.statemachine.log.ServingClock;
import io.viewstamp.statemachine.namespace.AllocationLimit;
import io.viewstamp.statemachine.namespace.AllocationLimit.Shortfall;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/**
 * Decides on the primary when a client's write enters the log: once the members' receive windows, the backlog and the
 * allocation have room for it. Every write passes {@link ServiceContext#admitsWrite} with its cost, which is where a
 * node can also share its capacity between namespaces.
 */
public final class WriteAdmission {
    /** A command that fails on every release. It consumes a request number, and changes nothing else. */
    public static final Command FAILING_COMMAND = Command.newBuilder()
            .setCompact(CompactRequest.newBuilder().setRevision(Long.MAX_VALUE))
            .build();

    /** The heap of a small cached result, or of a registration. */
    private static final int RESULT_BYTES = 128;

    /** A node's slack covers the copies of one write up to this size. */
    private static final int MAX_UNRESERVED_COPY_BYTES = 4 << 20;

    /** The slack also covers the results that return no more than this. */
    private static final int MAX_SMALL_VALUE_BYTES = 8 * 1024;

    private static final int MAX_SHORTFALL_COUNT = 16_384;

    private record RequestId(long clientId, long requestNumber) {}

    private final ServiceContext context;
    private final NamespaceState state;
    private final IntSupplier loggedLevel;
    private final Allocator allocator;
    private final GrowthEstimator estimator;
    private final ListThrottle listThrottle;
    private final SurplusClientEvictor surplusEvictor;
    private final WriteBacklog backlog = new WriteBacklog();
    private final LaggingBackups laggingBackups;

    /** What the writes that must be repeated have needed at their execution. */
    private final Map<RequestId, Shortfall> shortfalls = new HashMap<>(0);

    // Of the last admitted write.
    private long admittedBytes;
    private long admittedCopyBytes;
    private long admittedRecordCount;
    private boolean storesLargeValue;

    /** Cached until the next tick, or until the backlog is short; otherwise 0. */
    private long maxBacklogBytes;

    /** The last unapplied write that stores a large value, or 0. */
    private long largePutOpNumber;

    /** The {@code loggedLevel} is the feature level at the end of the log. */
    public WriteAdmission(
            ServiceContext context,
            NamespaceState state,
            LogWriter log,
            ServingClock clock,
            HistoryPins pins,
            LaggingBackups laggingBackups,
            IntSupplier loggedLevel) {
        this.context = context;
        this.state = state;
        this.loggedLevel = loggedLevel;
        this.laggingBackups = laggingBackups;
        this.allocator = new Allocator(context.getMemoryReserver(), state, log, clock, loggedLevel);
        this.surplusEvictor = new SurplusClientEvictor(state.clients, log);
        this.estimator = new GrowthEstimator(state);
        this.listThrottle = new ListThrottle(context, state.keys, pins);
    }

    public boolean isDelayingPutsForList() {
        return listThrottle.hasDelayedLastPut();
    }

    public long getUnappliedCopyBytes() {
        return backlog.getCopiedBytes();
    }

    /** Returns false if a write of {@code priority} with the admitted size must wait. */
    private boolean hasCapacity(WritePriority priority) {
        return backlog.hasCapacity(admittedBytes, admittedRecordCount)
                && ((priority != WritePriority.BULK && admittedCopyBytes == 0) || haveMembersRoomForBacklog())
                && (priority != WritePriority.BULK || listThrottle.admitsPut(backlog.getBytes()))
                && context.admitsWrite(priority, admittedBytes);
    }

    /** A member's receive window narrows only after it has received the backlog, and has executed its copies. */
    private boolean haveMembersRoomForBacklog() {
        if (backlog.getBytes() <= MAX_SMALL_VALUE_BYTES) {
            maxBacklogBytes = 0;
            return true;
        }
        if (maxBacklogBytes == 0) {
            maxBacklogBytes = context.getMemoryReserver().getMaxBacklogBytes();
        }
        return backlog.getBytes() < maxBacklogBytes;
    }

    /** Returns true if {@code write} may be logged as it is. Otherwise {@link #tryAdmitWrite} decides. */
    public boolean tryAdmitKeyWrite(KeyWrite write, Caller caller) {
        if (caller.isNode()
                || (!shortfalls.isEmpty()
                        && shortfalls.containsKey(new RequestId(write.clientId(), write.requestNumber())))) {
            return false;
        }
        boolean isEphemeral = write.sessionId() != 0;
        int growthBytes =
                WriteCost.estimatePut(write.key().length, write.value().size(), isEphemeral);
        admittedBytes = (long) growthBytes + RESULT_BYTES;
        admittedCopyBytes = 0;
        admittedRecordCount = 1;
        storesLargeValue = growthBytes > MAX_SMALL_VALUE_BYTES;
        if (!hasCapacity(isEphemeral ? WritePriority.COORDINATION : WritePriority.BULK)) {
            return false;
        }
        Decision decision = allocator.admitWrite(
                growthBytes, backlog.getBytes(), isEphemeral && growthBytes <= AllocationLimit.MAX_LOCK_BYTES);
        return decision == Decision.FITS || (decision == Decision.MAY_NOT_FIT && isAllocationEnforced());
    }

    private boolean isAllocationEnforced() {
        return loggedLevel.getAsInt() >= FeatureLevel.MEMORY_ALLOCATIONS;
    }

    /**
     * Returns false if the write of {@code entry} must wait. Turns {@code entry} into a refusal if the write does not fit
     * and its execution could not refuse it in time.
     *
     * @throws RequestException for a refusal that is not logged
     */
    public boolean tryAdmitWrite(LogEntry.Builder entry, Caller caller) {
        Write write = entry.getWrite();
        Command command = write.getCommand();
        CommandHandler handler = CommandHandlers.getHandler(command);
        WriteCost cost = new WriteCost(state.keys);
        handler.addCost(command, estimator, cost);
        // Deleting a namespace needs writes to the catalog.
        boolean isExempt = caller.isNode() && !command.hasImportKeys();
        RequestId id = new RequestId(write.getClientId(), write.getRequestNumber());
        Shortfall shortfall = shortfalls.get(id);
        // An unapplied write may store the value that a put with keep_value copies.
        long unappliedCopyBytes = Math.min(backlog.getBytes(), (long) cost.getCopyCount() * Limits.MAX_VALUE_BYTES);
        long unappliedLargeCopyBytes = largePutOpNumber == 0 ? 0 : unappliedCopyBytes;
        long resultBytes = estimateUnenforcedResultBytes(command);
        storesLargeValue = cost.getGrowthBytes() + cost.getCopiedBytes() > MAX_SMALL_VALUE_BYTES;
        long growthBytes = Math.max(
                cost.getGrowthBytes() + cost.getCopiedBytes() + resultBytes, shortfall == null ? 0 : shortfall.bytes());
        admittedBytes = Math.max(growthBytes + unappliedCopyBytes, write.getSerializedSize())
                + RESULT_BYTES
                + (long) HeapSizes.PARSED_OPERATION_BYTES * countOperations(command.getTxn());
        admittedCopyBytes = cost.getCopiedBytes() + unappliedLargeCopyBytes;
        admittedRecordCount = cost.getRecordCount();
        WritePriority priority = isExempt ? WritePriority.RELEASE : handler.getPriority(command, estimator);
        if (!isExempt && !WriteBacklog.isShortWrite(admittedRecordCount)) {
            // If this write waited, those of all other clients would wait behind it.
            laggingBackups.checkWrite(admittedRecordCount, context.getNanoTime());
        }
        if (!hasCapacity(priority)) {
            if (write.getWaitsOnlyAsRelease()
                    && priority != WritePriority.RELEASE
                    && !context.admitsWrite(priority, admittedBytes)) {
                throw new RequestException(
                        FailureCode.UNSUPPORTED,
                        "the write has waits_only_as_release, and must wait with priority=" + priority);
            }
            return false;
        }
        boolean mayUseReserve = shortfall != null
                ? shortfall.mayUseReserve()
                : isExempt || growthBytes == 0 || handler.mayUseReserve(command, estimator);
        Decision decision = allocator.admitWrite(isExempt ? 0 : growthBytes, backlog.getBytes(), mayUseReserve);
        if (decision == Decision.MUST_WAIT) {
            return false;
        }
        shortfalls.remove(id);
        entry.setBypassesAllocation(isExempt && isAllocationEnforced());
        if (decision == Decision.MAY_NOT_FIT && cost.getCopiedBytes() > MAX_UNRESERVED_COPY_BYTES) {
            refuseWrite(entry, allocator.getShortage() + ", required=" + growthBytes);
        } else if (decision == Decision.MAY_NOT_FIT
                && !isAllocationEnforced()
                && (resultBytes > 0 || handler.enlargesState(command, estimator))) {
            refuseWrite(entry, allocator.getShortage());
        }
        return true;
    }

    /** Returns the size of a large result that execution could not refuse, or 0. */
    private long estimateUnenforcedResultBytes(Command command) {
        if (isAllocationEnforced()) {
            return 0;
        }
        long bytes = new ResultEstimator(state.keys, largePutOpNumber != 0).estimateResultBytes(command);
        return bytes <= MAX_SMALL_VALUE_BYTES ? 0 : Math.min(bytes, state.settings.getMaxResponseBytes());
    }

    private static int countOperations(TxnRequest txn) {
        int count = txn.getComparesCount() + txn.getSuccessCount() + txn.getFailureCount();
        for (List<TxnOperation> branch : List.of(txn.getSuccessList(), txn.getFailureList())) {
            for (TxnOperation operation : branch) {
                count += operation.hasTxn() ? countOperations(operation.getTxn()) : 0;
            }
        }
        return count;
    }

    /** A logged refusal consumes the request number, and a retry of an executed write still gets its first result. */
    private void refuseWrite(LogEntry.Builder entry, String shortage) {
        Failure refusal = AllocationLimit.createRefusal(shortage);
        if (entry.getWrite().getClientId() == 0 || entry.getWrite().getCommand().hasImportKeys()) {
            throw new RequestException(refusal);
        }
        if (loggedLevel.getAsInt() < FeatureLevel.LOGGED_REFUSALS) {
            throw RequestException.newOverloaded(shortage);
        }
        entry.setWrite(entry.getWrite().toBuilder().setCommand(FAILING_COMMAND)).setRefusal(refusal);
        admittedBytes = RESULT_BYTES;
        admittedCopyBytes = 0;
    }

    /** The last admitted write has got {@code opNumber}. */
    public void onAppended(long opNumber) {
        backlog.addWrite(opNumber, admittedBytes, admittedCopyBytes, admittedRecordCount);
        if (!WriteBacklog.isShortWrite(admittedRecordCount)) {
            laggingBackups.chargeWrite(admittedRecordCount);
        }
        largePutOpNumber = storesLargeValue ? opNumber : largePutOpNumber;
    }

    /** The entry at {@code opNumber} has executed; its client and request number are 0 if it has none. */
    public void onApplied(long opNumber, long clientId, long requestNumber) {
        backlog.onApplied(opNumber);
        largePutOpNumber = opNumber == largePutOpNumber ? 0 : largePutOpNumber;
        Shortfall shortfall = state.effects.shortfall;
        if (shortfall != null) {
            if (shortfalls.size() >= MAX_SHORTFALL_COUNT) {
                shortfalls.clear();
            }
            shortfalls.put(new RequestId(clientId, requestNumber), shortfall);
        }
    }

    public void tick() {
        maxBacklogBytes = 0;
        allocator.tick(backlog.getBytes());
        surplusEvictor.tick(allocator.isExhausted() && !isAllocationEnforced() && state.isActive());
    }

    public long getTickDelayMillis() {
        return surplusEvictor.isIdle() ? allocator.getTickDelayMillis() : 0;
    }
}
