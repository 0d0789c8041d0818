package io.viewstamp.client.internal.request;

import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.internal.concurrent.ClientFuture;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Response;
import java.util.function.Function;

/** The future of one call, which decodes its response. */
public final class ResponseFuture<T> extends ClientFuture<T> implements Completion {
    private final Function<Response, T> decoder;

    public ResponseFuture(ClientContext context, Function<Response, T> decoder) {
        super(context.getResultExecutor());
        this.decoder = decoder;
    }

    @Override
    public void onSuccess(Response response) {
        succeed(decoder.apply(response));
    }

    @Override
    public void onFailure(Failure failure) {
        fail(failure);
    }
}
