package io.viewstamp.cli.admin;

import io.viewstamp.client.Admin;
import io.viewstamp.protocol.NodeStatus;
import io.viewstamp.protocol.StatusRequest;
import java.util.List;
import java.util.function.Predicate;

/** Selects nodes from the status that one node has, without waiting for the others. */
final class KnownNodes {
    private KnownNodes() {}

    static List<String> listOutdated(Admin admin, int featureLevel) {
        return listNames(admin, node -> !node.getState().equals("removed") && node.getFeatureLevel() < featureLevel);
    }

    static List<String> listAliveWithLabels(Admin admin, List<String> labels) {
        return listNames(
                admin,
                node -> node.getState().equals("alive") && node.getLabelsList().containsAll(labels));
    }

    private static List<String> listNames(Admin admin, Predicate<NodeStatus> condition) {
        return admin.getStatus(StatusRequest.newBuilder().setLocalOnly(true).build()).getNodesList().stream()
                .filter(condition)
                .map(NodeStatus::getName)
                .toList();
    }
}
