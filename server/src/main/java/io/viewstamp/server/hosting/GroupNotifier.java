package io.viewstamp.server.hosting;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Passes an event that concerns a whole node to every group of a loop. Each group may answer with messages or a view
 * change, so with thousands of groups only those with clients get the event at once. A group that has a request or a
 * message before its turn sees the new state of its peers in its next tick.
 */
final class GroupNotifier {
    private static final int MAX_IMMEDIATE_GROUP_COUNT = 512;
    private static final int MAX_GROUPS_PER_TICK = 128;

    private final SequencedMap<HostedGroup, Set<Consumer<HostedGroup>>> eventsByGroup = new LinkedHashMap<>();

    /** A connection to or from {@code node} was established. Equal events that wait for one group are delivered once. */
    record Connection(String node) implements Consumer<HostedGroup> {
        @Override
        public void accept(HostedGroup group) {
            group.onPeerConnected(node);
        }
    }

    static final Consumer<HostedGroup> REACHABILITY_CHANGE = HostedGroup::onReachabilityChanged;

    void notifyGroups(Collection<HostedGroup> groups, Consumer<HostedGroup> event) {
        for (HostedGroup group : groups) {
            if (groups.size() <= MAX_IMMEDIATE_GROUP_COUNT || group.hasClients()) {
                event.accept(group);
            } else {
                eventsByGroup
                        .computeIfAbsent(group, _ -> new LinkedHashSet<>(2))
                        .add(event);
            }
        }
    }

    boolean hasPendingEvents() {
        return !eventsByGroup.isEmpty();
    }

    /** Called on each tick of the loop. */
    void notifyNextGroups() {
        for (int count = 0; count < MAX_GROUPS_PER_TICK && hasPendingEvents(); count++) {
            Map.Entry<HostedGroup, Set<Consumer<HostedGroup>>> next = eventsByGroup.pollFirstEntry();
            next.getValue().forEach(event -> event.accept(next.getKey()));
        }
    }
}
