package io.viewstamp.simulator.runtime;

import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a simulated TCP connection. */
final class Socket implements Connection {
    private static final int OVERSIZED_PREFIX_BYTES = 32;
    private static final int READ_BYTES = 64 * 1024;

    /** How often a connection with a limited rate delivers a part of a large frame. */
    private static final long PART_NANOS = 100 * Scheduler.MILLISECOND;

    private final SimulatedNetwork network;
    private final SimulatedProcess process;
    private final Scheduler scheduler;
    private final String remoteHost;
    private final SimulatedNetwork.Link link;
    private final TcpSender tcpSender;
    private final Queue<Segment> inFlight = new ArrayDeque<>();
    private final Queue<byte[]> received = new ArrayDeque<>();
    private List<byte[]> unflushed = new ArrayList<>();

    private SimulatedLoop loop;

    private @Nullable Socket peer;
    private @Nullable ConnectionHandler handler;
    private int maxFrameBytes = INITIAL_MAX_FRAME_BYTES;
    private long unconsumedBytes;
    private long stallEndNanos;
    private long transmissionEndNanos;
    private boolean writable = true;
    private boolean reading = true;
    private boolean isDeferred;
    private boolean moving;
    private boolean dispatchQueued;
    private boolean endReceived;
    private boolean closed;

    /** {@code last} marks the end of the stream. */
    private record Segment(long arrivalNanos, List<byte[]> frames, boolean last) {}

    Socket(SimulatedNetwork network, SimulatedLoop loop, String remoteHost) {
        this.network = network;

        this.loop = loop;
        this.remoteHost = remoteHost;
        process = loop.getProcess();
        scheduler = process.getScheduler();
        link = network.getLink(process.getHost(), remoteHost);
        tcpSender = new TcpSender(
                scheduler,
                network.getPacketQueue(process.getHost()),
                network.getPacketQueue(remoteHost),
                this::addSegment);
    }

    void open(Socket otherEnd, Function<EventLoop, ConnectionHandler> handlerFactory) {
        peer = otherEnd;
        process.addSocket(this);
        loop.execute(() -> {
            handler = handlerFactory.apply(loop);
            handler.onOpen(this);
            requestDispatch();
        });
    }

    private Socket getPeer() {
        return Objects.requireNonNull(peer);
    }

    @Override
    public void send(byte[] buffer, int offset, int length) {
        if (!closed) {
            byte[] frame = Arrays.copyOfRange(buffer, offset, offset + length);
            unflushed.add(frame);
            loop.chargeCpuTime(process.getCpuCosts().getFrameNanos(length));
            unconsumedBytes += frame.length;
            writable &= unconsumedBytes < network.getSendBufferBytes();
        }
    }

    @Override
    public void flush() {
        if (!closed && !unflushed.isEmpty()) {
            loop.chargeCpuTime(process.getCpuCosts().systemCallNanos());
            tcpSender.write(unflushed, false);
            unflushed = new ArrayList<>();
        }
    }

    @Override
    public boolean isWritable() {
        return writable && !closed;
    }

    @Override
    public long getUnsentBytes() {
        return unconsumedBytes;
    }

    @Override
    public void setReading(boolean reading) {
        this.reading = reading;
        if (reading) {
            requestDispatch();
        }
    }

    @Override
    public void deferReads() {
        isDeferred = true;
    }

    @Override
    public void setMaxFrameBytes(int maxFrameBytes) {
        this.maxFrameBytes = maxFrameBytes;
    }

    @Override
    public void moveTo(EventLoop target, Runnable onMoved) {
        moving = true;
        loop = (SimulatedLoop) target;
        loop.execute(() -> {
            moving = false;
            onMoved.run();
            requestDispatch();
        });
    }

    @Override
    public void close() {
        flush();
        abandon(true);
    }

    @Override
    public String getRemoteAddress() {
        return remoteHost;
    }

    /** Discards the unflushed frames and stops receiving. */
    void abandon(boolean notifyPeer) {
        if (!closed) {
            closed = true;
            process.removeSocket(this);
            if (notifyPeer) {
                tcpSender.write(List.of(), true);
            }
        }
    }

    /** Holds back what this end sends, as when one flow is lost on a link that otherwise works. */
    void stall(long durationNanos) {
        stallEndNanos = Math.max(stallEndNanos, scheduler.getNowNanos() + durationNanos);
    }

    void reset() {
        for (Socket end : List.of(this, getPeer())) {
            end.inFlight.clear();
            end.tcpSender.discardUnsentFrames();
            end.endReceived = true;
            end.requestDispatch();
        }
    }

    private void addSegment(long queueDelayNanos, List<byte[]> frames, boolean last) {
        long nowNanos = scheduler.getNowNanos();
        if (nowNanos >= stallEndNanos) {
            stall(link.drawLossDelayNanos());
        }
        long startNanos = Math.max(transmissionEndNanos, nowNanos);
        transmissionEndNanos = startNanos + link.transmitFrames(frames);
        for (long partNanos = startNanos + PART_NANOS; partNanos < transmissionEndNanos; partNanos += PART_NANOS) {
            scheduler.schedule(partNanos - nowNanos, getPeer()::receivePartialFrame);
        }
        long latencyNanos = transmissionEndNanos - nowNanos + queueDelayNanos + link.drawLatencyNanos();
        inFlight.add(new Segment(nowNanos + latencyNanos, frames, last));
        if (inFlight.size() == 1) {
            scheduler.schedule(latencyNanos, this::deliverSegments);
        }
    }

    private void deliverSegments() {
        while (!inFlight.isEmpty()) {
            long delayNanos = link.getBlockedNanos() > 0 || !network.isPowered(remoteHost)
                    ? link.drawRetransmissionNanos()
                    : Math.max(inFlight.element().arrivalNanos, stallEndNanos) - scheduler.getNowNanos();
            if (delayNanos > 0) {
                scheduler.schedule(delayNanos, this::deliverSegments);
                return;
            }
            getPeer().receive(inFlight.remove());
        }
    }

    private void receivePartialFrame() {
        loop.execute(() -> {
            if (handler != null && reading && !closed && !moving && !endReceived) {
                handler.onPartialFrame();
            }
        });
    }

    private void receive(Segment segment) {
        if (closed) {
            // The host answers data for a connection that it no longer has with a reset.
            if (!segment.last && inFlight.isEmpty()) {
                tcpSender.write(List.of(), true);
            }
        } else if (!endReceived) {
            received.addAll(segment.frames);
            endReceived = segment.last;
            requestDispatch();
        }
    }

    private boolean isWritableAgain() {
        return !writable && unconsumedBytes <= network.getSendBufferBytes() / 2;
    }

    private void requestDispatch() {
        if (!dispatchQueued && !closed) {
            dispatchQueued = true;
            SimulatedLoop dispatchLoop = loop;
            if (isDeferred) {
                dispatchLoop.addDeferredRead(() -> dispatchEvents(dispatchLoop));
            } else {
                dispatchLoop.execute(() -> dispatchEvents(dispatchLoop));
            }
        }
    }

    private void dispatchEvents(SimulatedLoop dispatchLoop) {
        dispatchQueued = false;
        if (!dispatchLoop.equals(loop)) {
            requestDispatch();
            return;
        }
        long readBytes = 0;
        while (handler != null && !closed && !moving) {
            if (isWritableAgain()) {
                writable = true;
                handler.onWritable();
            } else if (reading && !received.isEmpty()) {
                if (readBytes >= getMaxBytesPerIteration()) {
                    requestDispatch();
                    return;
                }
                byte[] frame = received.remove();
                CpuCosts costs = process.getCpuCosts();
                loop.chargeCpuTime((readBytes == 0 ? costs.systemCallNanos() : 0) + costs.getFrameNanos(frame.length));
                readBytes += Integer.BYTES + frame.length;
                dispatchFrame(handler, frame);
            } else if (reading && endReceived) {
                abandon(true);
                handler.onClosed(ConnectionHandler.CloseCause.CLOSED_BY_REMOTE, "connection reset");
            } else {
                return;
            }
        }
    }

    /** As in the Netty runtime, a peer gets more reads than a client. */
    private long getMaxBytesPerIteration() {
        return (long) READ_BYTES * Math.clamp(maxFrameBytes >> 20, 1, 16);
    }

    private void dispatchFrame(ConnectionHandler target, byte[] frame) {
        Socket sender = getPeer();
        sender.unconsumedBytes -= frame.length;
        if (sender.isWritableAgain()) {
            sender.requestDispatch();
        }
        scheduler.addToHash(Arrays.hashCode(frame));
        if (frame.length > maxFrameBytes
                || (frame.length > INITIAL_MAX_FRAME_BYTES && !target.tryReserveFrame(frame.length))) {
            target.onOversizedFrame(Arrays.copyOf(frame, OVERSIZED_PREFIX_BYTES), frame.length);
        } else {
            target.onFrame(frame, 0, frame.length);
        }
    }
}
