package io.viewstamp.cli.shards;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Table;
import io.viewstamp.client.SessionOverview;
import io.viewstamp.client.ViewstampClient;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "session",
        header = "List and revoke sessions.",
        subcommands = {SessionCommands.ListSessions.class, SessionCommands.Revoke.class})
public final class SessionCommands {
    @Command(name = "list", header = "Print the sessions of a namespace, oldest first.")
    static final class ListSessions extends ClientCommand {
        @Override
        protected int run(ViewstampClient client) {
            List<SessionOverview> sessions =
                    client.getNamespace(getNamespaceName()).listSessions();
            Table table = new Table("ID", "TTL", "HOLDER", "ELECTIONS", "SHARD-SETS");
            sessions.forEach(session -> table.addRow(
                    session.id(),
                    session.ttl().toMillis() + "ms",
                    session.holder(),
                    session.electionCount(),
                    String.join(",", session.shardSets())));
            printResult(table, result -> {
                ArrayNode array = result.putArray("sessions");
                for (SessionOverview session : sessions) {
                    ArrayNode shardSets = array.addObject()
                            .put("session_id", Long.toString(session.id()))
                            .put("ttl_ms", session.ttl().toMillis())
                            .put("holder", session.holder())
                            .put("election_count", session.electionCount())
                            .putArray("shard_sets");
                    session.shardSets().forEach(shardSets::add);
                }
            });
            return ExitCode.SUCCESS;
        }
    }

    @Command(
            name = "revoke",
            header = "End a session.",
            description = "Its ephemeral keys are deleted at once. Its elections and shards move within one TTL.")
    static final class Revoke extends ClientCommand {
        @Parameters(paramLabel = "ID", description = "As printed by 'session list'.")
        long sessionId;

        @Override
        protected int run(ViewstampClient client) {
            long revision = client.getNamespace(getNamespaceName()).revokeSession(sessionId);
            printResult(
                    "revoked session " + sessionId,
                    result -> result.put("session_id", Long.toString(sessionId)).put("revision", revision));
            return ExitCode.SUCCESS;
        }
    }
}
