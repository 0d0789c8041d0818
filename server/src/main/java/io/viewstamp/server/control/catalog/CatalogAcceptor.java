package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.viewstamp.management.GroupDescriptor;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.server.api.LocalGroups;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.cluster.Descriptors;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.AcceptorRecord;
import io.viewstamp.server.control.rpc.ControlProto.Ballot;
import io.viewstamp.server.control.rpc.ControlProto.CatalogDecision;
import io.viewstamp.server.control.rpc.ControlProto.CatalogProposal;
import io.viewstamp.server.control.rpc.Formats;
import io.viewstamp.server.control.rpc.Futures;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** This node's durable vote in the choice of a catalog; the acceptor to {@link CatalogProposer}. */
public final class CatalogAcceptor {
    static final Comparator<Ballot> BALLOT_ORDER = Comparator.comparingInt(Ballot::getGeneration)
            .thenComparingLong(Ballot::getRound)
            .thenComparingLong(Ballot::getProposerId);

    private static final String RECORD_KEY = "control/acceptor";

    private final ControlContext context;
    private final LocalGroups localGroups;
    private AcceptorRecord state =
            AcceptorRecord.newBuilder().setFormatVersion(Formats.VERSION).build();

    public CatalogAcceptor(ControlContext context, LocalGroups localGroups) {
        this.context = context;
        this.localGroups = localGroups;
    }

    public void restore(Map<String, byte[]> records) {
        byte[] bytes = records.get(RECORD_KEY);
        if (bytes != null) {
            state = Formats.parse(
                    AcceptorRecord.parser(), ByteString.copyFrom(bytes), AcceptorRecord::getFormatVersion, RECORD_KEY);
        }
    }

    /** Returns a round above every round that this node has promised. */
    long getNextRound() {
        return state.getPromised().getRound() + 1;
    }

    /** Promises {@code ballot}, and returns the proposal of its generation that this node has accepted. */
    public CompletableFuture<CatalogProposal> onPrepare(Ballot ballot) {
        checkUndecided(ballot);
        if (BALLOT_ORDER.compare(ballot, state.getPromised()) < 0) {
            // The proposer sees the higher ballot, and retries above it.
            return completedFuture(
                    CatalogProposal.newBuilder().setBallot(state.getPromised()).build());
        }
        CatalogProposal accepted = state.getAccepted().getBallot().getGeneration() == ballot.getGeneration()
                ? state.getAccepted()
                : CatalogProposal.getDefaultInstance();
        return store(state.toBuilder().setPromised(ballot)).thenApply(_ -> accepted);
    }

    public CompletableFuture<Empty> onAccept(CatalogProposal proposal) {
        checkUndecided(proposal.getBallot());
        checkClusterId(proposal.getDecision());
        if (BALLOT_ORDER.compare(proposal.getBallot(), state.getPromised()) < 0) {
            throw createConflictFailure();
        }
        return store(state.toBuilder().setPromised(proposal.getBallot()).setAccepted(proposal));
    }

    /** Adopts a chosen catalog and its cluster id; gossip spreads both from here. */
    public CompletableFuture<Empty> onCommit(CatalogDecision decision) {
        checkClusterId(decision);
        context.directory().initializeClusterId(decision.getClusterId());
        context.directory()
                .publishDescriptor(Descriptors.createInitial(
                        decision.getGroupId(), GroupDescriptor.CATALOG_NAMESPACE, decision.getMembersList()));
        return context.awaitGossipDurable();
    }

    static ControlException createConflictFailure() {
        return new ControlException(FailureCode.UNAVAILABLE, "a concurrent request is creating the catalog");
    }

    static ControlException createInitializedFailure(long clusterId) {
        return new ControlException(
                FailureCode.ALREADY_EXISTS,
                "the cluster is already initialized, with cluster_id=%016x".formatted(clusterId));
    }

    private void checkUndecided(Ballot ballot) {
        if (context.isCatalogChosen(ballot.getGeneration())) {
            throw new ControlException(
                    FailureCode.ALREADY_EXISTS,
                    "node " + context.identity().name() + " knows a catalog of generation " + ballot.getGeneration());
        }
    }

    private void checkClusterId(CatalogDecision decision) {
        long clusterId = context.directory().getClusterId();
        if (clusterId != 0 && clusterId != decision.getClusterId()) {
            throw createInitializedFailure(clusterId);
        }
    }

    private CompletableFuture<Empty> store(AcceptorRecord.Builder update) {
        state = update.build();
        byte[] bytes = state.toByteArray();
        return Futures.awaitCallback(done -> localGroups.storeRecord(RECORD_KEY, bytes, done));
    }
}
