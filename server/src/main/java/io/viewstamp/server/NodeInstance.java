package io.viewstamp.server;

import io.viewstamp.management.ManagerSettings;
import io.viewstamp.replication.Envelope;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.security.AuditLog;
import io.viewstamp.security.Principal;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.budget.StateSizeRecord;
import io.viewstamp.server.frontend.ClientConnection;
import io.viewstamp.server.frontend.ClientDrain;
import io.viewstamp.server.frontend.ClientRates;
import io.viewstamp.server.frontend.ClientRegistry;
import io.viewstamp.server.frontend.GetDispatcher;
import io.viewstamp.server.frontend.RequestAudit;
import io.viewstamp.server.frontend.StalledLoopMonitor;
import io.viewstamp.server.hosting.HostingContext;
import io.viewstamp.server.hosting.LocalDataPlane;
import io.viewstamp.server.hosting.ReplicaLoop;
import io.viewstamp.server.replica.DurabilityQueue;
import io.viewstamp.server.runtime.Network;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.serving.BackupVersion;
import io.viewstamp.server.serving.RenewalBacklog;
import io.viewstamp.server.serving.RouteTable;
import io.viewstamp.server.shutdown.ShutdownClaim;
import io.viewstamp.server.transport.ChannelListener;
import io.viewstamp.server.transport.FramedChannel;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.server.transport.Transport;
import io.viewstamp.server.transport.TransportListener;
import io.viewstamp.server.transport.WitnessTable;
import io.viewstamp.storage.Storage;
import io.viewstamp.storage.StoredGroup;
import io.viewstamp.timing.SharedUseDetector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One run of a node, from an opened storage to its failure or stop. Nothing in memory outlives it. Methods are called
 * on the control loop unless they say otherwise.
 */
public final class NodeInstance {
    private static final int MAX_FORWARDED_MESSAGE_COUNT = 65_536;
    private static final long DISK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long CLAIM_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Supervisor supervisor;
    private final Transport transport;
    private final HostingContext context;
    private final List<ReplicaLoop> replicaLoops = new ArrayList<>();
    private final DurabilityQueue controlDurability;
    private final ClientRegistry clients = new ClientRegistry();
    private final ClientRates clientRates;
    private final List<GetDispatcher> getDispatchers;

    private final LocalDataPlane dataPlane;
    private final ClientHandshakePause handshakePause;
    private final AuditLog auditLog;
    private final List<Consumer<ControlPlane>> callsBeforeStart = new ArrayList<>();
    private @Nullable ControlPlane controlPlane;
    private Network.@Nullable Listener listener;

    /** Learns how the run goes. Any thread may call it. */
    public interface Supervisor {
        /** A stored replica had lost its state before this run began. */
        void onStartedWithLostState();

        void onListening();

        void onListenFailed(IOException cause);

        void onInternalError(Throwable cause);

        void onExitRequired(String message);

        void onDiskSuperseded(String successorAddress);
    }

    public NodeInstance(
            NodeIdentity identity,
            NodeOptions options,
            NodeRuntime runtime,
            NodeBudget budget,
            NodeObserver observer,
            AuditLog auditLog,
            Storage storage,
            Supervisor supervisor) {
        this.supervisor = supervisor;
        this.auditLog = auditLog;
        MemoryLedger ledger =
                new MemoryLedger(identity.name(), budget, options.historyBudgetBytes(), storage.getSegmentSizeBytes());
        Transport.Settings settings = new Transport.Settings(
                identity.name(),
                identity.advertisedAddress(),
                options.featureLevel(),
                budget.getConnectionsByHost(),
                ledger.getPeerQueues(),
                options.maxPeerQueueBytes(),
                options.bulkBytesPerSecond());
        transport = new Transport(settings, runtime, new Dispatcher(), supervisor::onInternalError);
        transport.setRunId(storage.getRunId());
        transport
                .getIdentities()
                .setOwnIdentity(storage.getDiskId(), ManagerSettings.computeSeedsHash(identity.seeds()));
        transport.getWitnessTable().setObserver(observer);
        context = new HostingContext(
                identity.name(),
                options,
                budget,
                ledger,
                observer,
                transport,
                storage,
                runtime.getBlockingExecutor(),
                new RouteTable(transport),
                ledger.getDiskReservations(),
                new RenewalBacklog(runtime.getNanoTime()),
                new SharedUseDetector(runtime.getNanoTime()),
                new BackupVersion(runtime.createRandom()),
                this::callControlPlane,
                supervisor::onExitRequired);

        for (Loop loop : transport.getReplicaLoops()) {
            replicaLoops.add(new ReplicaLoop(loop, context));
        }
        getDispatchers = replicaLoops.stream()
                .map(loop -> new GetDispatcher(loop, replicaLoops, context))
                .toList();

        controlDurability = new DurabilityQueue(transport.getControlLoop());
        clientRates = new ClientRates(transport.getControlLoop(), clients::listClients);
        dataPlane = new LocalDataPlane(
                context,
                runtime,
                replicaLoops,
                controlDurability,
                clientRates::getBusiestClients,
                clients::announceAddressChange,
                supervisor::onDiskSuperseded);
        handshakePause = new ClientHandshakePause(
                transport::setClientHandshakesPaused,
                runtime.getNetwork()::isClientHandshakeLimitReached,
                dataPlane::schedule,
                callback -> dataPlane.collectReports(replicas -> callback.accept(listStatuses(replicas))));
    }

    private static List<ReplicaStatus> listStatuses(List<HostedReplica> replicas) {
        return replicas.stream().map(replica -> replica.report().status()).toList();
    }

    private ControlPlane getControlPlane() {
        return Objects.requireNonNull(controlPlane);
    }

    /** Runs {@code action} as soon as the control plane has started. */
    public void callControlPlane(Consumer<ControlPlane> action) {
        if (controlPlane == null) {
            callsBeforeStart.add(action);
        } else {
            action.accept(controlPlane);
        }
    }

    private ReplicaLoop getOwner(long groupId) {
        return replicaLoops.get(transport.getLoopIndex(groupId));
    }

    /** Restarts the stored replicas in parallel, then starts the control plane, then accepts connections. */
    public void start(Storage.Opened opened, Function<DataPlane, ControlPlane> controlPlaneFactory) {
        // Until the first measurement, every checkpoint and download would seem to fit.
        measureDisk();
        StateSizeRecord stateSize = new StateSizeRecord(
                context.ledger(), opened.nodeRecords(), (key, value) -> dataPlane.storeRecord(key, value, () -> {}));
        for (StoredGroup stored : opened.groups()) {
            ReplicaLoop owner = getOwner(stored.groupId());
            owner.getLoop().execute(() -> owner.restartGroup(stored));
        }
        Map<String, byte[]> nodeRecords = opened.nodeRecords();
        // Each loop reports after it has restarted its groups.
        transport
                .getControlLoop()
                .execute(() -> dataPlane.collectReports(replicas -> {
                    updateLedger(stateSize);
                    if (replicas.stream().anyMatch(replica -> replica.report().stateLost())) {
                        supervisor.onStartedWithLostState();
                    }
                    controlPlane = controlPlaneFactory.apply(dataPlane);
                    controlPlane.start(nodeRecords, replicas);
                    callsBeforeStart.forEach(this::callControlPlane);
                    callsBeforeStart.clear();
                    clientRates.startWindow();
                    for (Loop loop : transport.getReplicaLoops()) {
                        new StalledLoopMonitor(transport.getControlLoop(), loop, clients::listClients).checkProgress();
                    }
                    handshakePause.startIfRecovering(listStatuses(replicas));
                    listen();
                }));
    }

    /**
     * Resumes the replicas of {@code groupIds} if absent witnesses confirm {@code claim} while they recover. Until the
     * decision, handshakes name the claimed run, because a witness forgets a shutdown when it sees another run.
     */
    void continueClaim(ShutdownClaim claim, Set<Long> groupIds, Runnable onConfirmed) {
        Loop loop = transport.getControlLoop();
        transport.setRunId(claim.getPosition().runId());
        var _ = claim.getDecision()
                .thenAccept(confirmed -> loop.execute(() -> {
                    transport.setRunId(context.storage().getRunId());
                    if (confirmed) {
                        context.observer().onShutdownConfirmed();
                        onConfirmed.run();
                        groupIds.forEach(dataPlane::markDiskVerified);
                    }
                }));
        scheduleClaimCheck(claim, groupIds);
    }

    private void scheduleClaimCheck(ShutdownClaim claim, Set<Long> groupIds) {
        if (claim.getDecision().isDone()) {
            return;
        }
        dataPlane.schedule(
                CLAIM_CHECK_INTERVAL_NANOS,
                () -> dataPlane.collectReports(replicas -> {
                    if (replicas.stream()
                            .noneMatch(replica -> groupIds.contains(replica.groupId())
                                    && replica.report().status() == ReplicaStatus.RECOVERING)) {
                        claim.cancel();
                    }
                    scheduleClaimCheck(claim, groupIds);
                }));
    }

    private void updateLedger(StateSizeRecord stateSize) {
        Loop loop = transport.getControlLoop();
        context.ledger().update(loop.getNanoTime());
        stateSize.storeIfChanged();
        loop.schedule(MemoryLedger.UPDATE_INTERVAL_NANOS, () -> updateLedger(stateSize));
    }

    /** Blocks, and schedules the next measurement. */
    private void measureDisk() {
        context.ledger().setDiskSpace(context.diskReservations().measureDisk(context.budget()::measureDisk));
        Loop loop = transport.getControlLoop();
        loop.execute(() -> loop.schedule(
                DISK_INTERVAL_NANOS, () -> context.blockingExecutor().execute(this::measureDisk)));
    }

    private void listen() {
        try {
            listener = transport.listen();
            supervisor.onListening();
        } catch (IOException e) {
            supervisor.onListenFailed(e);
        }
    }

    /** Called on the WAL's thread. */
    public void onDurable(long writeSequence) {
        for (ReplicaLoop replicaLoop : replicaLoops) {
            replicaLoop.getDurability().onDurable(writeSequence);
        }
        controlDurability.onDurable(writeSequence);
    }

    /** Any thread, after {@link #start}. */
    public void onRewriteRequested(long groupId) {
        ReplicaLoop owner = getOwner(groupId);
        owner.getLoop().execute(() -> owner.requestRewrite(groupId));
    }

    /** Hands this node's primaries, and then its clients, to other nodes. {@code onDone} never runs if this instance stops first. */
    public void handOver(Runnable onDone) {
        transport.getWitnessTable().refuseDeposits();
        if (controlPlane == null) {
            onDone.run();
        } else {
            transport.getControlLoop().execute(() -> getControlPlane().handOver(() -> drainClients(onDone)));
        }
    }

    private void drainClients(Runnable onDone) {
        // A node without a witness reaches no other node, to which its clients could move.
        if (chooseWitnesses().isEmpty()) {
            onDone.run();
        } else {
            ClientDrain.drainClients(transport.getControlLoop(), clients, onDone);
        }
    }

    WitnessTable getWitnessTable() {
        return transport.getWitnessTable();
    }

    /** See {@link ControlPlane#chooseWitnesses}. */
    public SortedMap<String, String> chooseWitnesses() {
        return controlPlane == null ? new TreeMap<>() : controlPlane.chooseWitnesses();
    }

    /** Closes the port and all connections. Runs {@code onStopped}, on any loop, once no loop uses the storage. */
    public void stop(Runnable onStopped) {
        if (listener != null) {
            listener.close();
        }
        handshakePause.resumeHandshakes();
        List<Loop> loops = new ArrayList<>(transport.getReplicaLoops());
        loops.add(transport.getControlLoop());
        AtomicInteger remainingCount = new AtomicInteger(loops.size());
        for (Loop loop : loops) {
            loop.stop(() -> {
                if (!loop.equals(transport.getControlLoop())) {
                    replicaLoops.get(loop.getIndex()).onStopped();
                }
                if (remainingCount.decrementAndGet() == 0) {
                    onStopped.run();
                }
            });
        }
    }

    /** Passes what arrives on connections to the control plane and the replica loops. */
    private final class Dispatcher implements TransportListener {
        @Override
        public void onControlMessage(String node, byte[] message) {
            getControlPlane().onControlMessage(node, message);
        }

        @Override
        public void onControlConnected(String node, String address, long clusterId) {
            getControlPlane().onPeerConnected(node, address, clusterId);
        }

        @Override
        public void onOwnDiskSuperseded(String successorAddress) {
            supervisor.onDiskSuperseded(successorAddress);
        }

        @Override
        public void onControlRefused(String node) {
            getControlPlane().onPeerRefused(node);
        }

        @Override
        public void onLinkProbeResponse(String node, long sentNanos) {
            getControlPlane().onLinkProbeResponse(node, sentNanos);
        }

        @Override
        public void onReplicationMessage(Loop loop, String node, long groupId, Envelope envelope) throws IOException {
            ReplicaLoop owner = getOwner(groupId);
            if (owner.getLoop().equals(loop)) {
                owner.onMessage(node, groupId, envelope);
            } else {
                postToOwner(loop, groupId, () -> owner.onMessage(node, groupId, envelope));
            }
        }

        @Override
        public void onServingMessage(Loop loop, String node, long groupId, ServingMessage message) throws IOException {
            ReplicaLoop owner = getOwner(groupId);
            if (owner.getLoop().equals(loop)) {
                owner.onServingMessage(node, groupId, message);
            } else {
                postToOwner(loop, groupId, () -> owner.onServingMessage(node, groupId, message));
            }
        }

        private void postToOwner(Loop loop, long groupId, Runnable task) throws IOException {
            if (!loop.tryPost(getOwner(groupId).getLoop(), 1, MAX_FORWARDED_MESSAGE_COUNT, task)) {
                throw new IOException("the event loop of group " + groupId + " has reached its limit of "
                        + MAX_FORWARDED_MESSAGE_COUNT + " queued messages");
            }
        }

        @Override
        public void onReplicationConnected(Loop loop, String node) {
            replicaLoops.get(loop.getIndex()).onPeerConnected(node);
        }

        @Override
        public ChannelListener onClientConnected(
                FramedChannel channel,
                Principal principal,
                long reportedClusterId,
                int featureLevel,
                boolean isGateway) {
            ClientConnection session = new ClientConnection(
                    channel,
                    principal,
                    reportedClusterId,
                    featureLevel,
                    context,
                    replicaLoops,
                    getDispatchers.get(channel.getLoop().getIndex()),
                    new RequestAudit(
                            auditLog,
                            principal,
                            channel.getConnection().getRemoteAddress(),
                            isGateway,
                            context.routes()::find));
            clients.addClient(session);
            channel.addCloseAction(() -> clients.removeClient(session));
            long nowNanos = channel.getLoop().getNanoTime();
            context.renewalBacklog().recordClientDelay(nowNanos - channel.getCreationNanos(), nowNanos);
            return session;
        }
    }
}
