package io.viewstamp.server.capacity;

import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.server.budget.CapacityReport;
import io.viewstamp.server.budget.MemberCapacity;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.MemoryPressure;
import io.viewstamp.server.budget.TokenBucket;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.CapacityResult;
import io.viewstamp.statemachine.DeletionStep;
import io.viewstamp.statemachine.ServiceContext;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Applies the reports of a group's members to the writes of its primary. */
public final class GroupCapacity {
    /** The window of a group's deletions, sessions and elections while that of a member is closed. */
    private static final int HIGH_PRIORITY_WINDOW_BYTES = 80 * 1024;

    /** While no member is nearly full, small writes may add this fraction to the window of a list. */
    private static final int LISTING_ALLOWANCE_DIVISOR = 16;

    private final Loop loop;
    private final MemberReports members;
    private final GroupBudget budget;
    private final MemoryLedger ledger;
    private final TokenBucket highPriorityWindow = new TokenBucket();
    private final TokenBucket pinnedWindow = new TokenBucket();
    private final TokenBucket listingAllowance = new TokenBucket();

    /** The member for which the last write had to wait. */
    private @Nullable String blockingMember;

    private boolean isBlockedByListing;

    public GroupCapacity(Loop loop, MemoryLedger ledger, MemberReports members, GroupBudget budget) {
        this.loop = loop;
        this.members = members;
        this.budget = budget;
        this.ledger = ledger;
    }

    /** See {@link ServiceContext#tryChargeWrite}. */
    public boolean tryChargeWrite(long costBytes, boolean isHighPriority) {
        long nowNanos = loop.getNanoTime();
        boolean isSmall = costBytes <= WriteSizes.MAX_SMALL_WRITE_BYTES;
        long pinnedWindowBytes = budget.getPinnedWindowBytes();
        boolean isPinned = pinnedWindowBytes != Long.MAX_VALUE;
        pinnedWindow.refill(pinnedWindowBytes, nowNanos);
        boolean usesAllowance = isSmall && !pinnedWindow.isOpen() && budget.isInShortListingGrace();
        if (usesAllowance) {
            listingAllowance.refill(pinnedWindowBytes / LISTING_ALLOWANCE_DIVISOR, nowNanos);
        }
        TokenBucket window = usesAllowance ? listingAllowance : pinnedWindow;
        boolean isBlockedByPin = isPinned && !(window.isOpen() && (isSmall || budget.admitsLargeWrite(costBytes)));
        isBlockedByListing = isBlockedByPin && budget.isThrottledByListing();
        List<MemberCapacity> capacities = members.getMembers();
        blockingMember =
                isBlockedByPin ? members.getOwnName() : findClosedWindow(capacities, costBytes, isSmall, nowNanos);
        if (blockingMember == null) {
            capacities.forEach(member -> member.chargeWrite(costBytes, isSmall));
            window.charge(isPinned ? costBytes : 0);
            return true;
        }
        highPriorityWindow.refill(HIGH_PRIORITY_WINDOW_BYTES, nowNanos);
        if (isHighPriority && isSmall && highPriorityWindow.isOpen() && !members.needsOvercommittedMember()) {
            highPriorityWindow.charge(costBytes);
            return true;
        }
        return false;
    }

    /** See {@link ServiceContext#tryChargeDeletion}. */
    public boolean tryChargeDeletion(DeletionStep step, long costBytes) {
        if (costBytes > WriteSizes.MAX_SMALL_WRITE_BYTES
                || !highPriorityWindow.isOpen()
                || !members.getMembers().stream().allMatch(member -> member.admitsDeletion(step, costBytes))) {
            return false;
        }
        highPriorityWindow.charge(costBytes);
        members.getMembers().forEach(member -> member.chargeDeletion(step, costBytes));
        return true;
    }

    private @Nullable String findClosedWindow(
            List<MemberCapacity> capacities, long costBytes, boolean isSmall, long nowNanos) {
        for (int index = 0; index < capacities.size(); index++) {
            MemberCapacity member = capacities.get(index);
            if (member.cannotFreeLog()
                    && !members.getName(index).equals(members.getOwnName())
                    && members.isMajorityFollowingLog()) {
                continue;
            }
            if (!member.isWindowOpen(isSmall, nowNanos)
                    || exceedsLimit(costBytes, member.getReport(), MemoryPressure::getAvailableWriteBytes)) {
                return members.getName(index);
            }
        }
        return null;
    }

    private static boolean exceedsLimit(long costBytes, CapacityReport report, ToLongFunction<MemoryPressure> limit) {
        if (costBytes <= WriteSizes.MAX_ORDINARY_WRITE_BYTES) {
            return false;
        }
        return costBytes
                > (report.hasPressure()
                        ? limit.applyAsLong(report.getPressure())
                        : report.getLimitBytes() - report.getUsedBytes());
    }

    /** A write has waited too long, and its client must retry it. */
    public void onWriteRefused() {
        if (isBlockedByListing) {
            budget.onWriteRefusedForListing();
        }
    }

    /** Returns the message for a write that has waited too long. */
    public String describeDelay() {
        if (isBlockedByListing) {
            return "the write waits for a list or backup that needs the namespace's history_bytes";
        }
        return blockingMember == null
                ? "the log of the group is full"
                : "the write waits for node " + blockingMember + " to free "
                        + (ledger.getMember(blockingMember)
                                        .getReport()
                                        .getPressure()
                                        .getLacksDiskSpace()
                                ? "disk_bytes for a checkpoint"
                                : MemoryLedger.HEAP + " or log_bytes");
    }

    /** See {@link ServiceContext#checkExecutionCapacity}. */
    public CapacityResult checkExecutionCapacity(long costBytes) {
        List<MemberCapacity> capacities = members.getMembers();
        for (int index = 0; index < capacities.size(); index++) {
            CapacityReport report = capacities.get(index).getReport();
            if (exceedsLimit(costBytes, report, MemoryPressure::getMaxWriteBytes)) {
                return CapacityResult.fromShortage(describeRefusal(index, report) + ", required=" + costBytes);
            }
        }
        return CapacityResult.AVAILABLE;
    }

    /** See {@link ServiceContext#checkCapacity}. */
    public CapacityResult checkCapacity(long addedBytes, boolean mayUseReserve) {
        List<MemberCapacity> capacities = members.getMembers();
        for (int index = 0; index < capacities.size(); index++) {
            CapacityReport report = capacities.get(index).getReport();
            if (report.getUsedBytes() + addedBytes - (mayUseReserve ? report.getReserveBytes() : 0)
                    > report.getLimitBytes()) {
                return CapacityResult.fromShortage(describeRefusal(index, report));
            }
        }
        return CapacityResult.AVAILABLE;
    }

    private String describeRefusal(int memberIndex, CapacityReport report) {
        return ResourceBudget.describeRefusal(
                report.getResource(), members.getName(memberIndex), report.getUsedBytes(), report.getLimitBytes());
    }
}
