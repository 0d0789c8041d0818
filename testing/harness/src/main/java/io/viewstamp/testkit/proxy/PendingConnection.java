package io.viewstamp.testkit.proxy;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.viewstamp.protocol.Hello;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An accepted connection that has not reached the node. Inspects the Hello frame without consuming it, and hands the
 * channel to a {@link ProxyConnection} once the link from its source does not drop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing needs no confirmation.
final class PendingConnection extends ByteToMessageDecoder {
    private static final int MAX_HELLO_BYTES = 4096;
    private static final int MAX_BUFFERED_BYTES = 64 * 1024;

    private final Listener listener;
    private final ProxyCommand.Listen settings;
    private final LinkTable links;

    /** Not null once the source is known. */
    private @Nullable Runnable faultListenerRemoval;

    PendingConnection(Listener listener, ProxyCommand.Listen settings, LinkTable links) {
        this.listener = listener;
        this.settings = settings;
        this.links = links;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (faultListenerRemoval != null) {
            context.channel().config().setAutoRead(input.readableBytes() < MAX_BUFFERED_BYTES);
            return;
        }
        String source = findSource(input);
        if (source != null) {
            Link link = links.getLink(source, settings.node());
            Runnable faultListener =
                    () -> context.executor().execute(() -> connectUnlessDropping(context, source, link));
            link.addFaultListener(faultListener);
            faultListenerRemoval = () -> link.removeFaultListener(faultListener);
            connectUnlessDropping(context, source, link);
        }
    }

    /** The superclass would request another read although automatic reading is off. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (faultListenerRemoval != null) {
            faultListenerRemoval.run();
        }
    }

    private void connectUnlessDropping(ChannelHandlerContext context, String source, Link link) {
        if (!context.isRemoved()
                && context.channel().isActive()
                && link.getFault().mode() != LinkFault.Mode.DROP) {
            new ProxyConnection(listener, context.channel(), link, links.getLink(settings.node(), source)).start();
            context.pipeline().remove(this);
        }
    }

    /** Returns null while the frame is incomplete. Anything other than a peer's Hello counts as a client. */
    private @Nullable String findSource(ByteBuf input) {
        if (input.readableBytes() < Integer.BYTES) {
            return null;
        }
        long lengthBytes = input.getUnsignedInt(input.readerIndex());
        if (lengthBytes > MAX_HELLO_BYTES) {
            return settings.clientLabel();
        }
        if (input.readableBytes() < Integer.BYTES + lengthBytes) {
            return null;
        }
        try {
            Hello hello = Hello.parseFrom(input.nioBuffer(input.readerIndex() + Integer.BYTES, (int) lengthBytes));
            return hello.hasPeer() ? hello.getPeer().getNodeName() : settings.clientLabel();
        } catch (InvalidProtocolBufferException e) {
            return settings.clientLabel();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }
}
