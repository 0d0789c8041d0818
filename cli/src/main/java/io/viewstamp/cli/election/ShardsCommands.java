package io.viewstamp.cli.election;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Table;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.ShardSetInfo;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "shards", header = "Inspect shard sets.", subcommands = ShardsCommands.Status.class)
public final class ShardsCommands {
    @Command(name = "status", header = "Print the owner and fencing token of each shard.")
    static final class Status extends ClientCommand {
        @Parameters(paramLabel = "SET")
        String shardSet = "";

        @Override
        protected int run(ViewstampClient client) {
            ShardSetInfo info = client.getNamespace(getNamespaceName()).getShardSet(shardSet);
            if (info.getShardsCount() == 0) {
                throw new CommandException(ExitCode.NEGATIVE, "not found: shard set \"" + shardSet + "\"");
            }
            Map<Long, String> workers = new LinkedHashMap<>();
            info.getMembersList()
                    .forEach(member ->
                            workers.put(member.getSessionId(), member.getValue().toStringUtf8()));
            printResult(formatTable(info, workers), result -> putShardSet(result, info, workers));
            return ExitCode.SUCCESS;
        }

        private static Table formatTable(ShardSetInfo info, Map<Long, String> workers) {
            Table table = new Table("SHARD", "OWNER", "TOKEN", "STATE");
            for (int index = 0; index < info.getShardsCount(); index++) {
                ShardSetInfo.Shard shard = info.getShards(index);
                table.addRow(
                        index,
                        workers.getOrDefault(shard.getSessionId(), ""),
                        shard.getToken() == 0 ? "" : Long.toString(shard.getToken()),
                        getState(shard));
            }
            return table;
        }

        private void putShardSet(ObjectNode result, ShardSetInfo info, Map<Long, String> workers) {
            ArrayNode members = result.put("name", shardSet)
                    .put("revision", info.getRevision())
                    .putArray("members");
            workers.forEach((sessionId, worker) ->
                    members.addObject().put("name", worker).put("session_id", Long.toString(sessionId)));
            ArrayNode shards = result.putArray("shards");
            for (ShardSetInfo.Shard shard : info.getShardsList()) {
                int index = shards.size();
                shards.addObject()
                        .put("shard", index)
                        .put("owner", workers.get(shard.getSessionId()))
                        .put("token", shard.getToken())
                        .put("state", getState(shard));
            }
        }

        private static String getState(ShardSetInfo.Shard shard) {
            if (shard.getToken() == 0) {
                return "unowned";
            }
            return shard.getReleaseRequested() ? "releasing" : "owned";
        }
    }
}
