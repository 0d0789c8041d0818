package io.viewstamp.server.hosting;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Passes an event that concerns a whole node to every group of a loop. Each group may answer with messages or a view
 * change, so with thousands of groups only those in use get the event at once. A group that has a request or a
 * message before its turn sees the new state of its peers in its next tick.
 */
final class GroupNotifier {
    static final int MAX_IMMEDIATE_GROUP_COUNT = 512;

    private static final int MAX_GROUPS_PER_TICK = 128;

    /** The view changes of this many groups delay nothing. */
    private static final int MAX_IMMEDIATE_FAILOVER_COUNT = 16;

    /** After a failure, covers the view changes of the groups in use, and the backlog of their requests. */
    private static final int FAILOVER_DELAY_TICKS = 15;

    /** A short starvation is over by then, and the balancer need not return hundreds of idle primaries. */
    private static final int SLOW_NODE_DELAY_TICKS = 150;

    /** The other groups then follow over at least this many ticks. */
    private static final int FAILOVER_SPREAD_TICKS = 50;

    private final SequencedMap<HostedGroup, Set<Consumer<HostedGroup>>> eventsByGroup = new LinkedHashMap<>();
    private int remainingDelayTicks;
    private int groupsPerTick = MAX_GROUPS_PER_TICK;

    /** A connection to or from {@code node} was established. Equal events that wait for one group are delivered once. */
    record Connection(String node) implements Consumer<HostedGroup> {
        @Override
        public void accept(HostedGroup group) {
            group.onPeerConnected(node);
        }
    }

    static final Consumer<HostedGroup> REACHABILITY_CHANGE = HostedGroup::onReachabilityChanged;

    void notifyGroups(Collection<HostedGroup> groups, Consumer<HostedGroup> event) {
        deliverOrQueue(groups, event, _ -> groups.size() <= MAX_IMMEDIATE_GROUP_COUNT);
        remainingDelayTicks = 0;
        groupsPerTick = MAX_GROUPS_PER_TICK;
    }

    /** A node has become unreachable. The view changes of unused groups must not delay those that clients wait for. */
    void notifyOfFailure(Collection<HostedGroup> groups, boolean isSlowNode) {
        if (!hasPendingEvents()) {
            remainingDelayTicks = isSlowNode ? SLOW_NODE_DELAY_TICKS : FAILOVER_DELAY_TICKS;
        }
        deliverOrQueue(
                groups,
                REACHABILITY_CHANGE,
                group -> groups.size() <= MAX_IMMEDIATE_FAILOVER_COUNT
                        || (groups.size() <= MAX_IMMEDIATE_GROUP_COUNT && group.wasRecentlyAwake()));
        groupsPerTick = Math.min(MAX_GROUPS_PER_TICK, Math.ceilDiv(eventsByGroup.size(), FAILOVER_SPREAD_TICKS));
    }

    private void deliverOrQueue(
            Collection<HostedGroup> groups, Consumer<HostedGroup> event, Predicate<HostedGroup> isImmediate) {
        for (HostedGroup group : groups) {
            if (group.isForeground() || isImmediate.test(group)) {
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
        if (remainingDelayTicks > 0) {
            remainingDelayTicks--;
            return;
        }
        for (int count = 0; count < groupsPerTick && hasPendingEvents(); count++) {
            Map.Entry<HostedGroup, Set<Consumer<HostedGroup>>> next = eventsByGroup.pollFirstEntry();
            next.getValue().forEach(event -> event.accept(next.getKey()));
        }
    }
}
