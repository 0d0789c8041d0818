package io.viewstamp.client.core.runtime;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.Response;
import java.util.function.Consumer;

/** Receives the result of a call on the client loop. A stream calls {@link #onSuccess} for each message. */
public interface Completion {
    public void onSuccess(Response response);

    public void onFailure(Failure failure);

    public static Completion of(Consumer<Response> successHandler, Consumer<Failure> failureHandler) {
        return new Completion() {
            @Override
            public void onSuccess(Response response) {
                successHandler.accept(response);
            }

            @Override
            public void onFailure(Failure failure) {
                failureHandler.accept(failure);
            }
        };
    }
}
