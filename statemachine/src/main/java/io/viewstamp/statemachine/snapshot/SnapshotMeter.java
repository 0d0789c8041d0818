package io.viewstamp.statemachine.snapshot;

import com.google.protobuf.ByteString;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.elections.ElectionBudget;
import io.viewstamp.statemachine.format.CandidateState;
import io.viewstamp.statemachine.format.ElectionState;
import io.viewstamp.statemachine.format.ManagedSetState;
import io.viewstamp.statemachine.format.RecentKeyNumbersState;
import io.viewstamp.statemachine.format.SessionState;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.format.SnapshotHeader;
import io.viewstamp.statemachine.format.WorkerState;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.legacy.HeapDiscount;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Estimates the heap of a state while its snapshot is read. It can be many times the size of the snapshot. */
public final class SnapshotMeter {
    private static final int MIN_STEP_BYTES = 64 * 1024;
    private static final int STEP_DIVISOR = 64;

    private final Predicate<SnapshotSize> hasCapacity;
    private long heapBytes;
    private long historyBytes;
    private long discountBytes;
    private long discountLimitBytes = Long.MAX_VALUE;
    private long reportedBytes;

    public SnapshotMeter(Predicate<SnapshotSize> hasCapacity) {
        this.hasCapacity = hasCapacity;
    }

    /** Adds one encoded element of a field of the {@link SnapshotHeader}. */
    void addHeaderElement(int fieldNumber, ByteString element) throws IOException {
        switch (fieldNumber) {
            case SnapshotHeader.SESSIONS_FIELD_NUMBER -> {
                SessionState session = SessionState.parseFrom(element);
                addBytes(
                        HeapSizes.SESSION_BYTES
                                + (session.getSecretHash().isEmpty() ? 0L : HeapSizes.SECRET_HASH_BYTES)
                                + (session.getOwnerId() == 0 ? 0 : HeapSizes.SESSION_OWNER_BYTES),
                        HeapDiscount.SESSION_BYTES);
            }
            case SnapshotHeader.CLIENTS_FIELD_NUMBER ->
                addBytes((long) HeapSizes.CLIENT_BYTES + element.size(), HeapDiscount.CLIENT_BYTES);
            case SnapshotHeader.ELECTIONS_FIELD_NUMBER -> {
                ElectionState election = ElectionState.parseFrom(element);
                addElections(sumEntryBytes(election.getName(), listValues(election.getCandidatesList())), 1, 0);
            }
            case SnapshotHeader.SHARD_SETS_FIELD_NUMBER -> addShardSet(ShardSetState.parseFrom(element));
            case SnapshotHeader.CONFIRMATION_NUMBERS_FIELD_NUMBER, SnapshotHeader.DETACHMENT_REVISIONS_FIELD_NUMBER ->
                addBytes(
                        (long) RecentKeyNumbersState.parseFrom(element).getNumbersCount() * HeapSizes.RECENT_KEY_BYTES);
            default -> addBytes(element.size());
        }
    }

    private void addShardSet(ShardSetState set) throws IOException {
        ManagedSetState managed = ManagedSetState.parseFrom(set.getManaged());
        List<ByteString> memberValues = new ArrayList<>(listValues(set.getMembersList()));
        managed.getMembersList()
                .forEach(member -> memberValues.add(member.getSettings().getValue()));
        ByteString largestValue = memberValues.stream()
                .max(Comparator.comparingInt(ByteString::size))
                .orElse(ByteString.EMPTY);
        long budgetBytes = sumEntryBytes(set.getName(), memberValues)
                + set.getShardsCount() * ElectionBudget.getEntryBytes(set.getName(), largestValue);
        for (WorkerState worker : managed.getWorkersList()) {
            budgetBytes += ElectionBudget.getEntryBytes(worker.getInstanceId(), worker.getValue());
        }
        for (ElectionState shard : set.getShardsList()) {
            for (CandidateState owner : shard.getCandidatesList()) {
                budgetBytes += Math.max(0, owner.getValue().size() - largestValue.size());
            }
        }
        addElections(budgetBytes, set.getShardsCount(), 1);
    }

    private static List<ByteString> listValues(List<CandidateState> candidates) {
        return candidates.stream().map(CandidateState::getValue).toList();
    }

    private static long sumEntryBytes(String name, List<ByteString> values) {
        return values.stream()
                .mapToLong(value -> ElectionBudget.getEntryBytes(name, value))
                .sum();
    }

    private void addElections(long budgetBytes, long electionCount, long shardSetCount) throws IOException {
        addBytes(
                HeapSizes.estimateElections(budgetBytes, electionCount, shardSetCount),
                HeapDiscount.computeForElections(budgetBytes, electionCount, shardSetCount));
    }

    /** Called at the end of the header, before its elements are decoded into the state. */
    void limitDiscount(long limitBytes) throws IOException {
        discountLimitBytes = limitBytes;
        addBytes(0);
    }

    void addRecord(byte[] record) throws IOException {
        addBytes(
                Records.estimateHeapBytes(record),
                Records.getSessionId(record) == 0 ? 0 : HeapDiscount.EPHEMERAL_KEY_BYTES);
    }

    void addHistoryBytes(long bytes) throws IOException {
        historyBytes += bytes;
        addBytes(bytes);
    }

    private void addBytes(long bytes) throws IOException {
        addBytes(bytes, 0);
    }

    private void addBytes(long bytes, long addedDiscountBytes) throws IOException {
        heapBytes += bytes;
        discountBytes += addedDiscountBytes;
        long accountedBytes = heapBytes - Math.min(discountBytes, discountLimitBytes);
        if (accountedBytes - reportedBytes >= Math.max(MIN_STEP_BYTES, reportedBytes / STEP_DIVISOR)) {
            reportedBytes = accountedBytes;
            if (!hasCapacity.test(new SnapshotSize(accountedBytes - historyBytes, accountedBytes))) {
                throw new IOException("the snapshot's state needs at least " + accountedBytes
                        + " bytes, which exceeds the free memory");
            }
        }
    }
}
