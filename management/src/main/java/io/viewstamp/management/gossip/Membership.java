package io.viewstamp.management.gossip;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ManagerSettings;
import io.viewstamp.management.Member.State;
import io.viewstamp.management.wire.Complaint;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.HealthReport;
import io.viewstamp.management.wire.MemberEntry;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The known nodes and their states. Only suspicion is gossiped; each node derives death from its own timer. After a
 * split heals, the other side's verdicts therefore arrive as suspicions, which their subjects refute in time.
 */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final long SUSPICION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long REFUTATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAX_HEALTH_PENALTY = 3;
    private static final long MIN_CAPACITY_CHANGE_BYTES = 64 * 1024;

    private record Failure(long startNanos, boolean dead) {}

    private final ManagerHost host;
    private final EntryStore store;
    private final Consumer<String> onMemberChanged;
    private final Overlay overlay;
    private final Map<String, MemberEntry> entries = new TreeMap<>();
    private final Map<String, Failure> failures = new LinkedHashMap<>();
    private MemberEntry ownEntry;
    private @Nullable List<String> neighbors;

    /** Advances only while this node runs, so that its own pause does not count against others. */
    private long activeNanos;

    private long lastArrivalNanos;
    private long nextRefutationNanos;
    private boolean refutationScheduled;
    private long reportedProcessId;

    /** Lifeguard's local health: evidence that this node is the slow one lengthens its timeouts. */
    private int healthPenalty;

    public Membership(ManagerSettings settings, ManagerHost host, EntryStore store, Consumer<String> onMemberChanged) {
        this.host = host;
        this.store = store;
        this.onMemberChanged = onMemberChanged;
        overlay = new Overlay(settings.name());
        nextRefutationNanos = host.getNanoTime();
        // The wall clock usually exceeds the incarnations of earlier runs; if it does not, refutation corrects that.
        ownEntry = MemberEntry.newBuilder()
                .setName(settings.name())
                .setAddress(settings.address())
                .setZone(settings.zone())
                .addAllLabels(settings.labels())
                .addAllServiceAddresses(settings.serviceAddresses())
                .setProcessId(host.getRandom().nextLong() | 1)
                .setIncarnation(host.getWallClockMicros())
                .setHealth(HealthReport.getDefaultInstance())
                .build();
    }

    public void start(long freeBytes, long usedBytes, int featureLevel) {
        ownEntry = ownEntry.toBuilder()
                .setFreeBytes(freeBytes)
                .setUsedBytes(usedBytes)
                .setFeatureLevel(featureLevel)
                .build();
        store.publishEntry(Entry.newBuilder().setMember(ownEntry));
    }

    /** Gossips this node's free capacity. Unless {@code exact}, a change by less than an eighth is not worth a flood. */
    public void publishFreeBytes(long freeBytes, long usedBytes, boolean exact) {
        long publishedBytes = ownEntry.getFreeBytes();
        long toleranceBytes = exact || freeBytes == 0 || publishedBytes == 0
                ? 0
                : Math.max(MIN_CAPACITY_CHANGE_BYTES, publishedBytes / 8);
        if (Math.abs(freeBytes - publishedBytes) > toleranceBytes) {
            ownEntry = ownEntry.toBuilder()
                    .setFreeBytes(freeBytes)
                    .setUsedBytes(usedBytes)
                    .setIncarnation(ownEntry.getIncarnation() + 1)
                    .build();
            store.publishEntry(Entry.newBuilder().setMember(ownEntry));
        }
    }

    /** Gossips this node's complaints about its peers. Returns false if they are unchanged. */
    public boolean publishComplaints(List<Complaint> complaints) {
        if (complaints.equals(ownEntry.getHealth().getComplaintsList())) {
            return false;
        }
        ownEntry = ownEntry.toBuilder()
                .setHealth(HealthReport.newBuilder().addAllComplaints(complaints))
                .setIncarnation(ownEntry.getIncarnation() + 1)
                .build();
        store.publishEntry(Entry.newBuilder().setMember(ownEntry));
        return true;
    }

    /** A node that publishes no capacity counts as unlimited. */
    public long getFreeBytes(String node) {
        MemberEntry entry = entries.get(node);
        return entry != null && entry.hasFreeBytes() ? entry.getFreeBytes() : Long.MAX_VALUE;
    }

    /** Returns the fraction of its capacity that {@code node} would use with {@code addedBytes} more. */
    public double getUsedFraction(String node, long addedBytes) {
        double usedBytes = (double)
                entries.getOrDefault(node, MemberEntry.getDefaultInstance()).getUsedBytes();
        return getFreeBytes(node) == 0
                ? 1
                : (usedBytes + (double) addedBytes) / (usedBytes + (double) getFreeBytes(node));
    }

    /** A node that publishes no level has the first. */
    public int getFeatureLevel(String node) {
        return Math.max(
                1, entries.getOrDefault(node, MemberEntry.getDefaultInstance()).getFeatureLevel());
    }

    public MemberEntry getOwnEntry() {
        return ownEntry;
    }

    /** Returns all nodes, ordered by name. */
    public Collection<MemberEntry> getEntries() {
        return entries.values();
    }

    public @Nullable MemberEntry findEntry(String node) {
        return entries.get(node);
    }

    /** A node that a descriptor names before its own entry has arrived counts as alive. */
    public State getState(String node) {
        Failure failure = failures.get(node);
        if (failure == null) {
            return State.ALIVE;
        }
        return failure.dead() ? State.DEAD : State.SUSPECT;
    }

    /** Returns the nodes that are suspect or dead. */
    public Collection<String> getFailedNodes() {
        return failures.keySet();
    }

    /** Returns true if {@code node} is dead and was first suspected at least {@code durationNanos} ago. */
    public boolean isDeadFor(String node, long durationNanos) {
        Failure failure = failures.get(node);
        return failure != null && failure.dead() && activeNanos - failure.startNanos() >= durationNanos;
    }

    /** Returns the time since any node, this one included, joined, restarted or returned from the dead. */
    public long getNanosSinceArrival() {
        return activeNanos - lastArrivalNanos;
    }

    public void applyEntry(MemberEntry entry) {
        String node = entry.getName();
        if (node.equals(ownEntry.getName())) {
            if (entries.put(node, ownEntry) == null) {
                onMemberChanged.accept(node);
            }
            if (!entry.equals(ownEntry) && entry.getIncarnation() >= ownEntry.getIncarnation()) {
                scheduleRefutation(entry);
            }
            return;
        }
        State previousState = getState(node);
        MemberEntry previous = entries.put(node, entry);
        if (previous == null) {
            overlay.addNode(node);
        }
        boolean restarted = previous == null || previous.getProcessId() != entry.getProcessId();
        if (!entry.getSuspect()) {
            failures.remove(node);
        } else if (previous == null || previous.getIncarnation() != entry.getIncarnation() || !previous.getSuspect()) {
            // A higher incarnation proves that the node has run since any earlier suspicion.
            failures.put(node, new Failure(activeNanos, false));
        }
        if (restarted || previousState == State.DEAD) {
            lastArrivalNanos = activeNanos;
        }
        if (previousState == State.DEAD && !entry.getSuspect()) {
            LOG.info("Node {} is alive again", node);
        }
        if (restarted || getState(node) != previousState) {
            neighbors = null;
            onMemberChanged.accept(node);
        }
    }

    List<String> getNeighbors() {
        if (neighbors == null) {
            neighbors = overlay.selectNeighbors(this::getState);
        }
        return neighbors;
    }

    long getActiveNanos() {
        return activeNanos;
    }

    long scaleTimeout(long timeoutNanos) {
        return timeoutNanos * (1 + healthPenalty);
    }

    void adjustHealthPenalty(int change) {
        healthPenalty = Math.clamp((long) healthPenalty + change, 0, MAX_HEALTH_PENALTY);
    }

    void suspectNode(String node) {
        MemberEntry entry = entries.get(node);
        if (entry != null && !entry.getSuspect()) {
            store.publishEntry(Entry.newBuilder().setMember(entry.toBuilder().setSuspect(true)));
        }
    }

    void advanceTime(long elapsedNanos) {
        activeNanos += elapsedNanos;
        for (Map.Entry<String, Failure> item : failures.entrySet()) {
            Failure failure = item.getValue();
            if (!failure.dead() && activeNanos - failure.startNanos() >= scaleTimeout(SUSPICION_TIMEOUT_NANOS)) {
                LOG.info("Node {} is dead: it did not refute its suspicion", item.getKey());
                item.setValue(new Failure(failure.startNanos(), true));
                neighbors = null;
                onMemberChanged.accept(item.getKey());
            }
        }
    }

    /** Refutations are rate-limited because two processes with one name would refute each other without end. */
    private void scheduleRefutation(MemberEntry conflicting) {
        // An entry with this node's own address is that of an earlier run, whose wall clock was ahead.
        if (!conflicting.getAddress().equals(ownEntry.getAddress())
                && conflicting.getProcessId() != reportedProcessId) {
            reportedProcessId = conflicting.getProcessId();
            LOG.warn(
                    "The node name {} was last announced at {}. Unless this node has moved from there, stop that process",
                    conflicting.getName(),
                    conflicting.getAddress());
        }
        ownEntry = ownEntry.toBuilder()
                .setIncarnation(conflicting.getIncarnation() + 1)
                .build();
        if (refutationScheduled) {
            return;
        }
        refutationScheduled = true;
        adjustHealthPenalty(1);
        host.schedule(Math.max(0, nextRefutationNanos - host.getNanoTime()), () -> {
            refutationScheduled = false;
            nextRefutationNanos = host.getNanoTime() + REFUTATION_INTERVAL_NANOS;
            store.publishEntry(Entry.newBuilder().setMember(ownEntry));
        });
    }
}
