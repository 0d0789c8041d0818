package io.viewstamp.server.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.unix.Errors;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.server.runtime.ConnectionHandler.CloseCause;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Opens one connection to the first of a host's addresses that accepts it. An address that drops packets delays the
 * others only briefly, and is tried again after them with the full timeout.
 */
final class Connector {
    private static final int FIRST_TIMEOUT_MILLIS = 200;
    private static final int FULL_TIMEOUT_MILLIS = 5000;

    /** The epoll transport reports errno only in its message, followed by text in the locale's language. */
    private static final Pattern NEGATED_ERRNO = Pattern.compile("failed with error\\((-[0-9]+)\\)");

    private final Bootstrap bootstrap;
    private final Executor loop;
    private final ConnectionHandler handler;
    private final Queue<InetSocketAddress> untriedAddresses;
    private final Queue<InetSocketAddress> timedOutAddresses = new ArrayDeque<>();
    private boolean refused;

    /** {@code handler} is called only if every address fails. */
    Connector(Bootstrap bootstrap, Executor loop, List<InetSocketAddress> addresses, ConnectionHandler handler) {
        this.bootstrap = bootstrap;
        this.loop = loop;
        this.handler = handler;
        this.untriedAddresses = new ArrayDeque<>(addresses);
    }

    void connectToNextAddress() {
        boolean untried = !untriedAddresses.isEmpty();
        boolean shortTimeout = untried && untriedAddresses.size() + timedOutAddresses.size() > 1;
        InetSocketAddress address = (untried ? untriedAddresses : timedOutAddresses).remove();
        var _ = bootstrap
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, shortTimeout ? FIRST_TIMEOUT_MILLIS : FULL_TIMEOUT_MILLIS)
                .connect(address)
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        loop.execute(() -> handleFailure(address, shortTimeout, result.cause()));
                    }
                });
    }

    private void handleFailure(InetSocketAddress address, boolean shortTimeout, Throwable cause) {
        refused |= isRefusal(cause);
        if (shortTimeout && cause instanceof ConnectTimeoutException) {
            timedOutAddresses.add(address);
        }
        if (untriedAddresses.isEmpty() && timedOutAddresses.isEmpty()) {
            handler.onClosed(
                    refused ? CloseCause.CLOSED_BY_REMOTE : CloseCause.UNREACHABLE, String.valueOf(cause.getMessage()));
        } else {
            connectToNextAddress();
        }
    }

    /** Only a reset proves that no node listens. NIO has other exception types for the other errors. */
    static boolean isRefusal(Throwable cause) {
        if (!(cause instanceof ConnectException) || cause instanceof ConnectTimeoutException) {
            return false;
        }
        Matcher matcher = NEGATED_ERRNO.matcher(String.valueOf(cause.getMessage()));
        if (!matcher.find()) {
            return true;
        }
        int negatedErrno = Integer.parseInt(matcher.group(1));
        return negatedErrno == Errors.ERROR_ECONNREFUSED_NEGATIVE || negatedErrno == Errors.ERRNO_ECONNRESET_NEGATIVE;
    }
}
