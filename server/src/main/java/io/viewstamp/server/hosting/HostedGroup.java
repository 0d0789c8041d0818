package io.viewstamp.server.hosting;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.SetAsideReplica;
import io.viewstamp.protocol.ShardStatistics;
import io.viewstamp.replication.Checkpoints;
import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.Message;
import io.viewstamp.replication.ProtocolEvent;
import io.viewstamp.replication.ReadLeaseSetting;
import io.viewstamp.replication.ReceiveWindow;
import io.viewstamp.replication.Replica;
import io.viewstamp.replication.ReplicaHost;
import io.viewstamp.replication.ReplicaReport;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.replication.ReplicaStorage;
import io.viewstamp.replication.StoredReplica;
import io.viewstamp.replication.ViewstampedReplica;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.ReplicaCapacity;
import io.viewstamp.server.capacity.CapacityHost;
import io.viewstamp.server.capacity.GroupCapacity;
import io.viewstamp.server.capacity.GroupMemory;
import io.viewstamp.server.capacity.GroupReservations;
import io.viewstamp.server.capacity.WriteGate;
import io.viewstamp.server.replica.GroupCheckpoints;
import io.viewstamp.server.replica.GroupLog;
import io.viewstamp.server.replica.HostedState;
import io.viewstamp.server.replica.LoggedReadLease;
import io.viewstamp.server.replica.PeerLevels;
import io.viewstamp.server.replica.ServiceFactory;
import io.viewstamp.server.replica.StatusLog;
import io.viewstamp.server.serving.GroupRequests;
import io.viewstamp.server.serving.MemberChannel;
import io.viewstamp.server.serving.ServingReplica;
import io.viewstamp.server.serving.TickClock;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.snapshot.SnapshotSize;
import io.viewstamp.storage.GroupStorage;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one replica to its service, storage and peers. Every call into the replica or the service passes through
 * this class, so an exception from either discards both, and they are rebuilt from the durable state.
 */
final class HostedGroup implements ReplicaHost, ServiceHost, ServingReplica, CapacityHost {
    private static final Logger LOG = LoggerFactory.getLogger(HostedGroup.class);
    private static final long RECENT_USE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** How long a busy group in normal operation may postpone {@link #tickServiceWithMaintenance}. */
    private static final long MAINTENANCE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    // A group is busy after this many ticks in succession with events. It cannot sleep until its next maintenance.
    private static final int MIN_BUSY_TICK_COUNT = 3;
    private static final long MAX_BUSY_TICK_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(3 * TickClock.INTERVAL_MILLIS);

    /** Of a checkpoint with the smallest keys. */
    private static final int MAX_HEAP_TO_FILE_RATIO = 3;

    private final long groupId;
    private final GroupOwner owner;
    private final PeerHealth peers;

    private final LoopResources resources;
    private final TickScheduler.Entry ticks;
    private final Loop loop;
    private final HostingContext context;
    private final GroupStorage storage;
    private final GroupLog log;
    private final GroupMemory memory;
    private final GroupReservations reservations;
    private final WriteGate gate;
    private final StateResidency residency;
    private final GroupServiceContext serviceContext;
    private final GroupCheckpoints checkpoints;
    private final HostedState state;
    private final GroupRequests requests;
    private final StatusLog statusLog;
    private final PeerLevels peerLevels;
    private final Backoff rebuildBackoff = new Backoff(TimeUnit.MILLISECONDS.toNanos(100), TimeUnit.MINUTES.toNanos(1));
    private final Runnable flushTask = this::flush;

    /** Null before the start, after a failure and after the deletion. */
    private @Nullable Replica replica;

    private @Nullable ReplicaReport report;
    private long notifiedSequence;
    private long lastTickNanos;
    private long lastMaintenanceNanos;
    private long busyTickCount;
    private boolean hasEventSinceTick;
    private boolean statusChanged;
    private boolean flushDeferred;
    private boolean isTicking;
    private boolean deleted;

    /** The members that this group has added to {@link LoopResources#memberNodes}. */
    private List<String> countedMembers = List.of();

    /** True from an event until {@link #describeChange}. */
    private boolean isReportOutdated;

    /** A description that is still valid, because the group has had no event or tick since. */
    private @Nullable HostedReplica cachedDescription;

    /** Counts messages and requests for a flush. Except for a checkpoint, each effect of a tick is one of them. */
    private int outputCount;

    HostedGroup(long groupId, GroupOwner owner, HostingContext context, LoopResources resources) {
        this.groupId = groupId;
        this.owner = owner;
        this.loop = owner.getLoop();
        this.context = context;
        this.peers = resources.peers();
        this.resources = resources;
        this.ticks = resources.ticks().addEntry(this::tick, this::hasClients);
        this.storage = context.storage().openGroup(groupId, loop);
        this.log = new GroupLog(storage, resources.durability(), this::onDurable);
        this.statusLog = new StatusLog(context.nodeName(), groupId);
        this.peerLevels = new PeerLevels(context.transport()::getFeatureLevel);
        this.memory = new GroupMemory(groupId, context.ledger(), this);
        this.reservations = new GroupReservations(
                context.ledger(), memory, this, loop.getRandom().nextLong());
        this.gate = new WriteGate(context.ledger(), this, this::transferPrimary);
        GroupCapacity capacity = new GroupCapacity(memory, reservations, gate);
        this.serviceContext = new GroupServiceContext(
                this, loop, context, capacity, peerLevels, owner.getDeliveryWindow(), resources.tickClock());
        ServiceFactory services =
                new ServiceFactory(serviceContext, context.options().namespace());
        this.state = new HostedState(this, loop, storage, context.blockingExecutor(), memory, services);
        this.checkpoints = new GroupCheckpoints(this, resources.checkpoints(), storage, log, state, memory);
        this.residency = new StateResidency(this, context.ledger(), memory, state, checkpoints);
        this.requests = new GroupRequests(
                this,
                owner,
                new MemberChannel(context.transport(), loop, groupId),
                capacity.gate(),
                context.budget().getBuffers(),
                context.renewalBacklog(),
                context.groupActivity()::isShared,
                context.options());
    }

    @Override
    public long getGroupId() {
        return groupId;
    }

    GroupRequests getRequests() {
        return requests;
    }

    HostedState getState() {
        return state;
    }

    @Override
    public Replica getReplica() {
        return Objects.requireNonNull(replica);
    }

    GroupLog getLog() {
        return log;
    }

    /** Starts a replica with the initial state, in place of the current one if there is any. */
    void start(Function<ReplicaHost, Replica> factory) {
        closeReplica();
        state.resetService();
        launchReplica(factory);
    }

    /** Starts the first replica of this group on a node that has lost its state. */
    void startRecovering(Configuration configuration) {
        state.deferLoading(0, false, SnapshotSize.ZERO);
        launchReplica(host -> ViewstampedReplica.startRecovering(host, configuration));
    }

    void restart(StoredReplica stored) {
        log.setStoredState(stored);
        state.deferLoading(stored.checkpointOpNumber(), false, SnapshotSize.ZERO);
        SnapshotSize minSize = new SnapshotSize(0, checkpoints.getCheckpointBytes());
        launchReplica(host -> ViewstampedReplica.restart(host, stored));
        if (state.isLoading()) {
            memory.onRestarted();
            // The account includes the stored log only from here on.
            state.reserveHeap(minSize);
        }
    }

    private long estimateMaxStoredBytes() {
        return MAX_HEAP_TO_FILE_RATIO * (checkpoints.getMeasuredBytes() + getLogBytes());
    }

    private void launchReplica(Function<ReplicaHost, Replica> factory) {
        try {
            replica = factory.apply(this);
            reportOutput();
            notifiedSequence = 0;
            onStatusChanged();
            memory.updateAccount();
        } catch (RuntimeException | Error e) {
            fail(e);
        }
    }

    /** Returns true if a learner for {@code configuration} may replace the current replica. */
    boolean isRetiredBefore(Configuration configuration) {
        return replica != null
                && report != null
                && (report.status() == ReplicaStatus.RETIRING || report.status() == ReplicaStatus.RETIRED)
                && configuration.epoch() >= report.configuration().epoch();
    }

    void delete() {
        stopPermanently();
        storage.delete();
    }

    /** Stops the replica as {@link #delete} does, but keeps its data. Returns null if it has none. */
    @Nullable
    SetAsideGroup setAside(String namespace) {
        HostedReplica hosted = describe();
        StoredReplica stored = log.getStoredState();
        if (hosted == null || stored == null || stored.getOpNumber() == 0) {
            delete();
            return null;
        }
        long sizeBytes = Math.max(hosted.copyBytes(), state.isLoading() ? estimateMaxStoredBytes() : 0);
        stopPermanently();
        return SetAsideGroup.create(
                context,
                storage,
                stored,
                SetAsideReplica.newBuilder()
                        .setGroupId(groupId)
                        .setNamespace(namespace)
                        .setEpoch(hosted.report().configuration().epoch())
                        .setOpNumber(stored.getOpNumber())
                        .setSizeBytes(sizeBytes)
                        .build());
    }

    private void stopPermanently() {
        callLoadedService(GroupService::stopServing);
        callLoadedService(GroupService::stopReads);
        deleted = true;
        closeReplica();
        requests.abortAll("group " + groupId + " is deleted");
        checkpoints.releaseReservations();
        memory.close();
        ticks.cancel();
        setCountedMembers(List.of());
    }

    private void closeReplica() {
        requests.getSharedReads().onReplicaChanged();
        Replica closing = replica;
        replica = null;
        state.clear();

        if (closing != null) {
            try {
                closing.close();
            } catch (RuntimeException e) {
                LOG.warn("Cannot close the replica of group {} on {}", groupId, context.nodeName(), e);
            }
        }
    }

    @Override
    public void fail(Throwable cause) {
        long delayNanos = rebuildBackoff.getNextDelayNanos(loop.getNanoTime());
        LOG.error(
                "The replica of group {} on {} failed, and is rebuilt from its durable state in {} ms",
                groupId,
                context.nodeName(),
                TimeUnit.NANOSECONDS.toMillis(delayNanos),
                cause);
        closeReplica();
        requests.abortAll("the replica of group " + groupId + " on node " + context.nodeName() + " failed");
        if (report != null) {
            report = copyWithoutServing(report, ReplicaStatus.RECOVERING);
            statusChanged = true;
            requestFlush();
        }
        loop.schedule(delayNanos, () -> log.awaitDurable(this::rebuild));
        context.observer().onReplicaFailed(groupId, cause);
    }

    private static ReplicaReport copyWithoutServing(ReplicaReport last, ReplicaStatus status) {
        return new ReplicaReport(
                last.configuration(),
                status,
                last.view(),
                last.lastNormalView(),
                last.primary(),
                false,
                last.opNumber(),
                last.commitNumber(),
                last.stateLost(),
                last.declaredLost(),
                List.of());
    }

    private void rebuild() {
        StoredReplica stored = log.getStoredState();
        if (deleted) {
            return;
        }
        if (stored == null) {
            delete();
            owner.removeGroup(groupId);
        } else {
            restart(stored);
        }
    }

    @Override
    public boolean hasLostState() {
        return report != null && report.stateLost();
    }

    @Override
    public boolean isRecovering() {
        return report != null && report.status() == ReplicaStatus.RECOVERING;
    }

    @Override
    public boolean isPrimary() {
        return report != null && !isRecovering() && report.primary().equals(context.nodeName());
    }

    @Override
    public boolean isRunning() {
        return replica != null;
    }

    @Override
    public void callReplica(Consumer<Replica> action) {
        wake();
        runReplicaAction(action);
    }

    private void runReplicaAction(Consumer<Replica> action) {
        if (replica == null) {
            return;
        }
        try {
            action.accept(replica);
        } catch (RuntimeException | Error e) {
            fail(e);
        }
    }

    @Override
    public void callLoadedService(Consumer<GroupService> action) {
        if (replica == null || state.isLoading()) {
            return;
        }
        wake();
        try {
            action.accept(state.getService());
        } catch (RuntimeException | Error e) {
            fail(e);
        }
    }

    @Override
    public Consumer<Runnable> createCallbackRunner() {
        int failureCount = rebuildBackoff.getTotalCount();
        return callback -> {
            if (failureCount == rebuildBackoff.getTotalCount()) {
                callReplica(_ -> callback.run());
            }
        };
    }

    @Override
    public void onCheckpointInvalid(long opNumber) {
        fail(new IOException("the checkpoint at opNumber=" + opNumber + " is invalid"));
        log.discardState();
        checkpoints.requireImmediateLoading();
    }

    @Override
    public boolean tryHandleRequest(ClientRequest request, Caller caller) {
        if (request.getBodyCase() != Request.BodyCase.WATCH
                && request.getBodyCase() != Request.BodyCase.GET_NAMESPACE_INFO) {
            ticks.recordUse();
        }
        wake();
        try {
            return state.getService().tryHandle(request, caller);
        } catch (RuntimeException | Error e) {
            fail(e);
            return true;
        }
    }

    void onMessage(String sender, Envelope envelope) {
        boolean isAdmitted = context.transport().getFeatureLevel(sender) == FeatureLevel.CURRENT
                || peerLevels.admitMessage(sender, state.getFeatureLevel());
        if (replica == null || !isAdmitted) {
            return;
        }
        // A note starts no timer. If it changes the view or an incarnation, the flush that follows wakes the group.
        if (!(envelope.message() instanceof Message.RecordNotes)) {
            wake();
        }
        try {
            replica.onMessage(sender, envelope);
        } catch (RuntimeException | Error e) {
            fail(e);
        }
        resumeParkedRequests();
    }

    void onServingMessage(String sender, ServingMessage message) {
        switch (message.getBodyCase()) {
            case RESERVATION_REQUEST ->
                callReplica(_ -> reservations.onRequest(sender, message.getReservationRequest()));
            case RESERVATION_RESPONSE ->
                callReplica(_ -> reservations.onResponse(sender, message.getReservationResponse()));
            case UNLOADED_NOTICE ->
                callReplica(running -> residency.onNotice(running, sender, message.getUnloadedNotice()));
            default -> requests.onServingMessage(sender, message);
        }
    }

    private void onDurable(long sequence) {
        if (replica == null || sequence <= notifiedSequence) {
            return;
        }
        notifiedSequence = sequence;
        wake();
        try {
            replica.onDurable(sequence);
        } catch (RuntimeException | Error e) {
            fail(e);
        }
        resumeParkedRequests();
    }

    void onPeerConnected(String node) {
        if (getMembers().contains(node)) {
            callReplica(running -> running.onPeerConnected(node));
        }
        if (report != null) {
            requests.onPeerReconnected(node, report.primary());
        }
    }

    boolean wasRecentlyAwake() {
        return loop.getNanoTime() - lastTickNanos < RECENT_USE_NANOS || ticks.wasRecentlyUsed();
    }

    boolean isForeground() {
        return ticks.isForeground();
    }

    void onReachabilityChanged() {
        callReplica(Replica::onReachabilityChanged);
        requests.resume();
        requests.onPeerHealthChanged();
    }

    @Override
    public void wake() {
        if (isTicking) {
            return;
        }
        hasEventSinceTick = true;
        ticks.wake();
        markReportOutdated();
    }

    private void markReportOutdated() {
        cachedDescription = null;
        if (!isReportOutdated) {
            isReportOutdated = true;
            owner.onReportOutdated(this);
        }
    }

    /** Returns the result of {@link #getTickDelayMillis} after the tick. */
    private long tick() {
        context.observer().onGroupTicked(groupId);
        long nowNanos = loop.getNanoTime();
        busyTickCount = hasEventSinceTick && nowNanos - lastTickNanos < MAX_BUSY_TICK_GAP_NANOS ? busyTickCount + 1 : 0;
        hasEventSinceTick = false;
        lastTickNanos = nowNanos;
        context.groupActivity().recordUse(groupId, nowNanos);
        markReportOutdated();
        boolean includesMaintenance = !canPostponeMaintenance();
        runTimers(includesMaintenance);
        if (!includesMaintenance) {
            return 0;
        }
        long delayMillis = getTickDelayMillis();
        if (delayMillis > 0 && requests.hasRecentRenewals()) {
            owner.wakeOnRenewalBacklog(this);
        }
        return delayMillis;
    }

    private void runTimers(boolean includesMaintenance) {
        isTicking = true;
        peerLevels.tick();
        requests.tick();
        serviceContext.tick(report != null && report.status() == ReplicaStatus.NORMAL && !isBetweenPrimaries());
        runReplicaAction(Replica::tick);
        if (includesMaintenance) {
            runReplicaAction(this::tickServiceWithMaintenance);
        } else {
            callLoadedService(GroupService::tick);
        }
        resumeParkedRequests();
        isTicking = false;
    }

    /** The log reports its own growth to the ledger, and any shortage of memory narrows the node's window. */
    private boolean canPostponeMaintenance() {
        return busyTickCount >= MIN_BUSY_TICK_COUNT
                && lastTickNanos - lastMaintenanceNanos < MAINTENANCE_INTERVAL_NANOS
                && report != null
                && report.status() == ReplicaStatus.NORMAL
                && !state.isLoading()
                && context.ledger().getReceiveWindow() == ReceiveWindow.OPEN
                && memory.getUsage().logBytes()
                        < context.ledger().getLogLimits().checkpointBytes()
                && memory.hasReportedStreams();
    }

    /** Measures the replica's memory, and starts a checkpoint if one is due. This reads most of the group's objects. */
    private void tickServiceWithMaintenance(Replica running) {
        lastMaintenanceNanos = lastTickNanos;
        residency.tick(running, Objects.requireNonNull(report));
        if (!state.isLoading()) {
            state.getService().tick();
            checkpoints.checkpointIfDue(running, state.getService());
        }
    }

    /** Returns how long a tick has no effect without an event. Has one term for each step of its timers and maintenance. */
    private long getTickDelayMillis() {
        if (!peerLevels.isIdle() || !requests.isIdle()) {
            return 0;
        } else if (replica == null) {
            return Long.MAX_VALUE;
        } else if (!replica.isIdle() || !memory.isIdle() || !residency.isIdle()) {
            return 0;
        } else if (state.isLoading()) {
            return Long.MAX_VALUE;
        }
        // The serving clock must be read during a suspension, so that it omits that time.
        boolean isSuspended = isServing() && serviceContext.isRefusingClients();
        return isSuspended || !checkpoints.isIdle() ? 0 : state.getService().getTickDelayMillis();
    }

    /** Fails the replica if the group sleeps although a tick has an effect, which shows a missing call of {@link #wake}. */
    void verifySleep() {
        if (!ticks.isSleeping(loop.getNanoTime())) {
            return;
        }
        long delayMillis = getTickDelayMillis();
        int initialOutputCount = outputCount;
        runTimers(true);
        boolean needsCheckpoint = replica != null && !state.isLoading() && !checkpoints.isIdle();
        if (delayMillis <= 0 || outputCount != initialOutputCount || needsCheckpoint) {
            fail(new IllegalStateException("group " + groupId + " sleeps with tickDelayMillis=" + delayMillis
                    + ", and its tick has outputCount=" + (outputCount - initialOutputCount) + " and needsCheckpoint="
                    + needsCheckpoint));
        } else if (getTickDelayMillis() <= TickClock.INTERVAL_MILLIS) {
            ticks.wake();
        }
    }

    private void setCountedMembers(List<String> newMembers) {
        if (!newMembers.equals(countedMembers)) {
            resources.memberNodes().replaceMembers(countedMembers, newMembers);
            countedMembers = newMembers;
        }
    }

    private void resumeParkedRequests() {
        if (requests.hasParkedRequests()) {
            requestFlush();
        }
    }

    private void flush() {
        if (statusChanged) {
            statusChanged = false;
            publishStatus();
            if (isPrimary()) {
                state.startLoader();
            }
        }
        requests.resume();
        flushDeferred = false;
        callReplica(Replica::flush);
        runReplicaAction(checkpoints::checkpointIfMemoryIsShort);
        if (isServing()) {
            memory.reportAdmittedWrites(state.getService());
        }
        reportOutput();
        if (statusChanged) {
            requestFlush();
        }
    }

    private void reportOutput() {
        if (replica != null) {
            context.observer().onReplicaOutput(groupId, replica);
        }
    }

    private void publishStatus() {
        HostedReplica hosted = describe();
        if (hosted != null && !deleted) {
            onLoaderChanged();
            setCountedMembers(hosted.report().status() == ReplicaStatus.RETIRED ? List.of() : getMembers());
            requests.onStatusChanged(hosted.report());
            statusLog.logChange(hosted.report(), context.routes().find(groupId));
            context.observer().onReplicaChanged(groupId, hosted.report());
            owner.callControlPlane(controlPlane -> controlPlane.onReplicaChanged(hosted));
        }
    }

    /** Returns null if no replica of this group has started yet. */
    @Nullable
    HostedReplica describe() {
        return describe(GroupService::getInfoWithoutShardTotals);
    }

    /** As {@link #describe()}, and on a primary with the figures of the shard sets, which need a scan of all shards. */
    @Nullable
    HostedReplica describeWithShards() {
        if (!isServing()) {
            return describe();
        }
        return describe(service -> {
            ShardStatistics statistics = service.computeShardStatistics();
            return statistics == null
                    ? service.getInfo()
                    : service.getInfo().toBuilder()
                            .setShardStatistics(statistics)
                            .build();
        });
    }

    private @Nullable HostedReplica describe(Function<GroupService, NamespaceInfo> infoReader) {
        NamespaceInfo[] info = {NamespaceInfo.getDefaultInstance()};
        runReplicaAction(running -> {
            report = running.getReport();
            if (!state.isLoading()) {
                info[0] = infoReader.apply(state.getService());
            } else {
                report = copyWithoutServing(report, report.status());
            }
        });
        long copyBytes = Math.max(
                memory.getUsage().getSnapshotBytes(),
                Math.max(state.getRequiredBytes(), checkpoints.getMeasuredBytes()));
        return report == null
                ? null
                : new HostedReplica(
                        groupId,
                        report,
                        state.isLoading(),
                        new ReplicaCapacity(
                                state.isUnloaded(),
                                context.ledger().cannotFreeLog() || checkpoints.isDownloadRefused(),
                                residency.listUnloadedBackups()),
                        info[0],
                        copyBytes,
                        requests.getRequestCount());
    }

    /** As {@link #describe}, but also null after the deletion. The next event or tick calls {@link GroupOwner#onReportOutdated}. */
    @Nullable
    HostedReplica describeChange() {
        isReportOutdated = false;
        return deleted ? null : describe();
    }

    /** As {@link #describeWithShards}. Of a sleeping group, only the remaining time of a lock wait changes. */
    @Nullable
    HostedReplica describeWithCache() {
        HostedReplica description = cachedDescription == null ? describeWithShards() : cachedDescription;
        cachedDescription =
                description == null || ticks.isAwake() || description.info().hasLockWait() ? null : description;
        return description;
    }

    @Override
    public boolean hasClients() {
        return requests.hasCallers();
    }

    @Override
    public boolean isServing() {
        return state.isServing();
    }

    @Override
    public boolean isAcceptingWrites() {
        return replica != null && replica.isAcceptingCommands() && !owner.isStorageBacklogged();
    }

    @Override
    public boolean isBetweenPrimaries() {
        if (isServing() || report == null) {
            return false;
        }
        return switch (report.status()) {
            case VIEW_CHANGE, TRANSITIONING -> true;
            case NORMAL -> report.primary().equals(context.nodeName()) || !isReachable(report.primary());
            case RECOVERING, LEARNER, RETIRING, RETIRED -> false;
        };
    }

    @Override
    public @Nullable String findPrimaryForForwarding() {
        return report != null
                        && report.status() == ReplicaStatus.NORMAL
                        && !state.isLoading()
                        && !report.primary().equals(context.nodeName())
                        && isReachable(report.primary())
                ? report.primary()
                : null;
    }

    @Override
    public List<String> listReachablePeers() {
        return getMembers().stream()
                .filter(node -> !node.equals(context.nodeName()) && isReachable(node))
                .toList();
    }

    @Override
    public boolean isQuorumReachable() {
        return peers.areAllReachable()
                || listReachablePeers().size() >= getMembers().size() / 2;
    }

    @Override
    public List<String> getMembers() {
        return report == null ? List.of() : report.configuration().members();
    }

    @Override
    public void probePrimary() {
        callReplica(Replica::probePrimary);
    }

    void transferPrimaryIfStalled() {
        gate.transferPrimaryIfStalled();
    }

    /** Hands the primary role to one of the caught-up backups that are {@code suitable}, outside of the current call. */
    void transferPrimary(Predicate<String> suitable) {
        loop.runInNextIteration(() -> callReplica(running -> running.getReport().caughtUpBackups().stream()
                .filter(suitable)
                .min(Comparator.comparing(this::isImpaired))
                .ifPresent(running::transferPrimary)));
    }

    @Override
    public boolean hasLoadedState() {
        return replica != null && !state.isLoading();
    }

    @Override
    public void followStateGrowth() {
        state.followGrowth();
    }

    @Override
    public long getLogBytes() {
        return replica == null ? 0 : replica.getLogBytes();
    }

    /** An uncommitted entry is yet to be copied into the state and into the history. */
    @Override
    public long getPendingLogBytes() {
        return replica == null ? 0 : 2 * replica.getUncommittedLogBytes() + checkpoints.getRewriteBytes(replica);
    }

    @Override
    public int getNodeLevel(String node) {
        return node.equals(context.nodeName())
                ? FeatureLevel.CURRENT
                : context.transport().getFeatureLevel(node);
    }

    @Override
    public void sendServingMessage(String node, ServingMessage.Builder message) {
        context.transport().sendServingMessage(loop, node, groupId, message.build());
    }

    @Override
    public @Nullable GroupService findService() {
        return state.findService();
    }

    @Override
    public long getLoadingNanos() {
        return state.getLoadingNanos();
    }

    @Override
    public void onStateChanged() {
        onStatusChanged();
        loop.runInNextIteration(owner::startNextLoader);
    }

    @Override
    public void onLoaderChanged() {
        wake();
        resources.loads().updateState(state);
    }

    @Override
    public void scheduleLoaderSlice(Runnable slice) {
        resources.loads().scheduleSlice(state, slice);
    }

    @Override
    public boolean isDeleted() {
        return deleted;
    }

    @Override
    public boolean mayRenewalsBeWaiting() {
        // After a pause, another task may precede the tick that records it.
        context.renewalBacklog().recordLoopDelay(owner.getDelayNanos(), loop.getNanoTime());
        return requests.mayRenewalsBeWaiting();
    }

    @Override
    public void recordRenewalDelay(long delayNanos) {
        requests.recordRenewalDelay(delayNanos);
    }

    @Override
    public boolean hasRecentLoopDelay() {
        return requests.hasRecentLoopDelay();
    }

    @Override
    public Route getRoute() {
        return context.routes().getRoute(groupId, report);
    }

    @Override
    public String getNodeName() {
        return context.nodeName();
    }

    @Override
    public long getNanoTime() {
        return loop.getNanoTime();
    }

    @Override
    public RandomGenerator getRandom() {
        return loop.getRandom();
    }

    @Override
    public ReplicaStorage getStorage() {
        return log;
    }

    @Override
    public Checkpoints getCheckpoints() {
        return checkpoints;
    }

    @Override
    public ReadLeaseSetting getReadLeaseSetting() {
        return new LoggedReadLease(state);
    }

    @Override
    public void onMessageCreated(Message message) {
        if (message instanceof Message.NewState || message instanceof Message.Prepare) {
            reportOutput();
        } else if (message instanceof Message.StartView && replica != null) {
            context.observer().onStartViewCreated(groupId, replica);
        }
    }

    @Override
    public void send(String node, Envelope envelope) {
        outputCount++;
        context.transport().sendReplicationMessage(loop, node, groupId, envelope);
    }

    @Override
    public boolean isReachable(String node) {
        return peers.areAllReachable() || peers.isReachableInGroup(node, getMembers());
    }

    @Override
    public boolean isLate(String node) {
        return owner.getLinkRounds(node).isLate();
    }

    @Override
    public boolean isSlowNode(String node) {
        return peers.isSlowNode(node);
    }

    @Override
    public boolean isImpaired(String node) {
        return peers.isImpaired(node);
    }

    @Override
    public boolean hasLongApplyLag(String node) {
        return requests.hasLongApplyLag(node);
    }

    @Override
    public boolean shouldReplacePrimary(String primary) {
        return peers.shouldReplacePrimary(context.nodeName(), primary, getMembers());
    }

    @Override
    public boolean shouldRedirectClients(String primary) {
        return peers.shouldRedirectClients(context.nodeName(), primary, getMembers());
    }

    @Override
    public List<String> listSickBackups(String primary) {
        return peers.listSickBackups(context.nodeName(), primary, getMembers());
    }

    @Override
    public ReceiveWindow getReceiveWindow() {
        return memory.getReceiveWindow();
    }

    @Override
    public boolean decodesReceiveWindows(String node) {
        return getNodeLevel(node) >= FeatureLevel.MEMORY_ALLOCATIONS;
    }

    @Override
    public long getMaxRetainedLogBytes() {
        return context.ledger().getLogLimits().retainedBytes();
    }

    @Override
    public long getMaxDownloadWindowBytes(String source) {
        return reservations.getDownloadWindowBytes(source);
    }

    @Override
    public boolean tryDivertRenewals(String node, long sentNanos) {
        return context.transport().tryDivertRenewals(loop, node, sentNanos);
    }

    @Override
    public void expectMessageFrom(String node) {
        context.transport().getActivity(node).markAwaited();
    }

    @Override
    public void requestFlush() {
        outputCount++;
        if (!flushDeferred) {
            flushDeferred = true;
            loop.defer(flushTask);
        }
    }

    @Override
    public void execute(long opNumber, byte[] command) {
        context.observer().onCommandExecuted(groupId, opNumber, command);

        ticks.recordUse();
        state.executeCommand(opNumber, command);
    }

    @Override
    public void recordNote(byte[] note) {
        ticks.recordUse();
        state.recordNote(note);
    }

    @Override
    public byte[] summarizeNotes() {
        return state.summarizeNotes();
    }

    @Override
    public void onNotesMissed() {
        state.onNotesMissed();
    }

    @Override
    public void onCrashVectorChanged() {
        requests.getSharedReads().onReplicaChanged();
    }

    @Override
    public void onServingChanged(boolean nowServing) {
        requests.getSharedReads().onReplicaChanged();
        statusChanged = true;
        requestFlush();
        state.setReplicaServing(nowServing);
    }

    @Override
    public void onReadsAbandoned() {
        state.stopReads();
    }

    @Override
    public void onStatusChanged() {
        requests.getSharedReads().onReplicaChanged();
        if (replica != null) {
            report = replica.getReport();
            resources.loads().updateState(state);
        }
        statusChanged = true;
        requestFlush();
    }

    @Override
    public boolean isDiskTrusted() {
        return context.storage().isDiskTrusted();
    }

    @Override
    public void onSuperseded() {
        context.exitHandler()
                .accept("another process has recovered group " + groupId + " as node " + context.nodeName()
                        + "; make sure that only one process uses this node name, then restart");
    }

    @Override
    public void onEvent(ProtocolEvent event) {
        context.observer().onProtocolEvent(groupId, event);
    }
}
