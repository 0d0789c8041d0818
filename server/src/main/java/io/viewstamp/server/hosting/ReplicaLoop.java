package io.viewstamp.server.hosting;

import io.viewstamp.collections.ChunkPool;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SetAsideReplica;
import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.ReceiveWindow;
import io.viewstamp.replication.StoredReplica;
import io.viewstamp.server.admission.DeliveryWindow;
import io.viewstamp.server.admission.Failures;
import io.viewstamp.server.admission.GroupCaller;
import io.viewstamp.server.admission.RequestLimit;
import io.viewstamp.server.admission.RequestScheduler;
import io.viewstamp.server.admission.RequestSource;
import io.viewstamp.server.admission.RouteNotifier;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.HealthVerdicts;
import io.viewstamp.server.api.LocalReports.ReplicaChange;
import io.viewstamp.server.replica.CheckpointResources;
import io.viewstamp.server.replica.CheckpointSlots;
import io.viewstamp.server.replica.DownloadScheduler;
import io.viewstamp.server.replica.DurabilityQueue;
import io.viewstamp.server.replica.LoadScheduler;
import io.viewstamp.server.serving.BackupVersion;
import io.viewstamp.server.serving.LinkRounds;
import io.viewstamp.server.serving.SharedReads;
import io.viewstamp.server.serving.TickClock;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.storage.StoredGroup;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The groups of one loop, and what they share: one timer, the admission limit and the checkpoint slots. */
public final class ReplicaLoop implements GroupOwner {
    /** The ticks between two searches for the primaries of a node that cannot free its log. */
    private static final int STALL_SCAN_TICK_COUNT = 50;

    private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(TickClock.INTERVAL_MILLIS);
    private static final long WATCHDOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long MAX_TICK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int TICKS_PER_KEEPALIVE = 50;
    private static final long UNKNOWN_GROUP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int MAX_UNKNOWN_GROUP_COUNT = 1024;
    private static final int MAX_CHANGES_PER_COLLECTION = 1024;
    private static final long MAX_PENDING_STORAGE_BYTES = 128L * 1024 * 1024;

    private final Loop loop;
    private final HostingContext context;
    private final DurabilityQueue durability;
    private final RequestLimit requestLimit;
    private final RequestScheduler requestScheduler;
    private final DeliveryWindow deliveryWindow;

    private final PeerHealth peers = new PeerHealth();
    private final LoopResources resources;
    private final ArrayDeque<HostedGroup> stalledPrimaries = new ArrayDeque<>(0);
    private int stallTickCount;
    private final Long2ObjectMap<HostedGroup> groups = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<SetAsideGroup> setAsideGroups = new Long2ObjectLinkedOpenHashMap<>();
    private final LongSet deletedGroupIds = new LongOpenHashSet();
    private final LongSet reportedUnknownGroupIds = new LongOpenHashSet();

    private final RouteNotifier routeNotifier = new RouteNotifier();
    private final Map<String, LinkRounds> linkRounds = new LinkedHashMap<>();
    private final StallMeter stallMeter = new StallMeter();
    private final GroupNotifier notifier = new GroupNotifier();
    private final Set<HostedGroup> renewingGroups = new LinkedHashSet<>();
    private final ArrayDeque<HostedGroup> outdatedGroups = new ArrayDeque<>();

    private long tickCount;
    private long backlogEvidenceNanos;
    private boolean storageBacklogged;
    private boolean reported;

    // A loop without groups has no tick. Other threads read these fields.
    private volatile boolean ticking;
    private volatile long nextTickNanos;
    private volatile long lastTickDelayNanos;
    private volatile long nextWatchdogNanos;

    public ReplicaLoop(Loop loop, HostingContext context) {
        this.loop = loop;
        this.context = context;
        this.durability = new DurabilityQueue(loop);
        this.requestScheduler = new RequestScheduler(loop);
        this.requestLimit = new RequestLimit(context.options().maxOpenRequests(), requestScheduler);
        this.deliveryWindow = new DeliveryWindow(loop, context.transport().getReplicaLoops(), requestScheduler);

        CheckpointResources checkpoints = new CheckpointResources(
                loop,
                context.storage(),
                context.ledger(),
                context.diskReservations(),
                new CheckpointSlots(context.options().maxConcurrentCheckpoints()),
                new DownloadScheduler(context.options().bulkBytesPerSecond()),
                context.options().minCheckpointLogBytes());
        this.resources = new LoopResources(
                durability,
                checkpoints,
                peers,
                new TickScheduler(),
                new TickClock(loop.getNanoTime()),
                new LoadScheduler(loop),
                new MemberNodes());
        scheduleWatchdog();
    }

    @Override
    public Loop getLoop() {
        return loop;
    }

    public DurabilityQueue getDurability() {
        return durability;
    }

    @Override
    public RequestLimit getRequestLimit() {
        return requestLimit;
    }

    @Override
    public RequestScheduler getRequestScheduler() {
        return requestScheduler;
    }

    @Override
    public DeliveryWindow getDeliveryWindow() {
        return deliveryWindow;
    }

    @Override
    public RouteNotifier getRouteNotifier() {
        return routeNotifier;
    }

    @Override
    public BackupVersion getBackupVersion() {
        return context.backupVersion();
    }

    @Override
    public LinkRounds getLinkRounds(String peer) {
        LinkRounds rounds = linkRounds.get(peer);
        if (rounds == null) {
            rounds = new LinkRounds(context.transport(), loop, context.backupVersion(), peer);
            linkRounds.put(peer, rounds);
        }
        return rounds;
    }

    @Override
    public boolean isSuspended(long groupId) {
        return context.routes().findSuspension(groupId) != null;
    }

    /** See {@link SharedReads#createOffer}. */
    public SharedReads.@Nullable Offer createReadOffer(long groupId) {
        HostedGroup group = groups.get(groupId);
        return group == null ? null : group.getRequests().getSharedReads().createOffer();
    }

    /** Does nothing before the reports for the control plane's start have been taken, as those supersede it. */
    @Override
    public void callControlPlane(Consumer<ControlPlane> action) {
        if (reported) {
            loop.post(
                    context.transport().getControlLoop(),
                    () -> context.controlPlane().accept(action));
        }
    }

    @Nullable
    HostedGroup findGroup(long groupId) {
        return groups.get(groupId);
    }

    /** Returns a group without a replica, or null if the group exists or was deleted. */
    @Nullable
    HostedGroup tryAddGroup(long groupId) {
        if (groups.containsKey(groupId) || deletedGroupIds.contains(groupId)) {
            return null;
        }
        HostedGroup group = new HostedGroup(groupId, this, context, resources);
        groups.put(groupId, group);
        if (!ticking) {
            scheduleTick();
        }
        return group;
    }

    public void restartGroup(StoredGroup stored) {
        long groupId = stored.groupId();
        StoredReplica replica = new StoredReplica(
                StoredReplica.Condition.valueOf(stored.condition().name()),
                stored.metadata(),
                stored.checkpointOpNumber(),
                stored.entries(),
                stored.commitNumber());
        if (SetAsideGroup.isSetAside(replica)) {
            deletedGroupIds.add(groupId);
            setAsideGroups.put(
                    groupId, SetAsideGroup.restore(context, context.storage().openGroup(groupId, loop), replica));
        } else {
            Objects.requireNonNull(tryAddGroup(groupId)).restart(replica);
        }
    }

    public void requestRewrite(long groupId) {
        HostedGroup group = groups.get(groupId);
        if (group != null) {
            group.getLog().requestRewrite();
            group.wake();
        } else if (setAsideGroups.containsKey(groupId)) {
            setAsideGroups.get(groupId).rewriteLog();
        }
    }

    @Override
    public void removeGroup(long groupId) {
        groups.remove(groupId);
    }

    void deleteGroup(long groupId) {
        deletedGroupIds.add(groupId);
        HostedGroup group = groups.remove(groupId);
        renewingGroups.remove(group);
        if (group != null) {
            group.delete();
        }
    }

    void setGroupAside(long groupId, String namespace) {
        deletedGroupIds.add(groupId);
        HostedGroup group = groups.remove(groupId);
        renewingGroups.remove(group);
        SetAsideGroup kept = group == null ? null : group.setAside(namespace);
        if (kept != null) {
            setAsideGroups.put(groupId, kept);
        }
    }

    @Nullable
    SetAsideGroup findSetAsideGroup(long groupId) {
        return setAsideGroups.get(groupId);
    }

    void deleteSetAsideGroup(long groupId, Runnable onDurable) {
        SetAsideGroup group = setAsideGroups.remove(groupId);
        if (group == null) {
            onDurable.run();
        } else {
            durability.await(group.delete(), _ -> onDurable.run());
        }
    }

    List<SetAsideReplica> describeSetAsideGroups() {
        return setAsideGroups.values().stream()
                .map(SetAsideGroup::getDescription)
                .toList();
    }

    List<HostedReplica> describeReplicas() {
        reported = true;
        return groups.values().stream()
                .map(HostedGroup::describeWithCache)
                .filter(Objects::nonNull)
                .toList();
    }

    List<HostedReplica> describeReplicas(Collection<Long> groupIds) {
        return groupIds.stream()
                .map(this::findGroup)
                .filter(Objects::nonNull)
                .map(HostedGroup::describeWithCache)
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public void onReportOutdated(HostedGroup group) {
        outdatedGroups.add(group);
    }

    /** Describes the next replicas that have had an event or a tick since their last description. */
    List<ReplicaChange> describeChangedReplicas() {
        List<ReplicaChange> changes = new ArrayList<>();
        for (int count = Math.min(outdatedGroups.size(), MAX_CHANGES_PER_COLLECTION); count > 0; count--) {
            HostedGroup group = outdatedGroups.remove();
            changes.add(new ReplicaChange(group.getGroupId(), group.describeChange()));
        }
        return changes;
    }

    /** A loop without groups still owns connections, so its stall must be reported too. */
    private void scheduleWatchdog() {
        nextWatchdogNanos = loop.getNanoTime() + WATCHDOG_INTERVAL_NANOS;
        loop.schedule(WATCHDOG_INTERVAL_NANOS, this::scheduleWatchdog);
    }

    private void scheduleTick() {
        nextTickNanos = loop.getNanoTime() + TICK_INTERVAL_NANOS;
        ticking = true;
        loop.schedule(TICK_INTERVAL_NANOS, this::tick);
    }

    private void tick() {
        long nowNanos = loop.getNanoTime();
        List.copyOf(linkRounds.values()).forEach(rounds -> rounds.checkTimeout(nowNanos));
        if (groups.isEmpty() && linkRounds.values().stream().allMatch(LinkRounds::isIdle)) {
            ticking = false;
            context.ledger().setStorageQueueBytes(0);
            return;
        }
        lastTickDelayNanos = Math.max(loop.getNanoTime() - nextTickNanos, loop.getUnreadNanos());
        context.renewalBacklog().recordLoopDelay(lastTickDelayNanos, loop.getNanoTime());
        routeNotifier.sendNextNotices();
        scheduleTick();
        long storageQueueBytes = context.storage().getPendingBytes();
        context.ledger().setStorageQueueBytes(storageQueueBytes);
        storageBacklogged = storageQueueBytes > MAX_PENDING_STORAGE_BYTES;
        tickGroups();

        startNextLoader();
        if (++tickCount % TICKS_PER_KEEPALIVE == 0) {
            keepMembersConnected();
            ChunkPool.trimChunks(loop.getNanoTime());
        }
    }

    private void tickGroups() {
        resources.tickClock().recordTick(loop.getNanoTime());
        long evidenceNanos = context.renewalBacklog().getLastEvidenceNanos();
        if (evidenceNanos != backlogEvidenceNanos) {
            backlogEvidenceNanos = evidenceNanos;
            renewingGroups.forEach(HostedGroup::wake);
            renewingGroups.clear();
        }
        for (long groupId : context.ledger().getExcessGroupIds()) {
            HostedGroup group = groups.get(groupId);
            if (group != null) {
                group.wake();
            }
        }
        transferNextStalledPrimary();
        notifier.notifyNextGroups();
        if (context.observer().shouldVerifySleepingGroups() && !notifier.hasPendingEvents()) {

            groups.values().forEach(HostedGroup::verifySleep);
        }
        resources.ticks().runPass(loop.getNanoTime());
    }

    /** The first write of an idle group would otherwise wait for this transfer. One per tick causes no storm of view changes. */
    private void transferNextStalledPrimary() {
        if (!context.ledger().hasLastingStall()) {
            stalledPrimaries.clear();
        } else if (!stalledPrimaries.isEmpty()) {
            stalledPrimaries.remove().transferPrimaryIfStalled();
        } else if (++stallTickCount % STALL_SCAN_TICK_COUNT == 0) {
            groups.values().stream().filter(HostedGroup::isServing).forEach(stalledPrimaries::add);
        }
    }

    /** For a change of the whole node on which the ticks of its groups depend. */
    void wakeAllGroups() {
        groups.values().forEach(HostedGroup::wake);
    }

    @Override
    public void wakeOnRenewalBacklog(HostedGroup group) {
        renewingGroups.add(group);
    }

    /** Keeps the connections between all members open, so that a view change does not begin with a handshake. */
    private void keepMembersConnected() {
        for (String node : resources.memberNodes().getNodes()) {
            if (!node.equals(context.nodeName()) && (peers.isReachable(node) || peers.isSlowNode(node))) {
                context.transport().keepConnected(loop, node);
            }
        }
    }

    /** The node's budget outlives this run. Closing the connections has released the requests that they carried. */
    public void onStopped() {
        groups.values().forEach(group -> group.getRequests().releaseForwardedBuffers());
    }

    @Override
    public void startNextLoader() {
        resources.loads().startNextLoader(context.ledger().getReceiveWindow() != ReceiveWindow.OPEN);
    }

    /** Returns how long this loop has been stalled. Only the control loop may call it. */
    long getStallNanos() {
        long nowNanos = loop.getNanoTime();
        long timerNanos = ticking ? nextTickNanos : nextWatchdogNanos;
        return stallMeter.measureStallNanos(loop.getStartedTaskCount(), nowNanos - timerNanos, nowNanos);
    }

    /** Returns when a request that is read now reached its socket, where it has waited about as long as a timer does. */
    @Override
    public long estimateArrivalNanos() {
        long nowNanos = loop.getNanoTime();
        return ticking ? Math.min(nextTickNanos, nowNanos - Math.max(0, lastTickDelayNanos)) : nowNanos;
    }

    /** Returns how late this loop runs its timers and reads its clients' sockets. Callable from any thread. */
    @Override
    public long getDelayNanos() {
        long arrivalNanos = estimateArrivalNanos();
        return loop.getNanoTime() - arrivalNanos;
    }

    /**
     * Returns the failure with which another loop refuses a request to this one. A client takes {@code overload} as the
     * response of a serving primary, and would never look for the successor of a stalled one. Callable from any thread.
     */
    public Failure checkStall(Failure overload) {
        return ticking && loop.getNanoTime() - nextTickNanos > MAX_TICK_DELAY_NANOS
                ? Failure.newBuilder()
                        .setCode(FailureCode.UNAVAILABLE)
                        .setMessage("the event loop of the group is stalled")
                        .build()
                : overload;
    }

    @Override
    public boolean isStorageBacklogged() {
        return storageBacklogged;
    }

    void setSlowNodes(Set<String> nodes) {
        peers.setSlowNodes(nodes);
        notifier.notifyGroups(groups.values(), GroupNotifier.REACHABILITY_CHANGE);
    }

    void setHealth(HealthVerdicts verdicts) {
        if (peers.setVerdicts(verdicts)) {
            notifier.notifyGroups(groups.values(), GroupNotifier.REACHABILITY_CHANGE);
        }
    }

    void setReachable(String node, boolean reachable) {
        if (!peers.setReachable(node, reachable)) {
            return;
        }
        if (reachable) {
            notifier.notifyGroups(groups.values(), GroupNotifier.REACHABILITY_CHANGE);
        } else {
            notifier.notifyOfFailure(groups.values(), peers.isSlowNode(node));
        }
    }

    public void onPeerConnected(String node) {
        notifier.notifyGroups(groups.values(), new GroupNotifier.Connection(node));
    }

    public void onMessage(String sender, long groupId, Envelope envelope) {
        HostedGroup group = groups.get(groupId);
        if (group != null) {
            group.onMessage(sender, envelope);
        } else if (reportedUnknownGroupIds.size() < MAX_UNKNOWN_GROUP_COUNT && reportedUnknownGroupIds.add(groupId)) {
            loop.schedule(UNKNOWN_GROUP_INTERVAL_NANOS, () -> reportedUnknownGroupIds.remove(groupId));
            callControlPlane(controlPlane -> controlPlane.onUnknownGroup(groupId, sender));
        }
    }

    public void onServingMessage(String sender, long groupId, ServingMessage message) {
        HostedGroup group = groups.get(groupId);
        if (message.hasLinkRound()) {
            getLinkRounds(sender).onMessage(message.getLinkRound());
        } else if (group != null) {
            group.onServingMessage(sender, message);
        }
    }

    @Override
    public void onRequest(ClientRequest request, int weight, long arrivalNanos, RequestSource source) {
        long groupId = request.groupId();
        String suspension = context.routes().findSuspension(groupId);
        if (suspension != null && !source.isNode() && !GroupService.isStreamControl(request)) {
            source.send(Failures.createFailure(request.id(), FailureCode.UNAVAILABLE, suspension));
            return;
        }
        GroupCaller caller = source.getCallers().get(groupId);
        if (caller == null) {
            HostedGroup group = groups.get(groupId);
            if (group == null) {
                if (!GroupService.isStreamControl(request)) {
                    source.send(createNotHostedFailure(request.id(), groupId));
                }
                return;
            }
            caller = group.getRequests().createCaller(source);
        }
        caller.getListener().onRequest(request, weight, arrivalNanos, caller);
    }

    /** Makes {@code source} a caller of a hosted group without a request, so that it is told about new views. */
    public void attachSource(long groupId, RequestSource source) {
        HostedGroup group = groups.get(groupId);
        if (group != null && !source.getCallers().containsKey(groupId)) {
            group.getRequests().createCaller(source);
        }
    }

    private Response createNotHostedFailure(long requestId, long groupId) {
        return deletedGroupIds.contains(groupId)
                ? Failures.createFailure(requestId, FailureCode.NAMESPACE_NOT_FOUND, "group " + groupId + " is deleted")
                : Failures.createRedirect(
                        requestId, context.nodeName(), groupId, context.routes().find(groupId));
    }
}
