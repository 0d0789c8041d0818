package io.viewstamp.server.replica;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.budget.HeapReservation;
import io.viewstamp.server.capacity.GroupMemory;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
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

    private boolean replicaServing;

    /** The least heap that an unloaded state needs; 0 for any other. */
    private long requiredBytes;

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

    public @Nullable GroupService findService() {
        return loader == null ? service : loader.getPartialService();
    }

    boolean hasService(GroupService candidate) {
        return candidate.equals(service);
    }

    void setService(GroupService loaded) {
        replaceState(loaded, null);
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
     * @param minHeapBytes a lower bound of the heap of that state
     */
    public void deferLoading(long checkpointOpNumber, boolean downloaded, long minHeapBytes) {
        HeapReservation reservation = memory.createReservation();
        replaceWithLoader(createLoader(checkpointOpNumber, downloaded, reservation), 0);
        if (!reservation.tryGrow(minHeapBytes)) {
            markUnloaded(minHeapBytes);
        }
    }

    private void replaceWithLoader(StateLoader newLoader, long keptBytes) {
        replaceState(null, newLoader);
        memory.onStateReplaced(keptBytes);
        memory.updateAccount();
    }

    /**
     * Drops the state. The replica keeps its checkpoint and its log, with which it votes and acknowledges.
     *
     * @param minHeapBytes what a later load needs
     * @param keptBytes the part of that which stays reserved
     */
    public void unloadState(long minHeapBytes, long keptBytes) {
        replaceWithLoader(
                createLoader(runner.getReplica().getCheckpointOpNumber(), false, memory.createReservation()),
                keptBytes);
        markUnloaded(minHeapBytes);
    }

    private void markUnloaded(long minHeapBytes) {
        LOG.warn(
                "The state of group {} needs at least {} bytes of heap, of which {} are free; this member votes without it",
                runner.getGroupId(),
                minHeapBytes,
                Math.max(0, memory.getLoadableBytes()));
        requiredBytes = Math.max(1, minHeapBytes);
        runner.onLoaderChanged();
        runner.onStateChanged();
    }

    public boolean isUnloaded() {
        return requiredBytes > 0;
    }

    /** Returns the least heap that the unloaded state needs, or 0. */
    public long getRequiredBytes() {
        return requiredBytes;
    }

    /** Unloads the state of a replica that does not serve, if its last entries have outgrown the node. */
    public void followGrowth() {
        if (service != null && !replicaServing) {
            var _ = loaderOwner.tryFollowGrowth(service);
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
        if (loader != null) {
            loader.abandon();
        }
        requiredBytes = 0;
        if (runner.isRunning()) {
            runner.getReplica().discardReads();
            stopReads();
        }
        service = newService;
        loader = newLoader;
        runner.onLoaderChanged();
    }

    /** A state that is not loaded yet counts as having the lowest level. */
    public int getFeatureLevel() {
        return service == null ? FeatureLevel.INITIAL : service.getFeatureLevel();
    }

    /** Drops the note while the state is being loaded; {@link #setService} then reports that. */
    public void recordNote(byte[] note) {
        if (service != null) {
            service.recordNote(note);
        }
    }

    public byte[] summarizeNotes() {
        return service == null ? new byte[0] : service.summarizeNotes();
    }

    public void onNotesMissed() {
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
            boolean fits = memory.tryFollowGrowth(grown, isLoading());
            if (!fits) {
                onMemoryExceeded(memory.getPeakBytes());
            }
            return fits;
        }

        @Override
        public void onMemoryExceeded(long minHeapBytes) {
            unloadState(minHeapBytes, 0);
        }

        @Override
        public void onLoaded(GroupService loaded) {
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
