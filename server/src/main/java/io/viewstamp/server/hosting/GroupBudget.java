package io.viewstamp.server.hosting;

import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.replication.Message;
import io.viewstamp.replication.Replica;
import io.viewstamp.server.budget.CapacityReport;
import io.viewstamp.server.budget.MemberCapacity;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.ReplicaAccount;
import io.viewstamp.server.budget.ReplicaUsage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accounts for one replica in its node's ledger, and applies the capacity of the group's members to its writes. */
final class GroupBudget {
    /** A group may append this much per tick while a window is closed, so that a bulk load starves no election. */
    private static final int ALLOWANCE_BYTES = 16 * 1024;

    private static final int ENTRY_OVERHEAD_BYTES = 64;
    private static final int STREAM_BYTES = 512;

    private final long groupId;
    private final HostedGroup group;
    private final MemoryLedger ledger;
    private final ReplicaAccount account;

    private List<String> memberNames = List.of();
    private List<MemberCapacity> members = List.of();
    private long executedBytes;
    private long streamBytes;

    /** Appended, but not yet counted against the members' windows, which all loops share. */
    private long uncountedBytes;

    /** Appended beyond a window, and not yet covered by the allowance. */
    private long excessBytes;

    GroupBudget(long groupId, HostedGroup group, MemoryLedger ledger) {
        this.groupId = groupId;
        this.group = group;
        this.ledger = ledger;
        this.account = ledger.openAccount(groupId);
    }

    void close() {
        ledger.closeAccount(groupId);
    }

    ReplicaUsage getUsage() {
        return account.getUsage();
    }

    void setStreamUsage(int streamCount, long requestBytes) {
        streamBytes = (long) streamCount * STREAM_BYTES + 2 * requestBytes;
    }

    void onCommandExecuted(byte[] command) {
        executedBytes += command.length + ENTRY_OVERHEAD_BYTES;
    }

    /** @param primary empty unless this replica receives its writes */
    void tick(Replica replica, long checkpointBytes, String primary) {
        HostedState state = group.getState();
        long stateBytes =
                state.isLoading() ? checkpointBytes : state.getService().getStateBytes() + streamBytes;
        long historyBytes = state.isLoading() ? 0 : state.getService().getHistoryBytes();
        // A restart would load what has been deleted since the checkpoint, so that memory is not free yet.
        long obsoleteBytes = Math.max(0, checkpointBytes - stateBytes - historyBytes);
        account.update(
                new ReplicaUsage(stateBytes, historyBytes, replica.getLogBytes() + obsoleteBytes),
                primary,
                executedBytes);
        executedBytes = 0;
        if (excessBytes > 0) {
            excessBytes = consumeWindows(0) ? 0 : excessBytes - ALLOWANCE_BYTES;
        }
    }

    private List<MemberCapacity> getMembers() {
        List<String> names = group.getReplica().getConfiguration().members();
        if (!names.equals(memberNames)) {
            members = names.stream().map(ledger::getMember).toList();
        }
        memberNames = names;
        return members;
    }

    void onCommandSubmitted(byte[] command) {
        uncountedBytes += command.length + ENTRY_OVERHEAD_BYTES;
        if (uncountedBytes >= ALLOWANCE_BYTES) {
            excessBytes = consumeWindows(uncountedBytes) ? 0 : uncountedBytes;
            uncountedBytes = 0;
        }
    }

    private boolean consumeWindows(long bytes) {
        boolean open = true;
        long nowNanos = group.getNanoTime();
        for (MemberCapacity member : getMembers()) {
            open &= member.consumeWindow(bytes, nowNanos);
        }
        return open;
    }

    /** Returns true while writes must wait for the next report of a member. */
    boolean isThrottled() {
        return excessBytes > 0;
    }

    /** See {@link io.viewstamp.statemachine.ServiceContext#findMemberShortage}. */
    @Nullable
    String findMemberShortage(long addedBytes, boolean mayUseReserve) {
        List<MemberCapacity> capacities = getMembers();
        for (int index = 0; index < capacities.size(); index++) {
            CapacityReport report = capacities.get(index).getReport();
            if (report.getUsedBytes() + addedBytes - (mayUseReserve ? report.getReserveBytes() : 0)
                    > report.getLimitBytes()) {
                return ResourceBudget.describeRefusal(
                        report.getResource(), memberNames.get(index), report.getUsedBytes(), report.getLimitBytes());
            }
        }
        return null;
    }

    /** The primary decides on compactions, but every member stores the history. */
    long getHistoryLimitBytes() {
        long limitBytes = Long.MAX_VALUE;
        for (MemberCapacity member : getMembers()) {
            limitBytes = Math.min(limitBytes, member.getReport().getGroupHistoryBytes());
        }
        return limitBytes;
    }

    /**
     * Returns false for a state transfer that the node has no memory for, as when the group has grown during its
     * absence. The replica then stays behind, and asks again.
     */
    boolean admitMessage(Message message) {
        if (message instanceof Message.CheckpointOffer offer) {
            return ledger.tryReserveCheckpoint(groupId, offer.sizeBytes(), group.getNanoTime());
        }
        // A view change may need a short suffix of the log.
        return !(message instanceof Message.NewState reply)
                || !ledger.isExhausted()
                || reply.entries().stream().mapToLong(entry -> entry.length).sum() <= ALLOWANCE_BYTES;
    }

    /** The chunks in flight occupy the heap of either node. */
    long getDownloadWindowBytes(String source) {
        return Math.min(
                ledger.getMember(source).getReport().getWindowBytes(),
                ledger.getMember(group.getNodeName()).getReport().getWindowBytes());
    }
}
