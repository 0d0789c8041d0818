package io.viewstamp.testkit.load;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** Combinators and the failure handler for the futures of generator processes. */
public final class Futures {
    private Futures() {}

    static CompletableFuture<Void> awaitAll(List<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }

    /** Applies {@code action} to each item on {@code loop}, with at most {@code windowSize} of them pending. */
    public static <T> CompletableFuture<Void> forEachInWindow(
            Executor loop, Iterator<T> items, int windowSize, Function<T, CompletableFuture<?>> action) {
        List<CompletableFuture<Void>> chains = new ArrayList<>();
        for (int i = 0; i < windowSize; i++) {
            CompletableFuture<Void> chain = new CompletableFuture<>();
            chains.add(chain);
            runNext(loop, items, action, chain);
        }
        return awaitAll(chains);
    }

    private static <T> void runNext(
            Executor loop, Iterator<T> items, Function<T, CompletableFuture<?>> action, CompletableFuture<Void> chain) {
        if (items.hasNext()) {
            action.apply(items.next())
                    .thenRunAsync(() -> runNext(loop, items, action, chain), loop)
                    .exceptionally(error -> {
                        chain.completeExceptionally(error);
                        return null;
                    });
        } else {
            chain.complete(null);
        }
    }

    /** Ends the process: after a defect of the generator, or a full disk, the history is incomplete. */
    public static Void exitOnFailure(Throwable error) {
        LoggerFactory.getLogger(Futures.class).error("the load generator failed", error);
        Runtime.getRuntime().halt(1);
        throw new AssertionError(error);
    }
}
