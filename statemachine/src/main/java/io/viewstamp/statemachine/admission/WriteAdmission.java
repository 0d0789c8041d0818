package io.viewstamp.statemachine.admission;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.DeletionStep;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.codec.LogEntries;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.keys.KeyRange;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.legacy.HeapDiscount;
import io.viewstamp.statemachine.namespace.HeapSizes;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.shards.ShardSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, on the primary, a write that adds state for which a member has no room. The refusal is logged in place of the
 * command. It thus consumes the request number, so the client's next write is in order, and a retry of a write that has
 * already executed still gets its first result.
 */
public final class WriteAdmission {
    /** Ephemeral keys up to this size count as an election, because etcd's locks and elections consist of them. */
    private static final int MAX_LOCK_BYTES = 2048;

    private static final int MIN_LARGE_DELETION_BYTES = 16 * 1024;

    /** The client table takes a result of this size even beyond the reserve. It covers the longest key. */
    private static final int MAX_SMALL_RESULT_BYTES = 8 * 1024;

    /** How far small results may take a member beyond its reserve. Less than its margin for catching up. */
    private static final long SMALL_RESULT_MARGIN_BYTES = 1 << 20;

    /** Fails its transaction in the same way as {@link #FAILING_COMMAND}. */
    private static final RangeRequest FAILING_READ = RangeRequest.newBuilder()
            .setKey(ByteString.copyFrom(new byte[1]))
            .setRevision(Long.MAX_VALUE)
            .setCountOnly(true)
            .build();

    /** Fails on every release, and is stored as the result of its request number. */
    public static final Command FAILING_COMMAND = Command.newBuilder()
            .setCompact(CompactRequest.newBuilder().setRevision(Long.MAX_VALUE))
            .build();

    private final ServiceContext context;
    private final NamespaceState state;
    private final WriteBacklog backlog;
    private Failure lastRefusal = createRefusal("a member had exhausted its budget of memory_bytes or disk_bytes");

    public WriteAdmission(ServiceContext context, NamespaceState state, WriteBacklog backlog) {
        this.context = context;
        this.state = state;
        this.backlog = backlog;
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
        String shortage = caller.isNode() && !command.hasImportKeys() ? null : findShortage(command);
        if (shortage != null && !enlargesState(command)) {
            boolean isWithinMargin = isWithinResultMargin(context);
            if (cost.getResultBytes() <= (isWithinMargin ? MAX_SMALL_RESULT_BYTES : 0)) {
                shortage = null;
            } else if (command.hasTxn()
                    && !containsOperation(
                            command.getTxn(), operation -> operation.getPut().getReturnPrevious())) {
                // Only the execution shows whether a branch with a read runs.
                lastRefusal = createRefusal(shortage);
                entry.setWrite(write.toBuilder()
                        .setCommand(command.toBuilder().setTxn(replaceLargeReads(command.getTxn(), isWithinMargin))));
                cost = estimateCost(entry.getWrite());
                shortage = null;
            }
        }
        if (shortage == null) {
            shortage = context.findExecutionShortage(cost.getBytes());
        }
        if (shortage == null) {
            return cost;
        }
        lastRefusal = createRefusal(shortage);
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
        return context.findMemberShortage(-SMALL_RESULT_MARGIN_BYTES, true) == null;
    }

    /** For a command with growth: returns false if that consists only of its cached result. */
    private boolean enlargesState(Command command) {
        return switch (command.getBodyCase()) {
            case PUT -> estimateRecordGrowth(command.getPut(), true) > 0;
            case TXN ->
                containsOperation(
                        command.getTxn(),
                        operation -> operation.hasPut() && estimateRecordGrowth(operation.getPut(), true) > 0);
            default -> true;
        };
    }

    /** Keeps counts and a few keys without values: beyond the margin only those that {@code txn} deletes, as a release does. */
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

    /** An entry of the replication protocol has no command, and a malformed one fails the replica only once it commits. */
    private static Write decodeWrite(byte[] entry) {
        try {
            return LogEntries.decode(entry).getWrite();
        } catch (IllegalStateException e) {
            return Write.getDefaultInstance();
        }
    }

    private WriteCost estimateCost(Write write) {
        return WriteCost.estimateWrite(write, estimateGrowth(write.getCommand(), false), state, backlog);
    }

    /** Returns true for a deletion, and for a command of a session, an election or a lock. */
    public static boolean isEssential(Command command) {
        return switch (command.getBodyCase()) {
            case PUT -> command.getPut().getSessionId() != 0;
            case TXN ->
                !containsOperation(
                        command.getTxn(),
                        operation -> operation.hasPut() && operation.getPut().getSessionId() == 0);
            case IMPORT_KEYS -> false;
            default -> true;
        };
    }

    /** Returns null unless {@code command} is needed to delete keys or a namespace. */
    public @Nullable DeletionStep findDeletionStep(Command command, Caller caller) {
        if (caller.isNode()) {
            return command.hasImportKeys() ? null : DeletionStep.NODE_WRITE;
        }
        return switch (command.getBodyCase()) {
            case REGISTER_CLIENT -> DeletionStep.CLIENT_REGISTRATION;
            case DELETE_RANGE ->
                isLargeDeletion(command.getDeleteRange()) ? DeletionStep.LARGE_DELETION : DeletionStep.SMALL_DELETION;
            case TXN -> findDeletionStep(command.getTxn());
            default -> null;
        };
    }

    private @Nullable DeletionStep findDeletionStep(TxnRequest txn) {
        if (!containsOperation(txn, TxnOperation::hasDeleteRange) || containsOperation(txn, TxnOperation::hasPut)) {
            return null;
        }
        boolean isLarge = txn.getComparesList().stream().allMatch(Compare::getIsGuard)
                && txn.getSuccessList().stream()
                        .anyMatch(
                                operation -> operation.hasDeleteRange() && isLargeDeletion(operation.getDeleteRange()));
        return isLarge ? DeletionStep.LARGE_DELETION : DeletionStep.SMALL_DELETION;
    }

    private boolean isLargeDeletion(DeleteRangeRequest deletion) {
        long[] freedBytes = {0};
        state.keys.tree.scan(KeyRange.of(deletion.getKey(), deletion.getRangeEnd()), false, record -> {
            freedBytes[0] += HeapSizes.estimateRecord(record);
            return freedBytes[0] < MIN_LARGE_DELETION_BYTES;
        });
        return freedBytes[0] >= MIN_LARGE_DELETION_BYTES;
    }

    /** Returns true if {@code write} certainly fits, so that it needs no {@link #admitWrite}. */
    public boolean hasRoomForKey(KeyWrite write) {
        int bytes = HeapSizes.estimateRecord(
                Records.HEADER_BYTES + write.key().length + write.value().size(), write.sessionId() != 0);
        if (context.findMemberShortage(bytes + (write.isConditional() ? 1L : 0L), false) == null) {
            return true;
        }
        byte[] replaced = state.keys.tree.get(write.key());
        return !write.isConditional() && replaced != null && bytes <= HeapSizes.estimateRecord(replaced);
    }

    private static Failure createRefusal(String shortage) {
        return Failure.newBuilder()
                .setCode(FailureCode.QUOTA_EXCEEDED)
                .setMessage(shortage + "; delete keys or add capacity")
                .build();
    }

    /** Below feature level 2 the stored result of a refusal is that of {@link #FAILING_COMMAND}, as is that of a refused read. */
    public Response translateResult(Request request, Response result) {
        boolean refused = result.getFailure().getCode() == FailureCode.FUTURE_REVISION
                && result.getFailure().getMessage().startsWith("revision=" + Long.MAX_VALUE + " ")
                && estimateGrowth(request.getWrite().getCommand(), false) > 0
                && !containsOperation(
                        request.getWrite().getCommand().getTxn(),
                        operation -> operation.getRange().getRevision() == Long.MAX_VALUE);
        return refused ? Response.newBuilder().setFailure(lastRefusal).build() : result;
    }

    private @Nullable String findShortage(Command command) {
        // Looks up the replaced keys only if the write might not fit.
        long maxBytes = estimateGrowth(command, false);
        if (maxBytes == 0 || context.findMemberShortage(maxBytes, false) == null) {
            return null;
        }
        long addedBytes = estimateGrowth(command, true);
        return addedBytes == 0 ? null : context.findMemberShortage(addedBytes, mayUseReserve(command, addedBytes));
    }

    private boolean mayUseReserve(Command command, long addedBytes) {
        return switch (command.getBodyCase()) {
            case PUT -> addedBytes <= MAX_LOCK_BYTES && !addsPersistentState(command.getPut());
            case TXN ->
                addedBytes <= MAX_LOCK_BYTES
                        && !containsOperation(
                                command.getTxn(),
                                operation -> operation.hasPut() && addsPersistentState(operation.getPut()));
            case IMPORT_KEYS -> false;
            default -> true;
        };
    }

    private boolean addsPersistentState(PutRequest put) {
        return put.getSessionId() == 0 && estimateRecordGrowth(put, true) > 0;
    }

    public static boolean containsOperation(TxnRequest txn, Predicate<TxnOperation> condition) {
        return Stream.concat(txn.getSuccessList().stream(), txn.getFailureList().stream())
                .anyMatch(operation -> operation.hasTxn()
                        ? containsOperation(operation.getTxn(), condition)
                        : condition.test(operation));
    }

    /** Returns 0 for a command that only frees state, and for a client's registration, which a deletion needs. */
    private long estimateGrowth(Command command, boolean subtractReplaced) {
        return switch (command.getBodyCase()) {
            case PUT -> estimateGrowth(command.getPut(), subtractReplaced);
            case TXN -> estimateGrowth(command.getTxn(), subtractReplaced);
            case IMPORT_KEYS, PROCLAIM -> command.getSerializedSize();
            case OPEN_SESSION -> HeapSizes.SESSION_BYTES;
            case CAMPAIGN ->
                estimateElections(
                        ElectionBudget.getEntryBytes(
                                command.getCampaign().getElection(),
                                command.getCampaign().getValue()),
                        1,
                        0);
            case JOIN_SHARD_SET -> estimateGrowth(command.getJoinShardSet());
            case MANAGE_SHARD_SET -> estimateGrowth(command.getManageShardSet());
            default -> 0;
        };
    }

    /** A primary of release 0.2.0 admits by its own estimate, and the backups must accept what it logs. */
    private long estimateElections(long budgetBytes, long electionCount, long shardSetCount) {
        return HeapSizes.estimateElections(budgetBytes, electionCount, shardSetCount)
                - (state.hasFeatureLevel(FeatureLevel.MANAGED_SHARD_SETS)
                                && !state.hasFeatureLevel(FeatureLevel.REVISED_HEAP_SIZES)
                        ? HeapDiscount.computeForElections(budgetBytes, electionCount, shardSetCount)
                        : 0);
    }

    /** Every shard may come to hold the value of the joining member. */
    private long estimateGrowth(JoinShardSetRequest join) {
        ShardSet existing = state.shardSets.findJoinTarget(join);
        int existingCount = existing == null ? 0 : existing.elections.size();
        int shardCount = Math.max(existingCount, join.getShardCount());
        long entryBytes = ElectionBudget.getEntryBytes(join.getShardSet(), join.getValue());
        long shardBytes = existing == null
                ? shardCount * entryBytes
                : existing.computeAddedBytes(shardCount, join.getValue().size());
        shardBytes = Math.max(
                shardBytes,
                computeBytesAfterBacklog(
                        join.getShardSet(),
                        existing,
                        shardCount,
                        join.getValue().size()));
        return estimateElections(
                shardBytes + entryBytes + ElectionBudget.getEntryBytes(join.getInstanceId(), join.getValue()),
                shardCount - existingCount,
                existing == null ? 1 : 0);
    }

    private long estimateGrowth(ManageShardSetRequest request) {
        String name = request.getShardSet();
        ShardSet existing = state.shardSets.findManageableSet(name);
        long addedCount = (long) request.getResize() - (existing == null ? 0 : existing.elections.size());
        if (addedCount <= 0 || (existing == null && backlog.findShardSetSize(name) == null)) {
            return 0;
        }
        long shardBytes = existing == null
                ? addedCount * ElectionBudget.getEntryBytes(name, ByteString.EMPTY)
                : existing.computeAddedBytes(request.getResize(), 0);
        return estimateElections(
                Math.max(shardBytes, computeBytesAfterBacklog(name, existing, request.getResize(), 0)), addedCount, 0);
    }

    /** As {@link ShardSet#computeAddedBytes} once the set's unapplied joins and resizes have succeeded, or 0 if it has none. */
    private long computeBytesAfterBacklog(String name, @Nullable ShardSet existing, int shardCount, int valueBytes) {
        WriteCost.ShardSetSize unapplied = backlog.findShardSetSize(name);
        if (unapplied == null) {
            return 0;
        }
        long entryBytes = ElectionBudget.getEntryBytes(name, ByteString.EMPTY);
        long previousCount = Math.max(unapplied.shardCount(), existing == null ? 0 : existing.elections.size());
        long previousBytesPerShard = existing == null
                ? entryBytes + unapplied.valueBytes()
                : existing.computeBytesPerShard(unapplied.valueBytes());
        return Math.max(previousCount, shardCount) * Math.max(previousBytesPerShard, entryBytes + valueBytes)
                - previousCount * previousBytesPerShard;
    }

    private long estimateGrowth(TxnRequest txn, boolean subtractReplaced) {
        return Math.max(
                estimateGrowth(txn.getSuccessList(), subtractReplaced),
                estimateGrowth(txn.getFailureList(), subtractReplaced));
    }

    /** A result with values stays in the client table. Its size is unknown, so it needs one byte of the reserve. */
    private long estimateGrowth(List<TxnOperation> operations, boolean subtractReplaced) {
        long bytes = 0;
        for (TxnOperation operation : operations) {
            bytes += switch (operation.getBodyCase()) {
                case PUT -> estimateGrowth(operation.getPut(), subtractReplaced);
                case TXN -> estimateGrowth(operation.getTxn(), subtractReplaced);
                case RANGE -> 1;
                case DELETE_RANGE, BODY_NOT_SET -> 0;
            };
        }
        return bytes;
    }

    private long estimateGrowth(PutRequest put, boolean subtractReplaced) {
        return estimateRecordGrowth(put, subtractReplaced) + (put.getReturnPrevious() ? 1 : 0);
    }

    private long estimateRecordGrowth(PutRequest put, boolean subtractReplaced) {
        int length = Records.HEADER_BYTES + put.getKey().size() + put.getValue().size();
        byte[] replaced = subtractReplaced ? state.keys.tree.get(put.getKey().toByteArray()) : null;
        if (replaced == null) {
            return HeapSizes.estimateRecord(length, put.getSessionId() != 0);
        }
        long sessionId = put.getKeepSession() ? Records.getSessionId(replaced) : put.getSessionId();
        int bytes = HeapSizes.estimateRecord(put.getKeepValue() ? replaced.length : length, sessionId != 0);
        return Math.max(0, bytes - HeapSizes.estimateRecord(replaced));
    }
}
