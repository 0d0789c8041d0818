package io.viewstamp.server.hosting;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Route;
import io.viewstamp.statemachine.DeletionStep;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.serving.NamespaceService;
import io.viewstamp.storage.GroupStorage;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The state machine of a {@link HostedGroup}, which is in memory, being loaded, or absent while the replica is stopped. */
final class HostedState implements ServiceContext {
    private static final long GOSSIP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final OutageMeter outageMeter = new OutageMeter();
    private final HostedGroup group;
    private final ReplicaLoop replicaLoop;
    private final GroupStorage storage;
    private final long createdNanos;

    // At most one of these two is set.
    private @Nullable GroupService service;
    private @Nullable StateLoader loader;

    private boolean replicaServing;

    HostedState(HostedGroup group, ReplicaLoop replicaLoop, GroupStorage storage) {
        this.group = group;
        this.replicaLoop = replicaLoop;
        this.storage = storage;
        this.createdNanos = replicaLoop.getLoop().getNanoTime();
    }

    GroupService createService() {
        return NamespaceService.create(this, replicaLoop.getContext().options().namespace());
    }

    /** May run on any thread. See {@link NamespaceService#restore} for {@code hasRoom}. */
    GroupService loadService(InputStream content, LongPredicate hasRoom) throws IOException {
        return NamespaceService.restore(
                this, content, replicaLoop.getContext().options().namespace(), hasRoom);
    }

    GroupService getService() {
        return Objects.requireNonNull(service);
    }

    /** Returns the service, also while a loader is executing the log on it. */
    @Nullable
    GroupService findService() {
        return loader == null ? service : loader.getPartialService();
    }

    boolean hasService(GroupService candidate) {
        return candidate.equals(service);
    }

    void setService(GroupService loaded) {
        replaceState(loaded, null);
    }

    void resetService() {
        group.getBudget().onStateReplaced();
        setService(createService());
    }

    /** Replaces the state with that of a stored checkpoint, or the initial one for 0, which is loaded later. */
    void deferLoading(long checkpointOpNumber, boolean downloaded) {
        replaceState(null, new StateLoader(group, checkpointOpNumber, downloaded));
    }

    void clear() {
        replicaServing = false;
        replaceState(null, null);
    }

    private void replaceState(@Nullable GroupService newService, @Nullable StateLoader newLoader) {
        if (isServing()) {
            throw new IllegalStateException(
                    "the state of group " + group.getGroupId() + " is replaced while it is serving");
        }
        setStreamUsage(0, 0);
        if (group.isRunning()) {
            group.getReplica().discardReads();
            stopReads();
        }
        service = newService;
        loader = newLoader;
    }

    /** A state that is not loaded yet counts as having the lowest level. */
    int getFeatureLevel() {
        return service == null ? FeatureLevel.INITIAL : service.getFeatureLevel();
    }

    void stopReads() {
        if (service != null) {
            service.stopReads();
        }
    }

    boolean isLoading() {
        return loader != null;
    }

    @Nullable
    StateLoader getLoader() {
        return loader;
    }

    void startLoader() {
        if (loader != null && !loader.isStarted()) {
            loader.start(storage, replicaLoop.getContext().blockingExecutor());
        }
    }

    /** {@code loaded} has executed every committed command. */
    void onLoaded(GroupService loaded) {
        setService(loaded);
        group.onStatusChanged();
        if (replicaServing) {
            loaded.startServing();
        }
        group.getLoop().runInNextIteration(replicaLoop::startNextLoader);
    }

    /** A recovering replica commits megabytes at once, often on uncompiled code, so a loader executes them in slices. */
    void executeCommand(long opNumber, byte[] command) {
        if (loader != null) {
            loader.onCommitted(command);
        } else if (group.isRecovering() && !getService().isApplying()) {
            GroupService outdated = getService();
            StateLoader continuation = new StateLoader(group, opNumber - 1, false);
            replaceState(null, continuation);
            continuation.startFrom(outdated);
        } else {
            getService().apply(opNumber, command);
        }
    }

    boolean isServing() {
        return replicaServing && !isLoading();
    }

    void setReplicaServing(boolean serving) {
        replicaServing = serving;
        if (isServing()) {
            getService().startServing();
        } else if (!isLoading()) {
            getService().stopServing();
        }
    }

    @Override
    public long getNanoTime() {
        return group.getNanoTime();
    }

    @Override
    public @Nullable String findMemberShortage(long addedBytes, boolean mayUseReserve) {
        return group.getCapacity().findMemberShortage(addedBytes, mayUseReserve);
    }

    @Override
    public @Nullable String findExecutionShortage(long costBytes) {
        return group.getCapacity().findExecutionShortage(costBytes);
    }

    @Override
    public boolean tryChargeWrite(long costBytes, boolean isEssential) {
        return group.getCapacity().tryChargeWrite(costBytes, isEssential);
    }

    @Override
    public boolean tryChargeDeletion(DeletionStep step, long costBytes) {
        return group.getCapacity().tryChargeDeletion(step, costBytes);
    }

    @Override
    public @Nullable String findStreamShortage(boolean isResumed) {
        return replicaLoop.getContext().ledger().findStreamShortage(isResumed);
    }

    @Override
    public void setStreamUsage(int streamCount, long requestBytes) {
        group.getBudget().setStreamUsage(streamCount, requestBytes);
    }

    @Override
    public Route getRoute() {
        return group.getRoute();
    }

    @Override
    public long submit(byte[] command) {
        return group.getReplica().submit(command);
    }

    @Override
    public void confirmPrimary(Runnable action) {
        group.getReplica().confirmPrimary(action);
    }

    @Override
    public void awaitCurrentState(Runnable action) {
        group.getReplica().awaitCurrentState(action);
    }

    @Override
    public void runAtIterationEnd(Runnable action) {
        group.getLoop().defer(createServiceTask(action));
    }

    @Override
    public void runInNextIteration(Runnable action) {
        group.getLoop().runInNextIteration(createServiceTask(action));
    }

    private Runnable createServiceTask(Runnable action) {
        GroupService owner = getService();
        // A loader may hold the owner for a while, and a dropped task would leave one of its queues waiting forever.
        return () -> group.callReplica(_ -> {
            if (owner.equals(findService())) {
                action.run();
            }
        });
    }

    @Override
    public HistoryLimits getHistoryLimits() {
        return replicaLoop
                .getHistoryBudget()
                .getLimits()
                .limitTo(group.getCapacity().getHistoryLimitBytes())
                .withKeepsDeletedKeys(!group.getCapacity().hasMemberWithoutSpareHeap());
    }

    @Override
    public long getProtectedRevision() {
        return group.getBudget().getProtectedRevision();
    }

    @Override
    public int getSupportedFeatureLevel() {
        int level = Math.min(
                replicaLoop.getContext().transport().getClusterFeatureLevel(),
                group.getPeerLevels()
                        .getSupportedLevel(group.getReplica().getConfiguration().members()));
        return level > FeatureLevel.INITIAL && mayLackGossip() ? FeatureLevel.UNKNOWN : level;
    }

    /** A wiped node can become a primary before it knows of the outdated nodes, but never in a group's first view. */
    private boolean mayLackGossip() {
        if (getNanoTime() - createdNanos >= GOSSIP_DELAY_NANOS) {
            return false;
        }
        Route route = getRoute();
        return route.getEpoch() > 0 || route.getView() > 0;
    }

    @Override
    public boolean isRefusingClients() {
        return replicaLoop.getContext().routes().findSuspension(group.getGroupId()) != null;
    }

    OutageMeter getOutageMeter() {
        return outageMeter;
    }

    @Override
    public long getOutageNanos() {
        return outageMeter.getOutageNanos(getNanoTime());
    }

    @Override
    public boolean mayRenewalsBeWaiting() {
        // After a pause, another task may precede the tick that records it.
        replicaLoop.getContext().renewalBacklog().recordLoopDelay(replicaLoop.getDelayNanos(), getNanoTime());
        return group.getRequests().getReports().mayRenewalsBeWaiting();
    }
}
