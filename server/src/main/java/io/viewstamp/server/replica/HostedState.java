package io.viewstamp.server.replica;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.budget.HeapReservation;
import io.viewstamp.server.capacity.GroupMemory;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.sessions.StatelessRenewalRecord;
import io.viewstamp.statemachine.snapshot.SnapshotSize;
import io.viewstamp.storage.GroupStorage;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state machine of a replica, which is in memory, being loaded, unloaded for lack of memory, or absent while the replica is stopped. */
public final class HostedState {
    private static final Logger LOG = LoggerFactory.getLogger(HostedState.class);

    private final ReplicaRunner runner;
    private final Loop loop;
    private final GroupStorage storage;
    private final Executor blockingExecutor;
    private final GroupMemory memory;
    private final ServiceFactory services;

    // At most one of these two is set.
    private @Nullable GroupService service;
    private @Nullable StateLoader loader;

    /** Set from the first note that arrives while there is no {@link #service}. */
    private @Nullable StatelessRenewalRecord statelessRecord;

    private boolean replicaServing;

    /** Lower bounds of the heap that an unloaded state needs; null for any other. */
    private @Nullable SnapshotSize requiredSize;

    private final StateLoader.Owner loaderOwner = new LoaderOwner();

    public HostedState(
            ReplicaRunner runner,
            Loop loop,
            GroupStorage storage,
            Executor blockingExecutor,
            GroupMemory memory,
            ServiceFactory services) {
        this.runner = runner;
        this.loop = loop;
        this.storage = storage;
        this.blockingExecutor = blockingExecutor;
        this.memory = memory;
        this.services = services;
    }

    ServiceFactory getServiceFactory() {
        return services;
    }

    public GroupService getService() {
        return Objects.requireNonNull(service);
    }

    /** Returns how long the state has been loading, or 0 if it is loaded. */
    public long getLoadingNanos() {
        return loader == null ? 0 : loader.getAgeNanos();
    }

    public @Nullable GroupService findService() {
        return loader == null ? service : loader.getPartialService();
    }

    boolean hasService(GroupService candidate) {
        return candidate.equals(service);
    }

    void setService(GroupService loaded) {
        replaceState(loaded, null);
        memory.updateAccount();
        loaded.onNotesMissed();
    }

    public void resetService() {
        installService(services.createService());
    }

    /** Replaces the state with one that has no part in the stored log. */
    void installService(GroupService installed) {
        memory.onStateReplaced(0);
        setService(installed);
    }

    /**
     * Replaces the state with that of a stored checkpoint, or the initial one for 0, which is loaded later.
     *
     * @param minSize lower bounds of the heap of that state
     */
    public void deferLoading(long checkpointOpNumber, boolean downloaded, SnapshotSize minSize) {
        replaceWithLoader(createLoader(checkpointOpNumber, downloaded, memory.createReservation()));
        reserveHeap(minSize);
    }

    /** Reserves {@code minSize} for a deferred load, or marks the state as unloaded. */
    public void reserveHeap(SnapshotSize minSize) {
        if (!fitsStateLimit(minSize.stateBytes())
                || !Objects.requireNonNull(loader).tryReserve(minSize.totalBytes())) {
            markUnloaded(minSize, minSize.stateBytes());
        }
    }

    private boolean fitsStateLimit(long stateBytes) {
        return stateBytes == 0 || stateBytes <= memory.getLoadableStateBytes();
    }

    /** Returns true if the state is unloaded, and its known size is within {@code freeBytes} and the limit of all states. */
    public boolean canRetryLoading(long freeBytes) {
        return requiredSize != null
                && requiredSize.totalBytes() <= freeBytes
                && fitsStateLimit(requiredSize.stateBytes());
    }

    public void retryLoading() {
        deferLoading(runner.getReplica().getCheckpointOpNumber(), false, Objects.requireNonNull(requiredSize));
        startLoader();
    }

    private void replaceWithLoader(StateLoader newLoader) {
        replaceState(null, newLoader);
        memory.onStateReplaced(0);
        memory.updateAccount();
    }

    /** Drops the state. The replica keeps its checkpoint and its log, with which it votes and acknowledges. */
    public void unloadState() {
        long stateBytes = memory.getHeldStateBytes();
        // The rest of the log may shrink a state whose load has not ended.
        unloadState(new SnapshotSize(isLoading() ? 0 : stateBytes, memory.getPeakBytes()), stateBytes);
    }

    private void unloadState(SnapshotSize minSize, long stateBytes) {
        replaceWithLoader(createLoader(runner.getReplica().getCheckpointOpNumber(), false, memory.createReservation()));
        markUnloaded(minSize, stateBytes);
    }

    /** If only histories and logs are in the way, which the node frees by itself, {@code stateBytes} stay reserved. */
    private void markUnloaded(SnapshotSize minSize, long stateBytes) {
        LOG.warn(
                "The state of group {} needs at least {} bytes of heap, of which {} are free, and {} with its history, of which {}"
                        + " are free; this member votes without it",
                runner.getGroupId(),
                stateBytes,
                Math.max(0, memory.getLoadableStateBytes()),
                minSize.totalBytes(),
                Math.max(0, memory.getLoadableBytes()));
        memory.endRestart();
        memory.onStateReplaced(fitsStateLimit(stateBytes) ? stateBytes : 0);
        memory.updateAccount();
        requiredSize = minSize;
        runner.onLoaderChanged();
        runner.onStateChanged();
    }

    public boolean isUnloaded() {
        return requiredSize != null;
    }

    /** Returns the least heap that the unloaded state needs, or 0. */
    public long getRequiredBytes() {
        return requiredSize == null ? 0 : requiredSize.totalBytes();
    }

    /** Accounts for the last entries, and unloads the state if they have outgrown the node and the replica does not serve. */
    public void followGrowth() {
        if (service != null && !memory.tryFollowGrowth(service, false) && !replicaServing) {
            unloadState();
        }
    }

    public void clear() {
        replicaServing = false;
        replaceState(null, null);
    }

    private void replaceState(@Nullable GroupService newService, @Nullable StateLoader newLoader) {
        if (isServing()) {
            throw new IllegalStateException(
                    "the state of group " + runner.getGroupId() + " is replaced while it is serving");
        }
        memory.setStreamUsage(0, 0);
        memory.endRestart();
        if (loader != null) {
            loader.abandon();
        }
        requiredSize = null;
        if (runner.isRunning()) {
            runner.getReplica().discardReads();
            stopReads();
        }
        service = newService;
        statelessRecord = newLoader == null ? null : statelessRecord;
        loader = newLoader;
        runner.onLoaderChanged();
    }

    /** A state that is not loaded yet counts as having the lowest level. */
    public int getFeatureLevel() {
        return service == null ? FeatureLevel.INITIAL : service.getFeatureLevel();
    }

    /** A state that is loaded later lacks the notes until then; {@link #setService} reports that. */
    public void recordNote(byte[] note) {
        if (service != null) {
            service.recordNote(note);
            return;
        }
        if (statelessRecord == null) {
            statelessRecord = new StatelessRenewalRecord(loop.getNanoTime());
        }
        statelessRecord.recordNote(note, loop.getNanoTime());
    }

    public byte[] summarizeNotes() {
        if (service != null) {
            return service.summarizeNotes();
        }
        return statelessRecord == null ? new byte[0] : statelessRecord.createSummary(loop.getNanoTime());
    }

    public void onNotesMissed() {
        statelessRecord = null;
        if (service != null) {
            service.onNotesMissed();
        }
    }

    public void stopReads() {
        if (service != null) {
            service.stopReads();
        }
    }

    public boolean isLoading() {
        return loader != null;
    }

    @Nullable
    StateLoader getLoader() {
        return loader;
    }

    boolean isRecovering() {
        return runner.isRecovering() && !runner.isDeleted();
    }

    boolean isPrimary() {
        return runner.isPrimary();
    }

    public void startLoader() {
        if (loader != null && !loader.isStarted() && !isUnloaded()) {
            loader.start(storage, blockingExecutor);
            runner.onLoaderChanged();
        }
    }

    private StateLoader createLoader(long checkpointOpNumber, boolean downloaded, HeapReservation reservation) {
        return new StateLoader(runner, loop, services, checkpointOpNumber, downloaded, loaderOwner, reservation);
    }

    private final class LoaderOwner implements StateLoader.Owner {
        @Override
        public boolean isCurrentLoader(StateLoader candidate) {
            return candidate.equals(loader);
        }

        @Override
        public boolean tryFollowGrowth(GroupService grown) {
            boolean fits = memory.tryFollowGrowth(grown, true);
            if (!fits) {
                unloadState();
            }
            return fits;
        }

        @Override
        public void onMemoryExceeded(SnapshotSize minSize) {
            unloadState(new SnapshotSize(0, minSize.totalBytes()), minSize.stateBytes());
        }

        @Override
        public void onLoaded(GroupService loaded) {
            memory.updateAccount();
            if (!memory.canKeepState()) {
                long stateBytes = memory.getHeldStateBytes();
                unloadState(new SnapshotSize(stateBytes, memory.getPeakBytes()), stateBytes);
                return;
            }
            setService(loaded);
            runner.onStateChanged();
            if (replicaServing) {
                loaded.startServing();
            }
        }
    }

    /** A recovering replica commits megabytes at once, often on uncompiled code, so a loader executes them in slices. */
    public void executeCommand(long opNumber, byte[] command) {
        if (loader != null) {
            loader.onCommitted(command);
        } else if (runner.isRecovering() && !getService().isApplying()) {
            GroupService outdated = getService();
            StateLoader continuation = createLoader(opNumber - 1, false, memory.createReservation());
            replaceState(null, continuation);
            continuation.startFrom(outdated);
            runner.onLoaderChanged();
        } else {
            getService().apply(opNumber, command);
            followGrowth();
        }
    }

    public boolean isServing() {
        return replicaServing && !isLoading();
    }

    public void setReplicaServing(boolean serving) {
        replicaServing = serving;
        if (isServing()) {
            getService().startServing();
        } else if (!isLoading()) {
            getService().stopServing();
        }
    }
}
