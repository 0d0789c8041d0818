package io.viewstamp.statemachine.planner;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tracks present workers that share a name. A process without an instance id that restarts within its TTL leaves a dead
 * member behind, and each such member would get a share. So no worker of a name receives shards by balancing until all
 * earlier ones have renewed their sessions since the latest join, or have left.
 */
final class DuplicateWorkers {
    private static final class Group {
        final Set<PlannedWorker> workers = new LinkedHashSet<>(2);

        /** The workers that have joined last, or renewed since that join. */
        Set<PlannedWorker> liveWorkers = new LinkedHashSet<>(2);

        boolean isDeferred;
    }

    /** A name has a group only from its second worker on, because nearly all names have one. */
    private final Map<ByteString, PlannedWorker> singleWorkers = new HashMap<>();

    private final Map<ByteString, Group> groups = new HashMap<>();
    private final Long2ObjectOpenHashMap<PlannedWorker> workersBySessionId = new Long2ObjectOpenHashMap<>(0);
    private int deferredGroupCount;

    /** Returns true if a renewal can change a decision. */
    boolean awaitsRenewals() {
        return deferredGroupCount > 0;
    }

    /** Call this after a worker has got a member. */
    void addWorker(PlannedWorker worker) {
        PlannedWorker earlier = singleWorkers.remove(worker.view.key());
        if (earlier != null) {
            addToGroup(earlier);
        }
        if (groups.containsKey(worker.view.key())) {
            addToGroup(worker);
        } else {
            singleWorkers.put(worker.view.key(), worker);
        }
    }

    private void addToGroup(PlannedWorker worker) {
        Group group = groups.computeIfAbsent(worker.view.key(), _ -> new Group());
        group.workers.add(worker);
        group.liveWorkers = new LinkedHashSet<>(2);
        group.liveWorkers.add(worker);
        workersBySessionId.put(worker.view.sessionId(), worker);
        setDeferred(worker, group.isDeferred);
        updateGroup(group);
    }

    /** Call this before a worker loses its member. */
    void removeWorker(PlannedWorker worker) {
        singleWorkers.remove(worker.view.key(), worker);
        Group group = groups.get(worker.view.key());
        if (group != null && group.workers.remove(worker)) {
            group.liveWorkers.remove(worker);
            workersBySessionId.remove(worker.view.sessionId(), worker);
            setDeferred(worker, false);
            updateGroup(group);
            if (group.workers.isEmpty()) {
                groups.remove(worker.view.key());
            }
        }
    }

    /** Returns true if the renewal has ended a deferral. */
    boolean recordRenewal(long sessionId) {
        PlannedWorker worker = workersBySessionId.get(sessionId);
        Group group = worker == null ? null : groups.get(worker.view.key());
        if (group == null || !group.isDeferred) {
            return false;
        }
        group.liveWorkers.add(worker);
        updateGroup(group);
        return !group.isDeferred;
    }

    private void updateGroup(Group group) {
        boolean isDeferred = group.workers.size() > 1 && group.liveWorkers.size() < group.workers.size();
        if (isDeferred != group.isDeferred) {
            group.isDeferred = isDeferred;
            deferredGroupCount += isDeferred ? 1 : -1;
            group.workers.forEach(worker -> setDeferred(worker, isDeferred));
        }
    }

    private static void setDeferred(PlannedWorker worker, boolean isDeferred) {
        WorkerOrder.invalidate(worker);
        worker.isBalancingDeferred = isDeferred;
    }
}
