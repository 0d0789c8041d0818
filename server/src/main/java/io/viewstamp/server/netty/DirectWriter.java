package io.viewstamp.server.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts a small output and writes it to the socket without the channel's pipeline. A connection with a few requests per
 * second has none of its objects in the cache, and the pipeline's queues, promises and buffers then cost more than the
 * encryption. See journal/decisions/direct-writes.md.
 */
final class DirectWriter {
    /** The JDK's engine demands room for the largest record. */
    private static final int RECORD_BUFFER_BYTES = 40 * 1024;

    private record Buffers(ByteBuffer plaintext, ByteBuffer records) {}

    private static final FastThreadLocal<Buffers> BUFFERS = new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
            return new Buffers(
                    ByteBuffer.allocateDirect(OutputSlots.SLOT_BYTES), ByteBuffer.allocateDirect(RECORD_BUFFER_BYTES));
        }
    };

    private final Channel channel;
    private final Socket socket;
    private final @Nullable SSLEngine engine;

    /** Writes to the pipeline below TLS. */
    private final ChannelOutboundInvoker wire;

    private DirectWriter(EpollSocketChannel channel, @Nullable SslHandler tls) {
        this.channel = channel;
        this.socket = (Socket) channel.fd();
        this.engine = tls == null ? null : tls.engine();
        this.wire = tls == null ? channel : channel.pipeline().context(tls);
    }

    /** Returns null for a transport other than epoll, and until the TLS handshake has succeeded. */
    static @Nullable DirectWriter tryCreate(Channel channel) {
        if (!(channel instanceof EpollSocketChannel epollChannel) || !channel.isActive()) {
            return null;
        }
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        return tls == null || tls.handshakeFuture().isSuccess() ? new DirectWriter(epollChannel, tls) : null;
    }

    /** Returns false, without an effect, if the channel is closed or its pipeline has earlier output. */
    boolean tryWrite(byte[] bytes, int length) {
        ChannelOutboundBuffer pending = channel.unsafe().outboundBuffer();
        if (pending == null || pending.totalPendingWriteBytes() != 0 || !socket.isOpen()) {
            return false;
        }
        Buffers buffers = BUFFERS.get();
        ByteBuffer plaintext = buffers.plaintext().clear().put(bytes, 0, length).flip();
        if (engine == null) {
            writeToSocket(plaintext);
            return true;
        }
        try {
            ByteBuffer records = buffers.records().clear();
            if (tryEncrypt(engine, plaintext, records)) {
                writeToSocket(records.flip());
            } else {
                var _ = wire.close();
            }
        } catch (SSLException e) {
            // The handler must not be called from within a flush.
            channel.eventLoop().execute(() -> channel.pipeline().fireExceptionCaught(e));
            var _ = wire.close();
        }
        return true;
    }

    /** Returns false if the engine is closed. It may first emit a message of its own, such as the response to a key update. */
    private static boolean tryEncrypt(SSLEngine engine, ByteBuffer plaintext, ByteBuffer records) throws SSLException {
        while (plaintext.hasRemaining()) {
            SSLEngineResult result = engine.wrap(plaintext, records);
            if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
                return false;
            }
            if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
                throw new SSLException("cannot encrypt the output: " + result);
            }
        }
        return true;
    }

    /** Leaves to the pipeline what the socket does not accept. */
    private void writeToSocket(ByteBuffer bytes) {
        int sentBytes;
        try {
            sentBytes = socket.send(bytes, 0, bytes.limit());
        } catch (IOException _) {
            // The pipeline's write fails too, and closes the channel.
            sentBytes = 0;
        }
        if (sentBytes < bytes.limit()) {
            ByteBuf remainder =
                    channel.alloc().ioBuffer(bytes.limit() - sentBytes).writeBytes(bytes.position(sentBytes));
            var _ = wire.writeAndFlush(remainder, channel.voidPromise());
        }
    }
}
