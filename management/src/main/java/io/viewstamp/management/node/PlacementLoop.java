package io.viewstamp.management.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.placement.LedGroup;
import io.viewstamp.management.placement.MoveCoordinator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Periodically collects the reports that have changed and runs the moves, or hands over the primaries before an exit. */
final class PlacementLoop {
    private static final long IDLE_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final long ACTIVE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
    private static final long HANDOVER_INTERVAL_NANOS = MILLISECONDS.toNanos(25);
    private static final long HANDOVER_TIMEOUT_NANOS = SECONDS.toNanos(3);

    /** Simultaneous view changes delay each other, so the busiest groups are transferred in batches of this size. */
    private static final int MIN_HANDOVER_BATCH_SIZE = 8;

    /** Later batches are this fraction of the groups transferred so far, so that thousands fit the timeout. */
    private static final int HANDOVER_GROWTH_DIVISOR = 4;

    private final ManagerHost host;
    private final ReplicaSupervisor supervisor;
    private final MoveCoordinator coordinator;
    private final Runnable onReportsRefreshed;
    private final List<Runnable> handoverCallbacks = new ArrayList<>();
    private final Set<Long> handedOverGroupIds = new TreeSet<>();
    private boolean handingOver;
    private boolean collecting;

    /** Identifies the one timer that is current; the host cannot cancel the others. */
    private long timerSequence;

    PlacementLoop(
            ManagerHost host, ReplicaSupervisor supervisor, MoveCoordinator coordinator, Runnable onReportsRefreshed) {
        this.host = host;
        this.supervisor = supervisor;
        this.coordinator = coordinator;
        this.onReportsRefreshed = onReportsRefreshed;
    }

    /** Runs the next iteration now instead of at its scheduled time. */
    void runSoon() {
        scheduleIteration(0);
    }

    void handOver(Runnable onDone) {
        handingOver = true;
        handoverCallbacks.add(onDone);
        host.schedule(HANDOVER_TIMEOUT_NANOS, this::completeHandover);
        runSoon();
    }

    private void scheduleIteration(long delayNanos) {
        long sequence = ++timerSequence;
        host.schedule(delayNanos, () -> {
            if (sequence == timerSequence && !collecting) {
                collecting = true;
                supervisor.refreshReports(this::runIteration);
            }
        });
    }

    private void runIteration() {
        collecting = false;
        onReportsRefreshed.run();
        if (handingOver) {
            Map<Long, LedGroup> groups = supervisor.getLedGroups().getGroupsById();
            handedOverGroupIds.addAll(groups.keySet());
            int batchSize = Math.max(
                    MIN_HANDOVER_BATCH_SIZE, (handedOverGroupIds.size() - groups.size()) / HANDOVER_GROWTH_DIVISOR);
            // The view changes need this node's answers, so it waits for them to end. It also waits for a transfer
            // that is not possible yet, because a backup is catching up or gossip has not arrived.
            if (!coordinator.transferAllPrimaries(groups, batchSize)
                    && !supervisor.isAnyServingWithBackups()
                    && !supervisor.isAnyChanging(handedOverGroupIds)) {
                completeHandover();
            }
            scheduleIteration(handoverCallbacks.isEmpty() ? ACTIVE_INTERVAL_NANOS : HANDOVER_INTERVAL_NANOS);
        } else {
            coordinator.runMoves(supervisor.getLedGroups());
            scheduleIteration(coordinator.isActive() ? ACTIVE_INTERVAL_NANOS : IDLE_INTERVAL_NANOS);
        }
    }

    private void completeHandover() {
        List<Runnable> callbacks = List.copyOf(handoverCallbacks);
        handoverCallbacks.clear();
        callbacks.forEach(Runnable::run);
    }
}
