package io.viewstamp.cli.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Table;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.ClientRate;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.StatusRequest;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "top",
        header = "Print the busiest namespaces and clients.",
        description = "Rates cover 10s. With --namespace, prints only that namespace, and no clients.")
public final class TopCommand extends ClientCommand {
    private record ClientRow(String node, ClientRate rate) {}

    @Option(names = "--count", paramLabel = "N", description = "The most rows of each table. Default: 10.")
    int rowCount = 10;

    @Override
    protected int run(ViewstampClient client) {
        if (rowCount < 1) {
            throw CommandException.ofUsage("--count must be at least 1, but is " + rowCount);
        }
        ClusterStatus status = client.getAdmin()
                .getStatus(StatusRequest.newBuilder()
                        .setNamespace(getExplicitNamespaceName().orElse(""))
                        .build());
        List<NamespaceStatus> namespaces = status.getNamespacesList().stream()
                .sorted(Comparator.comparingLong(NamespaceStatus::getRequestsPerSecond)
                        .reversed())
                .limit(rowCount)
                .toList();
        List<ClientRow> clients = status.getNodesList().stream()
                .flatMap(node -> node.getBusiestClientsList().stream().map(rate -> new ClientRow(node.getName(), rate)))
                .sorted(Comparator.comparingLong(row -> -row.rate().getRequestsPerSecond()))
                .limit(rowCount)
                .toList();
        printResult(formatTables(namespaces, clients), result -> putRows(result, namespaces, clients));
        return ExitCode.SUCCESS;
    }

    private static String formatTables(List<NamespaceStatus> namespaces, List<ClientRow> clients) {
        Table namespaceTable = new Table("NAMESPACE", "REQUESTS/S", "PRIMARY", "BYTES");
        for (NamespaceStatus group : namespaces) {
            namespaceTable.addRow(
                    group.getName(), group.getRequestsPerSecond(), group.getPrimary(), group.getStoredBytes());
        }
        Table clientTable = new Table("CLIENT", "REQUESTS/S", "NODE", "NAME");
        for (ClientRow row : clients) {
            ClientRate rate = row.rate();
            clientTable.addRow(rate.getAddress(), rate.getRequestsPerSecond(), row.node(), rate.getName());
        }
        return clients.isEmpty() ? namespaceTable.toString() : namespaceTable + "\n\n" + clientTable;
    }

    private static void putRows(ObjectNode result, List<NamespaceStatus> namespaces, List<ClientRow> clients) {
        ArrayNode namespaceArray = result.putArray("namespaces");
        namespaces.forEach(group -> StatusFormat.putGroup(namespaceArray.addObject(), group));
        ArrayNode clientArray = result.putArray("clients");
        for (ClientRow row : clients) {
            clientArray
                    .addObject()
                    .put("address", row.rate().getAddress())
                    .put("requests_per_second", row.rate().getRequestsPerSecond())
                    .put("node", row.node())
                    .put("name", row.rate().getName());
        }
    }
}
