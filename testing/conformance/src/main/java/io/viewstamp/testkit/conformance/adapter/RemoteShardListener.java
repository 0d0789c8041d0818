package io.viewstamp.testkit.conformance.adapter;

import io.viewstamp.client.LossReason;
import io.viewstamp.client.ShardListener;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Reports each callback of a shard as an event, and returns from it when the suite says so. */
final class RemoteShardListener implements ShardListener {
    private final Consumer<Object> events;
    private final AtomicInteger lastCallbackId = new AtomicInteger();
    private final Map<Integer, CompletableFuture<Boolean>> runningCallbacks = new ConcurrentHashMap<>();

    RemoteShardListener(Consumer<Object> events) {
        this.events = events;
    }

    @Override
    public void onPrepare(int shard) {
        runCallback("prepare", shard, Map.of());
    }

    @Override
    public void onDiscard(int shard) {
        runCallback("discard", shard, Map.of());
    }

    @Override
    public void onAcquired(int shard, long token) {
        runCallback("acquired", shard, Map.of("token", token));
    }

    @Override
    public void onReleased(int shard, LossReason reason) {
        runCallback("released", shard, Map.of("reason", JsonCodec.encodeName(reason)));
    }

    @Override
    public void onReplaced() {
        events.accept(Map.of("type", "replaced"));
    }

    void finishCallback(int callbackId, boolean fails) {
        Objects.requireNonNull(runningCallbacks.remove(callbackId)).complete(fails);
    }

    private void runCallback(String type, int shard, Map<String, Object> fields) {
        int callbackId = lastCallbackId.incrementAndGet();
        CompletableFuture<Boolean> fails = new CompletableFuture<>();
        runningCallbacks.put(callbackId, fails);
        Map<String, Object> event = new HashMap<>(fields);
        event.putAll(Map.of("type", type, "callback", callbackId, "shard", shard));
        events.accept(event);
        if (fails.join()) {
            throw new IllegalStateException("the suite fails the callback of shard=" + shard);
        }
    }
}
