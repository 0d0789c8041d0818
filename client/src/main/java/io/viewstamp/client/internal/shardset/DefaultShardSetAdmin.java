package io.viewstamp.client.internal.shardset;

import io.viewstamp.client.ShardSetAdmin;
import io.viewstamp.client.ShardSetConfiguration;
import io.viewstamp.client.Utf8;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest.Move;
import io.viewstamp.protocol.ShardSetSettings;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Translates an operator's commands into protocol messages, which {@code writer} executes. */
public record DefaultShardSetAdmin(String shardSet, Function<Command.Builder, CompletableFuture<Long>> writer)
        implements ShardSetAdmin {
    @Override
    public CompletableFuture<Long> resizeAsync(int shardCount) {
        return executeRequest(ManageShardSetRequest.newBuilder().setResize(shardCount));
    }

    @Override
    public CompletableFuture<Long> configureAsync(ShardSetConfiguration configuration) {
        ShardSetSettings.Builder settings = ShardSetSettings.newBuilder();
        configuration.getStandbyCount().ifPresent(settings::setStandbyCount);
        configuration.getMaxMoves().ifPresent(settings::setMaxMoves);
        return executeRequest(ManageShardSetRequest.newBuilder().setConfigure(settings));
    }

    @Override
    public CompletableFuture<Long> moveShardAsync(int shard, String worker) {
        return executeRequest(ManageShardSetRequest.newBuilder()
                .setMove(Move.newBuilder().setShard(shard).setWorker(Utf8.requireEncodable(worker))));
    }

    @Override
    public CompletableFuture<Long> pinShardAsync(int shard, String worker) {
        return executeRequest(ManageShardSetRequest.newBuilder()
                .setMove(Move.newBuilder()
                        .setShard(shard)
                        .setWorker(Utf8.requireEncodable(worker))
                        .setPin(true)));
    }

    @Override
    public CompletableFuture<Long> unpinShardAsync(int shard) {
        return executeRequest(ManageShardSetRequest.newBuilder().setUnpin(shard));
    }

    @Override
    public CompletableFuture<Long> drainWorkerAsync(String worker) {
        return executeRequest(ManageShardSetRequest.newBuilder().setDrain(Utf8.requireEncodable(worker)));
    }

    @Override
    public CompletableFuture<Long> resumeWorkerAsync(String worker) {
        return executeRequest(ManageShardSetRequest.newBuilder().setResume(Utf8.requireEncodable(worker)));
    }

    @Override
    public CompletableFuture<Long> evictWorkerAsync(String worker) {
        return executeRequest(ManageShardSetRequest.newBuilder().setEvict(Utf8.requireEncodable(worker)));
    }

    private CompletableFuture<Long> executeRequest(ManageShardSetRequest.Builder request) {
        return writer.apply(
                Command.newBuilder().setManageShardSet(request.setShardSet(Utf8.requireEncodable(shardSet))));
    }
}
