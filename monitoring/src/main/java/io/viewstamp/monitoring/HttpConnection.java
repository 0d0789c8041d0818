package io.viewstamp.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.ScheduledFuture;
import io.viewstamp.security.AuthenticationException;
import io.viewstamp.security.Authenticator;
import io.viewstamp.security.Principal;
import io.viewstamp.security.Right;
import java.util.Base64;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one request, authorizes it, answers it and closes the connection. A request body is discarded. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close leaves nothing to do.
final class HttpConnection extends SimpleChannelInboundHandler<HttpRequest> {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final int MAX_REQUEST_LINE_BYTES = 4096;
    private static final int MAX_HEADER_BYTES = 16 * 1024;
    private static final long REQUEST_TIMEOUT_SECONDS = 5;
    private static final long RESPONSE_TIMEOUT_SECONDS = 30;

    private final Authenticator authenticator;
    private final Router router;
    private final ConnectionTable connections;
    private @Nullable Channel channel;
    private @Nullable ScheduledFuture<?> timeout;
    private boolean requestReceived;

    HttpConnection(Authenticator authenticator, Router router, ConnectionTable connections) {
        this.authenticator = authenticator;
        this.router = router;
        this.connections = connections;
    }

    static HttpServerCodec createCodec() {
        return new HttpServerCodec(new HttpDecoderConfig()
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        setTimeout(context, REQUEST_TIMEOUT_SECONDS);
        connections.addWaiting(this);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelTimeout();
        connections.removeWaiting(this);
    }

    private void setTimeout(ChannelHandlerContext context, long timeoutSeconds) {
        cancelTimeout();
        timeout = context.executor().schedule(this::abortConnection, timeoutSeconds, TimeUnit.SECONDS);
    }

    private void cancelTimeout() {
        if (timeout != null) {
            timeout.cancel(false);
        }
    }

    /** Closes from the head of the pipeline, because the TLS handler would first wait for its closing alert. */
    void abortConnection() {
        ChannelHandlerContext head = Objects.requireNonNull(channel).pipeline().firstContext();
        if (head != null) {
            head.close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
        if (requestReceived) {
            return;
        }
        requestReceived = true;
        context.channel().config().setAutoRead(false);
        if (request.decoderResult().isFailure()) {
            sendReply(context, Reply.ofStatus(HttpResponseStatus.BAD_REQUEST));
            return;
        }
        QueryStringDecoder target = new QueryStringDecoder(request.uri());
        HttpResponseStatus refusal = Router.isProbe(target) ? null : checkAccess(request);
        if (refusal != null) {
            sendReply(context, Reply.ofStatus(refusal));
        } else if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            sendReply(context, Reply.ofStatus(HttpResponseStatus.METHOD_NOT_ALLOWED));
        } else if (connections.tryActivate(this)) {
            setTimeout(context, RESPONSE_TIMEOUT_SECONDS);
            startReply(context, target);
        } else {
            sendReply(context, Reply.ofStatus(HttpResponseStatus.SERVICE_UNAVAILABLE));
        }
    }

    /** The connection counts as active until the reply is built, even if the client has left. */
    private void startReply(ChannelHandlerContext context, QueryStringDecoder target) {
        CompletableFuture.supplyAsync(() -> router.createReply(target), Thread::startVirtualThread)
                .exceptionally(failure -> {
                    LOG.error("Cannot answer an HTTP request", failure);
                    return Reply.ofStatus(HttpResponseStatus.INTERNAL_SERVER_ERROR);
                })
                .thenAcceptAsync(
                        reply -> {
                            context.channel().closeFuture().addListener(_ -> connections.releaseActive());
                            sendReply(context, reply);
                        },
                        context.executor());
    }

    private static void sendReply(ChannelHandlerContext context, Reply reply) {
        context.writeAndFlush(reply.toResponse()).addListener(ChannelFutureListener.CLOSE);
    }

    /** Returns the refusal, or null. */
    private @Nullable HttpResponseStatus checkAccess(HttpRequest request) {
        try {
            String token = parseToken(request.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
            return authenticator.authenticateClient(token).hasRight(Principal.ALL_NAMESPACES, Right.READ)
                    ? null
                    : HttpResponseStatus.FORBIDDEN;
        } catch (AuthenticationException | IllegalArgumentException e) {
            return HttpResponseStatus.UNAUTHORIZED;
        }
    }

    /** Accepts a bearer token, or for browsers the token as the password of any user. Returns "" if there is none. */
    private static String parseToken(String authorization) {
        int separatorIndex = authorization.indexOf(' ') + 1;
        String credentials = authorization.substring(separatorIndex).strip();
        return switch (authorization.substring(0, separatorIndex).toLowerCase(Locale.ROOT)) {
            case "bearer " -> credentials;
            case "basic " -> {
                String userAndPassword = new String(Base64.getDecoder().decode(credentials), UTF_8);
                yield userAndPassword.substring(userAndPassword.indexOf(':') + 1);
            }
            default -> "";
        };
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing an HTTP connection after {}", cause.getClass().getSimpleName());
        context.close();
    }
}
