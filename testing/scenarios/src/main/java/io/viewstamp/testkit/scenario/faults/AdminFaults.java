package io.viewstamp.testkit.scenario.faults;

import io.viewstamp.client.Admin;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.StatusRequest;
import io.viewstamp.testkit.status.Groups;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Administrative requests during other faults. They may fail, or take effect after their timeout. */
final class AdminFaults {
    private static final Logger LOG = LoggerFactory.getLogger(AdminFaults.class);

    /** A deletion waits for the grants to expire. */
    private static final Duration TIMEOUT = Dispatcher.SESSION_TTL.plusSeconds(3);

    private final Admin admin;
    private final List<String> nodes;
    private final List<String> groups;
    private final String transientNamespace;
    private final int transientReplicaCount;
    private final Map<String, Integer> completedCounts = new ConcurrentHashMap<>();

    /** {@code groups} are reconfigured; {@code transientNamespace} is deleted and created again. */
    AdminFaults(
            Admin admin,
            List<String> nodes,
            List<String> groups,
            String transientNamespace,
            int transientReplicaCount) {
        this.transientReplicaCount = transientReplicaCount;
        this.admin = admin.withTimeout(TIMEOUT);
        this.nodes = nodes;
        this.groups = groups;
        this.transientNamespace = transientNamespace;
    }

    /** Returns how many requests of each kind were acknowledged. */
    Map<String, Integer> getCompletedCounts() {
        return new TreeMap<>(completedCounts);
    }

    void moveGroup(Fault fault) {
        String group = fault.chooseElement(groups);
        List<String> order = fault.chooseElements(nodes, nodes.size());
        sendRequest(
                fault,
                group + " to the first of " + order,
                () -> admin.moveNamespace(
                        group, order.subList(0, fetchGroup(group).getMembersCount())));
    }

    void resizeGroup(Fault fault) {
        String group = fault.chooseElement(groups);
        sendRequest(
                fault,
                group,
                () -> admin.resizeNamespace(group, fetchGroup(group).getMembersCount() == 3 ? 5 : 3));
    }

    void transferPrimary(Fault fault) {
        String group = fault.chooseElement(groups);
        sendRequest(
                fault,
                group,
                () -> admin.transferPrimary(group, fault.chooseElement(Groups.listBackups(fetchGroup(group)))));
    }

    synchronized void recreateNamespace(Fault fault) {
        sendRequest(fault, transientNamespace, () -> {
            admin.deleteNamespace(transientNamespace);
            createTransientNamespace();
        });
    }

    /** Does nothing if the namespace exists. */
    void createTransientNamespace() {
        try {
            admin.createNamespace(transientNamespace, transientReplicaCount);
        } catch (ViewstampException e) {
            if (e.getCode() != FailureCode.ALREADY_EXISTS) {
                throw e;
            }
        }
    }

    private NamespaceStatus fetchGroup(String group) {
        return Groups.getGroup(
                admin.getStatus(StatusRequest.newBuilder()
                        .setNamespace(group)
                        .setLocalOnly(true)
                        .build()),
                group);
    }

    private void sendRequest(Fault fault, String target, Runnable request) {
        String name = fault.kind().getReportName();
        LOG.info("{}: {}", name, target);
        try {
            request.run();
            completedCounts.merge(name, 1, Integer::sum);
        } catch (ViewstampException e) {
            LOG.info("{} of {} failed with {}: {}", name, target, e.getCode(), e.getMessage());
        }
    }
}
