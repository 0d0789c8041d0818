package io.viewstamp.server.hosting;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Route;
import io.viewstamp.server.admission.DeliveryWindow;
import io.viewstamp.server.capacity.GroupCapacity;
import io.viewstamp.server.capacity.GroupMemory;
import io.viewstamp.server.replica.PeerLevels;
import io.viewstamp.server.serving.OutageMeter;
import io.viewstamp.server.serving.TickClock;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.MemoryReserver;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.WritePriority;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Gives the state machine of one group its replica, its loop and the admission of its writes. */
final class GroupServiceContext implements ServiceContext {
    private static final long GOSSIP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final ServiceHost group;
    private final Loop loop;
    private final HostingContext context;
    private final GroupCapacity capacity;
    private final PeerLevels peerLevels;
    private final DeliveryWindow deliveryWindow;
    private final TickClock tickClock;
    private final OutageMeter outageMeter;
    private final long createdNanos;

    GroupServiceContext(
            ServiceHost group,
            Loop loop,
            HostingContext context,
            GroupCapacity capacity,
            PeerLevels peerLevels,
            DeliveryWindow deliveryWindow,
            TickClock tickClock) {
        this.tickClock = tickClock;
        this.outageMeter = new OutageMeter(tickClock);
        this.group = group;
        this.loop = loop;
        this.context = context;

        this.capacity = capacity;
        this.peerLevels = peerLevels;
        this.deliveryWindow = deliveryWindow;
        this.createdNanos = loop.getNanoTime();
    }

    @Override
    public long getNanoTime() {
        return loop.getNanoTime();
    }

    @Override
    public MemoryReserver getMemoryReserver() {
        return capacity.reservations();
    }

    @Override
    public boolean admitsWrite(WritePriority priority, long costBytes) {
        return capacity.gate()
                .admitsWrite(
                        group.getReplica(),
                        priority,
                        Objects.requireNonNull(group.findService()).getFeatureLevel());
    }

    @Override
    public @Nullable String findStreamShortage(boolean isResumed, int spareCount, long spareRequestBytes) {
        return context.ledger()
                .findStreamShortage(isResumed, GroupMemory.estimateStreamBytes(spareCount, spareRequestBytes));
    }

    @Override
    public void setStreamUsage(int streamCount, long requestBytes) {
        capacity.memory().setStreamUsage(streamCount, requestBytes);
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
    public RandomGenerator getRandom() {
        return loop.getRandom();
    }

    @Override
    public void confirmPrimary(Runnable action) {
        group.getReplica().confirmPrimary(action);
    }

    @Override
    public void confirmNote(byte[] note, Runnable action) {
        group.getReplica().confirmNote(note, action);
    }

    @Override
    public void collectNoteSummaries(Consumer<List<byte[]>> consumer) {
        group.getReplica().collectNoteSummaries(consumer);
    }

    @Override
    public void awaitCurrentState(Runnable action) {
        group.getReplica().awaitCurrentState(action);
    }

    @Override
    public void runAtIterationEnd(Runnable action) {
        loop.defer(createServiceTask(action));
    }

    @Override
    public void runInNextIteration(Runnable action) {
        loop.runInNextIteration(createServiceTask(action));
    }

    @Override
    public boolean hasDeliveryCapacity() {
        return deliveryWindow.hasCapacity();
    }

    @Override
    public boolean isLoopSaturated() {
        return deliveryWindow.isLoopSaturated();
    }

    @Override
    public void scheduleDelivery(BooleanSupplier step) {
        boolean[] hasNextStep = {false};
        Runnable task = createServiceTask(() -> hasNextStep[0] = step.getAsBoolean());
        deliveryWindow.addSteps(() -> {
            hasNextStep[0] = false;
            task.run();
            return hasNextStep[0];
        });
    }

    private Runnable createServiceTask(Runnable action) {
        GroupService owner = Objects.requireNonNull(group.findService());
        // A loader may hold the owner for a while, and a dropped task would leave one of its queues waiting forever.
        return () -> group.callReplica(_ -> {
            if (owner.equals(group.findService())) {
                action.run();
                group.followStateGrowth();
            }
        });
    }

    @Override
    public HistoryLimits getHistoryLimits() {
        return capacity.reservations().getHistoryLimits(context.options().namespace());
    }

    @Override
    public int getSupportedFeatureLevel() {
        int level = Math.min(
                context.transport().getClusterFeatureLevel(),
                peerLevels.getSupportedLevel(
                        group.getReplica().getConfiguration().members()));
        return level > FeatureLevel.INITIAL && mayLackGossip() ? FeatureLevel.UNKNOWN : level;
    }

    /**
     * Only nodes of at least {@code MIN_SUPPORTED} acknowledge this primary. They may relay the log to an older member, which
     * stops at the entry that raises the level. Release 0.1.0 skips that entry in a namespace that is not active yet.
     */
    @Override
    public int getGuaranteedFeatureLevel(boolean isActive) {
        boolean isSafe =
                isActive || (context.transport().getClusterFeatureLevel() > FeatureLevel.INITIAL && !mayLackGossip());
        // A simulated node of 0.3.0 waits for its handshakes.
        return isSafe && context.options().featureLevel() > FeatureLevel.MIN_SUPPORTED
                ? FeatureLevel.MIN_SUPPORTED
                : FeatureLevel.UNKNOWN;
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
        return context.routes().findSuspension(group.getGroupId()) != null
                || context.transport().areClientHandshakesPaused();
    }

    /** @param hasPrimary the replica is normal, and its primary is reachable */
    void tick(boolean hasPrimary) {
        outageMeter.setAvailable(hasPrimary && !isRefusingClients());
    }

    @Override
    public long getOutageNanos() {
        return outageMeter.getOutageNanos(getNanoTime());
    }

    @Override
    public long getRunningNanos() {
        return tickClock.getRunningNanos(getNanoTime());
    }

    @Override
    public boolean mayRenewalsBeWaiting() {
        return group.mayRenewalsBeWaiting();
    }

    @Override
    public void recordRenewalDelay(long delayNanos) {
        group.recordRenewalDelay(delayNanos);
    }

    @Override
    public boolean hasRecentLoopDelay() {
        return group.hasRecentLoopDelay();
    }
}
