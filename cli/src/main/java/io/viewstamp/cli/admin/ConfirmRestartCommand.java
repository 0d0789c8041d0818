package io.viewstamp.cli.admin;

import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Empty;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "confirm-restart",
        header = "Let restarted members serve although a node is absent.",
        description = "Declares that no forced recovery has replaced a group of the reachable nodes.")
public final class ConfirmRestartCommand extends AdminCommand {
    @Mixin
    Confirmation confirmation = new Confirmation();

    @Override
    protected int run(ViewstampClient client) {
        confirmation.require(
                getTerminal(),
                "If a forced recovery has run since the reachable nodes stopped,"
                        + " the replaced groups will serve stale reads and lose writes.");
        client.getAdmin().call(AdminRequest.newBuilder().setConfirmRestart(Empty.getDefaultInstance()));
        return reportDone("confirmed the replicas of the reachable nodes");
    }
}
