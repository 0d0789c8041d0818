package io.viewstamp.client.netty;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/** The only class that refers to the optional epoll dependency. */
final class EpollSupport {

    private EpollSupport() {}

    static boolean isAvailable() {
        return Epoll.isAvailable();
    }

    static boolean isEpollLoop(EventLoop eventLoop) {
        return eventLoop instanceof IoEventLoop ioLoop && ioLoop.isIoType(EpollIoHandler.class);
    }

    static IoHandlerFactory createHandlerFactory() {
        return EpollIoHandler.newFactory();
    }

    /** The kernel probes a host whose receive window is full, so unanswered probes count too. */
    static boolean isAcknowledged(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
            return false;
        }
        EpollTcpInfo info = socket.tcpInfo();
        return info.unacked() == 0 && info.probes() == 0;
    }

    static Channel createChannel() {
        return new EpollSocketChannel();
    }
}
