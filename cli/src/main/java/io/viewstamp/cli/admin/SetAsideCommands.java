package io.viewstamp.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.viewstamp.cli.backup.BackupFiles;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Table;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.ReplicaName;
import io.viewstamp.protocol.SetAsideReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "set-aside",
        header = "List, export and delete the replicas that forced recoveries have replaced.",
        description = "Such a replica serves nothing, but may hold acknowledged writes that its successor lacks.",
        subcommands = {SetAsideCommands.ListAll.class, SetAsideCommands.Export.class, SetAsideCommands.Delete.class})
public final class SetAsideCommands {
    /** A node that replies reports its budgets. */
    private static boolean hasReplied(NodeStatus node) {
        return node.getResourcesCount() > 0;
    }

    abstract static class ReplicaCommand extends AdminCommand {
        @Parameters(index = "0", paramLabel = "NODE", description = "The node that has the replica.")
        String node = "";

        @Parameters(index = "1", paramLabel = "GROUP", description = "The id of the replaced group.")
        long groupId;

        final SetAsideReplica getReplica(Admin admin) {
            NodeStatus status = admin.getStatus().getNodesList().stream()
                    .filter(candidate -> candidate.getName().equals(node))
                    .findFirst()
                    .orElseThrow(() -> new CommandException(ExitCode.NEGATIVE, "the cluster has no node " + node));
            if (!hasReplied(status)) {
                throw new CommandException(ExitCode.UNAVAILABLE, "node " + node + " did not reply");
            }
            return status.getSetAsideReplicasList().stream()
                    .filter(replica -> replica.getGroupId() == groupId)
                    .findFirst()
                    .orElseThrow(() -> new CommandException(
                            ExitCode.NEGATIVE, "node " + node + " has no set-aside replica of group " + groupId));
        }
    }

    @Command(
            name = "list",
            header = "List the set-aside replicas.",
            description =
                    "Of one group's replicas, that with the highest epoch and op-number usually has the most writes.")
    static final class ListAll extends AdminCommand {
        @Override
        protected int run(ViewstampClient client) {
            List<NodeStatus> nodes = client.getAdmin().getStatus().getNodesList();
            List<String> absentNodes = nodes.stream()
                    .filter(node -> !hasReplied(node) && !node.getState().equals("removed"))
                    .map(NodeStatus::getName)
                    .toList();
            if (!absentNodes.isEmpty()) {
                getTerminal().printDiagnostic("the list omits the nodes " + absentNodes + ", which did not reply");
            }
            Table table = new Table("NODE", "GROUP", "NAMESPACE", "EPOCH", "OP-NUMBER", "BYTES");
            nodes.forEach(node -> node.getSetAsideReplicasList()
                    .forEach(replica -> table.addRow(
                            node.getName(),
                            replica.getGroupId(),
                            replica.getNamespace(),
                            replica.getEpoch(),
                            replica.getOpNumber(),
                            replica.getSizeBytes())));
            printResult(table, result -> {
                ArrayNode replicas = result.putArray("replicas");
                nodes.forEach(node -> node.getSetAsideReplicasList()
                        .forEach(replica -> replicas.addObject()
                                .put("node", node.getName())
                                .put("group_id", Long.toUnsignedString(replica.getGroupId()))
                                .put("namespace", replica.getNamespace())
                                .put("epoch", replica.getEpoch())
                                .put("op_number", replica.getOpNumber())
                                .put("size_bytes", replica.getSizeBytes())));
            });
            return ExitCode.SUCCESS;
        }
    }

    @Command(
            name = "export",
            header = "Write the keys and settings of a set-aside replica to a backup file.",
            description = "Includes its uncommitted entries. " + AdminCommand.LONG_TIMEOUT_NOTE)
    static final class Export extends ReplicaCommand {
        @Parameters(index = "2", paramLabel = "FILE", description = "A file that restore accepts.")
        Path file = Path.of("");

        @Override
        protected int run(ViewstampClient client) {
            String namespace = getReplica(client.getAdmin()).getNamespace();
            try {
                BackupProgress total = BackupFiles.replaceFile(
                        file,
                        output -> getLongTimeoutAdmin(client).exportSetAsideReplica(node, groupId, output, _ -> {}));
                reportTransfer("exported the replaced", namespace, total);
            } catch (IOException e) {
                throw CommandException.ofFile("write", file, e);
            }
            return ExitCode.SUCCESS;
        }
    }

    @Command(name = "delete", header = "Delete a set-aside replica.")
    static final class Delete extends ReplicaCommand {
        @Mixin
        Confirmation confirmation = new Confirmation();

        @Override
        protected int run(ViewstampClient client) {
            String description = "the set-aside replica of namespace "
                    + getReplica(client.getAdmin()).getNamespace() + " on node " + node;
            confirmation.require(getTerminal(), "This permanently deletes " + description + ".");
            client.getAdmin()
                    .call(AdminRequest.newBuilder()
                            .setDeleteSetAsideReplica(
                                    ReplicaName.newBuilder().setNode(node).setGroupId(groupId)));
            return reportDone("deleted " + description);
        }
    }
}
