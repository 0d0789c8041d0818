package io.viewstamp.monitoring;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.server.NodeHealth;
import java.util.List;
import java.util.Map;

/** Builds the reply to an authorized request. Blocks. */
final class Router {
    private static final String LIVE_PATH = "/live";
    private static final String READY_PATH = "/ready";

    private final MonitoringOptions options;
    private final NodeQueries queries;
    private final MetricsExporter metrics;
    private final ShardReader shardReader;

    Router(MonitoringOptions options, NodeQueries queries, MetricsExporter metrics) {
        this.options = options;
        this.queries = queries;
        this.metrics = metrics;
        this.shardReader = new ShardReader(options);
    }

    /** Returns true for a request that needs no credential, because its reply is only a status code. */
    static boolean isProbe(QueryStringDecoder target) {
        return target.rawPath().equals(LIVE_PATH) || target.rawPath().equals(READY_PATH);
    }

    Reply createReply(QueryStringDecoder target) {
        return switch (target.rawPath()) {
            case LIVE_PATH -> Reply.ofStatus(queries.isLive() ? OK : SERVICE_UNAVAILABLE);
            case READY_PATH -> {
                NodeHealth health = queries.findHealth();
                yield Reply.ofStatus(health != null && health.isReady() ? OK : SERVICE_UNAVAILABLE);
            }
            case "/metrics" -> metrics.createReply(queries.findHealth());
            case "/" -> createClusterPage();
            case "/namespace" -> createNamespacePage(target);
            default -> Reply.ofStatus(NOT_FOUND);
        };
    }

    private Reply createClusterPage() {
        NodeHealth health = queries.findHealth();
        ClusterStatus status = health == null ? null : queries.findStatus();
        return health == null || status == null
                ? createUnavailablePage()
                : Reply.ofPage(OK, ClusterPage.renderPage(status, health.readinessProblems()));
    }

    private Reply createNamespacePage(QueryStringDecoder target) {
        Map<String, List<String>> parameters;
        try {
            parameters = target.parameters();
        } catch (IllegalArgumentException e) {
            return Reply.ofStatus(BAD_REQUEST);
        }
        String name = parameters.getOrDefault("name", List.of("")).getFirst();
        ClusterStatus status = queries.findStatus();
        if (status == null) {
            return createUnavailablePage();
        }
        for (NamespaceStatus group : status.getNamespacesList()) {
            if (group.getName().equals(name)) {
                String shardSet = parameters.getOrDefault("set", List.of("")).getFirst();
                return Reply.ofPage(OK, NamespacePage.renderPage(group, shardReader.readShards(group, shardSet)));
            }
        }
        return Reply.ofPage(NOT_FOUND, Html.renderMessagePage("Not found", "There is no namespace \"" + name + "\"."));
    }

    private Reply createUnavailablePage() {
        return Reply.ofPage(
                SERVICE_UNAVAILABLE,
                Html.renderMessagePage(
                        "Node " + options.nodeName() + " is unavailable",
                        "It is starting, its storage has failed, or an event loop is stalled. Read its log, and check"
                                + " that its disk is writable and has free space. Any other node shows the cluster."));
    }
}
