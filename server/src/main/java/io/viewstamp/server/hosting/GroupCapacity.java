package io.viewstamp.server.hosting;

import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.server.budget.CapacityReport;
import io.viewstamp.server.budget.MemberCapacity;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.MemoryPressure;
import io.viewstamp.server.budget.WriteWindow;
import io.viewstamp.statemachine.DeletionStep;
import io.viewstamp.statemachine.ServiceContext;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Applies the reports of a group's members to the writes of its primary. */
final class GroupCapacity {
    static final int MAX_SMALL_WRITE_BYTES = 16 * 1024;

    /** The slack of a node covers one such write beyond the window: the largest request with the largest result. */
    static final long MAX_ORDINARY_WRITE_BYTES = 8L << 20;

    /** The window of a group's deletions, sessions and elections while that of a member is closed. */
    private static final int ESSENTIAL_WINDOW_BYTES = 80 * 1024;

    private static final int NEARLY_FULL_PERCENT = 90;

    /** While no member is nearly full, small writes may add this fraction to the window of a list. */
    private static final int LISTING_ALLOWANCE_DIVISOR = 16;

    private final HostedGroup group;
    private final MemoryLedger ledger;
    private final WriteWindow essentialWindow = new WriteWindow();
    private final WriteWindow pinnedWindow = new WriteWindow();
    private final WriteWindow listingAllowance = new WriteWindow();
    private List<String> memberNames = List.of();
    private List<MemberCapacity> members = List.of();

    /** The member for which the last write had to wait. */
    private @Nullable String blockingMember;

    private boolean isBlockedByListing;

    GroupCapacity(HostedGroup group, MemoryLedger ledger) {
        this.group = group;
        this.ledger = ledger;
    }

    private List<MemberCapacity> getMembers() {
        List<String> names = group.getReplica().getConfiguration().members();
        if (!names.equals(memberNames)) {
            members = names.stream().map(ledger::getMember).toList();
        }
        memberNames = names;
        return members;
    }

    /** See {@link ServiceContext#tryChargeWrite}. */
    boolean tryChargeWrite(long costBytes, boolean isEssential) {
        long nowNanos = group.getNanoTime();
        boolean isSmall = costBytes <= MAX_SMALL_WRITE_BYTES;
        long pinnedWindowBytes = group.getBudget().getPinnedWindowBytes();
        boolean isPinned = pinnedWindowBytes != Long.MAX_VALUE;
        pinnedWindow.refill(pinnedWindowBytes, nowNanos);
        boolean usesAllowance =
                isSmall && !pinnedWindow.isOpen() && group.getBudget().isInShortListingGrace();
        if (usesAllowance) {
            listingAllowance.refill(pinnedWindowBytes / LISTING_ALLOWANCE_DIVISOR, nowNanos);
        }
        WriteWindow window = usesAllowance ? listingAllowance : pinnedWindow;
        boolean isBlockedByPin =
                isPinned && !(window.isOpen() && (isSmall || group.getBudget().admitsLargeWrite(costBytes)));
        isBlockedByListing = isBlockedByPin && group.getBudget().isThrottledByListing();
        blockingMember = isBlockedByPin ? group.getNodeName() : findClosedWindow(costBytes, isSmall, nowNanos);
        if (blockingMember == null) {
            members.forEach(member -> member.chargeWrite(costBytes, isSmall));
            window.charge(isPinned ? costBytes : 0);
            return true;
        }
        essentialWindow.refill(ESSENTIAL_WINDOW_BYTES, nowNanos);
        if (isEssential && isSmall && essentialWindow.isOpen() && !needsOvercommittedMember()) {
            essentialWindow.charge(costBytes);
            return true;
        }
        return false;
    }

    /** See {@link ServiceContext#tryChargeDeletion}. */
    boolean tryChargeDeletion(DeletionStep step, long costBytes) {
        if (costBytes > MAX_SMALL_WRITE_BYTES
                || !essentialWindow.isOpen()
                || !getMembers().stream().allMatch(member -> member.admitsDeletion(step, costBytes))) {
            return false;
        }
        essentialWindow.charge(costBytes);
        members.forEach(member -> member.chargeDeletion(step, costBytes));
        return true;
    }

    private boolean needsOvercommittedMember() {
        return getMembers().stream().anyMatch(MemberCapacity::isOvercommitted)
                && (ledger.getMember(group.getNodeName()).isOvercommitted() || !isMajorityFollowingLog());
    }

    private @Nullable String findClosedWindow(long costBytes, boolean isSmall, long nowNanos) {
        List<MemberCapacity> capacities = getMembers();
        for (int index = 0; index < capacities.size(); index++) {
            MemberCapacity member = capacities.get(index);
            if (member.cannotFreeLog()
                    && !memberNames.get(index).equals(group.getNodeName())
                    && isMajorityFollowingLog()) {
                continue;
            }
            if (!member.isWindowOpen(isSmall, nowNanos)
                    || exceedsLimit(costBytes, member.getReport(), MemoryPressure::getAvailableWriteBytes)) {
                return memberNames.get(index);
            }
        }
        return null;
    }

    /**
     * Returns true if the group commits without the members that cannot free their logs. A backup accepts entries that
     * the quorum needs even beyond its memory, so a majority that is only reachable does not suffice.
     */
    private boolean isMajorityFollowingLog() {
        return memberNames.stream().filter(this::isFollowingLog).count() > memberNames.size() / 2;
    }

    private boolean isFollowingLog(String member) {
        return ledger.getMember(member).canFollowLog()
                && (member.equals(group.getNodeName()) || group.getReplica().hasCommittedEntries(member));
    }

    /** Returns true if a majority without this node is reachable, is not recovering, and has room for the log. Valid in any role. */
    boolean hasQuorumOfOtherMembers() {
        List<String> names = group.getReplica().getConfiguration().members();
        long followingCount = names.stream()
                .filter(name ->
                        !name.equals(group.getNodeName()) && !group.getReplica().isMemberRecovering(name))
                .map(ledger::getMember)
                .filter(member -> member.canFollowLog()
                        && !member.getReport().getPressure().getRefusesEntries())
                .count();
        return followingCount > names.size() / 2;
    }

    /** Returns the members that could serve writes in place of a primary that cannot free its log. */
    List<String> listSuccessors() {
        List<String> names = group.getReplica().getConfiguration().members();
        List<String> successors = names.stream()
                .filter(name -> !name.equals(group.getNodeName())
                        && ledger.getMember(name).canFollowLog())
                .toList();
        return successors.size() > names.size() / 2 ? successors : List.of();
    }

    private static boolean exceedsLimit(long costBytes, CapacityReport report, ToLongFunction<MemoryPressure> limit) {
        if (costBytes <= MAX_ORDINARY_WRITE_BYTES) {
            return false;
        }
        return costBytes
                > (report.hasPressure()
                        ? limit.applyAsLong(report.getPressure())
                        : report.getLimitBytes() - report.getUsedBytes());
    }

    /** A write has waited too long, and its client must retry it. */
    void onWriteRefused() {
        if (isBlockedByListing) {
            group.getBudget().onWriteRefusedForListing();
        }
    }

    /** Returns the message for a write that has waited too long. */
    String describeDelay() {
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

    /** See {@link ServiceContext#findExecutionShortage}. */
    @Nullable
    String findExecutionShortage(long costBytes) {
        List<MemberCapacity> capacities = getMembers();
        for (int index = 0; index < capacities.size(); index++) {
            CapacityReport report = capacities.get(index).getReport();
            if (exceedsLimit(costBytes, report, MemoryPressure::getMaxWriteBytes)) {
                return describeRefusal(index, report) + ", required=" + costBytes;
            }
        }
        return null;
    }

    /** See {@link ServiceContext#findMemberShortage}. */
    @Nullable
    String findMemberShortage(long addedBytes, boolean mayUseReserve) {
        List<MemberCapacity> capacities = getMembers();
        for (int index = 0; index < capacities.size(); index++) {
            CapacityReport report = capacities.get(index).getReport();
            if (report.getUsedBytes() + addedBytes - (mayUseReserve ? report.getReserveBytes() : 0)
                    > report.getLimitBytes()) {
                return describeRefusal(index, report);
            }
        }
        return null;
    }

    private String describeRefusal(int memberIndex, CapacityReport report) {
        return ResourceBudget.describeRefusal(
                report.getResource(), memberNames.get(memberIndex), report.getUsedBytes(), report.getLimitBytes());
    }

    /** The primary decides on compactions, but every member stores the history. */
    long getHistoryLimitBytes() {
        long limitBytes = Long.MAX_VALUE;
        for (MemberCapacity member : getMembers()) {
            limitBytes = Math.min(limitBytes, member.getReport().getGroupHistoryBytes());
        }
        return limitBytes;
    }

    /** Returns true if a reachable member uses {@link #NEARLY_FULL_PERCENT} of the limit of its memory or disk. */
    boolean hasNearlyFullMember() {
        for (MemberCapacity member : getMembers()) {
            CapacityReport report = member.getReport();
            if (report.getUsedBytes() >= report.getLimitBytes() / 100 * NEARLY_FULL_PERCENT) {
                return true;
            }
        }
        return false;
    }

    /** Returns true if a member slows writes and has less than half the spare heap that compactions and checkpoints would leave. */
    boolean hasMemberWithoutSpareHeap() {
        for (MemberCapacity member : getMembers()) {
            MemoryPressure pressure = member.getReport().getPressure();
            if (pressure.getLevel() != MemoryPressure.Level.NORMAL
                    && pressure.getAvailableWriteBytes() < pressure.getMaxWriteBytes() / 2) {
                return true;
            }
        }
        return false;
    }

    boolean isMajorityReachable() {
        List<MemberCapacity> capacities = getMembers();
        return capacities.stream().filter(MemberCapacity::isReachable).count() > capacities.size() / 2;
    }

    /** Returns true if a member has no memory for the log of this or another group. */
    boolean hasMemberThatRefusesEntries() {
        return getMembers().stream()
                .anyMatch(member -> member.getReport().getPressure().getRefusesEntries());
    }

    /** The chunks in flight occupy the heap of either node, and are copied less often than entries. */
    long getDownloadWindowBytes(String source) {
        long windowBytes = Math.min(
                ledger.getMember(source).getReport().getWindowBytes(),
                ledger.getReport().getWindowBytes());
        return 3 * windowBytes;
    }
}
