package io.viewstamp.cli.admin;

import io.viewstamp.client.Admin;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.MoveNamespaceRequest;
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

    /** Returns false if the namespace has moved, but cannot store chosen nodes yet. Empty {@code nodes} only clear them. */
    static boolean moveNamespace(Admin admin, String name, List<String> nodes) {
        return admin.call(AdminRequest.newBuilder()
                        .setMoveNamespace(MoveNamespaceRequest.newBuilder()
                                .setNamespace(name)
                                .addAllNodes(nodes)
                                .setSetsChosenNodes(true)))
                .getHasChosenNodes();
    }
}
