package io.viewstamp.server.control.catalog;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.GroupIds;
import io.viewstamp.server.control.rpc.ControlProto.Ballot;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.CatalogDecision;
import io.viewstamp.server.control.rpc.ControlProto.CatalogProposal;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Chooses the catalog of one generation by single-decree Paxos, because no replica group exists yet that could order
 * the choice. A proposal names a group whose members have all started durably, so whoever finds an accepted proposal
 * can finish it, even if its proposer and every process that it named have restarted.
 */
public final class CatalogProposer {
    private final ControlContext context;
    private final CatalogAcceptor acceptor;
    private final GroupStarter starter;
    private long highestSeenRound;

    public CatalogProposer(ControlContext context, CatalogAcceptor acceptor, GroupStarter starter) {
        this.context = context;
        this.acceptor = acceptor;
        this.starter = starter;
    }

    /**
     * Runs one ballot, in which every acceptor must vote.
     *
     * @param acceptors includes this node, and intersects the acceptors of any other ballot of this generation
     * @param chooseMembers called only if no earlier proposal has to be finished
     */
    CompletableFuture<CatalogDecision> runBallot(
            int generation, long clusterId, List<String> acceptors, Supplier<List<String>> chooseMembers) {
        highestSeenRound = Math.max(highestSeenRound + 1, acceptor.getNextRound());
        Ballot ballot = Ballot.newBuilder()
                .setGeneration(generation)
                .setRound(highestSeenRound)
                .setProposerId(context.directory().getProcessId())
                .build();
        return callAll(acceptors, Call.newBuilder().setPrepareCatalog(ballot))
                .thenCompose(promises -> findAccepted(ballot, promises)
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> startCandidate(generation, clusterId, chooseMembers.get())))
                .thenCompose(decision -> {
                    CatalogProposal.Builder proposal =
                            CatalogProposal.newBuilder().setBallot(ballot).setDecision(decision);
                    return Futures.explainFailure(
                                    callAll(acceptors, Call.newBuilder().setAcceptCatalog(proposal)),
                                    FailureCode.OUTCOME_UNKNOWN,
                                    "not every node has accepted the catalog")
                            .thenCompose(_ -> acceptor.onCommit(decision))
                            .thenCompose(_ -> Futures.ignoreFailure(
                                    callAll(acceptors, Call.newBuilder().setCommitCatalog(decision))))
                            .thenApply(_ -> decision);
                });
    }

    private Optional<CatalogDecision> findAccepted(Ballot ballot, List<Reply> promises) {
        List<CatalogProposal> proposals =
                promises.stream().map(Reply::getAccepted).toList();
        for (CatalogProposal proposal : proposals) {
            highestSeenRound = Math.max(highestSeenRound, proposal.getBallot().getRound());
        }
        Optional<CatalogProposal> highest =
                proposals.stream().max(Comparator.comparing(CatalogProposal::getBallot, CatalogAcceptor.BALLOT_ORDER));
        if (highest.isPresent()
                && CatalogAcceptor.BALLOT_ORDER.compare(highest.get().getBallot(), ballot) > 0) {
            throw CatalogAcceptor.createConflictFailure();
        }
        return highest.filter(CatalogProposal::hasDecision).map(CatalogProposal::getDecision);
    }

    private CompletableFuture<CatalogDecision> startCandidate(int generation, long clusterId, List<String> members) {
        CatalogDecision candidate = CatalogDecision.newBuilder()
                .setClusterId(clusterId)
                .setGroupId(
                        GroupIds.createCatalogId(generation, context.scheduler().getRandom()))
                .addAllMembers(members)
                .build();
        return starter.probeMembers(members)
                .thenCompose(processes -> starter.startMembers(candidate.getGroupId(), processes))
                .thenApply(_ -> candidate);
    }

    private CompletableFuture<List<Reply>> callAll(List<String> nodes, Call.Builder call) {
        return Futures.runAll(nodes, node -> context.rpc().call(node, call, NodeRpc.UPDATE_TIMEOUT_MILLIS));
    }
}
