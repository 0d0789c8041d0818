package io.viewstamp.statemachine.admission;

import static io.viewstamp.protocol.TxnOperations.containsOperation;
import static io.viewstamp.statemachine.commands.CommandHandlers.getHandler;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.CapacityResult;
import io.viewstamp.statemachine.DeletionStep;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.codec.LogEntries;
import io.viewstamp.statemachine.commands.CommandHandler;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.cost.WriteBacklog;
import io.viewstamp.statemachine.cost.WriteCost;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, on the primary, a write that adds state for which a member has no capacity. The refusal is logged in place of the
 * command. It thus consumes the request number, so the client's next write is in order, and a retry of a write that has
 * already executed still gets its first result.
 */
public final class WriteAdmission {

    /** A result up to this size is cached even if the reserve is exhausted. It is large enough for the longest key. */
    private static final int MAX_SMALL_RESULT_BYTES = 8 * 1024;

    /** The bytes by which small results may exceed a member's reserve. This is less than its margin for catching up. */
    private static final long SMALL_RESULT_MARGIN_BYTES = 1 << 20;

    /** A read at a future revision, which fails its transaction with the same code as {@link #FAILING_COMMAND}. */
    private static final RangeRequest FAILING_READ = RangeRequest.newBuilder()
            .setKey(ByteString.copyFrom(new byte[1]))
            .setRevision(Long.MAX_VALUE)
            .setCountOnly(true)
            .build();

    /** A command that fails on every release. It consumes a request number, and changes nothing else. */
    public static final Command FAILING_COMMAND = Command.newBuilder()
            .setCompact(CompactRequest.newBuilder().setRevision(Long.MAX_VALUE))
            .build();

    private final ServiceContext context;
    private final NamespaceState state;
    private final WriteBacklog backlog;
    private final GrowthEstimator estimator;
    private Failure lastRefusal = createRefusal("a member had exhausted its budget of memory_bytes or disk_bytes");

    public WriteAdmission(ServiceContext context, NamespaceState state, WriteBacklog backlog) {
        this.context = context;
        this.state = state;
        this.backlog = backlog;
        this.estimator = new GrowthEstimator(state, backlog);
    }

    /**
     * Turns {@code entry} into a refusal unless its write fits, and returns the cost of the resulting entry.
     *
     * @throws RequestException for a refused write that has no request number
     */
    public WriteCost admitWrite(LogEntry.Builder entry, Caller caller, int featureLevel) {
        Write write = entry.getWrite();
        Command command = write.getCommand();
        WriteCost cost = estimateCost(write);
        // Deleting a namespace needs writes to the catalog.
        CapacityResult capacity =
                caller.isNode() && !command.hasImportKeys() ? CapacityResult.AVAILABLE : checkGrowth(command);
        if (!capacity.hasCapacity() && !getHandler(command).enlargesState(command, estimator)) {
            boolean isWithinMargin = isWithinResultMargin(context);
            if (cost.getResultBytes() <= (isWithinMargin ? MAX_SMALL_RESULT_BYTES : 0)) {
                capacity = CapacityResult.AVAILABLE;
            } else if (command.hasTxn()
                    && !containsOperation(
                            command.getTxn(), operation -> operation.getPut().getReturnPrevious())) {
                // Only the execution shows whether a branch with a read runs.
                lastRefusal = createRefusal(capacity.shortage());
                entry.setWrite(write.toBuilder()
                        .setCommand(command.toBuilder().setTxn(replaceLargeReads(command.getTxn(), isWithinMargin))));
                cost = estimateCost(entry.getWrite());
                capacity = CapacityResult.AVAILABLE;
            }
        }
        if (capacity.hasCapacity()) {
            capacity = context.checkExecutionCapacity(cost.getBytes());
        }
        if (capacity.hasCapacity()) {
            return cost;
        }
        lastRefusal = createRefusal(capacity.shortage());
        if (write.getClientId() == 0 || command.hasImportKeys()) {
            throw new RequestException(lastRefusal);
        }
        entry.setWrite(write.toBuilder().setCommand(FAILING_COMMAND));
        if (featureLevel >= FeatureLevel.LOGGED_REFUSALS) {
            entry.setRefusal(lastRefusal);
        }
        return estimateCost(entry.getWrite());
    }

    static boolean isWithinResultMargin(ServiceContext context) {
        return context.checkCapacity(-SMALL_RESULT_MARGIN_BYTES, true).hasCapacity();
    }

    /**
     * Replaces the reads of {@code txn} with {@link #FAILING_READ}, except counts and small reads of one key without
     * its value. Unless {@code isWithinMargin}, {@code txn} must also delete that key, as the release of a lock does.
     */
    private static TxnRequest replaceLargeReads(TxnRequest txn, boolean isWithinMargin) {
        boolean hasSmallKeyReads = computeKeyReadBytes(txn) <= MAX_SMALL_RESULT_BYTES;
        return replaceReads(
                txn,
                read -> read.getCountOnly()
                        || (hasSmallKeyReads && isKeyRead(read) && (isWithinMargin || deletesKey(txn, read.getKey()))));
    }

    private static boolean isKeyRead(RangeRequest read) {
        return read.getKeysOnly() && read.getRangeEnd().isEmpty();
    }

    private static boolean deletesKey(TxnRequest txn, ByteString key) {
        return containsOperation(
                txn, operation -> operation.getDeleteRange().getKey().equals(key));
    }

    private static long computeKeyReadBytes(TxnRequest txn) {
        return Math.max(computeKeyReadBytes(txn.getSuccessList()), computeKeyReadBytes(txn.getFailureList()));
    }

    private static long computeKeyReadBytes(List<TxnOperation> operations) {
        long bytes = 0;
        for (TxnOperation operation : operations) {
            if (operation.hasTxn()) {
                bytes += computeKeyReadBytes(operation.getTxn());
            } else if (isKeyRead(operation.getRange())) {
                bytes += Records.HEADER_BYTES + operation.getRange().getKey().size();
            }
        }
        return bytes;
    }

    /** Replaces each read that fails {@code isAdmitted} with {@link #FAILING_READ}. */
    private static TxnRequest replaceReads(TxnRequest txn, Predicate<RangeRequest> isAdmitted) {
        TxnRequest.Builder replaced = txn.toBuilder();
        for (List<TxnOperation.Builder> branch :
                List.of(replaced.getSuccessBuilderList(), replaced.getFailureBuilderList())) {
            for (TxnOperation.Builder operation : branch) {
                if (operation.hasTxn()) {
                    operation.setTxn(replaceReads(operation.getTxn(), isAdmitted));
                } else if (operation.hasRange() && !isAdmitted.test(operation.getRange())) {
                    operation.setRange(FAILING_READ);
                }
            }
        }
        return replaced.build();
    }

    /** Returns the cost of an entry that another member has logged, and adds the entry to the backlog. */
    public long estimateLoggedCommand(byte[] entry) {
        if (entry.length == 0) {
            return 0;
        }
        KeyWrite write = KeyWrite.tryDecode(entry);
        WriteCost cost =
                write == null ? estimateCost(decodeWrite(entry)) : WriteCost.estimateKeyWrite(write, state, backlog);
        backlog.addWrite(0, cost);
        return cost.getBytes();
    }

    /**
     * Returns an empty write for an entry without a command, and for a malformed one, which fails the replica only
     * once it commits.
     */
    private static Write decodeWrite(byte[] entry) {
        try {
            return LogEntries.decode(entry).getWrite();
        } catch (IllegalStateException e) {
            return Write.getDefaultInstance();
        }
    }

    /** Returns true if {@code write} certainly fits, so that it needs no {@link #admitWrite}. */
    public boolean hasCapacityForKey(KeyWrite write) {
        int bytes = HeapSizes.estimateRecord(
                Records.HEADER_BYTES + write.key().length + write.value().size(), write.sessionId() != 0);
        if (context.checkCapacity(bytes + (write.isConditional() ? 1L : 0L), false)
                .hasCapacity()) {
            return true;
        }
        byte[] replaced = state.keys.tree.get(write.key());
        return !write.isConditional() && replaced != null && bytes <= Records.estimateHeapBytes(replaced);
    }

    private static Failure createRefusal(String shortage) {
        return Failure.newBuilder()
                .setCode(FailureCode.QUOTA_EXCEEDED)
                .setMessage(shortage + "; delete keys or add capacity")
                .build();
    }

    private WriteCost estimateCost(Write write) {
        WriteCost cost = WriteCost.forEntry(write, state, backlog);
        getHandler(write.getCommand()).addCost(write.getCommand(), estimator, cost);
        return cost;
    }

    /** Returns null unless {@code command} is needed to delete keys or a namespace. */
    public @Nullable DeletionStep findDeletionStep(Command command, Caller caller) {
        if (caller.isNode()) {
            return command.hasImportKeys() ? null : DeletionStep.NODE_WRITE;
        }
        return getHandler(command).findDeletionStep(command, estimator);
    }

    /**
     * Replaces the failure of {@link #FAILING_COMMAND} or {@link #FAILING_READ} with the refusal that it stands for. Of the
     * commands that add state, only a transaction that reads at an explicit revision can fail in that way by itself.
     *
     * @param requested the client's command
     * @param logged the command that this attempt has logged; {@code result} may be that of an earlier attempt
     */
    public Response translateResult(Command requested, Command logged, Response result) {
        if (result.getFailure().getCode() != FailureCode.FUTURE_REVISION
                || getHandler(requested).estimateGrowth(requested, estimator, false) == 0) {
            return result;
        }
        long maxValidRevision = logged.equals(requested) ? 0 : state.keys.getRevision();
        return containsOperation(
                        requested.getTxn(), operation -> operation.getRange().getRevision() > maxValidRevision)
                ? result
                : Response.newBuilder().setFailure(lastRefusal).build();
    }

    private CapacityResult checkGrowth(Command command) {
        CommandHandler handler = getHandler(command);
        // Looks up the replaced keys only if the write might not fit.
        long maxBytes = handler.estimateGrowth(command, estimator, false);
        if (maxBytes == 0 || context.checkCapacity(maxBytes, false).hasCapacity()) {
            return CapacityResult.AVAILABLE;
        }
        long addedBytes = handler.estimateGrowth(command, estimator, true);
        return addedBytes == 0
                ? CapacityResult.AVAILABLE
                : context.checkCapacity(addedBytes, handler.mayUseReserve(command, estimator, addedBytes));
    }
}
