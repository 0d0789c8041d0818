package io.viewstamp.monitoring;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.replication.ReplicaStatus;
import io.viewstamp.server.api.NodeHealth;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Builds the reply to an authorized request. Blocks. */
final class Router {
    private static final String LIVE_PATH = "/live";
    private static final String READY_PATH = "/ready";
    private static final String NODE_READY_PATH = "/ready/node";

    private final MonitoringOptions options;
    private final NodeQueries queries;
    private final MetricsExporter metrics;
    private final NamespaceReader namespaceReader;

    Router(MonitoringOptions options, NodeQueries queries, MetricsExporter metrics) {
        this.options = options;
        this.queries = queries;
        this.metrics = metrics;
        this.namespaceReader = new NamespaceReader(options);
    }

    /** Returns true for a request that needs no credential, because its reply is only a status code. */
    static boolean isProbe(QueryStringDecoder target) {
        return List.of(LIVE_PATH, READY_PATH, NODE_READY_PATH).contains(target.rawPath());
    }

    Reply createReply(QueryStringDecoder target) {
        return switch (target.rawPath()) {
            case LIVE_PATH -> Reply.ofStatus(queries.isLive() ? OK : SERVICE_UNAVAILABLE);
            case READY_PATH -> {
                NodeHealth health = queries.findHealth();
                yield Reply.ofStatus(health != null && health.isReady() ? OK : SERVICE_UNAVAILABLE);
            }
            case NODE_READY_PATH -> {
                NodeHealth health = queries.findHealth();
                yield Reply.ofStatus(
                        health != null && isNodeReady(health, listReplicaStatuses(health)) ? OK : SERVICE_UNAVAILABLE);
            }
            case "/metrics" -> metrics.createReply(queries.findHealth());
            case "/" -> createPage(target, this::createClusterPage);
            case "/namespace" -> createPage(target, this::createNamespacePage);
            default -> {
                int depth = (int) target.rawPath()
                        .chars()
                        .skip(1)
                        .filter(character -> character == '/')
                        .count();
                yield Reply.ofPage(
                        NOT_FOUND,
                        Html.renderErrorPage(
                                "Not found", "There is no page at this path.", "./" + "../".repeat(depth)));
            }
        };
    }

    private static List<ReplicaStatus> listReplicaStatuses(NodeHealth health) {
        return health.replicas().stream()
                .map(replica -> replica.report().status())
                .toList();
    }

    /** Each group without a serving primary causes one readiness problem, which is not that of a connected node. */
    static boolean isNodeReady(NodeHealth health, List<ReplicaStatus> replicaStatuses) {
        long reachableCount = health.nodeStates().stream()
                .filter(List.of("alive", "draining")::contains)
                .count();
        long unreachableCount = health.nodeStates().stream()
                .filter(List.of("suspect", "dead")::contains)
                .count();
        return health.isReady()
                || (health.readinessProblems().size() == health.notServingGroupCount()
                        && health.notServingGroupCount() < replicaStatuses.size()
                        && !replicaStatuses.contains(ReplicaStatus.RECOVERING)
                        && reachableCount > unreachableCount);
    }

    /** {@code page} receives the look-up of a query parameter, which is empty if absent. */
    private static Reply createPage(QueryStringDecoder target, Function<UnaryOperator<String>, Reply> page) {
        Map<String, List<String>> parameters;
        try {
            parameters = target.parameters();
        } catch (IllegalArgumentException e) {
            return Reply.ofPage(
                    BAD_REQUEST,
                    Html.renderErrorPage("Bad request", "The query has an invalid percent-encoding.", "./"));
        }
        return page.apply(name -> parameters.getOrDefault(name, List.of("")).getFirst());
    }

    private Reply createClusterPage(UnaryOperator<String> parameters) {
        NodeHealth health = queries.findHealth();
        ClusterStatus status = health == null ? null : queries.findStatus();
        return health == null || status == null
                ? createUnavailablePage()
                : Reply.ofPage(
                        OK, ClusterPage.renderPage(status, health.readinessProblems(), parameters.apply("sort")));
    }

    private Reply createNamespacePage(UnaryOperator<String> parameters) {
        String name = parameters.apply("name");
        ClusterStatus status = queries.findStatus();
        if (status == null) {
            return createUnavailablePage();
        }
        for (NamespaceStatus group : status.getNamespacesList()) {
            if (group.getName().equals(name)) {
                return Reply.ofPage(
                        OK,
                        NamespacePage.renderPage(
                                status,
                                group,
                                namespaceReader.readContents(
                                        group, parameters.apply("set"), parameters.apply("after"))));
            }
        }
        return Reply.ofPage(
                NOT_FOUND, Html.renderErrorPage("Not found", "There is no namespace \"" + name + "\".", "./"));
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
