package io.viewstamp.etcd.call;

import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.MessageShape;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A decompressed request message. The method's own marshaller would parse it before its memory is charged, keep its unknown
 * fields, and report a malformed one as an error of the server.
 */
public final class EncodedRequest {
    private final byte[] bytes;
    private final @Nullable Status error;

    private EncodedRequest(byte[] bytes, @Nullable Status error) {
        this.bytes = bytes;
        this.error = error;
    }

    /** Returns a request that fails its call with {@code error}. */
    public static EncodedRequest createInvalid(Status error) {
        return new EncodedRequest(new byte[0], error);
    }

    /** Returns the empty request of one of {@code EtcdMethods}. */
    public static Message getPrototype(MethodDescriptor<?, ?> method) {
        var marshaller = (MethodDescriptor.PrototypeMarshaller<?>) method.getRequestMarshaller();
        return (Message) Objects.requireNonNull(marshaller.getMessagePrototype());
    }

    /** Returns a copy of {@code method} that passes on requests of up to {@code maxBytes} without parsing them. */
    public static <R> MethodDescriptor<EncodedRequest, R> deferParsing(MethodDescriptor<?, R> method, int maxBytes) {
        MethodDescriptor.Marshaller<EncodedRequest> marshaller = new MethodDescriptor.Marshaller<>() {
            @Override
            public EncodedRequest parse(InputStream stream) {
                return readRequest(stream, maxBytes);
            }

            @Override
            public InputStream stream(EncodedRequest request) {
                throw new UnsupportedOperationException("a server sends no requests");
            }
        };
        return method.toBuilder(marshaller, method.getResponseMarshaller()).build();
    }

    private static EncodedRequest readRequest(InputStream stream, int maxBytes) {
        try {
            byte[] bytes = stream.readNBytes(stream instanceof KnownLength ? stream.available() : maxBytes + 1);
            return new EncodedRequest(bytes, bytes.length > maxBytes ? EtcdErrors.REQUEST_TOO_LARGE : null);
        } catch (IOException e) {
            return createInvalid(describeMalformation(e));
        } catch (StatusRuntimeException e) {
            return createInvalid(e.getStatus());
        }
    }

    /** @param reserveBytes receives the heap size of the message before it is parsed, and throws to prevent that */
    <Q> Q parseMessage(MethodDescriptor<Q, ?> method, LongConsumer reserveBytes) {
        if (error != null) {
            throw error.asRuntimeException();
        }
        var marshaller = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
        Message prototype = getPrototype(method);
        try {
            MessageShape shape = MessageShape.measureMessage(prototype.getDescriptorForType(), bytes, 0, bytes.length);
            if (shape.exceedsLimits()) {
                throw prototype instanceof Etcd.TxnRequest && !shape.isTooDeep()
                        ? EtcdErrors.TOO_MANY_OPERATIONS.asRuntimeException()
                        : ViewstampException.of(FailureCode.LIMIT_EXCEEDED, shape.describeExceededLimit());
            }
            reserveBytes.accept(shape.estimateParsedBytes());
            return marshaller
                    .getMessageClass()
                    .cast(DiscardUnknownFieldsParser.wrap(prototype.getParserForType())
                            .parseFrom(bytes));
        } catch (IOException e) {
            throw describeMalformation(e).asRuntimeException();
        }
    }

    public static Status describeMalformation(IOException cause) {
        return Status.INVALID_ARGUMENT.withDescription("the request message is malformed: " + cause.getMessage());
    }
}
