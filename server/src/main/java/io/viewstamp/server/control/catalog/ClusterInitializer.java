package io.viewstamp.server.control.catalog;

import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.InitRequest;
import io.viewstamp.protocol.NamespaceNames;
import io.viewstamp.protocol.RequestBinding;
import io.viewstamp.server.control.cluster.Arguments;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.CatalogDecision;
import io.viewstamp.server.control.rpc.ControlProto.ProbeReply;
import io.viewstamp.server.control.rpc.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Runs {@code init}. Its ballots need every endpoint, every live node that gossip knows and a majority of the seeds, so
 * concurrent calls meet at some acceptor, and a wiped node learns that its cluster exists.
 */
public final class ClusterInitializer {
    private static final int MAX_ENDPOINTS = 4_096;
    private static final int CATALOG_REPLICA_COUNT = 3;

    /** A node that has no peers at this age is a cluster by itself; before, its peers may still be connecting. */
    private static final long DISCOVERY_MILLIS = 2_000;

    private final ControlContext context;
    private final CatalogProposer proposer;
    private final CatalogClient catalog;
    private final long discoveryDeadlineNanos;

    public ClusterInitializer(ControlContext context, CatalogProposer proposer, CatalogClient catalog) {
        this.context = context;
        this.proposer = proposer;
        this.catalog = catalog;
        this.discoveryDeadlineNanos = context.scheduler().computeDeadline(DISCOVERY_MILLIS);
    }

    /** Returns the request that creates the default namespace, which the catalog's primary also issues by itself. */
    static AdminRequest createDefaultNamespaceRequest(long clusterId) {
        return AdminRequest.newBuilder()
                .setBinding(RequestBinding.getDefaultInstance())
                .setCreateNamespace(CreateNamespaceRequest.newBuilder()
                        .setNamespace(NamespaceNames.DEFAULT)
                        .setRequestToken(clusterId))
                .build();
    }

    public CompletableFuture<GroupDescriptor> initialize(InitRequest request, long deadlineNanos) {
        if (request.getClusterId() == 0) {
            throw Arguments.reject("cluster_id must not be 0");
        }
        if (request.getEndpointsCount() > MAX_ENDPOINTS) {
            throw Arguments.reject(
                    "endpoints has " + request.getEndpointsCount() + " elements; the limit is " + MAX_ENDPOINTS);
        }
        request.getEndpointsList().forEach(Arguments::checkAddress);
        CompletableFuture<Empty> chosen = context.scheduler().retry(deadlineNanos, () -> chooseCatalog(request));
        return Futures.recover(chosen, failure -> {
                    checkClusterId(request);
                    throw failure;
                })
                .thenCompose(_ -> {
                    checkClusterId(request);
                    return Futures.explainFailure(
                            catalog.callForGroup(createDefaultNamespaceRequest(request.getClusterId()), deadlineNanos),
                            FailureCode.OUTCOME_UNKNOWN,
                            "the cluster is initialized, and is still creating the namespace "
                                    + NamespaceNames.DEFAULT);
                });
    }

    private void checkClusterId(InitRequest request) {
        long clusterId = context.directory().getClusterId();
        if (clusterId != 0 && clusterId != request.getClusterId()) {
            throw CatalogAcceptor.createInitializedFailure(clusterId);
        }
    }

    private CompletableFuture<Empty> chooseCatalog(InitRequest request) {
        if (context.findCatalog() != null) {
            return Futures.completeEmpty();
        }
        CompletableFuture<CatalogDecision> ballot = discoverNodes(request.getEndpointsList())
                .thenCompose(nodes -> proposer.runBallot(
                        0,
                        request.getClusterId(),
                        nodes.stream().map(ProbeReply::getNode).toList(),
                        () -> chooseMembers(nodes)));
        return Futures.recover(ballot.thenApply(_ -> Empty.getDefaultInstance()), failure -> {
            if (failure.getCode() == FailureCode.ALREADY_EXISTS) {
                // Another node knows the catalog, and a later attempt finds it in this node's gossip state.
                throw new ControlException(
                        FailureCode.UNAVAILABLE, failure.getFailure().getMessage());
            }
            throw failure;
        });
    }

    /** Returns this node, the endpoints, the seeds that answer and the live nodes in gossip, ordered by name. */
    private CompletableFuture<List<ProbeReply>> discoverNodes(List<String> endpoints) {
        List<String> seeds = context.identity().seeds();
        CompletableFuture<List<ProbeReply>> endpointReplies = Futures.explainFailure(
                Futures.runAll(endpoints, this::probeAddress),
                FailureCode.UNAVAILABLE,
                "init waits for every endpoint");
        CompletableFuture<List<Optional<ProbeReply>>> seedReplies =
                Futures.runAll(seeds, seed -> Futures.ignoreFailure(probeAddress(seed)));
        return endpointReplies
                .thenCombine(seedReplies, (fromEndpoints, fromSeeds) -> {
                    List<ProbeReply> replies = new ArrayList<>(fromEndpoints);
                    fromSeeds.forEach(reply -> reply.ifPresent(replies::add));
                    List<String> unresponsiveSeeds = IntStream.range(0, seeds.size())
                            .filter(index -> fromSeeds.get(index).isEmpty())
                            .mapToObj(seeds::get)
                            .toList();
                    if (!unresponsiveSeeds.isEmpty() && 2 * unresponsiveSeeds.size() >= seeds.size()) {
                        throw new ControlException(
                                FailureCode.UNAVAILABLE,
                                "init waits for a majority of the seeds; no reply from " + unresponsiveSeeds);
                    }
                    return replies;
                })
                .thenCompose(replies -> {
                    Set<String> names = new TreeSet<>();
                    names.add(context.identity().name());
                    replies.forEach(reply -> names.add(reply.getNode()));
                    context.getNodeNames().stream()
                            .filter(context.directory()::isReachable)
                            .forEach(names::add);
                    return Futures.explainFailure(
                            Futures.runAll(names, context.rpc()::probeNode),
                            FailureCode.UNAVAILABLE,
                            "init waits for every live node");
                });
    }

    private CompletableFuture<ProbeReply> probeAddress(String address) {
        if (address.equals(context.identity().advertisedAddress())) {
            return context.rpc().probeNode(context.identity().name());
        }
        return context.rpc().probeAddress(address);
    }

    private List<String> chooseMembers(List<ProbeReply> nodes) {
        for (ProbeReply node : nodes) {
            // A cluster id proves that a catalog was chosen, even if these nodes have lost all record of it.
            if (node.getClusterId() != 0) {
                throw CatalogAcceptor.createInitializedFailure(node.getClusterId());
            }
        }
        List<String> names = nodes.stream().map(ProbeReply::getNode).toList();
        if (names.size() >= CATALOG_REPLICA_COUNT) {
            List<String> members =
                    context.directory().chooseMembers(GroupDescriptor.CATALOG_NAMESPACE, CATALOG_REPLICA_COUNT);
            if (members.size() < CATALOG_REPLICA_COUNT) {
                throw new ControlException(
                        FailureCode.UNAVAILABLE,
                        "the nodes " + names + " are running, but gossip has connected only " + members
                                + "; check --seeds");
            }
            return members;
        }
        boolean discovering = !context.scheduler().isExpired(discoveryDeadlineNanos);
        if (names.size() == 1 && !discovering) {
            return names;
        }
        throw new ControlException(
                discovering ? FailureCode.UNAVAILABLE : FailureCode.FAILED_PRECONDITION,
                "init found only the nodes " + names + "; a cluster needs at least " + CATALOG_REPLICA_COUNT
                        + " nodes, or exactly 1 for development");
    }
}
