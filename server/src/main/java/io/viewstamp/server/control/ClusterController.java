package io.viewstamp.server.control;

import com.google.protobuf.ByteString;
import io.viewstamp.management.ClusterHealth;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.LoopSample;
import io.viewstamp.management.Manager;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ManagerSettings;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeDisk;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.Traffic;
import io.viewstamp.management.node.GossipManager;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.DataPlane;
import io.viewstamp.server.api.DataPlane.HostedReplica;
import io.viewstamp.server.api.HealthVerdicts;
import io.viewstamp.server.api.LocalReports.ReplicaChange;
import io.viewstamp.server.api.NodeHealth;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.PeerDisk;
import io.viewstamp.server.control.admin.DeadNodeRemover;
import io.viewstamp.server.control.admin.RequestHandler;
import io.viewstamp.server.control.catalog.CatalogAcceptor;
import io.viewstamp.server.control.catalog.CatalogClient;
import io.viewstamp.server.control.catalog.CatalogHost;
import io.viewstamp.server.control.catalog.GroupStarter;
import io.viewstamp.server.control.catalog.ProcessBounder;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.NodeRpc;
import io.viewstamp.server.control.rpc.Scheduler;
import io.viewstamp.server.control.status.GroupSuspensions;
import io.viewstamp.server.control.status.HealthCheck;
import io.viewstamp.server.control.status.StatusReporter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The control plane of one node: wires the manager, the catalog and the request handlers to the data plane. */
public final class ClusterController implements ControlPlane {
    private final DataPlane dataPlane;
    private final Manager manager;
    private final NodeRpc rpc;
    private final CatalogAcceptor acceptor;
    private final CatalogHost catalogHost;
    private final GroupSuspensions suspensions;
    private final CallHandler callHandler;
    private final RequestHandler requestHandler;
    private final ControlContext context;
    private final ProcessBounder processBounder;
    private final Map<String, String> addressesByNode = new HashMap<>();

    public ClusterController(NodeIdentity identity, DataPlane dataPlane) {
        this.dataPlane = dataPlane;
        Scheduler scheduler = new Scheduler(dataPlane);
        ManagerSettings settings = new ManagerSettings(
                identity.name(),
                dataPlane.getDiskId(),
                identity.advertisedAddress(),
                identity.zone(),
                identity.labels(),
                identity.etcdAddresses(),
                identity.seeds(),
                identity.replacementTimeout());
        this.rpc = new NodeRpc(identity.name(), dataPlane, scheduler, new MessageReceiver());
        this.manager = new GossipManager(
                settings,
                new ManagerEnvironment(),
                new ReplicaAdapter(dataPlane, this::onChangeCollected, this::scheduleReplicaStart));
        this.context = new ControlContext(identity, manager, scheduler, rpc);
        this.processBounder = new ProcessBounder(context);
        GroupStarter starter = new GroupStarter(context, dataPlane);
        this.acceptor = new CatalogAcceptor(context, dataPlane);
        this.suspensions = new GroupSuspensions(
                context, dataPlane, new CatalogClient(context)::confirmGroups, this::reconcileCatalogSoon);
        this.catalogHost = new CatalogHost(context, dataPlane, starter, suspensions);

        this.callHandler = new CallHandler(context, dataPlane, acceptor, starter, catalogHost, suspensions);
        this.requestHandler = new RequestHandler(context, manager, acceptor, starter);
    }

    @Override
    public void start(Map<String, byte[]> records, List<HostedReplica> replicas) {
        acceptor.restore(records);
        replicas.forEach(suspensions::onReplicaChanged);
        manager.start(
                records, replicas.stream().map(ReplicaAdapter::toLocalReplica).toList());
        suspensions.start(records, replicas);
        replicas.forEach(catalogHost::onReplicaChanged);
        new DeadNodeRemover(context, manager, catalogHost).start();
    }

    @Override
    public void onControlMessage(String node, byte[] message) {
        rpc.onMessage(node, message);
    }

    @Override
    public void onPeerConnected(String node, String address, long clusterId) {
        manager.onPeerConnected(node, address, clusterId);
        suspensions.onPeerConnected(node);
    }

    @Override
    public void onPeerRefused(String node) {
        manager.onPeerRefused(node);
        rpc.failCalls(node);
    }

    @Override
    public void onLinkProbeResponse(String node, long sentNanos) {
        manager.onLinkProbeResponse(node, sentNanos);
    }

    @Override
    public void onReplicaChanged(HostedReplica replica) {
        manager.onReplicaChanged(ReplicaAdapter.toLocalReplica(replica));
        suspensions.onReplicaChanged(replica);
        catalogHost.onReplicaChanged(replica);
        processBounder.onReplicaChanged(replica);
    }

    private void onChangeCollected(ReplicaChange change) {
        HostedReplica replica = change.replica();
        if (replica == null) {
            processBounder.onReplicaRemoved(change.groupId());
        } else {
            processBounder.onReplicaChanged(replica);
        }
    }

    @Override
    public void onUnknownGroup(long groupId, String sender) {
        manager.onUnknownGroup(groupId, sender);
    }

    @Override
    public void onRequest(Request request, Consumer<Response.Builder> responder) {
        requestHandler.handle(request, responder);
    }

    @Override
    public CompletableFuture<NodeHealth> checkHealth() {
        return new HealthCheck(context, dataPlane).run();
    }

    @Override
    public CompletableFuture<ClusterStatus> getClusterStatus() {
        return new StatusReporter(context).getStatus(null, false, Long.MAX_VALUE);
    }

    @Override
    public void handOver(Runnable onDone) {
        manager.handOver(onDone);
    }

    @Override
    public SortedMap<String, String> chooseWitnesses() {
        return WitnessSelector.chooseWitnesses(manager, context.identity().name());
    }

    private void scheduleReplicaStart(GroupDescriptor group, Runnable start) {
        suspensions.scheduleReplicaStart(group, start);
    }

    private void reconcileCatalogSoon() {
        dataPlane.schedule(0, catalogHost::reconcile);
    }

    private final class MessageReceiver implements NodeRpc.Receiver {
        @Override
        public long getClusterId() {
            return manager.getClusterId();
        }

        @Override
        public void onGossip(String sender, byte[] message) {
            manager.onMessage(sender, message);
        }

        @Override
        public CompletableFuture<Reply.Builder> onCall(Call call) {
            return callHandler.handle(call);
        }
    }

    private final class ManagerEnvironment implements ManagerHost {
        @Override
        public long getNanoTime() {
            return dataPlane.getNanoTime();
        }

        @Override
        public long getWallClockMicros() {
            return dataPlane.getWallClockMicros();
        }

        @Override
        public RandomGenerator getRandom() {
            return dataPlane.getRandom();
        }

        @Override
        public void schedule(long delayNanos, Runnable action) {
            dataPlane.schedule(delayNanos, action);
        }

        @Override
        public void setPeerAddress(String node, String address) {
            dataPlane.setPeerAddress(node, address);
        }

        @Override
        public void sendMessage(String node, byte[] message) {
            rpc.sendGossip(node, message);
        }

        @Override
        public void sendMessageToAddress(String address, byte[] message) {
            rpc.sendGossipToAddress(address, message);
        }

        @Override
        public void onDiskChanged(NodeDisk disk) {
            dataPlane.setPeerDisk(new PeerDisk(
                    disk.node(), disk.diskId(), disk.version(), disk.address(), disk.seedsHash(), disk::supersedes));
        }

        @Override
        public void onOwnDiskSuperseded(String successorAddress) {
            dataPlane.exitAsSuperseded(successorAddress);
        }

        @Override
        public void storeRecord(String key, byte[] value, Runnable onDurable) {
            dataPlane.storeRecord(key, value, onDurable);
        }

        @Override
        public long getSyncStallNanos() {
            return dataPlane.getSyncStallNanos();
        }

        @Override
        public int getSyncCount() {
            return dataPlane.getSyncCount();
        }

        @Override
        public long getLoopStallNanos() {
            return dataPlane.getLoopStallNanos();
        }

        @Override
        public List<LoopSample> sampleLoops() {
            return dataPlane.sampleLoops(LoopSample::new);
        }

        @Override
        public long getProcessCpuNanos() {
            return dataPlane.getProcessCpuNanos();
        }

        @Override
        public int getProcessorCount() {
            return dataPlane.getProcessorCount();
        }

        @Override
        public long getLastSyncNanos() {
            return dataPlane.getLastSyncNanos();
        }

        @Override
        public void sendLinkProbe(String node, int connectionIndex, long sentNanos) {
            dataPlane.sendLinkProbe(node, connectionIndex, sentNanos);
        }

        @Override
        public boolean cannotFreeLog() {
            return dataPlane.getLedger().cannotFreeLog();
        }

        @Override
        public Traffic pollTraffic(String node) {
            Traffic otherwise = dataPlane.pollAwaited(node) ? Traffic.AWAITED : Traffic.NONE;
            return dataPlane.pollReceived(node) ? Traffic.RECEIVED : otherwise;
        }

        @Override
        public ByteString getCapacityReport() {
            return dataPlane.getLedger().getReport().toByteString();
        }

        @Override
        public long getCapacityReportVersion() {
            return dataPlane.getLedger().getReportVersion();
        }

        @Override
        public void onCapacityReport(String node, ByteString report) {
            dataPlane.getLedger().decodeMemberReport(node, report);
        }

        @Override
        public void onClusterIdChanged(long clusterId) {
            dataPlane.setClusterId(clusterId);
        }

        @Override
        public void onReachabilityChanged(String node, boolean reachable) {
            dataPlane.setReachable(node, reachable);
        }

        @Override
        public void onSlowNodesChanged(Set<String> nodes) {
            dataPlane.setSlowNodes(nodes);
        }

        @Override
        public void onHealthChanged(ClusterHealth health) {
            Map<String, Set<String>> faultyLinks = new HashMap<>();
            health.faultyLinks().forEach((node, reasons) -> faultyLinks.put(node, reasons.keySet()));
            dataPlane.setHealth(new HealthVerdicts(health.sickNodes().keySet(), faultyLinks, health.impairedNodes()));
        }

        @Override
        public void onGroupChanged(GroupDescriptor descriptor) {
            if (descriptor.replaced()) {
                dataPlane.setGroupAside(descriptor.groupId(), descriptor.namespace());
            } else if (descriptor.deleted()) {
                dataPlane.deleteGroup(descriptor.groupId());
            } else {
                updateRoute(descriptor);
            }
            if (descriptor.isCatalog()) {
                reconcileCatalogSoon();
            }
            suspensions.onGroupChanged(descriptor);
        }

        /** Routes contain addresses, so they change when a member's address does. */
        @Override
        public void onMemberChanged(Member member) {
            dataPlane.setPeerRemoved(member.name(), member.intent() == NodeIntent.REMOVED);
            dataPlane.setPeerAlive(
                    member.name(), member.state() != Member.State.DEAD && member.intent() != NodeIntent.REMOVED);
            if (!member.address().equals(addressesByNode.put(member.name(), member.address()))) {
                for (GroupDescriptor descriptor : manager.getDescriptors()) {
                    if (descriptor.members().contains(member.name())) {
                        updateRoute(descriptor);
                    }
                }
            }
        }

        private void updateRoute(GroupDescriptor descriptor) {
            if (!descriptor.isPending()) {
                dataPlane.setRoute(Descriptors.createRoute(manager, descriptor));
            }
        }
    }
}
