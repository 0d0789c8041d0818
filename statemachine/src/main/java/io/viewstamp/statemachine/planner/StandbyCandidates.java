package io.viewstamp.statemachine.planner;

import io.viewstamp.statemachine.shards.Worker.Availability;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The workers that can get further standbys, by zone, with the fewest standbys per weight first. */
final class StandbyCandidates {
    /** A set may have as many zones as workers. Searches take turns among them. */
    private static final int MAX_COMPARED_ZONES = 8;

    /** A candidate's sort key. The weight and zone are copies, because the worker's view is replaced before its entry. */
    private record Entry(PlannedWorker worker, int standbyCount, int weight, String zone) {
        static final Comparator<Entry> ORDER = ((Comparator<Entry>) (first, second) -> Long.compare(
                        (2L * first.standbyCount + 1) * second.weight, (2L * second.standbyCount + 1) * first.weight))
                .thenComparing(Entry::worker, PlannedWorker.BY_PREFERENCE);
    }

    private final SequencedMap<String, TreeSet<Entry>> entriesByZone = new LinkedHashMap<>(0);
    private final Long2ObjectOpenHashMap<Entry> entriesByWorkerId = new Long2ObjectOpenHashMap<>(0);
    private final Long2IntOpenHashMap standbyCountsByWorkerId = new Long2IntOpenHashMap(0);

    /** The workers that are candidates except while they have their maximum of shards. */
    private final Set<PlannedWorker> limitedWorkers = new LinkedHashSet<>(0);

    // The sums over all entries.
    private long totalStandbyCount;
    private long totalWeight;

    /** Returns the candidates' standbys per weight. */
    double getMeanDensity() {
        return (double) totalStandbyCount / Math.max(1, totalWeight);
    }

    int getStandbyCount(PlannedWorker worker) {
        return standbyCountsByWorkerId.get(worker.getId());
    }

    void addStandbys(long workerId, int addedCount) {
        if (standbyCountsByWorkerId.addTo(workerId, addedCount) == -addedCount) {
            standbyCountsByWorkerId.remove(workerId);
        }
        Entry entry = entriesByWorkerId.get(workerId);
        if (entry != null) {
            updateWorker(entry.worker());
        }
    }

    void updateLimitedWorkers() {
        List.copyOf(limitedWorkers).forEach(this::updateWorker);
    }

    /** Returns true if {@code worker} is a candidate while it has capacity. */
    boolean updateWorker(PlannedWorker worker) {
        removeWorker(worker);
        if (!worker.view.options().prepares() || !worker.isAtLeast(Availability.AVAILABLE)) {
            return false;
        }
        if (worker.hasMaximum()) {
            limitedWorkers.add(worker);
        }
        if (!worker.isBelowMaximum()) {
            return true;
        }
        Entry entry = new Entry(
                worker, getStandbyCount(worker), worker.view.capacity().weight(), worker.getZone());
        entriesByWorkerId.put(worker.getId(), entry);
        totalStandbyCount += entry.standbyCount();
        totalWeight += entry.weight();
        entriesByZone
                .computeIfAbsent(entry.zone(), _ -> new TreeSet<>(Entry.ORDER))
                .add(entry);
        return true;
    }

    void removeWorker(PlannedWorker worker) {
        limitedWorkers.remove(worker);
        Entry entry = entriesByWorkerId.remove(worker.getId());
        if (entry != null) {
            totalStandbyCount -= entry.standbyCount();
            totalWeight -= entry.weight();
            entriesByZone.computeIfPresent(
                    entry.zone(), (_, entries) -> entries.remove(entry) && entries.isEmpty() ? null : entries);
        }
    }

    /** Returns the number of candidates other than {@code owner} in its zone, or in all other zones. */
    int countCandidates(PlannedWorker owner, boolean isSameZone) {
        TreeSet<Entry> entries = entriesByZone.get(owner.getZone());
        int zoneCount = entries == null ? 0 : entries.size();
        return isSameZone
                ? zoneCount - (entriesByWorkerId.containsKey(owner.getId()) ? 1 : 0)
                : entriesByWorkerId.size() - zoneCount;
    }

    /** Returns the best candidate that passes {@code filter}, in the zone of {@code owner} or in another one. */
    @Nullable
    PlannedWorker findCandidate(PlannedWorker owner, boolean isSameZone, Predicate<PlannedWorker> filter) {
        if (isSameZone) {
            TreeSet<Entry> entries = entriesByZone.get(owner.getZone());
            Entry first = entries == null ? null : findFirst(entries, filter);
            return first == null ? null : first.worker();
        }
        List<Entry> firstEntries = new ArrayList<>();
        for (Map.Entry<String, TreeSet<Entry>> zone : entriesByZone.entrySet()) {
            Entry first = zone.getKey().equals(owner.getZone()) ? null : findFirst(zone.getValue(), filter);
            if (first != null && firstEntries.add(first) && firstEntries.size() == MAX_COMPARED_ZONES) {
                break;
            }
        }
        firstEntries.forEach(entry -> entriesByZone.putLast(entry.zone(), entriesByZone.get(entry.zone())));
        return firstEntries.stream().min(Entry.ORDER).map(Entry::worker).orElse(null);
    }

    private static @Nullable Entry findFirst(Iterable<Entry> entries, Predicate<PlannedWorker> filter) {
        for (Entry entry : entries) {
            if (filter.test(entry.worker())) {
                return entry;
            }
        }
        return null;
    }
}
