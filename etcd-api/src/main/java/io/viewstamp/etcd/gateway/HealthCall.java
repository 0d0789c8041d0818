package io.viewstamp.etcd.gateway;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.viewstamp.etcd.call.EncodedRequest;
import io.viewstamp.etcd.call.EtcdErrors;
import io.viewstamp.etcd.call.TimeoutHeader;
import io.viewstamp.etcd.proto.Etcd;
import org.jspecify.annotations.Nullable;

/** Answers {@code /health} with the outcome of listing the alarms, which is a linearizable read of the namespace. */
final class HealthCall<R> extends GatewayCall<R> {
    HealthCall(
            ServerMethodDefinition<EncodedRequest, R> alarmMethod,
            HttpExchange exchange,
            Attributes attributes,
            @Nullable String authority) {
        super(alarmMethod, Etcd.NoFields.getDescriptor(), exchange, attributes, authority, TimeoutHeader.NO_TIMEOUT);
    }

    /** A caller without a credential may learn nothing about a namespace, so for it a running node is healthy. */
    @Override
    ChannelFuture sendResult(Status status, Metadata trailers, HttpExchange target) {
        Status health = status.equals(EtcdErrors.USER_EMPTY) ? Status.OK : status;
        return target.sendResponse(
                health.isOk() ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE,
                JsonResponses.formatHealth(health));
    }
}
