package io.viewstamp.monitoring;

import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NodeStatus;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;

/** A browser keeps showing a page while its reload hangs, so style.css counts the age and reveals a warning. */
final class DataAge {
    private static final int MAX_LINKED_NODE_COUNT = 5;
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("HH:mm:ss 'UTC'", Locale.ROOT);

    private DataAge() {}

    static String formatCurrentTime() {
        return TIME_FORMAT.format(LocalTime.now(ZoneOffset.UTC));
    }

    /** {@code pageLink} is the link to this page, relative to a node's root. */
    static void appendTo(Html html, ClusterStatus status, String pageLink) {
        html.append(
                "<p class='note age'>Data of {}</p><div class='stale'><div class='problem bad'>"
                        + "<strong>This page is out of date</strong><p>Node {} does not answer its reload.",
                formatCurrentTime(),
                status.getReportingNode());
        List<NodeStatus> others = status.getNodesList().stream()
                .filter(node ->
                        !node.getHttpAddress().isEmpty() && !node.getName().equals(status.getReportingNode()))
                .limit(MAX_LINKED_NODE_COUNT)
                .toList();
        if (!others.isEmpty()) {
            html.append(" Open it on another node:");
        }
        others.forEach(node ->
                html.append(" <a class='tag' href='//{}/{}'>{}</a>", node.getHttpAddress(), pageLink, node.getName()));
        html.append("</p></div></div>");
    }
}
