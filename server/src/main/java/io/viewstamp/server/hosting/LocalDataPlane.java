package io.viewstamp.server.hosting;

import io.viewstamp.protocol.ClientRate;
import io.viewstamp.protocol.PrimaryState;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.SetAsideReplica;
import io.viewstamp.replication.Configuration;
import io.viewstamp.replication.Replica;
import io.viewstamp.replication.ViewstampedReplica;
import io.viewstamp.server.admission.RequestLimit;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.HealthVerdicts;
import io.viewstamp.server.api.LocalGroups.LogDigest;
import io.viewstamp.server.api.LocalReports.ReplicaChange;
import io.viewstamp.server.api.PeerDisk;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.replica.DurabilityQueue;
import io.viewstamp.server.replica.LogDigests;
import io.viewstamp.server.replica.StateCopy;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.serving.LocalCall;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.Transport;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.commands.LogExecutor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries the control plane's calls to the loops that own the groups, and their results back. */
public final class LocalDataPlane implements DataPlane {
    private static final Logger LOG = LoggerFactory.getLogger(LocalDataPlane.class);

    private final HostingContext context;
    private final NodeRuntime runtime;
    private final Transport transport;
    private final Loop controlLoop;
    private final List<ReplicaLoop> replicaLoops;
    private final DurabilityQueue durability;
    private final Supplier<List<ClientRate>> busiestClients;
    private final BiConsumer<String, String> addressChangeListener;
    private final Consumer<String> supersessionListener;
    private final Set<String> unreachableNodes = new HashSet<>();

    public LocalDataPlane(
            HostingContext context,
            NodeRuntime runtime,
            List<ReplicaLoop> replicaLoops,
            DurabilityQueue durability,
            Supplier<List<ClientRate>> busiestClients,
            BiConsumer<String, String> addressChangeListener,
            Consumer<String> supersessionListener) {
        this.supersessionListener = supersessionListener;
        this.context = context;
        this.runtime = runtime;
        this.transport = context.transport();
        this.controlLoop = transport.getControlLoop();
        this.replicaLoops = replicaLoops;
        this.durability = durability;
        this.busiestClients = busiestClients;
        this.addressChangeListener = addressChangeListener;
    }

    @Override
    public long getNanoTime() {
        return runtime.getNanoTime();
    }

    @Override
    public long getWallClockMicros() {
        return runtime.getWallClockMicros();
    }

    @Override
    public RandomGenerator getRandom() {
        return controlLoop.getRandom();
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        controlLoop.schedule(delayNanos, action);
    }

    @Override
    public void setClusterId(long clusterId) {
        transport.setClusterId(clusterId);
    }

    @Override
    public void storeRecord(String key, byte[] value, Runnable onDurable) {
        long sequence = context.storage().putNodeRecord(key, value);
        durability.await(sequence, _ -> onDurable.run());
    }

    @Override
    public void setPeerRemoved(String node, boolean removed) {
        transport.getIdentities().setRemoved(node, removed);
    }

    @Override
    public void setPeerAlive(String node, boolean alive) {
        transport.getIdentities().setAlive(node, alive);
    }

    @Override
    public long getDiskId() {
        return context.storage().getDiskId();
    }

    @Override
    public void setPeerDisk(PeerDisk disk) {
        transport.getIdentities().setDisk(disk);
    }

    @Override
    public void exitAsSuperseded(String successorAddress) {
        supersessionListener.accept(successorAddress);
    }

    @Override
    public void setPeerAddress(String node, String address) {
        String previous = transport.getAddress(node);
        transport.setAddress(node, address);
        if (!previous.isEmpty() && !address.isEmpty() && !previous.equals(address)) {
            addressChangeListener.accept(node, address);
        }
    }

    @Override
    public void sendControlMessage(String node, byte[] message) {
        transport.sendControlMessage(node, message);
    }

    @Override
    public void sendControlMessageToAddress(String address, byte[] message) {
        transport.sendControlMessageToAddress(address, message);
    }

    @Override
    public void setReachable(String node, boolean reachable) {
        if (!(reachable ? unreachableNodes.remove(node) : unreachableNodes.add(node))) {
            return;
        }
        context.ledger().setMemberReachable(node, reachable);
        if (reachable) {
            transport.retryConnections(node);
        }
        for (ReplicaLoop replicaLoop : replicaLoops) {
            controlLoop.post(replicaLoop.getLoop(), () -> replicaLoop.setReachable(node, reachable));
        }
    }

    @Override
    public void setSlowNodes(Set<String> nodes) {
        for (ReplicaLoop replicaLoop : replicaLoops) {
            controlLoop.post(replicaLoop.getLoop(), () -> replicaLoop.setSlowNodes(nodes));
        }
    }

    @Override
    public void setHealth(HealthVerdicts verdicts) {
        for (ReplicaLoop replicaLoop : replicaLoops) {
            controlLoop.post(replicaLoop.getLoop(), () -> replicaLoop.setHealth(verdicts));
        }
    }

    @Override
    public void sendLinkProbe(String node, int connectionIndex, long sentNanos) {
        transport.sendLinkProbe(node, connectionIndex, sentNanos);
    }

    @Override
    public long getProcessCpuNanos() {
        return runtime.getProcessCpuNanos();
    }

    @Override
    public int getProcessorCount() {
        return runtime.getProcessorCount();
    }

    @Override
    public long getLastSyncNanos() {
        return runtime.getLastSyncNanos(context.storage());
    }

    @Override
    public long getSyncStallNanos() {
        return runtime.getSyncAgeNanos(context.storage());
    }

    @Override
    public int getSyncCount() {
        return context.storage().getSyncCount();
    }

    @Override
    public long getLoopStallNanos() {
        return replicaLoops.stream().mapToLong(ReplicaLoop::getStallNanos).max().orElseThrow();
    }

    @Override
    public <T> List<T> sampleLoops(LoopSampleFactory<T> factory) {
        return replicaLoops.stream()
                .map(replicaLoop -> factory.createSample(
                        replicaLoop.getDelayNanos(),
                        replicaLoop.getLoop().getCpuNanos(),
                        replicaLoop.getLoop().getStartedTaskCount()))
                .toList();
    }

    @Override
    public List<ClientRate> getBusiestClients() {
        return busiestClients.get();
    }

    @Override
    public int getFeatureLevel() {
        return context.options().featureLevel();
    }

    @Override
    public void setClusterFeatureLevel(int level) {
        transport.setClusterFeatureLevel(level);
    }

    @Override
    public MemoryLedger getLedger() {
        return context.ledger();
    }

    @Override
    public boolean pollReceived(String node) {
        return transport.getActivity(node).pollReceived();
    }

    @Override
    public boolean pollAwaited(String node) {
        return transport.getActivity(node).pollAwaited();
    }

    @Override
    public void setRoute(Route route) {
        context.routes().put(route);
    }

    private void postToOwner(long groupId, Consumer<ReplicaLoop> action) {
        ReplicaLoop owner = replicaLoops.get(transport.getLoopIndex(groupId));
        controlLoop.post(owner.getLoop(), () -> action.accept(owner));
    }

    private void postToReplica(long groupId, Consumer<Replica> action) {
        postToOwner(groupId, owner -> callReplica(owner, groupId, action));
    }

    private static void callReplica(ReplicaLoop owner, long groupId, Consumer<Replica> action) {
        HostedGroup group = owner.findGroup(groupId);
        if (group != null) {
            group.callReplica(action);
        }
    }

    /** Calls back once the replica's next flush is durable. A replica that has failed may not have written at all. */
    private void awaitDurable(ReplicaLoop owner, long groupId, Runnable onDurable) {
        owner.getLoop().defer(() -> {
            HostedGroup group = owner.findGroup(groupId);
            if (group == null) {
                owner.getLoop().post(controlLoop, onDurable);
            } else if (group.isRunning()) {
                group.getLog().awaitDurable(() -> owner.getLoop().post(controlLoop, onDurable));
            }
        });
    }

    @Override
    public void startInitialReplica(long groupId, Configuration configuration, Runnable onDurable) {
        postToOwner(groupId, owner -> {
            HostedGroup group = owner.tryAddGroup(groupId);
            if (group != null) {
                group.start(host -> ViewstampedReplica.startInitial(host, configuration));
            }
            awaitDurable(owner, groupId, onDurable);
        });
    }

    @Override
    public void startLearner(long groupId, Configuration configuration) {
        postToOwner(groupId, owner -> {
            HostedGroup existing = owner.findGroup(groupId);
            HostedGroup group =
                    existing != null && existing.isRetiredBefore(configuration) ? existing : owner.tryAddGroup(groupId);
            if (group != null) {
                group.start(host -> ViewstampedReplica.startLearner(host, configuration));
            }
        });
    }

    @Override
    public void startRecoveringReplica(long groupId, Configuration configuration) {
        postToOwner(groupId, owner -> {
            HostedGroup group = owner.tryAddGroup(groupId);
            if (group != null) {
                group.startRecovering(configuration);
            } else {
                callReplica(owner, groupId, replica -> replica.onConfigurationAnnounced(configuration));
            }
        });
    }

    @Override
    public void announceConfiguration(long groupId, Configuration configuration) {
        postToReplica(groupId, replica -> replica.onConfigurationAnnounced(configuration));
    }

    @Override
    public void deleteGroup(long groupId) {
        context.routes().markDeleted(groupId);
        postToOwner(groupId, owner -> owner.deleteGroup(groupId));
    }

    @Override
    public void requestReconfiguration(long groupId, long expectedEpoch, List<String> members) {
        postToReplica(groupId, replica -> {
            try {
                replica.requestReconfiguration(expectedEpoch, members);
            } catch (IllegalArgumentException e) {
                if (transport.getLogThrottle().tryAcquire("reconfiguration", runtime.getNanoTime())) {
                    LOG.warn("Cannot reconfigure group {}: {}", groupId, e.getMessage());
                }
            }
        });
    }

    /** See {@link Replica#onDiskVerified}. */
    public void markDiskVerified(long groupId) {
        postToReplica(groupId, Replica::onDiskVerified);
    }

    @Override
    public void transferPrimary(long groupId, String node) {
        postToReplica(groupId, replica -> replica.transferPrimary(node));
    }

    @Override
    public void transferPrimary(long groupId, String node, PrimaryState expectedState) {
        postToOwner(groupId, owner -> {
            HostedGroup group = owner.findGroup(groupId);
            HostedReplica replica = group == null ? null : group.describe();
            if (replica != null
                    && replica.report().serving()
                    && replica.report().configuration().epoch() == expectedState.getEpoch()
                    && replica.report().view() == expectedState.getView()
                    && replica.info().getSettingsVersion() == expectedState.getSettingsVersion()) {
                callReplica(owner, groupId, running -> running.transferPrimary(node));
            }
        });
    }

    @Override
    public void declareLost(long groupId, long epoch, String node, Runnable onDurable) {
        postToOwner(groupId, owner -> {
            callReplica(owner, groupId, replica -> replica.declareLost(epoch, node));
            awaitDurable(owner, groupId, onDurable);
        });
    }

    @Override
    public void collectReports(Consumer<List<HostedReplica>> callback) {
        collectFromLoops(ReplicaLoop::describeReplicas, HostedReplica::groupId, callback);
    }

    @Override
    public void collectReports(Set<Long> groupIds, Consumer<List<HostedReplica>> callback) {
        collectFromLoops(loop -> loop.describeReplicas(groupIds), HostedReplica::groupId, callback);
    }

    @Override
    public void collectChanges(Consumer<List<ReplicaChange>> onChanges, Runnable onDone) {
        queryLoops(ReplicaLoop::describeChangedReplicas, onChanges, onDone);
    }

    @Override
    public void collectSetAsideReplicas(Consumer<List<SetAsideReplica>> callback) {
        collectFromLoops(ReplicaLoop::describeSetAsideGroups, SetAsideReplica::getGroupId, callback);
    }

    /** Passes the items of all replica loops to {@code callback}, ordered by group id. */
    private <T> void collectFromLoops(
            Function<ReplicaLoop, List<T>> describer, ToLongFunction<T> groupIdGetter, Consumer<List<T>> callback) {
        List<T> items = new ArrayList<>();
        queryLoops(describer, items::addAll, () -> {
            items.sort(Comparator.comparingLong(groupIdGetter));
            callback.accept(items);
        });
    }

    /** Runs {@code query} on each replica loop. Both callbacks run on the control loop, {@code onDone} after the last result. */
    private <T> void queryLoops(Function<ReplicaLoop, T> query, Consumer<T> onResult, Runnable onDone) {
        AtomicInteger remainingCount = new AtomicInteger(replicaLoops.size());
        for (ReplicaLoop replicaLoop : replicaLoops) {
            controlLoop.post(replicaLoop.getLoop(), () -> {
                T result = query.apply(replicaLoop);
                replicaLoop.getLoop().post(controlLoop, () -> {
                    onResult.accept(result);
                    if (remainingCount.decrementAndGet() == 0) {
                        onDone.run();
                    }
                });
            });
        }
    }

    @Override
    public void setGroupAside(long groupId, String namespace) {
        context.routes().markDeleted(groupId);
        postToOwner(groupId, owner -> owner.setGroupAside(groupId, namespace));
    }

    @Override
    public void deleteSetAsideGroup(long groupId, Runnable onDurable) {
        postToOwner(
                groupId,
                owner ->
                        owner.deleteSetAsideGroup(groupId, () -> owner.getLoop().post(controlLoop, onDurable)));
    }

    @Override
    public void copyState(long groupId, LogExecutor executor, Consumer<@Nullable GroupService> callback) {
        Consumer<@Nullable GroupService> respond = copy -> controlLoop.execute(() -> callback.accept(copy));
        postToOwner(groupId, owner -> {
            HostedGroup group = owner.findGroup(groupId);
            SetAsideGroup setAside = owner.findSetAsideGroup(groupId);
            if (setAside != null) {
                setAside.loadState(respond);
            } else if (group == null || !group.isRunning() || group.getState().isLoading()) {
                respond.accept(null);
            } else {
                StateCopy.start(
                        group, executor, group.getState(), owner.getLoop(), context.blockingExecutor(), respond);
            }
        });
    }

    @Override
    public void digestLog(long groupId, long firstOpNumber, long lastOpNumber, Consumer<@Nullable LogDigest> callback) {
        postToOwner(groupId, owner -> {
            HostedGroup group = owner.findGroup(groupId);
            LogDigest digest = group == null || !group.isRunning()
                    ? null
                    : LogDigests.compute(group.getReplica(), firstOpNumber, lastOpNumber);
            owner.getLoop().post(controlLoop, () -> callback.accept(digest));
        });
    }

    @Override
    public void setSuspension(long groupId, @Nullable String reason) {
        context.routes().setSuspension(groupId, reason);
        postToOwner(groupId, owner -> {
            HostedGroup group = owner.findGroup(groupId);
            if (group != null) {
                group.wake();
            }
        });
    }

    @Override
    public void runAfterEarlierCalls(long groupId, Runnable action) {
        postToOwner(groupId, owner -> owner.getLoop().post(controlLoop, action));
    }

    @Override
    public void callLocalGroup(Request request, Consumer<Response> callback) {
        postToOwner(
                request.getGroupId(),
                owner -> owner.onRequest(
                        ClientRequest.fromMessage(request),
                        RequestLimit.getWeight(request.getSerializedSize()),
                        runtime.getNanoTime(),
                        new LocalCall(owner.getLoop(), controlLoop, callback)));
    }
}
