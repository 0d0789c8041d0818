package io.viewstamp.etcd.call;

import com.google.protobuf.MessageLite;
import io.grpc.Context;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.call.Authorizer.Access;
import io.viewstamp.etcd.keyspace.Keyspace;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Answers one request with the result of a function. */
public final class UnaryHandler<Q, R> extends CallHandler<Q, R> {
    /** The admission of the call covers a response of this size. */
    private static final int MAX_UNCONDITIONAL_RESPONSE_BYTES = 2048;

    private final Keyspace keyspace;
    private final Function<Q, Access> classifier;
    private final BiFunction<Keyspace, Q, CompletableFuture<R>> function;

    public UnaryHandler(
            EtcdCall<R> call,
            Keyspace keyspace,
            Function<Q, Access> classifier,
            BiFunction<Keyspace, Q, CompletableFuture<R>> function) {
        super(call);
        this.keyspace = keyspace;
        this.classifier = classifier;
        this.function = function;
    }

    @Override
    protected void onRequest(Q request) {
        if (classifier.apply(request) == Access.WRITE) {
            call.markAsWrite();
        }
        CompletableFuture<R> result =
                function.apply(keyspace.withDeadline(Context.current().getDeadline()), request);
        call.retainRequestUntil(result);
        continueWith(result, response -> {
            reserveResponse(((MessageLite) response).getSerializedSize());
            completeCall(response);
        });
    }

    private void reserveResponse(int sizeBytes) {
        if (sizeBytes <= MAX_UNCONDITIONAL_RESPONSE_BYTES) {
            return;
        }
        try {
            call.reserveResponse(sizeBytes);
        } catch (ViewstampException refusal) {
            // RESOURCE_EXHAUSTED would state that nothing has changed.
            throw call.isWrite()
                    ? EtcdErrors.POSSIBLY_APPLIED
                            .withDescription("the write was applied, but its response was dropped: "
                                    + refusal.getFailure().getMessage())
                            .asRuntimeException()
                    : refusal;
        }
    }
}
