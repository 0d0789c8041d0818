package io.viewstamp.simulator.runtime;

import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * Hosts joined by directed links. As with TCP, a blocked link delays a connection's data instead of dropping it, and
 * only a reset loses data. Frames are never duplicated, but a delayed connection can overlap its replacement.
 */
public final class SimulatedNetwork {
    private static final long CONNECT_TIMEOUT_NANOS = Scheduler.SECOND;

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final long maxLatencyNanos;
    private int sendBufferBytes;
    private final Map<String, Map<String, Link>> links = new HashMap<>();
    private final Map<String, Port> portsByHost = new HashMap<>();
    private final Map<String, PacketQueue> packetQueuesByHost = new HashMap<>();
    private final Set<String> poweredOffHosts = new HashSet<>();
    private long sentBytes;

    private record Port(List<SimulatedLoop> loops, Function<EventLoop, ConnectionHandler> handlerFactory) {}

    /** The path from one host to another. */
    final class Link {
        private long unblockNanos;
        private long slowUntilNanos;
        private long extraLatencyNanos;
        private long nanosPerByte;
        private long writeCount;
        private int lossPercent;

        /** Counts the bytes of {@code frames}, and returns the time that they take. */
        long transmitFrames(List<byte[]> frames) {
            long byteCount = 0;
            for (byte[] frame : frames) {
                byteCount += frame.length;
            }
            sentBytes += byteCount;
            writeCount++;
            return nanosPerByte * byteCount;
        }

        long getBlockedNanos() {
            return Math.max(0, unblockNanos - scheduler.getNowNanos());
        }

        long drawLatencyNanos() {
            long extraNanos = scheduler.getNowNanos() < slowUntilNanos ? extraLatencyNanos : 0;
            return random.nextLong(maxLatencyNanos / 10, maxLatencyNanos + extraNanos);
        }

        /** Returns the time that TCP needs to repeat a segment until one copy arrives, or 0 if the first one does. */
        long drawLossDelayNanos() {
            long delayNanos = 0;
            while (lossPercent > 0 && Randomness.drawPercent(random, lossPercent)) {
                delayNanos = 2 * delayNanos + TcpSender.MIN_TIMEOUT_NANOS;
            }
            return delayNanos;
        }

        /** Returns when a blocked segment is sent again: after the link is restored, plus TCP's backoff. */
        long drawRetransmissionNanos() {
            return Math.min(getBlockedNanos(), 5 * Scheduler.SECOND) + Randomness.drawMillisAsNanos(random, 1, 2000);
        }
    }

    public SimulatedNetwork(Scheduler scheduler, SplittableRandom random) {
        this.scheduler = scheduler;
        this.random = random;
        maxLatencyNanos = Randomness.drawLogUniform(random, 100, 10_000) * Scheduler.MICROSECOND;
        sendBufferBytes = (int) Randomness.drawLogUniform(random, 8 << 10, 1 << 20);
    }

    public static String getAddress(String host) {
        return host + ":7000";
    }

    /** Returns the size of all frames so far. */
    public long getSentBytes() {
        return sentBytes;
    }

    /** Returns the writes so far on all connections from {@code source} to {@code target}. */
    public long getWriteCount(String source, String target) {
        return getLink(source, target).writeCount;
    }

    public void blockLink(String source, String target, long durationNanos) {
        Link link = getLink(source, target);
        link.unblockNanos = Math.max(link.unblockNanos, scheduler.getNowNanos() + durationNanos);
    }

    public void delayLink(String source, String target, long extraLatencyNanos, long durationNanos) {
        Link link = getLink(source, target);
        link.extraLatencyNanos = extraLatencyNanos;
        link.slowUntilNanos = scheduler.getNowNanos() + durationNanos;
    }

    /** Each loss stalls its connection for a retransmission timeout, as with a window too small for a fast retransmission. */
    public void setPacketLoss(String source, String target, int percent) {
        getLink(source, target).lossPercent = percent;
    }

    /** Limits each connection from {@code source} to {@code target}, without loss, until the returned action runs. */
    public Runnable limitConnectionRate(String source, String target, long bytesPerSecond) {
        Link link = getLink(source, target);
        link.nanosPerByte = Scheduler.SECOND / bytesPerSecond;
        return () -> link.nanosPerByte = 0;
    }

    /** Limits the packets that {@code host} sends and receives together. TCP retransmits those that its queue drops. */
    public void limitPacketRate(String host, long packetsPerSecond) {
        getPacketQueue(host).setRate(packetsPerSecond);
    }

    /** Limits the packet rate of {@code host} until the returned action runs. */
    public Runnable reducePacketRate(String host, long packetsPerSecond) {
        return getPacketQueue(host).replaceRate(packetsPerSecond);
    }

    PacketQueue getPacketQueue(String host) {
        return packetQueuesByHost.computeIfAbsent(host, _ -> new PacketQueue(scheduler));
    }

    /** A host without power neither accepts nor refuses connections. */
    public void setPowered(String host, boolean powered) {
        if (powered) {
            poweredOffHosts.remove(host);
        } else {
            poweredOffHosts.add(host);
        }
    }

    boolean isPowered(String host) {
        return !poweredOffHosts.contains(host);
    }

    /** Replaces the random size of every connection's send buffer. */
    public void setSendBufferBytes(int bytes) {
        sendBufferBytes = bytes;
    }

    int getSendBufferBytes() {
        return sendBufferBytes;
    }

    Link getLink(String source, String target) {
        return links.computeIfAbsent(source, _ -> new HashMap<>()).computeIfAbsent(target, _ -> new Link());
    }

    Network.Listener listen(List<SimulatedLoop> loops, Function<EventLoop, ConnectionHandler> handlerFactory) {
        String host = loops.getFirst().getProcess().getHost();
        Port port = new Port(loops, handlerFactory);
        portsByHost.put(host, port);
        return () -> portsByHost.remove(host, port);
    }

    void connect(SimulatedLoop loop, String address, ConnectionHandler handler) {
        String source = loop.getProcess().getHost();
        String target = address.substring(0, Math.max(0, address.indexOf(':')));
        Link outbound = getLink(source, target);
        Link inbound = getLink(target, source);
        scheduler.schedule(outbound.drawLatencyNanos() + inbound.drawLatencyNanos(), () -> {
            Port port = portsByHost.get(target);
            if (!loop.getProcess().isAlive()) {
                return;
            }
            if (outbound.getBlockedNanos() > 0 || inbound.getBlockedNanos() > 0 || !isPowered(target)) {
                loop.schedule(CONNECT_TIMEOUT_NANOS, () -> handler.onClosed(CloseCause.UNREACHABLE, "timeout"));
            } else if (port == null || !port.loops.getFirst().getProcess().isAlive()) {
                loop.execute(() -> handler.onClosed(CloseCause.CLOSED_BY_REMOTE, "connection refused"));
            } else {
                Socket client = new Socket(this, loop, target);
                Socket server = new Socket(this, Randomness.drawElement(random, port.loops), source);
                client.open(server, _ -> handler);
                server.open(client, port.handlerFactory);
            }
        });
    }
}
