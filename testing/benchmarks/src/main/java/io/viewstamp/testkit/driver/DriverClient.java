package io.viewstamp.testkit.driver;

import io.viewstamp.testkit.history.Outcome;
import java.util.concurrent.CompletableFuture;

/** One worker's connections. */
public interface DriverClient {
    /** An error in the history's terms. */
    record Failure(Outcome outcome, String error) {}

    DriverNamespace openNamespace(String name);

    /** Classifies the exception of one of this client's futures. Only a definite rejection is {@link Outcome#FAIL}. */
    Failure classifyError(Throwable error);

    /** Ends the client's sessions and connections. */
    CompletableFuture<Void> closeAsync();
}
