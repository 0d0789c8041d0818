package io.viewstamp.testkit.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** One direction of a connection. Delivers every byte in order, then the end of the stream, as the link allows. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes its channel, which ends the connection.
final class Pipe {
    /** Beyond this the source is not read, so the sender sees TCP back pressure. */
    private static final int MAX_QUEUED_BYTES = 128 * 1024;

    /** A delayed link also needs capacity for its bandwidth-delay product. */
    private static final int MAX_QUEUED_BYTES_WITH_DELAY = 4 * 1024 * 1024;

    /** Connections take turns on a throttled link in slices of this size. */
    private static final int SLICE_BYTES = 8 * 1024;

    /** A timer that fires this late costs no bandwidth. */
    private static final long TIMER_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private record Chunk(ByteBuf bytes, long arrivalNanos) {}

    private final Link link;
    private final Channel source;
    private final Channel destination;
    private final ArrayDeque<Chunk> queue = new ArrayDeque<>();
    private long queuedBytes;
    private boolean ended;
    private boolean timerScheduled;

    /** The prefix of the first chunk that has a bandwidth reservation, and when that completes. */
    private int reservedBytes;

    private long reservedUntilNanos;

    Pipe(Link link, Channel source, Channel destination) {
        this.link = link;
        this.source = source;
        this.destination = destination;
    }

    /** Takes ownership of the buffer. */
    void enqueue(ByteBuf bytes) {
        queuedBytes += bytes.readableBytes();
        queue.add(new Chunk(bytes, System.nanoTime()));
    }

    void endStream() {
        ended = true;
        enqueue(Unpooled.EMPTY_BUFFER);
        deliver();
    }

    /** Writes what is due. Called whenever the queue, the fault or the destination's state has changed. */
    void deliver() {
        LinkFault fault = link.getFault();
        if (!destination.isOpen()) {
            discardQueue();
        } else if (fault.mode() == LinkFault.Mode.FORWARD && destination.isActive()) {
            writeDueChunks(fault);
            if (ended && queue.isEmpty()) {
                destination.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            } else {
                destination.flush();
            }
        }
        int limitBytes = fault.delayNanos() > 0 ? MAX_QUEUED_BYTES_WITH_DELAY : MAX_QUEUED_BYTES;
        source.config().setAutoRead(queuedBytes < limitBytes);
    }

    private void writeDueChunks(LinkFault fault) {
        long nowNanos = System.nanoTime();
        while (!queue.isEmpty() && destination.isWritable()) {
            Chunk chunk = queue.element();
            long dueNanos = chunk.arrivalNanos() + fault.delayNanos();
            int byteCount = chunk.bytes().readableBytes();
            if (dueNanos - nowNanos <= 0 && fault.bytesPerSecond() > 0) {
                if (reservedBytes == 0) {
                    reservedBytes = Math.min(byteCount, SLICE_BYTES);
                    reservedUntilNanos =
                            link.reserveBandwidth(reservedBytes, fault.bytesPerSecond(), nowNanos - TIMER_SLACK_NANOS);
                }
                byteCount = reservedBytes;
                dueNanos = reservedUntilNanos;
            }
            if (dueNanos - nowNanos > 0) {
                scheduleDelivery(dueNanos - nowNanos);
                return;
            }
            reservedBytes = 0;
            queuedBytes -= byteCount;
            ByteBuf bytes = byteCount == chunk.bytes().readableBytes()
                    ? queue.remove().bytes()
                    : chunk.bytes().readRetainedSlice(byteCount);
            destination.write(bytes, destination.voidPromise());
        }
    }

    private void scheduleDelivery(long delayNanos) {
        if (timerScheduled) {
            return;
        }
        timerScheduled = true;
        Runnable task = () -> {
            timerScheduled = false;
            deliver();
        };
        source.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void discardQueue() {
        queue.forEach(chunk -> chunk.bytes().release());
        queue.clear();
        queuedBytes = 0;
    }
}
