package io.viewstamp.server.capacity;

import io.viewstamp.replication.Replica;
import io.viewstamp.server.budget.CapacityReport;
import io.viewstamp.server.budget.MemberCapacity;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.MemoryPressure;
import java.util.List;
import java.util.function.Supplier;

/** Answers questions about the latest capacity reports of a group's members. */
public final class MemberReports {
    private static final int NEARLY_FULL_PERCENT = 90;

    private final String nodeName;
    private final MemoryLedger ledger;
    private final Supplier<Replica> replica;
    private List<String> memberNames = List.of();
    private List<MemberCapacity> members = List.of();

    public MemberReports(String nodeName, MemoryLedger ledger, Supplier<Replica> replica) {
        this.nodeName = nodeName;
        this.ledger = ledger;
        this.replica = replica;
    }

    String getOwnName() {
        return nodeName;
    }

    /** Returns the name of the member at {@code index} in the last result of {@link #getMembers}. */
    String getName(int index) {
        return memberNames.get(index);
    }

    /** Returns the members of the current configuration, in its order. */
    List<MemberCapacity> getMembers() {
        List<String> names = replica.get().getConfiguration().members();
        if (!names.equals(memberNames)) {
            members = names.stream().map(ledger::getMember).toList();
        }
        memberNames = names;
        return members;
    }

    boolean needsOvercommittedMember() {
        return getMembers().stream().anyMatch(MemberCapacity::isOvercommitted)
                && (ledger.getMember(nodeName).isOvercommitted() || !isMajorityFollowingLog());
    }

    /**
     * Returns true if the group commits without the members that cannot free their logs. A backup accepts entries that
     * the quorum needs even beyond its memory, so a majority that is only reachable does not suffice.
     */
    boolean isMajorityFollowingLog() {
        return memberNames.stream().filter(this::isFollowingLog).count() > memberNames.size() / 2;
    }

    private boolean isFollowingLog(String member) {
        return ledger.getMember(member).canFollowLog()
                && (member.equals(nodeName) || replica.get().hasCommittedEntries(member));
    }

    /** Returns true if a majority without this node is reachable, is not recovering, and has room for the log. Valid in any role. */
    boolean hasQuorumOfOtherMembers() {
        List<String> names = replica.get().getConfiguration().members();
        long followingCount = names.stream()
                .filter(name -> !name.equals(nodeName) && !replica.get().isMemberRecovering(name))
                .map(ledger::getMember)
                .filter(member -> member.canFollowLog()
                        && !member.getReport().getPressure().getRefusesEntries())
                .count();
        return followingCount > names.size() / 2;
    }

    /** Returns the members that could serve writes in place of a primary that cannot free its log. */
    List<String> listSuccessors() {
        List<String> names = replica.get().getConfiguration().members();
        List<String> successors = names.stream()
                .filter(name -> !name.equals(nodeName) && ledger.getMember(name).canFollowLog())
                .toList();
        return successors.size() > names.size() / 2 ? successors : List.of();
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
    public boolean hasMemberThatRefusesEntries() {
        return getMembers().stream()
                .anyMatch(member -> member.getReport().getPressure().getRefusesEntries());
    }

    /** The chunks in flight occupy the heap of either node, and are copied less often than entries. */
    public long getDownloadWindowBytes(String source) {
        long windowBytes = Math.min(
                ledger.getMember(source).getReport().getWindowBytes(),
                ledger.getReport().getWindowBytes());
        return 3 * windowBytes;
    }
}
