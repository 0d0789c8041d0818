package io.viewstamp.testkit.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;

/** An accepted connection whose source is known, and its counterpart to the node. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing needs no confirmation.
final class ProxyConnection {
    private final Listener listener;
    private final Channel frontend;
    private final Channel backend = new NioSocketChannel();
    private final Link forwardLink;
    private final Link reverseLink;
    private final Pipe forward;
    private final Pipe reverse;
    private final Runnable faultListener;

    ProxyConnection(Listener listener, Channel frontend, Link forwardLink, Link reverseLink) {
        this.listener = listener;
        this.frontend = frontend;
        this.forwardLink = forwardLink;
        this.reverseLink = reverseLink;
        this.forward = new Pipe(forwardLink, frontend, backend);
        this.reverse = new Pipe(reverseLink, backend, frontend);
        this.faultListener = () -> frontend.eventLoop().execute(this::applyFaults);
    }

    /** Must be called on the frontend's event loop. */
    void start() {
        frontend.pipeline().addLast(new Relay(forward, reverse));
        backend.pipeline().addLast(new Relay(reverse, forward));
        frontend.eventLoop().register(backend);
        forwardLink.addFaultListener(faultListener);
        reverseLink.addFaultListener(faultListener);
        frontend.closeFuture().addListener(_ -> frontend.eventLoop().execute(this::handleFrontendClose));
        backend.closeFuture().addListener(_ -> frontend.eventLoop().execute(this::handleBackendClose));
        applyFaults();
        if (backend.isOpen()) {
            // A failed connect closes the channel.
            backend.connect(listener.getBackendAddress()).addListener(_ -> forward.deliver());
        }
    }

    private void applyFaults() {
        if (forwardLink.getFault().mode() == LinkFault.Mode.RESET
                || reverseLink.getFault().mode() == LinkFault.Mode.RESET) {
            resetChannel(frontend);
            resetChannel(backend);
        }
        forward.deliver();
        reverse.deliver();
    }

    private void handleFrontendClose() {

        forward.endStream();
        reverse.deliver();
        removeListenersIfClosed();
    }

    private void handleBackendClose() {
        forward.deliver();
        if (frontend.isOpen()) {
            // The source reconnects as soon as it sees the end, and must be refused if the node has died.
            listener.checkBackend(() -> frontend.eventLoop().execute(reverse::endStream));
        }
        removeListenersIfClosed();
    }

    private void removeListenersIfClosed() {
        if (!frontend.isOpen() && !backend.isOpen()) {
            forwardLink.removeFaultListener(faultListener);
            reverseLink.removeFaultListener(faultListener);
        }
    }

    private static void resetChannel(Channel channel) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            channel.close();
        }
    }

    private static final class Relay extends ChannelInboundHandlerAdapter {
        private final Pipe inbound;
        private final Pipe outbound;

        Relay(Pipe inbound, Pipe outbound) {
            this.inbound = inbound;
            this.outbound = outbound;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            inbound.enqueue((ByteBuf) message);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            inbound.deliver();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                context.executor().execute(outbound::deliver);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
