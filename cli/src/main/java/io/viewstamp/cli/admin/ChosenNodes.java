package io.viewstamp.cli.admin;

import io.viewstamp.client.Admin;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceConfiguration;
import java.util.List;

/** Records the nodes that an operator has chosen for a namespace, so that the balancer leaves it there. */
final class ChosenNodes {
    static final String UNSUPPORTED_NOTE = "the balancer may move it again, because some nodes have an earlier release";

    private ChosenNodes() {}

    static boolean isSupported(Admin admin) {
        return KnownNodes.listOutdated(admin, FeatureLevel.CONFIGURATIONS).isEmpty();
    }

    static NamespaceConfiguration toChange(List<String> nodes) {
        return NamespaceConfiguration.newBuilder()
                .setChosenNodes(Configurations.toNames(nodes))
                .build();
    }

    /** Records {@code nodes} only once the cluster has accepted the move, so that a refused one changes nothing. */
    static void moveNamespace(Admin admin, String name, List<String> nodes) {
        List<String> previousNodes =
                admin.getSettings(name).getConfiguration().getChosenNodes().getNamesList();
        if (!previousNodes.isEmpty()) {
            admin.configureNamespace(name, toChange(List.of()));
        }
        try {
            admin.moveNamespace(name, nodes);
        } catch (ViewstampException e) {
            // After an unknown outcome, the move continues in the background.
            List<String> keptNodes = e instanceof OutcomeUnknownException ? nodes : previousNodes;
            if (!keptNodes.isEmpty()) {
                admin.configureNamespace(name, toChange(keptNodes));
            }
            throw e;
        }
        admin.configureNamespace(name, toChange(nodes));
    }
}
