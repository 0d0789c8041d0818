package io.viewstamp.server.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.IoHandle;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import io.viewstamp.security.Authenticator;
import io.viewstamp.security.TlsFailures;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import io.viewstamp.server.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.Arrays;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The last handler of a channel's pipeline. It collects outgoing frames in a slot if they fit, or else in one buffer per write. */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
    private static final int BUFFER_BYTES = 64 * 1024;
    private static final int MIN_OUTPUT_BYTES = 256;
    private static final byte[] EMPTY = {};

    /** Protobuf parses an array faster than direct memory, by more than the copy costs. */
    private static final FastThreadLocal<byte[]> READ_BUFFER = new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
            return new byte[BUFFER_BYTES];
        }
    };

    private final Channel channel;
    private final ConnectionHandler handler;
    private final Authenticator authenticator;
    private final FrameDecoder decoder;
    private @Nullable DirectWriter directWriter;

    // At most one of the slot and the buffer holds frames.
    private int slotIndex = OutputSlots.NONE;
    private int slotBytes;
    private @Nullable ByteBuf output;

    private int expectedOutputBytes = MIN_OUTPUT_BYTES;

    /** The plaintext since the last {@link #channelReadComplete}. */
    private int readBytes;

    private long lastReadWindowNumber;
    private boolean opened;
    private boolean closed;
    private String closeDetail = "closed by the other end";

    /** The bytes that arrived during a move between loops; null outside one. */
    private byte @Nullable [] inputDuringMove;

    NettyConnection(Channel channel, ConnectionHandler handler, Authenticator authenticator) {
        this.channel = channel;
        this.handler = handler;
        this.authenticator = authenticator;
        this.decoder = new FrameDecoder(handler);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        opened = true;
        handler.onOpen(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        readBytes += input.readableBytes();
        try {
            byte[] buffer = READ_BUFFER.get();
            while (input.isReadable()) {
                int length = Math.min(input.readableBytes(), buffer.length);
                input.readBytes(buffer, 0, length);
                decodeFrames(buffer, length);
            }
        } finally {
            input.release();
        }
    }

    /** TLS passes on only complete records, each of which can take seconds on a slow link. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (readBytes == 0
                && opened
                && !closed
                && inputDuringMove == null
                && channel.pipeline().get(SslHandler.class) != null) {
            handler.onPartialFrame();
        }
        if (channel.eventLoop() instanceof PacedEventLoop loop) {
            lastReadWindowNumber = loop.getPacer().recordRead(lastReadWindowNumber, readBytes);
        }
        readBytes = 0;
        context.fireChannelReadComplete();
    }

    private void decodeFrames(byte[] buffer, int end) {
        int offset = 0;
        while (offset < end && !closed && inputDuringMove == null) {
            offset = decoder.decodeNext(buffer, offset, end);
        }
        if (inputDuringMove != null) {
            int keptBytes = inputDuringMove.length;
            inputDuringMove = Arrays.copyOf(inputDuringMove, keptBytes + end - offset);
            System.arraycopy(buffer, offset, inputDuringMove, keptBytes, end - offset);
        } else if (!closed && decoder.hasPartialFrame()) {
            handler.onPartialFrame();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            channel.eventLoop().execute(() -> {
                if (!closed) {
                    handler.onWritable();
                }
            });
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Throwable origin = cause instanceof DecoderException ? cause.getCause() : cause;
        if (origin instanceof SSLException failure) {
            closeDetail = TlsFailures.describeFailure(failure);
            if (!TlsFailures.isCancellation(failure) && inputDuringMove == null) {
                handler.onTlsFailure(closeDetail);
            }
        } else {
            closeDetail = String.valueOf(origin);
        }
        var _ = channel.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (inputDuringMove == null) {
            reportClosed();
        }
    }

    private void reportClosed() {
        if (opened && !closed) {
            closed = true;
            releaseSlot();
            if (output != null) {
                output.release();
                output = null;
            }
            handler.onClosed(CloseCause.CLOSED_BY_REMOTE, closeDetail);
        }
    }

    @Override
    public void send(byte[] buffer, int offset, int length) {
        if (closed || tryAppendToSlot(buffer, offset, length, EMPTY)) {
            return;
        }
        finishFrame(reserveOutput(length).writeInt(length).writeBytes(buffer, offset, length));
    }

    @Override
    public void sendShared(byte[] prefix, int prefixLength, byte[] shared) {
        if (closed || tryAppendToSlot(prefix, 0, prefixLength, shared)) {
            return;
        }
        boolean isCopied = shared.length < BUFFER_BYTES;
        ByteBuf frames = reserveOutput(prefixLength + (isCopied ? shared.length : 0))
                .writeInt(prefixLength + shared.length)
                .writeBytes(prefix, 0, prefixLength);
        if (isCopied) {
            finishFrame(frames.writeBytes(shared));
        } else {
            writeOutput(frames);
            var _ = channel.write(SharedBuffers.getCurrent().retainSlice(shared, channel), channel.voidPromise());
        }
    }

    private boolean tryAppendToSlot(byte[] prefix, int offset, int length, byte[] suffix) {
        int frameBytes = length + suffix.length;
        if (output != null || frameBytes > OutputSlots.SLOT_BYTES - Integer.BYTES - slotBytes) {
            return false;
        }
        OutputSlots slots = OutputSlots.getCurrent();
        if (slotIndex == OutputSlots.NONE) {
            slotIndex = slots.acquireSlot();
            if (slotIndex == OutputSlots.NONE) {
                return false;
            }
        }
        ByteBuffer.wrap(slots.getSlot(slotIndex))
                .position(slotBytes)
                .putInt(frameBytes)
                .put(prefix, offset, length)
                .put(suffix);
        slotBytes += Integer.BYTES + frameBytes;
        return true;
    }

    private void releaseSlot() {
        if (slotIndex != OutputSlots.NONE) {
            OutputSlots.getCurrent().releaseSlot(slotIndex);
            slotIndex = OutputSlots.NONE;
            slotBytes = 0;
        }
    }

    /** Returns the buffer, to which it moves the frames of the slot. */
    private ByteBuf reserveOutput(int frameBytes) {
        if (output == null) {
            output = channel.alloc().ioBuffer(Math.max(expectedOutputBytes, slotBytes + Integer.BYTES + frameBytes));
            if (slotIndex != OutputSlots.NONE) {
                output.writeBytes(OutputSlots.getCurrent().getSlot(slotIndex), 0, slotBytes);
                releaseSlot();
            }
        }
        return output;
    }

    private void finishFrame(ByteBuf frames) {
        if (frames.readableBytes() >= BUFFER_BYTES - BUFFER_BYTES / 8) {
            writeOutput(frames);
        }
    }

    private void writeOutput(ByteBuf frames) {
        output = null;
        expectedOutputBytes = Math.clamp(frames.readableBytes() * 2L, MIN_OUTPUT_BYTES, BUFFER_BYTES);
        var _ = channel.write(frames, channel.voidPromise());
    }

    @Override
    public void flush() {
        if (closed) {
            return;
        }
        if (slotIndex != OutputSlots.NONE && tryWriteSlot()) {
            releaseSlot();
            return;
        }
        if (slotIndex != OutputSlots.NONE || output != null) {
            writeOutput(reserveOutput(0));
        }
        channel.flush();
    }

    private boolean tryWriteSlot() {
        if (directWriter == null) {
            directWriter = DirectWriter.tryCreate(channel);
        }
        return directWriter != null
                && directWriter.tryWrite(OutputSlots.getCurrent().getSlot(slotIndex), slotBytes);
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public long getUnsentBytes() {
        ChannelOutboundBuffer written = channel.unsafe().outboundBuffer();
        return (written == null ? 0 : written.totalPendingWriteBytes())
                + (output == null ? slotBytes : output.readableBytes());
    }

    @Override
    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    @Override
    public void deferReads() {
        if (channel.eventLoop() instanceof PacedEventLoop loop && channel.unsafe() instanceof IoHandle socket) {
            loop.getReadQueue().deferReads(socket, decoder::hasPartialLargeFrame);
        }
    }

    /** Also sets the reads per iteration: one for a client, so that it cannot delay the peers on its loop for long. */
    @Override
    public void setMaxFrameBytes(int maxFrameBytes) {
        decoder.setMaxFrameBytes(maxFrameBytes);
        MaxMessagesRecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
        allocator.maxMessagesPerRead(Math.clamp(maxFrameBytes >> 20, 1, 16));
    }

    @Override
    public void moveTo(EventLoop loop, Runnable onMoved) {
        inputDuringMove = new byte[0];
        io.netty.channel.EventLoop target = ((NettyEventLoop) loop).executor();
        if (target.inEventLoop()) {
            loop.execute(() -> finishMove(onMoved));
            return;
        }
        setReading(false);
        var _ = channel.deregister().addListener(_ -> {
            if (channel.isOpen()) {
                var _ = target.register(channel).addListener(_ -> loop.execute(() -> finishMove(onMoved)));
            } else {
                loop.execute(() -> finishMove(onMoved));
            }
        });
    }

    private void finishMove(Runnable onMoved) {
        byte[] input = inputDuringMove;
        inputDuringMove = null;
        boolean active = channel.isActive() && channel.isRegistered();
        if (active) {
            setReading(true);
            onMoved.run();
            if (input != null) {
                decodeFrames(input, input.length);
            }
        } else {
            closed = true;
            onMoved.run();
            handler.onClosed(CloseCause.CLOSED_BY_REMOTE, closeDetail);
        }
    }

    @Override
    public void close() {
        if (!closed) {
            flush();
            closed = true;
            var _ = channel.close();
        }
    }

    @Override
    public Authenticator getAuthenticator() {
        return authenticator;
    }

    @Override
    public String getRemoteAddress() {
        return String.valueOf(channel.remoteAddress());
    }
}
