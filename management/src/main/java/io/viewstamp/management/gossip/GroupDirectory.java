package io.viewstamp.management.gossip;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.PrimaryHint;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.GroupEntry;
import io.viewstamp.management.wire.HintEntry;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The descriptors and primary hints, indexed by id and name, and the node loads that follow from them. */
public final class GroupDirectory {
    private static final long MIN_SIZE_CHANGE_BYTES = 1 << 20;
    private static final long MIN_RATE_CHANGE = 2;

    /** Fewer requests per second at a backup are look-ups and duplicates, and not worth a flood. */
    private static final long MIN_BACKUP_RATE = 50;

    private final String ownName;
    private final EntryStore store;
    private final Map<Long, GroupDescriptor> descriptors = new TreeMap<>();
    /** Apart from the others, because they accumulate and would lengthen every scan. */
    private final Map<Long, GroupDescriptor> deletedDescriptors = new HashMap<>();

    private final Map<Long, HintEntry> hints = new HashMap<>();
    private final Map<String, NavigableSet<Long>> groupIdsByNamespace = new HashMap<>();
    private final Set<Long> ownGroupIds = new TreeSet<>();
    private final LoadTable loads = new LoadTable();

    public GroupDirectory(String ownName, EntryStore store) {
        this.ownName = ownName;
        this.store = store;
    }

    public @Nullable GroupDescriptor findDescriptor(long groupId) {
        GroupDescriptor group = descriptors.get(groupId);
        return group != null ? group : deletedDescriptors.get(groupId);
    }

    public @Nullable GroupDescriptor findDescriptor(String namespace) {
        NavigableSet<Long> groupIds = groupIdsByNamespace.get(namespace);
        return groupIds == null ? null : descriptors.get(groupIds.last());
    }

    public List<GroupDescriptor> getEarlierGroups(GroupDescriptor group) {
        return groupIdsByNamespace
                .getOrDefault(group.namespace(), Collections.emptyNavigableSet())
                .headSet(group.groupId())
                .stream()
                .map(descriptors::get)
                .toList();
    }

    /** Returns the descriptors that are not deleted, ordered by group id. */
    public List<GroupDescriptor> getDescriptors() {
        return List.copyOf(descriptors.values());
    }

    public boolean hasDeletedGroup(String namespace, long groupIdLimit) {
        return deletedDescriptors.values().stream()
                .anyMatch(group ->
                        group.groupId() < groupIdLimit && group.namespace().equals(namespace));
    }

    public boolean isEmpty() {
        return descriptors.isEmpty();
    }

    /** Returns the groups whose descriptor names this node. */
    public Set<Long> getOwnGroupIds() {
        return ownGroupIds;
    }

    public LoadTable getLoads() {
        return loads;
    }

    public long getStoredBytes(long groupId) {
        return getHintEntry(groupId).getStoredBytes();
    }

    public long getRequestRate(long groupId) {
        return getHintEntry(groupId).getRequestRate();
    }

    public long getBackupRequestRate(long groupId) {
        return getHintEntry(groupId).getBackupRequestRate();
    }

    /** Returns the hint of the descriptor's epoch, which defaults to its first member. */
    public PrimaryHint getPrimaryHint(GroupDescriptor group) {
        HintEntry hint = getHintEntry(group.groupId());
        if (hint.getEpoch() == group.epoch() && group.members().contains(hint.getPrimary())) {
            return new PrimaryHint(hint.getEpoch(), hint.getView(), hint.getPrimary());
        }
        return new PrimaryHint(group.epoch(), 0, group.members().getFirst());
    }

    public void publishDescriptor(GroupDescriptor descriptor) {
        store.publishEntry(Entry.newBuilder().setGroup(EntryRules.toEntry(descriptor)));
    }

    /** Announces this node as the primary, unless that is known, the size is within a quarter and the rate within an eighth. */
    public void publishOwnHint(GroupDescriptor group, long view, long storedBytes, long requestRate) {
        HintEntry known = getHintEntry(group.groupId());
        long sizeChange = Math.abs(storedBytes - known.getStoredBytes());
        boolean resized = sizeChange > Math.max(MIN_SIZE_CHANGE_BYTES, known.getStoredBytes() / 4);
        boolean rateChanged = differsNotably(known.getRequestRate(), requestRate);
        if (resized || rateChanged || !getPrimaryHint(group).equals(new PrimaryHint(group.epoch(), view, ownName))) {
            store.publishEntry(Entry.newBuilder()
                    .setHint(known.toBuilder()
                            .setGroupId(group.groupId())
                            .setEpoch(group.epoch())
                            .setView(view)
                            .setPrimary(ownName)
                            .setSizeVersion(known.getSizeVersion() + 1)
                            .setRequestRate(rateChanged ? requestRate : known.getRequestRate())
                            .setStoredBytes(resized ? storedBytes : known.getStoredBytes())));
        }
    }

    /** Adds a backup's rate to the hint of {@code view}. If the primary's next hint lacks it, the next call adds it again. */
    public void publishBackupRate(GroupDescriptor group, long view, long requestRate) {
        HintEntry known = getHintEntry(group.groupId());
        long rate = requestRate < MIN_BACKUP_RATE ? 0 : requestRate;
        if (known.getGroupId() == group.groupId()
                && known.getEpoch() == group.epoch()
                && known.getView() == view
                && differsNotably(known.getBackupRequestRate(), rate)) {
            store.publishEntry(Entry.newBuilder()
                    .setHint(known.toBuilder()
                            .setSizeVersion(known.getSizeVersion() + 1)
                            .setBackupRequestRate(rate)));
        }
    }

    private static boolean differsNotably(long knownRate, long rate) {
        return Math.abs(rate - knownRate) > (rate == 0 ? 0 : Math.max(MIN_RATE_CHANGE, knownRate / 8));
    }

    /** Indexes a descriptor that the store has accepted, and returns it. */
    public GroupDescriptor applyEntry(GroupEntry entry) {
        GroupDescriptor group = EntryRules.toDescriptor(entry);
        unindexGroup(descriptors.remove(group.groupId()));
        if (group.deleted()) {
            deletedDescriptors.put(group.groupId(), group);
        } else {
            descriptors.put(group.groupId(), group);
            indexGroup(group);
        }
        return group;
    }

    public void applyEntry(HintEntry entry) {
        GroupDescriptor group = descriptors.get(entry.getGroupId());
        unindexGroup(group);
        hints.put(entry.getGroupId(), entry);
        indexGroup(group);
    }

    private void indexGroup(@Nullable GroupDescriptor group) {
        if (group == null) {
            return;
        }
        loads.addGroup(group.members(), getPrimaryHint(group).node(), getHintEntry(group.groupId()));
        groupIdsByNamespace
                .computeIfAbsent(group.namespace(), _ -> new TreeSet<>())
                .add(group.groupId());
        if (group.members().contains(ownName)) {
            ownGroupIds.add(group.groupId());
        }
    }

    private void unindexGroup(@Nullable GroupDescriptor group) {
        if (group == null) {
            return;
        }
        loads.removeGroup(group.members(), getPrimaryHint(group).node(), getHintEntry(group.groupId()));
        groupIdsByNamespace.computeIfPresent(group.namespace(), (_, groupIds) -> {
            groupIds.remove(group.groupId());
            return groupIds.isEmpty() ? null : groupIds;
        });
        ownGroupIds.remove(group.groupId());
    }

    private HintEntry getHintEntry(long groupId) {
        return hints.getOrDefault(groupId, HintEntry.getDefaultInstance());
    }
}
