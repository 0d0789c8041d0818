package io.viewstamp.testkit.driver;

import io.viewstamp.client.FencedException;
import io.viewstamp.client.NotAppliedException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

public record ViewstampDriverClient(ViewstampClient client) implements DriverClient {
    @Override
    public DriverNamespace openNamespace(String name) {
        return new ViewstampDriverNamespace(client.getNamespace(name));
    }

    @Override
    public Failure classifyError(Throwable error) {
        Throwable cause = error.getCause();
        return switch (error instanceof CompletionException && cause != null ? cause : error) {
            case FencedException _ -> new Failure(Outcome.FAIL, Result.FENCED);
            case NotAppliedException e -> new Failure(Outcome.FAIL, e.getCode().name());
            case ViewstampException e ->
                new Failure(Outcome.UNKNOWN, e.getCode().name());
            case Throwable e -> new Failure(Outcome.UNKNOWN, e.getClass().getSimpleName());
        };
    }

    @Override
    public CompletableFuture<Void> closeAsync() {
        return client.closeAsync();
    }
}
