package io.viewstamp.cli.shards;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Table;
import io.viewstamp.client.ShardSetStatus;
import io.viewstamp.client.ShardSetStatus.Shard;
import io.viewstamp.client.ShardSetStatus.Worker;
import io.viewstamp.client.ViewstampClient;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "status", header = "Print the owner, fencing token and state of each shard.")
final class ShardStatusCommand extends ClientCommand {
    @Parameters(paramLabel = "SET")
    String shardSet = "";

    @Option(names = "--workers", description = "Print one row per worker instead.")
    boolean perWorker;

    @Override
    protected int run(ViewstampClient client) {
        ShardSetStatus status = client.getNamespace(getNamespaceName()).getShardSetStatus(shardSet);
        printResult(perWorker ? formatWorkers(status) : formatShards(status), result -> putStatus(result, status));
        return ExitCode.SUCCESS;
    }

    private static Table formatShards(ShardSetStatus status) {
        Table table = new Table("SHARD", "OWNER", "TOKEN", "STATE", "NEXT-OWNER", "PINNED-TO");
        for (Shard shard : status.shards()) {
            table.addRow(
                    shard.index(),
                    shard.owner().map(Worker::name).orElse(""),
                    shard.token() == 0 ? "" : Long.toString(shard.token()),
                    formatState(shard.state()),
                    shard.assignedWorker().equals(shard.owner())
                            ? ""
                            : shard.assignedWorker().map(Worker::name).orElse(""),
                    shard.pinnedWorker().map(Worker::name).orElse(""));
        }
        return table;
    }

    private static Table formatWorkers(ShardSetStatus status) {
        Table table = new Table("WORKER", "INSTANCE", "SESSION", "STATE", "OWNED", "ASSIGNED", "WEIGHT", "MAX");
        for (Worker worker : status.workers()) {
            boolean hidesDrain = worker.drained() && worker.state() != ShardSetStatus.WorkerState.DRAINED;
            table.addRow(
                    worker.name(),
                    worker.instanceId(),
                    worker.sessionId() == 0 ? "" : Long.toString(worker.sessionId()),
                    formatState(worker.state()) + (hidesDrain ? ",drained" : ""),
                    worker.ownedShardCount(),
                    worker.assignedShardCount(),
                    worker.weight(),
                    worker.maxShards().isPresent()
                            ? Integer.toString(worker.maxShards().getAsInt())
                            : "");
        }
        return table;
    }

    private void putStatus(ObjectNode result, ShardSetStatus status) {
        result.put("name", shardSet).put("revision", status.revision()).put("shard_count", status.shardCount());
        ArrayNode members = result.putArray("members");
        ArrayNode absentWorkers = result.putArray("absent_workers");
        status.workers()
                .forEach(worker -> putWorker((worker.sessionId() == 0 ? absentWorkers : members).addObject(), worker));
        if (!perWorker) {
            ArrayNode shards = result.putArray("shards");
            status.shards().forEach(shard -> putShard(shards.addObject(), shard));
        }
    }

    private static void putWorker(ObjectNode object, Worker worker) {
        object.put("name", worker.name())
                .put("session_id", Long.toString(worker.sessionId()))
                .put("instance_id", worker.instanceId())
                .put("state", formatState(worker.state()))
                .put("drained", worker.drained())
                .put("owned_shard_count", worker.ownedShardCount())
                .put("assigned_shard_count", worker.assignedShardCount())
                .put("rejoin_timeout_ms", worker.rejoinTimeout().toMillis())
                .put("weight", worker.weight())
                .putNull("max_shards");
        worker.maxShards().ifPresent(maxShards -> object.put("max_shards", maxShards));
    }

    private static void putShard(ObjectNode object, Shard shard) {
        object.put("shard", shard.index())
                .put("owner", shard.owner().map(Worker::name).orElse(null))
                .put("token", shard.token())
                .put("state", formatState(shard.state()))
                .put("instance_id", shard.owner().map(Worker::instanceId).orElse(null))
                .put("assigned_to", shard.assignedWorker().map(Worker::name).orElse(null))
                .put("pinned_to", shard.pinnedWorker().map(Worker::name).orElse(null));
    }

    private static String formatState(Enum<?> state) {
        return state.name().toLowerCase(Locale.ROOT);
    }
}
