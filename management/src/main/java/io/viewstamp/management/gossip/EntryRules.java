package io.viewstamp.management.gossip;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.GroupEntry;
import io.viewstamp.management.wire.MemberEntry;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The key, order and durability of each kind of entry. */
public final class EntryRules {
    private EntryRules() {}

    public static GroupEntry toEntry(GroupDescriptor descriptor) {
        return GroupEntry.newBuilder()
                .setGroupId(descriptor.groupId())
                .setNamespace(descriptor.namespace())
                .setEpoch(descriptor.epoch())
                .addAllMembers(descriptor.members())
                .addAllPreviousMembers(descriptor.previousMembers())
                .setDeleted(descriptor.deleted())
                .setReplaced(descriptor.replaced())
                .addAllPendingLabels(descriptor.pendingLabels())
                .setProtocolBytes(descriptor.protocolBytes())
                .build();
    }

    static GroupDescriptor toDescriptor(GroupEntry entry) {
        return new GroupDescriptor(
                entry.getGroupId(),
                entry.getNamespace(),
                entry.getEpoch(),
                entry.getMembersList(),
                entry.getPreviousMembersList(),
                entry.getDeleted(),
                entry.getProtocolBytes(),
                entry.getReplaced(),
                entry.getPendingLabelsList());
    }

    /** Returns the name of the item that {@code entry} is a version of. */
    static String getKey(Entry entry) {
        return switch (entry.getBodyCase()) {
            case MEMBER -> "member/" + entry.getMember().getName();
            case GROUP -> "group/" + entry.getGroup().getGroupId();
            case HINT -> "hint/" + entry.getHint().getGroupId();
            case NODE_INTENT -> "intent/" + entry.getNodeIntent().getNode();
            case TARGET -> "target/" + entry.getTarget().getGroupId();
            case BALANCER -> "balancer";
            case BODY_NOT_SET -> throw new IllegalArgumentException("gossip entry has an unknown kind");
        };
    }

    /** Throws {@link IllegalArgumentException} for an entry that must not be stored or passed on. */
    static void validateEntry(Entry entry) {
        if (entry.hasGroup()) {
            var _ = toDescriptor(entry.getGroup());
        } else if (entry.hasMember()
                && (entry.getMember().getName().isEmpty()
                        || entry.getMember().getAddress().isEmpty())) {
            throw new IllegalArgumentException("member entry has an empty name or address");
        }
    }

    /**
     * Returns the version that competes with {@code previous} when {@code entry} arrives. The catalog commits a pending group while
     * its members can start later epochs, so a pending and a committed descriptor merge to the later one, under the committed name.
     */
    static Entry combineEntries(Entry previous, Entry entry) {
        if (!entry.hasGroup() || isPending(previous) == isPending(entry)) {
            return entry;
        }
        Entry pending = isPending(entry) ? entry : previous;
        Entry committed = isPending(entry) ? previous : entry;
        return compareVersions(pending, committed) > 0
                ? pending.toBuilder()
                        .setGroup(toEntry(toDescriptor(pending.getGroup()).toCommitted()))
                        .build()
                : committed;
    }

    private static boolean isPending(Entry entry) {
        return entry.getGroup().getNamespace().startsWith(GroupDescriptor.PENDING_PREFIX);
    }

    static int compareVersions(Entry first, Entry second) {
        return Arrays.compare(getVersion(first), getVersion(second));
    }

    /** Suspicions and hints change often and are relearned from peers, so they cause no disk write. */
    static boolean requiresStorage(@Nullable Entry previous, Entry entry) {
        if (entry.hasMember() && previous != null) {
            MemberEntry member = entry.getMember();
            return !member.getAddress().equals(previous.getMember().getAddress())
                    || !member.getZone().equals(previous.getMember().getZone())
                    || member.getProcessId() != previous.getMember().getProcessId()
                    || member.getFeatureLevel() != previous.getMember().getFeatureLevel()
                    || !member.getServiceAddressesList()
                            .equals(previous.getMember().getServiceAddressesList());
        }
        return !entry.hasHint();
    }

    static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the Java platform must provide SHA-256", e);
        }
    }

    private static long[] getVersion(Entry entry) {
        return switch (entry.getBodyCase()) {
            case MEMBER ->
                new long[] {
                    entry.getMember().getIncarnation(), entry.getMember().getSuspect() ? 1 : 0
                };
            case GROUP ->
                new long[] {
                    entry.getGroup().getDeleted() ? 1 : 0, entry.getGroup().getEpoch(), isPending(entry) ? 0 : 1
                };
            case HINT ->
                new long[] {
                    entry.getHint().getEpoch(),
                    entry.getHint().getView(),
                    entry.getHint().getSizeVersion()
                };
            case NODE_INTENT -> new long[] {entry.getNodeIntent().getVersion()};
            case TARGET -> new long[] {entry.getTarget().getVersion()};
            case BALANCER -> new long[] {entry.getBalancer().getVersion()};
            case BODY_NOT_SET -> new long[0];
        };
    }
}
