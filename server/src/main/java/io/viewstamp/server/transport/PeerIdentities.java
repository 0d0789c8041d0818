package io.viewstamp.server.transport;

import io.viewstamp.protocol.DiskVersion;
import io.viewstamp.protocol.HelloReply;
import io.viewstamp.protocol.PeerHello;
import io.viewstamp.server.api.PeerDisk;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What handshakes check beyond a node's name: its disk, and for an empty node its seeds. Thread-safe. */
public final class PeerIdentities {
    /** A seed calls a joining node back before it has that node's seeds hash, and is refused until the join ends. */
    private static final long JOIN_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final String ownName;
    private final Map<String, PeerDisk> disksByNode = new ConcurrentHashMap<>();
    private final Set<String> removedNodes = ConcurrentHashMap.newKeySet();
    private final Set<String> aliveNodes = ConcurrentHashMap.newKeySet();
    private volatile DiskVersion ownDisk = DiskVersion.getDefaultInstance();
    private volatile long ownSeedsHash;
    private @Nullable Long firstRefusalNanos;

    PeerIdentities(String ownName) {
        this.ownName = ownName;
    }

    /** Called before the first connection. */
    public void setOwnIdentity(long diskId, long seedsHash) {
        ownDisk = DiskVersion.newBuilder().setDiskId(diskId).build();
        ownSeedsHash = seedsHash;
    }

    /** Control loop. */
    public void setDisk(PeerDisk disk) {
        disksByNode.put(disk.node(), disk);
        if (disk.node().equals(ownName) && disk.diskId() == ownDisk.getDiskId()) {
            ownDisk = ownDisk.toBuilder().setVersion(disk.version()).build();
        }
    }

    public void setRemoved(String node, boolean removed) {
        if (removed) {
            removedNodes.add(node);
        } else {
            removedNodes.remove(node);
        }
    }

    public void setAlive(String node, boolean alive) {
        if (alive) {
            aliveNodes.add(node);
        } else {
            aliveNodes.remove(node);
        }
    }

    /** Returns why the sender of {@code hello}, a disk that has not joined yet, may not take its name now, or null if it may. */
    @Nullable
    String findNameConflict(PeerHello hello) {
        PeerDisk holder = disksByNode.get(hello.getNodeName());
        boolean conflict = holder != null
                && holder.version() > 0
                && hello.hasDisk()
                && hello.getDisk().getVersion() == 0
                && hello.getDisk().getDiskId() != holder.diskId()
                && !hello.getAdvertisedAddress().equals(holder.address())
                && aliveNodes.contains(holder.node());
        return holder != null && conflict
                ? "the name " + holder.node() + " belongs to a running node at " + holder.address()
                        + "; choose another name, or stop that node to replace it"
                : null;
    }

    DiskVersion getOwnDisk() {
        return ownDisk;
    }

    /** Returns a hello with this node's disk and what it knows of {@code expectedNode}. */
    PeerHello.Builder createPeerHello(String expectedNode) {
        PeerDisk expected = disksByNode.get(expectedNode);
        return PeerHello.newBuilder()
                .setDisk(ownDisk)
                .setExpectedNodeRemoved(removedNodes.contains(expectedNode))
                .setExpectedSeedsHash(expected == null ? 0 : expected.seedsHash());
    }

    /** Returns true if the sender's cluster has a member with this node's name and configuration. */
    boolean isOwnInvitation(PeerHello peer) {
        return !peer.getExpectedNodeRemoved() && peer.getExpectedSeedsHash() == ownSeedsHash;
    }

    /** Records the refusal of an invitation. Returns true once such refusals have lasted longer than a join does. */
    synchronized boolean recordRefusedInvitation(long nowNanos) {
        if (firstRefusalNanos == null) {
            firstRefusalNanos = nowNanos;
        }
        return nowNanos - firstRefusalNanos >= JOIN_GRACE_NANOS;
    }

    /** Returns the disk that has superseded the sender of {@code hello}, or null. */
    @Nullable
    PeerDisk findSuccessor(PeerHello hello) {
        return findSuccessor(hello.getNodeName(), hello.getDisk(), hello.getAdvertisedAddress());
    }

    @Nullable
    PeerDisk findSuccessor(HelloReply reply) {
        return findSuccessor(reply.getNodeName(), reply.getDisk(), reply.getAdvertisedAddress());
    }

    private @Nullable PeerDisk findSuccessor(String node, DiskVersion disk, String address) {
        PeerDisk holder = disksByNode.get(node);
        return holder != null && holder.rule().supersedes(disk.getDiskId(), disk.getVersion(), address) ? holder : null;
    }

    static String describeSupersession(PeerDisk successor) {
        return "another data directory has superseded that of node " + successor.node() + ", at " + successor.address();
    }
}
