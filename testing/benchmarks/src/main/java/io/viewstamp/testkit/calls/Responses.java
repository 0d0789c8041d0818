package io.viewstamp.testkit.calls;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Waits for the answers to calls, and checks them. */
final class Responses {
    private static final int MAX_PENDING_CALLS = 64;

    static final class WrongResponseException extends RuntimeException {
        private static final long serialVersionUID = 1;

        WrongResponseException(String message) {
            super(message);
        }
    }

    private Responses() {}

    /** Makes {@code count} calls with a bounded number pending, and returns their results in call order. */
    static <T> List<T> callConcurrently(int count, IntFunction<CompletableFuture<T>> call) {
        List<T> results = new ArrayList<>(count);
        Queue<CompletableFuture<T>> pending = new ArrayDeque<>();
        for (int index = 0; index < count; index++) {
            if (pending.size() == MAX_PENDING_CALLS) {
                results.add(awaitResponse(pending.remove()));
            }
            pending.add(call.apply(index));
        }
        pending.forEach(future -> results.add(awaitResponse(future)));
        return results;
    }

    static <T> T awaitResponse(CompletableFuture<T> future) {
        try {
            return future.orTimeout(SuiteRun.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof WrongResponseException wrongResponse ? wrongResponse : e;
        }
    }

    static void checkEqual(String subject, Object expected, @Nullable Object actual) {
        if (!Objects.equals(expected, actual)) {
            throw new WrongResponseException(subject + ": expected " + expected + ", but got " + actual);
        }
    }
}
