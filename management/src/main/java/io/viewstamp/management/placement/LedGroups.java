package io.viewstamp.management.placement;

import io.viewstamp.management.PlacementConstraints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The groups that this node leads, with the indexes that let placement skip those that need nothing. */
public final class LedGroups {
    private final NavigableMap<Long, LedGroup> groupsById = new TreeMap<>();
    private final Map<String, Set<Long>> groupIdsByMember = new TreeMap<>();

    /** The groups that have target members, or a backup that is not caught up or is unloaded. */
    private final Set<Long> unsettledGroupIds = new HashSet<>();

    private final Set<Long> constrainedGroupIds = new HashSet<>();
    private final Set<Long> busyGroupIds = new TreeSet<>();

    /** Adds or replaces a group. {@code isBusy} means that its request rate is above 0. */
    public void putGroup(LedGroup group, boolean hasTarget, boolean isBusy) {
        long groupId = group.getGroupId();
        removeGroup(groupId);
        groupsById.put(groupId, group);
        group.getMembers()
                .forEach(member -> groupIdsByMember
                        .computeIfAbsent(member, _ -> new HashSet<>())
                        .add(groupId));
        if (hasTarget
                || !group.replica().unloadedBackups().isEmpty()
                || !group.replica().caughtUpBackups().containsAll(group.getBackups())) {
            unsettledGroupIds.add(groupId);
        }
        if (!group.getConstraints().equals(PlacementConstraints.NONE)) {
            constrainedGroupIds.add(groupId);
        }
        if (isBusy) {
            busyGroupIds.add(groupId);
        }
    }

    public void removeGroup(long groupId) {
        LedGroup removed = groupsById.remove(groupId);
        if (removed == null) {
            return;
        }
        for (String member : removed.getMembers()) {
            groupIdsByMember.computeIfPresent(
                    member, (_, groupIds) -> groupIds.remove(groupId) && groupIds.isEmpty() ? null : groupIds);
        }
        unsettledGroupIds.remove(groupId);
        constrainedGroupIds.remove(groupId);
        busyGroupIds.remove(groupId);
    }

    /** Returns a view of all groups, ordered by id. */
    public NavigableMap<Long, LedGroup> getGroupsById() {
        return Collections.unmodifiableNavigableMap(groupsById);
    }

    /** Returns the groups with target members, with a backup that is not caught up, with an affected member, or with violated constraints. */
    List<LedGroup> listUnsettledGroups(Predicate<String> isAffectedMember, Predicate<LedGroup> violatesConstraints) {
        Set<Long> groupIds = new TreeSet<>(unsettledGroupIds);
        listGroups(constrainedGroupIds).stream()
                .filter(violatesConstraints)
                .forEach(group -> groupIds.add(group.getGroupId()));
        groupIdsByMember.forEach((member, memberGroupIds) -> {
            if (isAffectedMember.test(member)) {
                groupIds.addAll(memberGroupIds);
            }
        });
        return listGroups(groupIds);
    }

    /** Returns the groups with the ids of {@code idleSample}, and all that have requests. */
    List<LedGroup> listBusyGroupsAnd(List<Long> idleSample) {
        Set<Long> groupIds = new TreeSet<>(busyGroupIds);
        groupIds.addAll(idleSample);
        return listGroups(groupIds);
    }

    private List<LedGroup> listGroups(Set<Long> groupIds) {
        return new ArrayList<>(groupIds.stream().map(groupsById::get).toList());
    }
}
