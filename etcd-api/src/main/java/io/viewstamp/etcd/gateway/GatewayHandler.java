package io.viewstamp.etcd.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.grpc.Attributes;
import io.grpc.InternalMetadata;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EncodedRequest;
import io.viewstamp.etcd.call.TimeoutHeader;
import java.io.IOException;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the HTTP/1 requests of one connection, one at a time. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class GatewayHandler extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayHandler.class);

    /** etcd's gateway passes the headers with this prefix as metadata. */
    private static final String METADATA_PREFIX = "grpc-metadata-";

    private final Function<String, ServerMethodDefinition<EncodedRequest, ?>> methodsByName;
    private final Attributes attributes;
    private final RequestDecoder decoder;
    private final @Nullable String connectionRefusal;
    private @Nullable HttpExchange exchange;
    private @Nullable GatewayCall<?> call;

    /** @param connectionRefusal the answer to the first request, if the node has no capacity for the connection */
    public GatewayHandler(
            Function<String, ServerMethodDefinition<EncodedRequest, ?>> methodsByName,
            Attributes attributes,
            @Nullable String connectionRefusal,
            int maxHeaderBytes) {
        this.methodsByName = methodsByName;
        this.attributes = attributes;
        this.connectionRefusal = connectionRefusal;
        decoder = new RequestDecoder(
                maxHeaderBytes, Objects.requireNonNull(attributes.get(ClientConnection.ATTRIBUTE))::tryReserveHeaders);
    }

    public void appendTo(ChannelPipeline pipeline) {
        pipeline.addLast(
                decoder,
                new HttpResponseEncoder(),
                new HttpServerKeepAliveHandler(),
                new HttpServerExpectContinueHandler(),
                this);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) throws IOException {
        if (decoder.discardsInput()) {
            return;
        }
        if (message instanceof HttpRequest request) {
            startExchange(context, request);
        } else if (message.decoderResult().isFailure()) {
            context.close();
        } else if (message instanceof HttpContent content && call != null) {
            call.appendBody(content.content());
            if (content instanceof LastHttpContent) {
                call.finishBody();
            }
        }
    }

    private void startExchange(ChannelHandlerContext context, HttpRequest request) {
        if (exchange != null && !exchange.isFinished()) {
            // A pipelined request is not read. HTTP lets its client repeat it on a new connection.
            closeAfterResponse(exchange);
            return;
        }
        call = null;
        if (request.decoderResult().isFailure()) {
            exchange = new HttpExchange(context, HttpVersion.HTTP_1_1, false);
            closeAfterResponse(exchange);
            sendError(
                    exchange,
                    Status.INVALID_ARGUMENT,
                    "the HTTP request is malformed: "
                            + request.decoderResult().cause().getMessage());
            return;
        }
        exchange = new HttpExchange(
                context, request.protocolVersion(), request.method().equals(HttpMethod.HEAD));
        if (connectionRefusal != null) {
            closeAfterResponse(exchange);
            sendError(exchange, Status.RESOURCE_EXHAUSTED, connectionRefusal);
        } else if (request.headers().contains(HttpHeaderNames.ORIGIN)) {
            // Otherwise any web page could write to a node without TLS that its visitor can reach.
            sendError(exchange, Status.PERMISSION_DENIED, "requests with the header Origin are refused");
        } else {
            routeRequest(request, exchange);
        }
    }

    private void closeAfterResponse(HttpExchange lastExchange) {
        decoder.discardInput();
        lastExchange.closeConnectionAfterResponse();
    }

    private void routeRequest(HttpRequest request, HttpExchange target) {
        String path = new QueryStringDecoder(request.uri()).rawPath();
        String authority = request.headers().get(HttpHeaderNames.HOST);
        MethodDescriptor<?, ?> method = GatewayRoutes.findMethod(path);
        String timeout = request.headers().get(TimeoutHeader.NAME);
        long timeoutNanos = timeout == null ? TimeoutHeader.NO_TIMEOUT : TimeoutHeader.parseNanos(timeout);
        if (timeout != null && timeoutNanos == TimeoutHeader.NO_TIMEOUT) {
            sendError(target, Status.INVALID_ARGUMENT, TimeoutHeader.describeInvalidValue(timeout));
        } else if (path.equals("/version")) {
            target.sendResponse(HttpResponseStatus.OK, JsonResponses.formatVersion());
        } else if (path.equals("/health")) {
            startCall(new HealthCall<>(findDefinition(EtcdMethods.ALARM), target, attributes, authority), request);
        } else if (method == null) {
            sendError(target, Status.NOT_FOUND, "Viewstamp does not support the path " + path);
        } else if (!request.method().equals(HttpMethod.POST)) {
            target.sendResponse(
                    HttpResponseStatus.METHOD_NOT_ALLOWED,
                    JsonResponses.formatError(Status.UNIMPLEMENTED.withDescription(path + " needs the method POST")));
        } else {
            startCall(
                    new GatewayCall<>(
                            findDefinition(method),
                            EncodedRequest.getPrototype(method).getDescriptorForType(),
                            target,
                            attributes,
                            authority,
                            timeoutNanos),
                    request);
        }
    }

    private ServerMethodDefinition<EncodedRequest, ?> findDefinition(MethodDescriptor<?, ?> method) {
        return methodsByName.apply(method.getFullMethodName());
    }

    private void startCall(GatewayCall<?> newCall, HttpRequest request) {
        call = newCall;
        newCall.startCall(toMetadata(request));
    }

    private static Metadata toMetadata(HttpRequest request) {
        // The public methods of Metadata throw for names that HTTP allows.
        return InternalMetadata.newMetadata(request.headers().entries().stream()
                .flatMap(header -> Stream.of(toMetadataName(header.getKey()), header.getValue()))
                .map(text -> text.getBytes(ISO_8859_1))
                .toArray(byte[][]::new));
    }

    private static String toMetadataName(String headerName) {
        String name = headerName.toLowerCase(Locale.ROOT);
        return name.startsWith(METADATA_PREFIX) ? name.substring(METADATA_PREFIX.length()) : name;
    }

    private static void sendError(HttpExchange target, Status status, String description) {
        target.sendResponse(
                JsonResponses.toHttpStatus(status), JsonResponses.formatError(status.withDescription(description)));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (call != null) {
            call.cancelCall();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.debug("Closing the HTTP connection of {}", context.channel().remoteAddress(), cause);
        context.close();
    }
}
