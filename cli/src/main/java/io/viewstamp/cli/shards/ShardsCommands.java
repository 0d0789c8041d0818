package io.viewstamp.cli.shards;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Table;
import io.viewstamp.cli.command.Text;
import io.viewstamp.client.ShardSetAdmin;
import io.viewstamp.client.ShardSetConfiguration;
import io.viewstamp.client.ShardSetOverview;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "shards",
        header = "Join, inspect and operate shard sets.",
        subcommands = {
            JoinCommand.class,
            ShardsCommands.ListSets.class,
            ShardStatusCommand.class,
            ShardWatchCommand.class,
            ShardsCommands.Configure.class,
            ShardsCommands.Resize.class,
            ShardsCommands.Move.class,
            ShardsCommands.Unpin.class,
            ShardsCommands.Drain.class,
            ShardsCommands.Resume.class,
            ShardsCommands.Evict.class
        })
public final class ShardsCommands {
    private static final String WORKER_DESCRIPTION = "An instance id, a worker name or a session id.";

    static int checkRange(String argument, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw CommandException.ofUsage(argument + " " + value + " is not between " + minimum + " and " + maximum);
        }
        return value;
    }

    private static int checkShard(int shard) {
        return checkRange("SHARD", shard, 0, Limits.MAX_SHARD_COUNT - 1);
    }

    @Command(name = "list", header = "Print each shard set with its counts of workers and shards.")
    static final class ListSets extends ClientCommand {
        @Override
        protected int run(ViewstampClient client) {
            List<ShardSetOverview> sets =
                    client.getNamespace(getNamespaceName()).listShardSets();
            Table table = new Table(
                    "SET",
                    "SHARDS",
                    "WORKERS",
                    "UNOWNED",
                    "RESERVED",
                    "RELEASING",
                    "STUCK",
                    "STUCK-WORKERS",
                    "PREPARING",
                    "NO-STANDBY");
            sets.forEach(set -> table.addRow(
                    set.name(),
                    set.shardCount(),
                    set.memberCount(),
                    set.unownedShardCount(),
                    set.reservedShardCount(),
                    set.releasingShardCount(),
                    set.stuckShardCount(),
                    set.stuckMemberCount(),
                    set.preparingShardCount(),
                    set.missingStandbyShardCount()));
            printResult(table, result -> {
                ArrayNode array = result.putArray("shard_sets");
                sets.forEach(set -> array.addObject()
                        .put("name", set.name())
                        .put("shard_count", set.shardCount())
                        .put("member_count", set.memberCount())
                        .put("unowned_shard_count", set.unownedShardCount())
                        .put("reserved_shard_count", set.reservedShardCount())
                        .put("releasing_shard_count", set.releasingShardCount())
                        .put("stuck_shard_count", set.stuckShardCount())
                        .put("stuck_member_count", set.stuckMemberCount())
                        .put("preparing_shard_count", set.preparingShardCount())
                        .put("missing_standby_shard_count", set.missingStandbyShardCount()));
            });
            return ExitCode.SUCCESS;
        }
    }

    /** Returns when the new assignment is committed; the handoffs follow. */
    abstract static class Change extends ClientCommand {
        @Parameters(index = "0", paramLabel = "SET")
        String shardSet = "";

        /** Returns the revision. */
        abstract long applyChange(ShardSetAdmin admin);

        abstract String describeChange();

        @Override
        protected final int run(ViewstampClient client) {
            long revision = applyChange(client.getNamespace(getNamespaceName()).getShardSetAdmin(shardSet));
            printResult(
                    Text.escapeControls(shardSet + ": " + describeChange()),
                    result -> result.put("name", shardSet).put("revision", revision));
            return ExitCode.SUCCESS;
        }
    }

    @Command(
            name = "configure",
            header = "Change the number of standbys, or the limit on moves in flight.",
            description =
                    "The settings are kept by the set's name, also before its first join and after its last worker"
                            + " has left. An omitted one keeps its value.")
    static final class Configure extends Change {
        @Option(
                names = "--standbys",
                paramLabel = "N",
                description = "How many other workers keep each shard prepared, up to 4. A new set has 0.")
        @Nullable
        Integer standbyCount;

        @Option(
                names = "--max-moves",
                paramLabel = "N",
                description = "The most handoffs and preparations in flight. With 0, as in a new set, only preparations"
                        + " are limited, to 1024.")
        @Nullable
        Integer maxMoves;

        @Override
        long applyChange(ShardSetAdmin admin) {
            if (standbyCount == null && maxMoves == null) {
                throw CommandException.ofUsage("--standbys or --max-moves is required");
            }
            ShardSetConfiguration configuration = ShardSetConfiguration.empty();
            if (standbyCount != null) {
                configuration = configuration.withStandbyCount(
                        checkRange("--standbys", standbyCount, 0, Limits.MAX_STANDBY_COUNT));
            }
            if (maxMoves != null) {
                configuration =
                        configuration.withMaxMoves(checkRange("--max-moves", maxMoves, 0, Limits.MAX_SHARD_COUNT));
            }
            return admin.configure(configuration);
        }

        @Override
        String describeChange() {
            return "configured" + (standbyCount == null ? "" : " standbys=" + standbyCount)
                    + (maxMoves == null ? "" : " max-moves=" + maxMoves);
        }
    }

    @Command(name = "resize", header = "Change the shard count while the workers run.")
    static final class Resize extends Change {
        @Option(names = "--shards", required = true, paramLabel = "N", description = "The new count.")
        int shardCount;

        @Override
        long applyChange(ShardSetAdmin admin) {
            return admin.resize(checkRange("--shards", shardCount, 1, Limits.MAX_SHARD_COUNT));
        }

        @Override
        String describeChange() {
            return "resized to " + shardCount + " shards";
        }
    }

    @Command(name = "move", header = "Move a shard to a worker.")
    static final class Move extends Change {
        @Parameters(index = "1", paramLabel = "SHARD")
        int shard;

        @Option(names = "--to", required = true, paramLabel = "WORKER", description = WORKER_DESCRIPTION)
        String worker = "";

        @Option(names = "--pin", description = "Keep it there until 'shards unpin'.")
        boolean pin;

        @Override
        long applyChange(ShardSetAdmin admin) {
            checkShard(shard);
            return pin ? admin.pinShard(shard, worker) : admin.moveShard(shard, worker);
        }

        @Override
        String describeChange() {
            return (pin ? "pinned" : "assigned") + " shard " + shard + " to " + worker;
        }
    }

    @Command(name = "unpin", header = "Let balancing move a pinned shard again.")
    static final class Unpin extends Change {
        @Parameters(index = "1", paramLabel = "SHARD")
        int shard;

        @Override
        long applyChange(ShardSetAdmin admin) {
            return admin.unpinShard(checkShard(shard));
        }

        @Override
        String describeChange() {
            return "unpinned shard " + shard;
        }
    }

    abstract static class WorkerChange extends Change {
        @Parameters(index = "1", paramLabel = "WORKER", description = WORKER_DESCRIPTION)
        String worker = "";
    }

    @Command(name = "drain", header = "Move all shards off a worker, and give it none until 'shards resume'.")
    static final class Drain extends WorkerChange {
        @Override
        long applyChange(ShardSetAdmin admin) {
            return admin.drainWorker(worker);
        }

        @Override
        String describeChange() {
            return "draining " + worker;
        }
    }

    @Command(name = "resume", header = "End a worker's drain or backoff.")
    static final class Resume extends WorkerChange {
        @Override
        long applyChange(ShardSetAdmin admin) {
            return admin.resumeWorker(worker);
        }

        @Override
        String describeChange() {
            return "resumed " + worker;
        }
    }

    @Command(
            name = "evict",
            header = "Remove a worker that does not release its shards, or that will not return.",
            description = "Revokes its session, so its shards move within one TTL, and drops its reservation and pins.")
    static final class Evict extends WorkerChange {
        @Override
        long applyChange(ShardSetAdmin admin) {
            return admin.evictWorker(worker);
        }

        @Override
        String describeChange() {
            return "evicted " + worker;
        }
    }
}
