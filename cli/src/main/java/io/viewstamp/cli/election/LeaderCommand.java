package io.viewstamp.cli.election;

import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Text;
import io.viewstamp.client.Leader;
import io.viewstamp.client.ViewstampClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "leader",
        header = "Print an election's leader.",
        description = "Prints TOKEN<tab>VALUE. Exits with 1 if the election has no leader.")
public final class LeaderCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME")
    String election = "";

    @Override
    protected int run(ViewstampClient client) {
        Leader leader = client.getNamespace(getNamespaceName())
                .getLeader(election)
                .orElseThrow(() -> new CommandException(
                        ExitCode.NEGATIVE, "not found: election \"" + election + "\" has no leader"));
        printResult(leader.token() + "\t" + Text.escape(leader.value()), result -> {
            result.put("election", election)
                    .put("token", leader.token())
                    .put("session_id", Long.toString(leader.sessionId()));
            Text.putBytes(result, "value", leader.value());
        });
        return ExitCode.SUCCESS;
    }
}
