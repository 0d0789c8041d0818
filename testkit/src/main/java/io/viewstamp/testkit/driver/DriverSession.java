package io.viewstamp.testkit.driver;

import java.util.concurrent.CompletableFuture;

/** A session that its client keeps alive. */
public interface DriverSession {
    /** One grant of an election. */
    interface Grant {
        long getToken();

        /** Returns the {@link System#nanoTime} until which the client considers, or considered, itself the leader. */
        long getDeadlineNanos();

        /** Runs {@code callback} when the leadership ends for any reason. */
        void onLost(Runnable callback);

        CompletableFuture<Void> resign();
    }

    /** Completes when this session leads. */
    CompletableFuture<Grant> campaign(String election);

    /** Completes exceptionally if the session expires, and normally if it is closed. */
    CompletableFuture<Void> whenEnded();
}
