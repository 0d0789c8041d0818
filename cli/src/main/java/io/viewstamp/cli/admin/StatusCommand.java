package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.StatusRequest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        header = "Print the nodes and namespaces, and what an unavailable group waits for.",
        description = "Exits with 0 whenever a node answers. With --namespace, reports only that namespace.")
public final class StatusCommand extends ClientCommand {
    @Option(names = "--local", description = "Report the answering node's gossip state, without asking the members.")
    boolean localOnly;

    @Override
    protected int run(ViewstampClient client) {
        ClusterStatus status = client.getAdmin()
                .getStatus(StatusRequest.newBuilder()
                        .setNamespace(getExplicitNamespaceName().orElse(""))
                        .setLocalOnly(localOnly)
                        .build());
        printResult(StatusFormat.formatText(status), result -> StatusFormat.putStatus(result, status));
        return ExitCode.SUCCESS;
    }
}
