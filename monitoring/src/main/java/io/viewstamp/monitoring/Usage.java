package io.viewstamp.monitoring;

import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.NodeStatus;
import java.util.List;

/** The use of a quota or of a node's budget. Both values are 0 if they are unknown. */
record Usage(long used, long limit) {
    /** The budgets that only an operator or a client can free. */
    static final List<String> NODE_RESOURCES = List.of("memory_bytes", "disk_bytes", "connections");

    /** The threshold of the example alerts. */
    static final int WARNING_PERCENT = 80;

    static Usage ofQuota(NamespaceStatus group) {
        return new Usage(group.getQuotaBytes() == 0 ? 0 : group.getStoredBytes(), group.getQuotaBytes());
    }

    static Usage ofBudget(NodeStatus node, String resource) {
        return node.getResourcesList().stream()
                .filter(usage -> usage.getResource().equals(resource))
                .map(usage -> new Usage(usage.getUsed(), usage.getLimit()))
                .findFirst()
                .orElse(new Usage(0, 0));
    }

    boolean isKnown() {
        return used != 0 || limit != 0;
    }

    double getPercent() {
        return 100.0 * used / Math.max(1, limit);
    }

    boolean isHigh() {
        return getPercent() > WARNING_PERCENT;
    }

    void appendCell(Html html, boolean inBytes) {
        html.append(
                "<td class='number {}'>{}",
                isHigh() ? "warning" : "",
                isKnown()
                        ? Math.round(getPercent()) + "% of "
                                + (inBytes ? Html.formatBytes(limit) : String.valueOf(limit))
                        : "unknown");
    }
}
