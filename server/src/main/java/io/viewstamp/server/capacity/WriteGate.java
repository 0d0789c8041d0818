package io.viewstamp.server.capacity;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.replication.ReceiveWindow;
import io.viewstamp.replication.Replica;
import io.viewstamp.server.budget.MemberCapacity;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.WritePriority;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies the receive windows of a group's members to the writes of its clients. */
public final class WriteGate {
    private static final long PRIMARY_TRANSFER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final MemoryLedger ledger;
    private final CapacityHost host;
    private final Consumer<Predicate<String>> primaryTransfer;

    /** The member for whose window the last write had to wait. */
    private @Nullable String blockingMember;

    private long transferNanos;

    /** The {@code primaryTransfer} hands the primary role to a backup that satisfies its argument, if there is one. */
    public WriteGate(MemoryLedger ledger, CapacityHost host, Consumer<Predicate<String>> primaryTransfer) {
        this.ledger = ledger;
        this.host = host;
        this.primaryTransfer = primaryTransfer;
        this.transferNanos = host.getNanoTime() - PRIMARY_TRANSFER_INTERVAL_NANOS;
    }

    public boolean admitsWrite(Replica replica, WritePriority priority, int groupLevel) {
        ReceiveWindow narrowestWindow = switch (priority) {
            case BULK -> ReceiveWindow.OPEN;
            case COORDINATION -> ReceiveWindow.RESTRICTED;
            case RELEASE -> ReceiveWindow.CRITICAL;
        };
        if (replica.getWriteWindow().isNarrowerThan(narrowestWindow)) {
            blockingMember = replica.getLimitingMember();
            transferPrimaryIfStalled();
        } else {
            blockingMember = groupLevel < FeatureLevel.MEMORY_ALLOCATIONS && priority == WritePriority.BULK
                    ? findExhaustedOutdatedMember()
                    : null;
        }
        return blockingMember == null;
    }

    /** Release 0.3.0 has its window in its heartbeats. */
    private @Nullable String findExhaustedOutdatedMember() {
        for (String member : host.getMembers()) {
            MemberCapacity capacity = ledger.getMember(member);
            if (capacity.getReport().getWindowBytes() == 0
                    && !capacity.cannotFreeLog()
                    && host.getNodeLevel(member) < FeatureLevel.MEMORY_ALLOCATIONS) {
                return member;
            }
        }
        return null;
    }

    /** A backup that cannot free its log stays behind, but a primary would stop the writes of its group. */
    public void transferPrimaryIfStalled() {
        if (!ledger.cannotFreeLog() || host.getNanoTime() - transferNanos < PRIMARY_TRANSFER_INTERVAL_NANOS) {
            return;
        }
        transferNanos = host.getNanoTime();
        List<String> successors = host.getMembers().stream()
                .filter(member ->
                        host.isReachable(member) && !ledger.getMember(member).cannotFreeLog())
                .toList();
        if (successors.size() > host.getMembers().size() / 2) {
            primaryTransfer.accept(successors::contains);
        }
    }

    /** Returns the message for a write that has waited too long. */
    public String describeDelay() {
        GroupService service = host.findService();
        if (service != null && service.isDelayingPutsForList()) {
            return "the write waits for a paged list or backup, whose changed keys exceed history_bytes";
        }
        if (blockingMember == null) {
            return "the log of the group is full";
        }
        boolean lacksDiskSpace =
                ledger.getMember(blockingMember).getReport().getPressure().getLacksDiskSpace();
        return "the write waits for node " + blockingMember + " to free "
                + (lacksDiskSpace ? "disk_bytes for a checkpoint" : MemoryLedger.HEAP + " or log_bytes");
    }
}
