package io.viewstamp.server.control.status;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlProto.Survey;
import io.viewstamp.server.control.rpc.ControlProto.SurveyReply;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Exchanges gossip state with other nodes on demand. A node's own state can be arbitrarily old, so a definite answer
 * must not rest on it alone.
 */
public final class GossipExchange {
    private GossipExchange() {}

    /** Returns a survey that reports no replica. */
    public static Survey.Builder createEmptySurvey() {
        return Survey.newBuilder().addGroupIds(0);
    }

    /** Surveys all reachable nodes, and merges their gossip state into this node's. */
    public static CompletableFuture<ClusterStatusQuery> pullState(ControlContext context, Survey.Builder request) {
        return pullState(context, context.getReachableNodeNames(), request);
    }

    public static CompletableFuture<ClusterStatusQuery> pullState(
            ControlContext context, List<String> nodes, Survey.Builder request) {
        return ClusterStatusQuery.collect(
                        context,
                        nodes,
                        request.setGossipSummary(context.directory().summarizeGossip()))
                .thenApply(survey -> {
                    for (SurveyReply reply : survey.getReplies().values()) {
                        if (!reply.getGossipEntries().isEmpty()) {
                            context.directory().mergeGossip(reply.getGossipEntries());
                        }
                    }
                    return survey;
                });
    }

    /** Like {@link #pullState}, but fails with UNAVAILABLE unless a majority of all nodes has replied. */
    public static CompletableFuture<ClusterStatusQuery> pullFromMajority(
            ControlContext context, Survey.Builder request, String operation) {
        return pullState(context, request).thenApply(survey -> {
            survey.requireMajority(context.getNodeNames(), operation, FailureCode.UNAVAILABLE);
            return survey;
        });
    }

    /** Sends this node's gossip state to all reachable nodes. Those that reply in the result have stored it durably. */
    public static CompletableFuture<ClusterStatusQuery> pushState(ControlContext context) {
        return pullState(context, createEmptySurvey())
                .thenCompose(pulled -> ClusterStatusQuery.collect(
                        context, List.copyOf(pulled.getReplies().keySet()), node -> {
                            ByteString summary = Objects.requireNonNull(
                                            pulled.getReplies().get(node))
                                    .getGossipSummary();
                            return createEmptySurvey()
                                    .setGossipEntries(context.directory().encodeGossipDifferences(summary));
                        }));
    }

    /** Completes once every later {@link #pullFromMajority} includes this node's state; fails with OUTCOME_UNKNOWN. */
    public static CompletableFuture<Empty> pushToMajority(ControlContext context, String operation) {
        return pushState(context).thenApply(survey -> {
            survey.requireMajority(context.getNodeNames(), operation, FailureCode.OUTCOME_UNKNOWN);
            return Empty.getDefaultInstance();
        });
    }
}
