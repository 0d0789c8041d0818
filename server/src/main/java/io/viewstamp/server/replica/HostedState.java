package io.viewstamp.server.replica;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.server.capacity.GroupBudget;
import io.viewstamp.server.capacity.MeasuredState;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.storage.GroupStorage;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The state machine of a replica, which is in memory, being loaded, or absent while the replica is stopped. */
public final class HostedState implements MeasuredState {
    private final ReplicaRunner runner;
    private final Loop loop;
    private final GroupStorage storage;
    private final Executor blockingExecutor;
    private final GroupBudget budget;
    private final ServiceFactory services;

    // At most one of these two is set.
    private @Nullable GroupService service;
    private @Nullable StateLoader loader;

    private boolean replicaServing;

    public HostedState(
            ReplicaRunner runner,
            Loop loop,
            GroupStorage storage,
            Executor blockingExecutor,
            GroupBudget budget,
            ServiceFactory services) {
        this.runner = runner;
        this.loop = loop;
        this.storage = storage;
        this.blockingExecutor = blockingExecutor;
        this.budget = budget;
        this.services = services;
    }

    @Override
    public GroupService createService() {
        return services.createService();
    }

    ServiceFactory getServiceFactory() {
        return services;
    }

    public GroupService getService() {
        return Objects.requireNonNull(service);
    }

    @Override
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
        budget.onStateReplaced();
        setService(createService());
    }

    /** Replaces the state with that of a stored checkpoint, or the initial one for 0, which is loaded later. */
    public void deferLoading(long checkpointOpNumber, boolean downloaded) {
        replaceState(null, createLoader(checkpointOpNumber, downloaded));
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
        budget.setStreamUsage(0, 0);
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

    @Override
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

    public void startLoader() {
        if (loader != null && !loader.isStarted()) {
            loader.start(storage, blockingExecutor);
            runner.onLoaderChanged();
        }
    }

    private StateLoader createLoader(long checkpointOpNumber, boolean downloaded) {
        return new StateLoader(
                runner,
                loop,
                services,
                checkpointOpNumber,
                downloaded,
                candidate -> candidate.equals(loader),
                this::onLoaded);
    }

    /** {@code loaded} has executed every committed command. */
    private void onLoaded(GroupService loaded) {
        setService(loaded);
        runner.onStateLoaded();
        if (replicaServing) {
            loaded.startServing();
        }
    }

    /** A recovering replica commits megabytes at once, often on uncompiled code, so a loader executes them in slices. */
    public void executeCommand(long opNumber, byte[] command) {
        if (loader != null) {
            loader.onCommitted(command);
        } else if (runner.isRecovering() && !getService().isApplying()) {
            GroupService outdated = getService();
            StateLoader continuation = createLoader(opNumber - 1, false);
            replaceState(null, continuation);
            continuation.startFrom(outdated);
            runner.onLoaderChanged();
        } else {
            getService().apply(opNumber, command);
        }
    }

    @Override
    public long getDecodedBytes() {
        return loader == null ? 0 : loader.getDecodedBytes();
    }

    @Override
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
