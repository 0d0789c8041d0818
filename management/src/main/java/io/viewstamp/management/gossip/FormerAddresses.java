package io.viewstamp.management.gossip;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.transport.Messenger;
import io.viewstamp.management.wire.Entries;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.Envelope;
import io.viewstamp.management.wire.FormerAddress;
import io.viewstamp.management.wire.MemberEntry;
import io.viewstamp.management.wire.NodeIntentEntry;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The addresses that node names had before their current ones. A process can return at such an address with a group that a
 * forced recovery has replaced. It receives only deletions, because an exchange of gossip would give it the name back.
 */
public final class FormerAddresses {
    private final ManagerHost host;
    private final Messenger messenger;
    private final EntryStore store;
    private final Membership membership;
    private final GroupDirectory directory;
    private final Set<FormerAddress> addresses = new LinkedHashSet<>();

    public FormerAddresses(
            ManagerHost host, Messenger messenger, EntryStore store, Membership membership, GroupDirectory directory) {
        this.host = host;
        this.messenger = messenger;
        this.store = store;
        this.membership = membership;
        this.directory = directory;
    }

    /** Every node that sees {@code previous} replaced publishes an identical entry. */
    public void publishAddress(MemberEntry previous) {
        store.publishEntry(Entry.newBuilder()
                .setNodeIntent(NodeIntentEntry.newBuilder()
                        .setNode(previous.getName() + " " + previous.getAddress())
                        .setFormerAddress(FormerAddress.newBuilder()
                                .setNode(previous.getName())
                                .setAddress(previous.getAddress()))));
    }

    public void addAddress(FormerAddress address) {
        addresses.add(address);
    }

    /** Returns the former addresses of {@code nodes} that no running member has now. */
    List<FormerAddress> listAddresses(Set<String> nodes) {
        return addresses.stream()
                .filter(former -> nodes.contains(former.getNode())
                        && membership.getEntries().stream()
                                .noneMatch(entry -> entry.getAddress().equals(former.getAddress())
                                        && (!entry.getSuspect()
                                                || entry.getName().equals(former.getNode()))))
                .toList();
    }

    /** Sends the descriptors of all deleted groups that had the name of {@code target} as a member. */
    void sendDeletions(FormerAddress target) {
        Entries.Builder entries = Entries.newBuilder();
        directory
                .getDeletedGroupsOf(target.getNode())
                .forEach(group -> entries.addEntries(Entry.newBuilder().setGroup(EntryRules.toEntry(group))));
        host.sendOneWayMessage(
                target.getNode(),
                target.getAddress(),
                messenger.encodeEnvelope(Envelope.newBuilder().setEntries(entries)));
    }
}
