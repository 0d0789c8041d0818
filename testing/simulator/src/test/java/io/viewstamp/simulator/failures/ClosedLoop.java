package io.viewstamp.simulator.failures;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps a fixed number of calls pending while the simulation runs. */
final class ClosedLoop {
    private final Supplier<CompletableFuture<?>> call;
    private int successCount;

    ClosedLoop(int concurrency, Supplier<CompletableFuture<?>> call) {
        this.call = call;
        for (int index = 0; index < concurrency; index++) {
            startCall();
        }
    }

    private void startCall() {
        var _ = call.get().whenComplete((_, failure) -> {
            successCount += failure == null ? 1 : 0;
            startCall();
        });
    }

    int getSuccessCount() {
        return successCount;
    }
}
