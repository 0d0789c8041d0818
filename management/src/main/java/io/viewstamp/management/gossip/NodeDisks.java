package io.viewstamp.management.gossip;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.ManagerSettings;
import io.viewstamp.management.NodeDisk;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.NodeDiskEntry;
import io.viewstamp.management.wire.NodeDiskEntry.FormerDisk;
import io.viewstamp.management.wire.NodeIntentEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The disk that holds each node name. A disk that finds another one under its name supersedes it, unless it has been
 * superseded itself. See journal/decisions/disk-identity.md.
 */
public final class NodeDisks {
    private static final Logger LOG = LoggerFactory.getLogger(NodeDisks.class);

    /** Of a disk that may not have seen its predecessor's entry yet, and so must not replace that entry unseen. */
    private static final long PROVISIONAL_VERSION = 0;

    /** Exceeds the changes of address or seeds that a superseded disk can publish before it learns of its successor. */
    private static final long SUPERSESSION_VERSION_STEP = 1 << 20;

    private static final int MAX_SUPERSEDED_DISK_COUNT = 32;

    private final ManagerSettings settings;
    private final ManagerHost host;
    private final EntryStore store;
    private final Map<String, NodeIntentEntry> entriesByNode = new TreeMap<>();
    private final SequencedMap<Long, FormerDisk> ownSupersededDisks = new LinkedHashMap<>();
    private boolean started;
    private boolean joined;

    /**
     * The directory has been in a cluster without recording any disk for its name, so it last ran a release before 0.4.0. It
     * publishes no entry before it has joined, so that this also holds after a restart.
     */
    private boolean predatesDiskIds;

    /** {@code holderEntry} makes a superseded process at {@code address} exit. */
    record FormerAddress(String address, NodeIntentEntry holderEntry) {}

    public NodeDisks(ManagerSettings settings, ManagerHost host, EntryStore store) {
        this.settings = settings;
        this.host = host;
        this.store = store;
    }

    /** Called once the stored entries are restored. */
    public void start(boolean startedEmpty) {
        started = true;
        predatesDiskIds = !startedEmpty && !entriesByNode.containsKey(settings.name());
        reconcileOwnEntry();
    }

    /** This node has held everything that a node of an initialized cluster held. */
    public void onJoined() {
        if (!joined) {
            joined = true;
            reconcileOwnEntry();
        }
    }

    public void applyEntry(NodeIntentEntry entry) {
        NodeDiskEntry disk = entry.getDisk();
        entriesByNode.put(disk.getNode(), entry);
        host.onDiskChanged(toDisk(entry));
        if (started && disk.getNode().equals(settings.name())) {
            reconcileOwnEntry();
        }
    }

    public @Nullable NodeDisk findDisk(String node) {
        NodeIntentEntry entry = entriesByNode.get(node);
        return entry == null ? null : toDisk(entry);
    }

    /** Returns the other addresses at which superseded disks of {@code nodes} ran. */
    List<FormerAddress> listFormerAddresses(Set<String> nodes) {
        return entriesByNode.values().stream()
                .filter(entry -> nodes.contains(entry.getDisk().getNode()))
                .flatMap(entry -> entry.getDisk().getSupersededDisksList().stream()
                        .map(FormerDisk::getAddress)
                        .filter(address -> !address.equals(entry.getDisk().getAddress()))
                        .distinct()
                        .map(address -> new FormerAddress(address, entry)))
                .toList();
    }

    private static NodeDisk toDisk(NodeIntentEntry entry) {
        NodeDiskEntry disk = entry.getDisk();
        return new NodeDisk(
                disk.getNode(),
                disk.getDiskId(),
                entry.getVersion(),
                disk.getAddress(),
                disk.getSeedsHash(),
                disk.getSupersededDisksList().stream()
                        .map(FormerDisk::getDiskId)
                        .collect(Collectors.toSet()));
    }

    private void reconcileOwnEntry() {
        NodeIntentEntry entry = entriesByNode.get(settings.name());
        if (entry == null) {
            if (joined || !predatesDiskIds) {
                publishOwnEntry(PROVISIONAL_VERSION);
            }
            return;
        }
        NodeDiskEntry disk = entry.getDisk();
        if (toDisk(entry).supersedes(settings.diskId(), Long.MIN_VALUE, settings.address())) {
            host.onOwnDiskSuperseded(disk.getAddress());
            return;
        }
        if (predatesDiskIds
                && disk.getDiskId() != settings.diskId()
                && entry.getVersion() != PROVISIONAL_VERSION
                && !disk.getAddress().equals(settings.address())) {
            publishOwnSupersession(entry);
            return;
        }
        disk.getSupersededDisksList().forEach(this::addSupersededDisk);
        if (disk.getDiskId() == settings.diskId()) {
            if (!disk.equals(createOwnEntry()) || (joined && entry.getVersion() == PROVISIONAL_VERSION)) {
                publishOwnEntry(entry.getVersion() + 1);
            }
        } else if (joined) {
            LOG.info(
                    "Node {} supersedes the data directory with disk_id={} at {}",
                    settings.name(),
                    "%016x".formatted(disk.getDiskId()),
                    disk.getAddress());
            addSupersededDisk(FormerDisk.newBuilder()
                    .setDiskId(disk.getDiskId())
                    .setAddress(disk.getAddress())
                    .build());
            publishOwnEntry(entry.getVersion() + SUPERSESSION_VERSION_STEP);
        }
    }

    /** The holder has taken the name since this directory last ran, and could not record it because it had no id. */
    private void publishOwnSupersession(NodeIntentEntry holderEntry) {
        NodeIntentEntry.Builder entry = holderEntry.toBuilder().setVersion(holderEntry.getVersion() + 1);
        entry.getDiskBuilder()
                .addSupersededDisks(
                        FormerDisk.newBuilder().setDiskId(settings.diskId()).setAddress(settings.address()));
        store.publishEntry(Entry.newBuilder().setNodeIntent(entry));
    }

    private void addSupersededDisk(FormerDisk disk) {
        if (disk.getDiskId() != settings.diskId()) {
            ownSupersededDisks.putIfAbsent(disk.getDiskId(), disk);
        }
        if (ownSupersededDisks.size() > MAX_SUPERSEDED_DISK_COUNT) {
            ownSupersededDisks.pollFirstEntry();
        }
    }

    private NodeDiskEntry createOwnEntry() {
        return NodeDiskEntry.newBuilder()
                .setNode(settings.name())
                .setDiskId(settings.diskId())
                .setAddress(settings.address())
                .setSeedsHash(ManagerSettings.computeSeedsHash(settings.seeds()))
                .addAllSupersededDisks(ownSupersededDisks.values())
                .build();
    }

    private void publishOwnEntry(long version) {
        store.publishEntry(Entry.newBuilder()
                .setNodeIntent(NodeIntentEntry.newBuilder()
                        .setNode(settings.name() + " disk")
                        .setVersion(version)
                        .setDisk(createOwnEntry())));
    }
}
