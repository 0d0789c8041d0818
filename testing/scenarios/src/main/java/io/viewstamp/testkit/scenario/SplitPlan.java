package io.viewstamp.testkit.scenario;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.testkit.scenario.run.ScenarioRun;
import io.viewstamp.testkit.status.Groups;
import java.util.List;
import java.util.stream.Stream;

/** The two sides of a split, and the groups as they were before it. */
record SplitPlan(List<String> largeSide, List<String> smallSide, ClusterStatus before) {
    private static final int MAX_DRAW_COUNT = 10_000;

    /**
     * Draws sides on which at least {@code minGroupCount} groups must reconfigure, some on each side and some twice.
     */
    static SplitPlan drawPlan(ScenarioRun run, ClusterStatus status, int smallSideSize, int minGroupCount) {
        for (int i = 0; i < MAX_DRAW_COUNT; i++) {
            List<String> nodes = run.shuffleCopy(run.listNodes());
            SplitPlan plan =
                    new SplitPlan(nodes.subList(smallSideSize, nodes.size()), nodes.subList(0, smallSideSize), status);
            List<NamespaceStatus> repaired = status.getNamespacesList().stream()
                    .filter(group -> plan.countExpectedSwaps(group) > 0)
                    .toList();
            if (repaired.size() >= minGroupCount
                    && repaired.stream().anyMatch(group -> plan.countExpectedSwaps(group) > 1)
                    && plan.listSides().stream()
                            .allMatch(side -> repaired.stream().anyMatch(group -> Groups.hasMajorityIn(group, side)))) {
                return plan;
            }
        }
        throw new IllegalStateException("no split with smallSideSize=" + smallSideSize + " reconfigures enough groups");
    }

    List<List<String>> listSides() {
        return List.of(largeSide, smallSide);
    }

    List<String> getMajoritySide(NamespaceStatus group) {
        return Groups.hasMajorityIn(group, largeSide) ? largeSide : smallSide;
    }

    List<String> getOppositeSide(List<String> side) {
        return side.equals(largeSide) ? smallSide : largeSide;
    }

    /** Returns how many members the group's side must replace; 0 if that side has too few nodes for the group. */
    long countExpectedSwaps(NamespaceStatus group) {
        List<String> side = getMajoritySide(group);
        return side.size() < group.getMembersCount() ? 0 : group.getMembersCount() - Groups.countMembersIn(group, side);
    }

    /**
     * Returns true if {@code nodes} include at most f members of any configuration between {@link #before} and
     * {@code current}. Only a group of five has an intermediate configuration, a subset of its first and last.
     */
    boolean isTolerated(List<String> nodes, List<NamespaceStatus> current) {
        return Stream.concat(Groups.listGroups(before).stream(), current.stream())
                        .noneMatch(group -> Groups.hasMajorityIn(group, nodes))
                && Groups.listGroups(before).stream()
                        .filter(first -> first.getMembersCount() == 5)
                        .allMatch(first -> countMembersOfAnyEpoch(first, nodes, current) <= 2);
    }

    private static long countMembersOfAnyEpoch(
            NamespaceStatus first, List<String> nodes, List<NamespaceStatus> current) {
        return Stream.concat(Stream.of(first), current.stream().filter(last -> last.getGroupId() == first.getGroupId()))
                .flatMap(group -> Groups.listMembers(group).stream())
                .distinct()
                .filter(nodes::contains)
                .count();
    }
}
