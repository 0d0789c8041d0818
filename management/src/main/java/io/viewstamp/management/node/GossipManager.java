package io.viewstamp.management.node;

import com.google.protobuf.ByteString;
import io.viewstamp.management.ClusterHealth;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.management.LocalReplica;
import io.viewstamp.management.Manager;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ManagerSettings;
import io.viewstamp.management.Member;
import io.viewstamp.management.NodeDisk;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.PlacementConstraints;
import io.viewstamp.management.PrimaryHint;
import io.viewstamp.management.ReplicaController;
import io.viewstamp.management.Watch;
import io.viewstamp.management.detector.FailureDetector;
import io.viewstamp.management.detector.NodeConditions;
import io.viewstamp.management.gossip.Disseminator;
import io.viewstamp.management.gossip.EntryRules;
import io.viewstamp.management.gossip.EntryStore;
import io.viewstamp.management.gossip.GroupDirectory;
import io.viewstamp.management.gossip.Intents;
import io.viewstamp.management.gossip.LoadTable.NodeLoad;
import io.viewstamp.management.gossip.Membership;
import io.viewstamp.management.gossip.NodeDisks;
import io.viewstamp.management.gossip.Prober;
import io.viewstamp.management.health.HealthModel;
import io.viewstamp.management.placement.ClusterView;
import io.viewstamp.management.placement.MemberSelector;
import io.viewstamp.management.placement.MoveCoordinator;
import io.viewstamp.management.placement.PermitIssuer;
import io.viewstamp.management.placement.ReplicaRequirements;
import io.viewstamp.management.transport.Codec;
import io.viewstamp.management.transport.Messenger;
import io.viewstamp.management.transport.RecordWriter;
import io.viewstamp.management.wire.BucketHashes;
import io.viewstamp.management.wire.Entries;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.Envelope;
import io.viewstamp.management.wire.GroupEntry;
import io.viewstamp.management.wire.MemberEntry;
import io.viewstamp.management.wire.NodeIntentEntry;
import io.viewstamp.management.wire.StoredRecord;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Connects the parts of the management layer, and routes messages and changes between them. */
public final class GossipManager implements Manager {
    private final ManagerSettings settings;
    private final ManagerHost host;
    private final ReplicaController controller;
    private final Messenger messenger;
    private final RecordWriter records;
    private final EntryStore store;
    private final Membership membership;
    private final GroupDirectory directory;
    private final Intents intents;
    private final NodeDisks disks;
    private final Prober prober;
    private final Disseminator disseminator;
    private final FailureDetector detector;
    private final NodeConditions conditions;
    private final HealthModel health;
    private final ClusterView cluster;
    private final MemberSelector selector;
    private final PermitIssuer permitIssuer;
    private final MoveCoordinator coordinator;
    private final ReplicaSupervisor supervisor;
    private final PlacementLoop placementLoop;
    private final Set<String> unreachableNodes = new HashSet<>();
    private final long startMicros;
    private boolean startedEmpty;
    private boolean watchUpdateScheduled;

    /** Reads the host's clocks and random source, and calls nothing else before {@link #start}. */
    public GossipManager(ManagerSettings settings, ManagerHost host, ReplicaController controller) {
        this.settings = settings;
        this.host = host;
        this.controller = controller;
        startMicros = host.getWallClockMicros();
        messenger = new Messenger(host);
        records = new RecordWriter(host);
        store = new EntryStore(records, this::onEntryChanged);
        membership = new Membership(settings, host, store, this::onMemberChanged);
        directory = new GroupDirectory(settings.name(), store);
        intents = new Intents(host, store);
        disks = new NodeDisks(settings, host, store);
        prober = new Prober(host, messenger, store, membership, intents, disks, settings.seeds());
        disseminator = new Disseminator(host, messenger, store, membership, this::onExchangeCompleted);
        supervisor = new ReplicaSupervisor(settings.name(), host, controller, directory, intents);
        conditions = new NodeConditions(settings.name(), host, supervisor::isAnyLoading);
        detector = new FailureDetector(settings, host, messenger, conditions, this::onVerdictChanged);
        health = new HealthModel(settings, host, membership, directory, intents, detector, conditions);
        cluster = new ClusterView(settings, membership, directory, intents, detector, conditions, health);
        selector = new MemberSelector(host, cluster);
        permitIssuer = new PermitIssuer(host, messenger, controller, cluster);
        coordinator = new MoveCoordinator(host, messenger, controller, cluster, selector);
        placementLoop = new PlacementLoop(host, supervisor, coordinator, this::onReportsRefreshed);
    }

    @Override
    public void start(Map<String, byte[]> storedRecords, List<LocalReplica> replicas) {
        replicas.forEach(supervisor::putReport);
        new TreeMap<>(storedRecords).forEach((key, bytes) -> {
            if (key.startsWith(RECORD_PREFIX)) {
                restoreRecord(Codec.decode(StoredRecord.parser(), bytes));
            }
        });
        startedEmpty = getClusterId() == 0;
        disks.start(startedEmpty);
        membership.start(controller.getFreeBytes(), controller.getUsedBytes(), controller.getFeatureLevel());
        controller.setClusterFeatureLevel(cluster.computeFeatureLevel());
        prober.start();
        conditions.start();
        detector.start();
        health.start(coordinator::onStateChanged);
        updateWatches();
        placementLoop.runSoon();
    }

    @Override
    public void onMessage(String sender, byte[] message) {
        Envelope envelope = Codec.decode(Envelope.parser(), message);
        if (sender.equals(settings.name())) {
            return;
        }
        if (envelope.getClusterId() != 0 && !initializeClusterId(envelope.getClusterId())) {
            throw new IllegalArgumentException("node %s has cluster id %016x; expected %016x"
                    .formatted(sender, envelope.getClusterId(), getClusterId()));
        }
        switch (envelope.getBodyCase()) {
            case HEARTBEAT -> {
                detector.onHeartbeat(sender, envelope.getHeartbeat());
                health.onHeartbeat(sender, envelope.getHeartbeat());
            }
            case PING -> prober.onPing(sender, envelope.getPing());
            case ACK -> {
                prober.onAck(sender, envelope.getAck());
                disseminator.onRootHash(sender, envelope.getAck().getRootHash());
            }
            case INDIRECT_PING -> prober.onIndirectPing(sender, envelope.getIndirectPing());
            case INDIRECT_ACK -> prober.onIndirectAck(envelope.getIndirectAck());
            case ENTRIES -> disseminator.onEntries(sender, envelope.getEntries());
            case BUCKET_HASHES -> disseminator.onBucketHashes(sender, envelope.getBucketHashes());
            case ENTRY_OFFER -> disseminator.onEntryOffer(sender, envelope.getEntryOffer());
            case ENTRY_REQUEST -> disseminator.onEntryRequest(sender, envelope.getEntryRequest());
            case DESCRIPTOR_REQUEST -> sendDescriptor(sender, envelope.getDescriptorRequest());
            case PERMIT_REQUEST -> {
                GroupEntry group = envelope.getPermitRequest().getGroup();
                store.mergeEntry(Entry.newBuilder().setGroup(group).build(), sender);
                permitIssuer.onPermitRequest(sender, envelope.getPermitRequest());
            }
            case PERMIT_RESPONSE -> coordinator.onPermitResponse(sender, envelope.getPermitResponse());
            case PERMIT_RELEASE -> permitIssuer.onPermitRelease(sender, envelope.getPermitRelease());
            case BODY_NOT_SET ->
                throw new IllegalArgumentException("management message from node " + sender + " has an unknown kind");
        }
    }

    @Override
    public void onPeerConnected(String node, String address, long clusterId) {
        if (node.equals(settings.name()) || (clusterId != 0 && !initializeClusterId(clusterId))) {
            return;
        }
        MemberEntry entry = membership.findEntry(node);
        if (entry == null || entry.getSuspect()) {
            messenger.setAddress(node, address);
            prober.sendPing(node);
        }
        detector.onPeerConnected(node);
    }

    @Override
    public void onPeerRefused(String node) {
        detector.onPeerRefused(node);
    }

    @Override
    public void onLinkProbeResponse(String node, long sentNanos) {
        health.onProbeResponse(node, sentNanos);
    }

    @Override
    public void onReplicaChanged(LocalReplica replica) {
        supervisor.putReport(replica);
        supervisor.reconcileGroup(replica.groupId());
        // A node failure changes many replicas at once; one update covers them.
        if (!watchUpdateScheduled) {
            watchUpdateScheduled = true;
            host.schedule(0, () -> {
                watchUpdateScheduled = false;
                updateWatches();
            });
        }
    }

    @Override
    public void onUnknownGroup(long groupId, String sender) {
        sendDescriptor(sender, groupId);
        messenger.send(sender, Envelope.newBuilder().setDescriptorRequest(groupId));
    }

    @Override
    public long getClusterId() {
        return messenger.getClusterId();
    }

    @Override
    public boolean initializeClusterId(long clusterId) {
        if (clusterId == 0) {
            throw new IllegalArgumentException("clusterId must not be 0");
        }
        if (getClusterId() == 0) {
            records.storeRecord("cluster", StoredRecord.newBuilder().setClusterId(clusterId));
            setClusterId(clusterId);
            prober.pingNeighbors();
        }
        return getClusterId() == clusterId;
    }

    @Override
    public long getProcessId() {
        return membership.getOwnEntry().getProcessId();
    }

    @Override
    public List<Member> getMembers() {
        return membership.getEntries().stream().map(this::toMember).toList();
    }

    @Override
    public @Nullable Member findMember(String node) {
        MemberEntry entry = membership.findEntry(node);
        return entry == null ? null : toMember(entry);
    }

    @Override
    public @Nullable NodeDisk findDisk(String node) {
        return disks.findDisk(node);
    }

    @Override
    public boolean isDeadFor(String node, Duration duration) {
        return membership.isDeadFor(node, duration.toNanos());
    }

    @Override
    public void removeDeadNode(String node) {
        MemberEntry member = membership.findEntry(node);
        intents.setAutomaticRemoval(node, true, member == null ? 0 : member.getProcessId());
    }

    @Override
    public boolean isReachable(String node) {
        return !unreachableNodes.contains(node);
    }

    @Override
    public boolean isResponding(String node) {
        return isReachable(node) || detector.isSlowNode(node);
    }

    @Override
    public boolean isRunning(String node) {
        return cluster.isReachable(node) || detector.isReportingStall(node);
    }

    @Override
    public ClusterHealth getHealth() {
        return health.getHealth();
    }

    @Override
    public boolean isOwnNodeStalled() {
        return detector.isOwnNodeStalled();
    }

    @Override
    public List<String> chooseMembers(
            String namespace, int replicaCount, long replicaBytes, PlacementConstraints constraints) {
        return selector.chooseMembers(namespace, replicaCount, new ReplicaRequirements(replicaBytes, 0, constraints));
    }

    @Override
    public List<String> chooseResizedMembers(
            long groupId, int replicaCount, int featureLevel, long replicaBytes, PlacementConstraints constraints) {
        GroupDescriptor group = directory.findDescriptor(groupId);
        if (group == null || group.deleted()) {
            return List.of();
        }
        return selector.resizeMembers(
                group.members(),
                directory.getPrimaryHint(group).node(),
                replicaCount,
                new ReplicaRequirements(replicaBytes, featureLevel, constraints));
    }

    @Override
    public void publishDescriptor(GroupDescriptor descriptor) {
        directory.publishDescriptor(descriptor);
    }

    @Override
    public @Nullable GroupDescriptor findDescriptor(long groupId) {
        return directory.findDescriptor(groupId);
    }

    @Override
    public @Nullable GroupDescriptor findDescriptor(String namespace) {
        return directory.findDescriptor(namespace);
    }

    @Override
    public List<GroupDescriptor> getEarlierGroups(GroupDescriptor group) {
        return directory.getEarlierGroups(group);
    }

    @Override
    public List<GroupDescriptor> getDescriptors() {
        return directory.getDescriptors();
    }

    @Override
    public @Nullable PrimaryHint findPrimaryHint(long groupId) {
        GroupDescriptor group = directory.findDescriptor(groupId);
        return group == null || group.deleted() ? null : directory.getPrimaryHint(group);
    }

    @Override
    public long getStoredBytes(long groupId) {
        return directory.getStoredBytes(groupId);
    }

    @Override
    public long getRequestRate(long groupId) {
        return directory.getRequestRate(groupId);
    }

    @Override
    public boolean isBalancerPaused() {
        return intents.isBalancerPaused();
    }

    @Override
    public long getBalancerVersion() {
        return intents.getBalancerVersion();
    }

    @Override
    public long getNodeIntentVersion(String node) {
        return intents.getNodeIntentVersion(node);
    }

    @Override
    public long getTargetVersion(long groupId) {
        return intents.getTargetVersion(groupId);
    }

    @Override
    public long createIntentVersion(long previousVersion) {
        return intents.createVersion(previousVersion);
    }

    @Override
    public void setBalancerPaused(boolean paused, long version) {
        intents.setBalancerPaused(paused, version);
    }

    @Override
    public void setNodeIntent(String node, NodeIntent intent, long version) {
        MemberEntry member = membership.findEntry(node);
        intents.setNodeIntent(node, intent, version, member == null ? 0 : member.getProcessId());
    }

    @Override
    public void setTargetMembers(long groupId, List<String> members, long version) {
        intents.setTargetMembers(groupId, members, version);
    }

    @Override
    public void setReplacedGroup(long successorId, long replacedId) {
        intents.setReplacedGroup(successorId, replacedId);
    }

    @Override
    public void deleteEarlierGroups(String namespace, long sealedGroupId) {
        intents.deleteEarlierGroups(namespace, sealedGroupId);
    }

    @Override
    public boolean hasDeletedGroup(String namespace, long groupIdLimit) {
        return directory.hasDeletedGroup(namespace, groupIdLimit);
    }

    @Override
    public List<Long> getSuccessorIds(long groupId) {
        return intents.getSuccessorIds(groupId).stream()
                .filter(successorId -> {
                    GroupDescriptor successor = directory.findDescriptor(successorId);
                    return successor == null || !successor.deleted();
                })
                .toList();
    }

    @Override
    public ByteString summarizeGossip() {
        return ByteString.copyFrom(Codec.encode(disseminator.createBucketHashes()));
    }

    @Override
    public ByteString encodeGossipDifferences(ByteString summary) {
        Entries entries = disseminator.listDifferences(Codec.decode(BucketHashes.parser(), summary.toByteArray()));
        return ByteString.copyFrom(
                messenger.encodeEnvelope(Envelope.newBuilder().setEntries(entries)));
    }

    @Override
    public void mergeGossip(ByteString entries) {
        onMessage("", entries.toByteArray());
    }

    @Override
    public List<String> getTargetMembers(long groupId) {
        return intents.getTargetMembers(groupId);
    }

    @Override
    public void runWhenDurable(Runnable action) {
        records.runWhenDurable(action);
    }

    @Override
    public void handOver(Runnable onDone) {
        permitIssuer.close();
        placementLoop.handOver(onDone);
    }

    private void restoreRecord(StoredRecord record) {
        if (record.hasClusterId()) {
            setClusterId(record.getClusterId());
        } else {
            store.restoreEntry(record.getEntry());
        }
    }

    private void setClusterId(long clusterId) {
        messenger.setClusterId(clusterId);
        host.onClusterIdChanged(clusterId);
    }

    /** An exchange with another empty node shows nothing of the cluster. */
    private void onExchangeCompleted() {
        if (!directory.isEmpty()) {
            disks.onJoined();
        }
    }

    private void onEntryChanged(Entry entry, @Nullable String source, boolean restored) {
        if (!restored) {
            disseminator.floodEntry(entry, source);
        }
        coordinator.onStateChanged();
        switch (entry.getBodyCase()) {
            case MEMBER -> {
                MemberEntry member = entry.getMember();
                if (!member.getName().equals(settings.name())) {
                    messenger.setAddress(member.getName(), member.getAddress());
                }
                membership.applyEntry(member);
                if (member.getName().equals(settings.name()) && member.getSuspect() && source != null) {
                    // The ping carries the refutation. After a split, flooding would not reach the source's side.
                    prober.sendPing(source);
                }
            }
            case GROUP -> onDescriptorChanged(entry.getGroup());
            case HINT -> {
                directory.applyEntry(entry.getHint());
                supervisor.reconcileSoon(entry.getHint().getGroupId());
                GroupDescriptor group = directory.findDescriptor(entry.getHint().getGroupId());
                if (group != null && !group.deleted()) {
                    host.onGroupChanged(group);
                }
            }
            case NODE_INTENT -> onNodeIntentChanged(entry.getNodeIntent());
            case TARGET -> {
                long previousReplacedId =
                        intents.getReplacedGroupId(entry.getTarget().getGroupId());
                intents.applyEntry(entry.getTarget());
                supervisor.reconcileSoon(entry.getTarget().getGroupId());
                GroupDescriptor latest =
                        directory.findDescriptor(entry.getTarget().getDeletedNamespace());
                if (latest != null && !latest.isCatalog()) {
                    directory.getEarlierGroups(latest).forEach(this::applyNamespaceDeletion);
                    applyNamespaceDeletion(latest);
                }
                GroupDescriptor replaced = directory.findDescriptor(
                        Math.max(previousReplacedId, entry.getTarget().getReplacedGroupId()));
                if (replaced != null && replaced.deleted()) {
                    prober.addReplacedMembers(replaced.members());
                } else if (replaced != null) {
                    host.onGroupChanged(replaced);
                }
                if (directory.getOwnGroupIds().contains(entry.getTarget().getGroupId())) {
                    placementLoop.runSoon();
                }
            }
            case BALANCER -> intents.applyEntry(entry.getBalancer());
            case BODY_NOT_SET -> throw new IllegalStateException("the store accepted an entry without a body");
        }
    }

    private void onDescriptorChanged(GroupEntry entry) {
        boolean created = directory.findDescriptor(entry.getGroupId()) == null;
        GroupDescriptor group = directory.applyEntry(entry);
        if (created || group.deleted()) {
            coordinator.onGroupCreatedOrDeleted();
        }
        if (group.deleted()
                && (group.isCatalog()
                        || !intents.getSuccessorIds(group.groupId()).isEmpty())) {
            prober.addReplacedMembers(group.members());
        }
        if (created && !group.deleted()) {
            selector.releaseReservation(group.getCommittedNamespace());
        }
        host.onGroupChanged(group);
        supervisor.reconcileGroup(group.groupId());
        applyNamespaceDeletion(group);
    }

    private void applyNamespaceDeletion(GroupDescriptor group) {
        if (!group.deleted() && intents.isDeletedWithLaterGroup(group.namespace(), group.groupId())) {
            directory.publishDescriptor(group.toDeleted());
        }
    }

    private void onNodeIntentChanged(NodeIntentEntry entry) {
        if (entry.hasDisk()) {
            disks.applyEntry(entry);
            return;
        }
        intents.applyEntry(entry);
        onMemberChanged(entry.getNode());
        // A new machine has taken the name of a node that was removed before this process started.
        if (entry.getNode().equals(settings.name())
                && entry.getRemoved()
                && startedEmpty
                && (entry.getProcessId() == 0
                        ? entry.getVersion() < startMicros
                        : entry.getProcessId() != getProcessId())) {
            setNodeIntent(settings.name(), NodeIntent.ACTIVE);
        } else if (entry.getNode().equals(settings.name()) && entry.getRemovalIsAutomatic()) {
            intents.setAutomaticRemoval(settings.name(), false, getProcessId());
        }
    }

    private void onMemberChanged(String node) {
        updateReachability(node);
        Member member = findMember(node);
        if (member != null) {
            host.onMemberChanged(member);
        }
    }

    private void onVerdictChanged(String node) {
        updateReachability(node);
        if (detector.isFailed(node)) {
            prober.probeNode(node);
        }
    }

    /** Heartbeats decide for the nodes that are watched, and gossip for all others. */
    private void updateReachability(String node) {
        boolean failed =
                detector.isWatched(node) ? detector.isFailed(node) : membership.getState(node) == Member.State.DEAD;
        if (failed ? unreachableNodes.add(node) : unreachableNodes.remove(node)) {
            host.onReachabilityChanged(node, !failed);
        }
    }

    private void onReportsRefreshed() {
        updateWatches();
        membership.publishFreeBytes(controller.getFreeBytes(), controller.getUsedBytes(), false);
        controller.setClusterFeatureLevel(cluster.computeFeatureLevel());
    }

    private void updateWatches() {
        Map<String, Watch> watches = new TreeMap<>(supervisor.computeWatches());
        health.listComplaintSubjects().forEach(node -> watches.putIfAbsent(node, Watch.SLOW));
        detector.setWatches(watches, unreachableNodes::contains);
    }

    private void sendDescriptor(String node, long groupId) {
        GroupDescriptor group = directory.findDescriptor(groupId);
        if (group != null) {
            Entry entry = Entry.newBuilder().setGroup(EntryRules.toEntry(group)).build();
            disseminator.sendEntries(node, List.of(entry));
        }
    }

    private Member toMember(MemberEntry entry) {
        String node = entry.getName();
        NodeLoad load = directory.getLoads().getLoad(node);
        return new Member(
                node,
                entry.getAddress(),
                entry.getZone(),
                entry.getLabelsList(),
                entry.getServiceAddressesList(),
                entry.getProcessId(),
                membership.getState(node),
                intents.getNodeIntent(node),
                load.getReplicaCount(),
                load.getPrimaryCount(),
                load.getStoredBytes(),
                membership.getFreeBytes(node),
                membership.getFeatureLevel(node));
    }
}
