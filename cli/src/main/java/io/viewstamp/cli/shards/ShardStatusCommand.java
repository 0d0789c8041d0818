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
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "status", header = "Print the owner, fencing token, state, load and standbys of each shard.")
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
        Table table = new Table(
                "SHARD", "OWNER", "TOKEN", "STATE", "NEXT-OWNER", "PINNED-TO", "STANDBYS", "LOAD", "UNSERVED");
        for (Shard shard : status.shards()) {
            table.addRow(
                    shard.index(),
                    shard.owner().map(Worker::name).orElse(""),
                    shard.token() == 0 ? "" : Long.toString(shard.token()),
                    formatState(shard.state()),
                    shard.assignedWorker().equals(shard.owner())
                            ? ""
                            : shard.assignedWorker().map(Worker::name).orElse(""),
                    shard.pinnedWorker().map(Worker::name).orElse(""),
                    shard.standbys().stream().map(Worker::name).collect(Collectors.joining(",")),
                    formatLoad(shard.load()) + (shard.oversized() ? " (oversized)" : ""),
                    shard.unservedTime().isZero() ? "" : shard.unservedTime().toMillis() + "ms");
        }
        return table;
    }

    private static Table formatWorkers(ShardSetStatus status) {
        Table table = new Table(
                "WORKER",
                "INSTANCE",
                "SESSION",
                "STATE",
                "OWNED",
                "ASSIGNED",
                "WEIGHT",
                "MAX",
                "STANDBY",
                "PREPARING",
                "LOAD",
                "ZONE",
                "VERSION");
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
                            : "",
                    worker.standbyShardCount(),
                    worker.preparingShardCount(),
                    formatLoad(worker.load()),
                    worker.zone(),
                    worker.version());
        }
        return table;
    }

    private void putStatus(ObjectNode result, ShardSetStatus status) {
        result.put("name", shardSet)
                .put("revision", status.revision())
                .put("shard_count", status.shardCount())
                .put("key_hashing", status.keyHashing())
                .put("standby_count", status.standbyCount())
                .put("load_ratio", roundLoad(status.statistics().loadRatio()))
                .put("load_move_count", status.statistics().loadMoveCount())
                .put("unserved_ms", status.statistics().unservedTime().toMillis());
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
                .put("zone", worker.zone())
                .put("version", worker.version())
                .put("standby_shard_count", worker.standbyShardCount())
                .put("preparing_shard_count", worker.preparingShardCount())
                .put("load", roundLoad(worker.load()))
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
                .put("pinned_to", shard.pinnedWorker().map(Worker::name).orElse(null))
                .put("load", roundLoad(shard.load()))
                .put("oversized", shard.oversized())
                .put("unserved_ms", shard.unservedTime().toMillis());
        ArrayNode standbys = object.putArray("standbys");
        shard.standbys().forEach(worker -> standbys.add(worker.name()));
    }

    /** Loads travel as floats, so further digits would be rounding errors. */
    private static @Nullable Double roundLoad(OptionalDouble load) {
        return load.isEmpty() ? null : new BigDecimal(load.getAsDouble(), new MathContext(6)).doubleValue();
    }

    private static String formatLoad(OptionalDouble load) {
        return load.isEmpty() ? "" : String.format(Locale.ROOT, "%.4g", load.getAsDouble());
    }

    private static String formatState(Enum<?> state) {
        return state.name().toLowerCase(Locale.ROOT);
    }
}
