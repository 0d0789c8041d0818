package io.viewstamp.replication;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the roles of one replica share, and the only path by which they send messages. */
final class ReplicaContext {
    /** The envelope's incarnation while a recovering member has not chosen one, and that of a replaced member. */
    static final long NO_INCARNATION = -1;

    /** Beyond this count held messages are dropped; every sender retransmits. */
    private static final int MAX_HELD_MESSAGES = 256;

    private record HeldMessage(String node, Envelope envelope) {}

    final ReplicaHost host;
    final String self;
    /** Stands still while messages are held, except on a serving primary: a request that has not left cannot be late. */
    final ProtocolClock clock;

    final ProtocolClock readClock;
    final ReplicaState state;
    final Metadata metadata;
    final MemberHealth health;
    final Transitions transitions;
    final ReadBarriers readBarriers;
    final LossDeclarations lossDeclarations;
    final StateSource stateSource;
    final AbandonedIncarnations abandonedIncarnations = new AbandonedIncarnations();

    /** Outlives roles and transfers: a checkpoint is committed state, valid in every later view and epoch. */
    @Nullable
    CheckpointDownload download;

    /** Identifies the offer that answers {@link Replica#requestCheckpoint}; 0 if there has been no request. */
    long checkpointRequestId;

    /** Empty in every role but {@link ViewChange}. */
    ReceivedEntries receivedEntries = new ReceivedEntries();

    /** The sender of the latest transfer probe. */
    @Nullable
    BulkReplyMonitor probingMonitor;

    /** False from the start of a recovery until it has chosen its incarnation. */
    boolean incarnationChosen = true;

    /** False from a restart without recovery until f other members have accepted the incarnation. */
    boolean incarnationConfirmed = true;

    /** True from the discovery that the metadata is not the latest until a recovery has chosen its incarnation. */
    boolean incarnationForgotten;

    private final ArrayDeque<HeldMessage> heldMessages = new ArrayDeque<>();
    private List<String> otherMembers = List.of();
    private long otherMembersEpoch = -1;

    ReplicaContext(ReplicaHost host, Metadata metadata) {
        this.host = host;
        this.metadata = metadata;
        self = host.getNodeName();
        clock = new ProtocolClock(host.getNanoTime());
        state = new ReplicaState(host, metadata);
        health = new MemberHealth(host, clock);
        readClock = new ProtocolClock(host.getNanoTime());
        readBarriers = new ReadBarriers(host, readClock);
        transitions = new Transitions(this);
        lossDeclarations = new LossDeclarations(this);
        stateSource = new StateSource(this);
    }

    List<String> getMembers() {
        return metadata.configuration.members();
    }

    List<String> getOtherMembers() {
        long epoch = metadata.configuration.epoch();
        if (epoch != otherMembersEpoch) {
            otherMembers =
                    getMembers().stream().filter(member -> !member.equals(self)).toList();
            otherMembersEpoch = epoch;
        }
        return otherMembers;
    }

    int getQuorumSize() {
        return metadata.configuration.getQuorumSize();
    }

    /** Returns true if this member and those that the failure detector reports as reachable form a quorum. */
    boolean isQuorumReachable() {
        int reachableCount = 1;
        for (String member : getOtherMembers()) {
            reachableCount += host.isReachable(member) ? 1 : 0;
        }
        return reachableCount >= getQuorumSize();
    }

    /** Returns true if the eligible members other than {@code member} are no quorum. */
    boolean isNeededForQuorum(String member) {
        return getMembers().stream()
                        .filter(other -> !other.equals(member) && health.isEligible(other))
                        .count()
                < getQuorumSize();
    }

    /** Returns true if the quorum needs this member, which lacks entries up to {@code commitNumber} and has no room for them. */
    boolean isBlockingQuorum(long commitNumber) {
        return commitNumber > state.getOpNumber() && isWindowClosed() && isNeededForQuorum(self);
    }

    String getPrimary() {
        return metadata.configuration.getPrimary(metadata.view);
    }

    boolean isPrimary(String node) {
        return getPrimary().equals(node);
    }

    long[] copyIncarnations() {
        return metadata.incarnations.clone();
    }

    long getIncarnation() {
        return switch (metadata.mode) {
            case MEMBER, RECOVERING ->
                incarnationChosen ? metadata.incarnations[getMembers().indexOf(self)] : NO_INCARNATION;
            case LEARNER -> metadata.learnerIncarnation;
            case RETIRING, RETIRED -> NO_INCARNATION;
        };
    }

    /** Sends once the metadata is durable, so that no message states a view, epoch or incarnation that a crash undoes. */
    void send(String node, Message message) {
        host.onMessageCreated(message);
        var envelope = new Envelope(metadata.configuration.epoch(), metadata.view, getIncarnation(), message);
        if (heldMessages.isEmpty() && state.isMetadataDurable()) {
            host.send(node, envelope);
        } else if (heldMessages.size() < MAX_HELD_MESSAGES) {
            heldMessages.add(new HeldMessage(node, envelope));
        }
    }

    void broadcast(Message message) {
        getOtherMembers().forEach(member -> send(member, message));
    }

    void sendHeldMessages() {
        while (!heldMessages.isEmpty() && state.isMetadataDurable()) {
            HeldMessage held = heldMessages.removeFirst();
            host.send(held.node(), held.envelope());
        }
    }

    /** The disk has proved old or corrupt, so its declarations and its incarnation may be obsolete. */
    void markStateLost() {
        metadata.stateLost = true;
        metadata.declaredLost = List.of();
        incarnationForgotten = true;
    }

    boolean isWindowClosed() {
        return host.getReceiveWindow() == ReceiveWindow.CLOSED;
    }

    /** Drops the state machine, the checkpoint and the log, and keeps the metadata. */
    void discardState() {
        discardDownload();
        host.getCheckpoints().resetState();
        state.resetToCheckpoint(0);
    }

    void discardDownload() {
        if (download != null) {
            download.close();
            download = null;
        }
    }
}
