package io.viewstamp.cli.shards;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.ShardOwner;
import io.viewstamp.client.ShardOwners;
import io.viewstamp.client.StreamListener;
import io.viewstamp.client.Subscription;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "watch",
        header = "Print the owners of a set, then each change, until interrupted.",
        description =
                "Prints one JSON object per line. The first lists every owned shard, and each later one the shards"
                        + " whose owner has changed. The set need not exist.")
final class ShardWatchCommand extends ClientCommand {
    @Parameters(paramLabel = "SET")
    String shardSet = "";

    @Option(names = "--count", paramLabel = "N", description = "Exit after N lines.")
    long remainingCount = Long.MAX_VALUE;

    @Override
    protected int run(ViewstampClient client) {
        if (remainingCount < 1) {
            throw CommandException.ofUsage("--count " + remainingCount + " must be positive");
        }
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        StreamListener<ShardOwners> listener = new StreamListener<>() {
            @Override
            public void onMessage(ShardOwners owners) {
                if (!exitCode.isDone()) {
                    printJson(result -> describeChanges(result, owners));
                    // checkError() also flushes. The caller reports a failed write.
                    if (getTerminal().output().checkError() || --remainingCount == 0) {
                        exitCode.complete(ExitCode.SUCCESS);
                    }
                }
            }

            @Override
            public void onError(ViewstampException error) {
                exitCode.completeExceptionally(error);
            }
        };
        try (Subscription _ = client.getNamespace(getNamespaceName()).observeShardSet(shardSet, listener)) {
            return exitCode.join();
        }
    }

    private void describeChanges(ObjectNode result, ShardOwners owners) {
        ArrayNode shards = result.put("name", shardSet)
                .put("revision", owners.getRevision())
                .put("shard_count", owners.getShardCount())
                .putArray("shards");
        for (int shard : owners.getChangedShards()) {
            Optional<ShardOwner> owner = owners.getOwner(shard);
            shards.addObject()
                    .put("shard", shard)
                    .put("owner", owner.map(ShardOwner::workerName).orElse(null))
                    .put("token", owner.map(ShardOwner::token).orElse(0L))
                    .put("instance_id", owner.map(ShardOwner::instanceId).orElse(null));
        }
    }
}
