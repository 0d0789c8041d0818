package io.viewstamp.management.gossip;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.Member.State;
import io.viewstamp.management.NodeIntent;
import io.viewstamp.management.transport.Messenger;
import io.viewstamp.management.wire.Ack;
import io.viewstamp.management.wire.Entries;
import io.viewstamp.management.wire.Entry;
import io.viewstamp.management.wire.Envelope;
import io.viewstamp.management.wire.IndirectAck;
import io.viewstamp.management.wire.IndirectPing;
import io.viewstamp.management.wire.MemberEntry;
import io.viewstamp.management.wire.Ping;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * SWIM's direct and indirect probes of the overlay neighbors, and the pings of dead nodes and seeds that end a split.
 * Every answer carries the peer's root hash, which starts anti-entropy.
 */
public final class Prober {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final int TICKS_PER_ROUND = 4;
    private static final long PROBE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);
    private static final int RELAY_COUNT = 3;

    /** Pings per tick that one dead node or missing seed receives from the whole cluster. */
    private static final double REDISCOVERY_PINGS_PER_TICK = 0.5;

    private static final class Probe {
        long phaseStartNanos;
        boolean indirect;
        boolean relayResponded;
    }

    private final ManagerHost host;
    private final Messenger messenger;
    private final EntryStore store;
    private final Membership membership;
    private final Intents intents;
    private final NodeDisks disks;
    private final List<String> seeds;
    private final Map<String, Probe> probes = new LinkedHashMap<>();
    private final Set<String> replacedMembers = new HashSet<>();
    private long lastTickNanos;
    private long tickCount;

    public Prober(
            ManagerHost host,
            Messenger messenger,
            EntryStore store,
            Membership membership,
            Intents intents,
            NodeDisks disks,
            List<String> seeds) {
        this.host = host;
        this.messenger = messenger;
        this.store = store;
        this.membership = membership;
        this.intents = intents;
        this.disks = disks;
        this.seeds = seeds;
    }

    public void start() {
        lastTickNanos = host.getNanoTime();
        runTick();
    }

    /** Starts a probe of {@code node}, unless one is in progress or the node is suspected already. */
    public void probeNode(String node) {
        if (!probes.containsKey(node) && membership.getState(node) == State.ALIVE) {
            Probe probe = new Probe();
            probe.phaseStartNanos = membership.getActiveNanos();
            probes.put(node, probe);
            sendPing(node);
        }
    }

    /** A suspect also receives its suspicion, which anti-entropy would bring only three round trips later. */
    public void sendPing(String node) {
        MemberEntry entry = membership.findEntry(node);
        if (entry != null && entry.getSuspect()) {
            Entries.Builder suspicion =
                    Entries.newBuilder().addEntries(Entry.newBuilder().setMember(entry));
            messenger.send(node, Envelope.newBuilder().setEntries(suspicion));
        }
        messenger.send(node, createPing(""));
    }

    /** Keeps pinging {@code nodes} after their removal: they may return with a replaced group, and know no running node. */
    public void addReplacedMembers(List<String> nodes) {
        replacedMembers.addAll(nodes);
    }

    public void pingNeighbors() {
        messenger.sendToAll(membership.getNeighbors(), createPing(""));
    }

    public void onPing(String sender, Ping ping) {
        store.mergeEntry(Entry.newBuilder().setMember(ping.getSender()).build(), sender);
        Ack.Builder ack = Ack.newBuilder().setRootHash(store.getRootHash()).setRequester(ping.getRequester());
        messenger.send(sender, Envelope.newBuilder().setAck(ack));
    }

    public void onAck(String sender, Ack ack) {
        if (probes.remove(sender) != null) {
            membership.adjustHealthPenalty(-1);
        }
        if (!ack.getRequester().isEmpty()) {
            sendIndirectAck(ack.getRequester(), sender, true);
        }
    }

    public void onIndirectPing(String sender, IndirectPing request) {
        sendIndirectAck(sender, request.getTarget(), false);
        messenger.send(request.getTarget(), createPing(sender));
    }

    public void onIndirectAck(IndirectAck ack) {
        Probe probe = probes.get(ack.getTarget());
        if (probe != null && ack.getTargetAnswered()) {
            probes.remove(ack.getTarget());
        } else if (probe != null) {
            probe.relayResponded = true;
        }
    }

    private void runTick() {
        long nowNanos = host.getNanoTime();
        long elapsedNanos = nowNanos - lastTickNanos;
        lastTickNanos = nowNanos;
        if (elapsedNanos > 2 * TICK_NANOS) {
            membership.adjustHealthPenalty(1);
        }
        membership.advanceTime(Math.min(elapsedNanos, 2 * TICK_NANOS));
        expireProbes();
        int phase = (int) (tickCount++ % TICKS_PER_ROUND);
        // One response per tick starts anti-entropy. With simultaneous probes, the nearest neighbor would always win.
        List<String> neighbors = membership.getNeighbors();
        for (int index = phase; index < neighbors.size(); index += TICKS_PER_ROUND) {
            String neighbor = neighbors.get(index);
            if (probes.containsKey(neighbor) || membership.getState(neighbor) != State.ALIVE) {
                sendPing(neighbor);
            } else {
                probeNode(neighbor);
            }
        }
        pingDeadNode();
        notifyFormerAddress();
        pingSeeds(phase == 0);
        host.schedule(TICK_NANOS, this::runTick);
    }

    private void expireProbes() {
        long nowNanos = membership.getActiveNanos();
        for (Map.Entry<String, Probe> item : List.copyOf(probes.entrySet())) {
            String node = item.getKey();
            Probe probe = item.getValue();
            if (nowNanos - probe.phaseStartNanos < membership.scaleTimeout(PROBE_TIMEOUT_NANOS)) {
                continue;
            }
            if (probe.indirect) {
                probes.remove(node);
                membership.adjustHealthPenalty(probe.relayResponded ? 0 : 1);
                membership.suspectNode(node);
            } else {
                probe.indirect = true;
                probe.phaseStartNanos = nowNanos;
                List<String> relays = selectRelays(node);
                // Without any relay, the absence of their answers says nothing about this node's health.
                probe.relayResponded = relays.isEmpty();
                IndirectPing.Builder request = IndirectPing.newBuilder().setTarget(node);
                messenger.sendToAll(relays, Envelope.newBuilder().setIndirectPing(request));
            }
        }
    }

    private List<String> selectRelays(String target) {
        List<String> relays = new ArrayList<>(membership.getNeighbors());
        relays.removeIf(node -> node.equals(target) || membership.getState(node) != State.ALIVE);
        Collections.shuffle(relays, host.getRandom());
        // Stable, so that neighbors without an unanswered probe come first.
        relays.sort((first, second) -> Boolean.compare(probes.containsKey(first), probes.containsKey(second)));
        return relays.subList(0, Math.min(RELAY_COUNT, relays.size()));
    }

    private void pingDeadNode() {
        List<String> failedNodes = membership.getFailedNodes().stream()
                .filter(node -> intents.getNodeIntent(node) != NodeIntent.REMOVED || replacedMembers.contains(node))
                .toList();
        if (!failedNodes.isEmpty() && drawRediscoveryPing(failedNodes.size())) {
            sendPing(failedNodes.get(host.getRandom().nextInt(failedNodes.size())));
        }
    }

    /** A superseded process there may serve a replaced group, and know no running node. */
    private void notifyFormerAddress() {
        List<NodeDisks.FormerAddress> targets = disks.listFormerAddresses(replacedMembers).stream()
                .filter(target -> membership.getEntries().stream()
                        .noneMatch(entry -> entry.getAddress().equals(target.address()) && !entry.getSuspect()))
                .toList();
        if (!targets.isEmpty() && drawRediscoveryPing(targets.size())) {
            NodeDisks.FormerAddress target = targets.get(host.getRandom().nextInt(targets.size()));
            Entries.Builder entries =
                    Entries.newBuilder().addEntries(Entry.newBuilder().setNodeIntent(target.holderEntry()));
            messenger.sendToAddress(target.address(), Envelope.newBuilder().setEntries(entries));
        }
    }

    /** Seeds that are no member's address are retried forever, since they may belong to a separate set of nodes. */
    private void pingSeeds(boolean roundStarts) {
        boolean isolated = countAliveNodes() == 1;
        for (String seed : seeds) {
            boolean due = isolated ? roundStarts || tickCount <= 2 * TICKS_PER_ROUND : drawRediscoveryPing(1);
            if (due && membership.getEntries().stream().noneMatch(entry -> isAliveOrRemovedAt(entry, seed))) {
                messenger.sendToAddress(seed, createPing(""));
            }
        }
    }

    /** The address of a removed node may belong to another cluster by now. */
    private boolean isAliveOrRemovedAt(MemberEntry entry, String address) {
        return entry.getAddress().equals(address)
                && (!entry.getSuspect() || intents.getNodeIntent(entry.getName()) == NodeIntent.REMOVED);
    }

    private boolean drawRediscoveryPing(int targetCount) {
        double share = Math.min(1, (double) targetCount / countAliveNodes());
        return host.getRandom().nextDouble() < REDISCOVERY_PINGS_PER_TICK * share;
    }

    private int countAliveNodes() {
        return membership.getEntries().size() - membership.getFailedNodes().size();
    }

    private void sendIndirectAck(String requester, String target, boolean targetAnswered) {
        IndirectAck.Builder ack = IndirectAck.newBuilder().setTarget(target).setTargetAnswered(targetAnswered);
        messenger.send(requester, Envelope.newBuilder().setIndirectAck(ack));
    }

    private Envelope.Builder createPing(String requester) {
        return Envelope.newBuilder()
                .setPing(Ping.newBuilder().setSender(membership.getOwnEntry()).setRequester(requester));
    }
}
