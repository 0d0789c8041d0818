package io.viewstamp.cli.shards;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.client.ShardMembership;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Passes the "load" events of COMMAND to the latest membership, in their order. Thread-safe. */
final class LoadEvents {
    /** A COMMAND that repeats an invalid event must not fill standard error, and so block the reader of its answers. */
    private static final Duration MIN_ERROR_INTERVAL = Duration.ofSeconds(10);

    private final Consumer<String> errorPrinter;

    /** A shard can be acquired, and its load reported, before the join has returned. */
    private CompletableFuture<ShardMembership> membership = new CompletableFuture<>();

    private long nextErrorNanos = System.nanoTime();

    LoadEvents(Consumer<String> errorPrinter) {
        this.errorPrinter = errorPrinter;
        membership.cancel(false);
    }

    /** Call this before each join, and complete the result with its outcome. */
    synchronized CompletableFuture<ShardMembership> startMembership() {
        membership = new CompletableFuture<>();
        return membership;
    }

    synchronized void handleEvent(JsonNode event) {
        JsonNode shard = event.path("shard");
        JsonNode load = event.path("load");
        if (!shard.isInt()) {
            printError("shard=" + shard + " is not an integer");
        } else if (!load.isNumber() || !Double.isFinite(load.doubleValue()) || load.doubleValue() < 0) {
            printError("load=" + (load.isNumber() ? load.asText() : load) + " of shard=" + shard
                    + " is not a finite number of at least 0");
        } else {
            membership = membership.thenApply(joined -> {
                joined.reportLoad(shard.intValue(), load.doubleValue());
                return joined;
            });
        }
    }

    private void printError(String cause) {
        if (System.nanoTime() - nextErrorNanos >= 0) {
            nextErrorNanos = System.nanoTime() + MIN_ERROR_INTERVAL.toNanos();
            errorPrinter.accept("ignoring a load event of COMMAND: " + cause);
        }
    }
}
