package io.viewstamp.etcd;

import com.google.protobuf.MessageLite;
import io.grpc.Context;
import io.grpc.Status;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.Authorizer.Access;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Answers one request with the result of a function. */
final class UnaryHandler<Q, R> extends CallHandler<Q, R> {
    /** The admission of the call covers a response of this size. */
    private static final int MAX_UNCONDITIONAL_RESPONSE_BYTES = 2048;

    private final Keyspace keyspace;
    private final Function<Q, Access> classifier;
    private final BiFunction<Keyspace, Q, CompletableFuture<R>> function;

    UnaryHandler(
            EtcdCall<Q, R> call,
            Keyspace keyspace,
            Function<Q, Access> classifier,
            BiFunction<Keyspace, Q, CompletableFuture<R>> function) {
        super(call);
        this.keyspace = keyspace;
        this.classifier = classifier;
        this.function = function;
    }

    @Override
    void onRequest(Q request) {
        boolean isWrite = classifier.apply(request) == Access.WRITE;
        CompletableFuture<R> result =
                function.apply(keyspace.withDeadline(Context.current().getDeadline()), request);
        call.retainRequestUntil(result);
        continueWith(result, response -> {
            reserveResponse(((MessageLite) response).getSerializedSize(), isWrite);
            completeCall(response);
        });
    }

    private void reserveResponse(int sizeBytes, boolean isWrite) {
        if (sizeBytes <= MAX_UNCONDITIONAL_RESPONSE_BYTES) {
            return;
        }
        try {
            call.reserveResponse(sizeBytes);
        } catch (ViewstampException refusal) {
            // RESOURCE_EXHAUSTED would state that nothing has changed.
            throw isWrite
                    ? Status.DEADLINE_EXCEEDED
                            .withDescription("the write was applied, but its response was dropped: "
                                    + refusal.getFailure().getMessage())
                            .asRuntimeException()
                    : refusal;
        }
    }
}
