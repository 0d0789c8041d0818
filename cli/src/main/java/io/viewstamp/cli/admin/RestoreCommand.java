package io.viewstamp.cli.admin;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.ViewstampClient;
import java.io.IOException;
import java.nio.file.Files;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        header = "Create --namespace from a backup.",
        description = "Exits with 1 if the namespace exists, and with 2 if FILE is damaged. "
                + AdminCommand.LONG_TIMEOUT_NOTE)
public final class RestoreCommand extends TransferCommand {
    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            converter = ReplicaCountConverter.class,
            description = "Default: 3, or 1 on a cluster of one node.")
    int replicaCount = DEFAULT_REPLICA_COUNT;

    @Override
    protected int run(ViewstampClient client) {
        if (!Files.isRegularFile(file)) {
            throw CommandException.ofUsage("FILE " + file + " does not exist or is not a regular file");
        }
        try {
            BackupProgress total = getLongTimeoutAdmin(client)
                    .restoreNamespace(getNamespaceName(), replicaCount, file, this::reportProgress);
            getTerminal()
                    .printDiagnostic("writes after revision " + total.revision()
                            + " are lost, and sessions and grants are not restored");
            return reportTransfer("restored", total);
        } catch (IOException e) {
            throw CommandException.ofFile("read", file, e);
        }
    }
}
