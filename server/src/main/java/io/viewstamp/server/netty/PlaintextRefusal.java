package io.viewstamp.server.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.HelloReply;

/** Precedes the TLS handler, and tells a caller without TLS why it is refused. */
final class PlaintextRefusal extends ChannelInboundHandlerAdapter {
    private static final byte[] REPLY = HelloReply.newBuilder()
            .setFailure(Failure.newBuilder()
                    .setCode(FailureCode.UNAUTHENTICATED)
                    .setMessage("the node requires TLS, and the connection has none"))
            .build()
            .toByteArray();

    private boolean refused;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        // The length of a Hello begins with a zero byte, and no TLS record does.
        if (!refused && !(input.isReadable() && input.getByte(input.readerIndex()) == 0)) {
            context.pipeline().remove(this);
            context.fireChannelRead(input);
            return;
        }
        input.release();
        if (!refused) {
            refused = true;
            var _ = context.writeAndFlush(
                            context.alloc().buffer().writeInt(REPLY.length).writeBytes(REPLY))
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }
}
