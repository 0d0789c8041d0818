package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlProto.Call;
import io.viewstamp.server.control.rpc.ControlProto.DigestLog;
import io.viewstamp.server.control.rpc.ControlProto.DigestLogReply;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import io.viewstamp.server.control.rpc.ControlProto.Reply;
import io.viewstamp.server.control.rpc.Futures;
import io.viewstamp.server.control.rpc.NodeRpc;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Ranks the logs of a group that has lost its quorum. See journal/decisions/forced-recovery.md. */
final class SurvivingLogs {
    private static final Comparator<ReplicaState> LOG_ORDER = Comparator.comparingLong(ReplicaState::getEpoch)
            .thenComparingLong(ReplicaState::getLastNormalView)
            .thenComparingLong(ReplicaState::getOpNumber);

    private static final long COPY_TIMEOUT_MILLIS = 20_000;

    /**
     * @param nodes those whose log is not empty and provably contains every entry that any replica has executed. The first one's log
     *     would win a view change among them.
     * @param uncomparedNodes those whose log would win instead if it contained those entries, which is unknown
     */
    record Ranking(List<String> nodes, List<String> uncomparedNodes) {}

    interface DigestSource {
        CompletableFuture<DigestLogReply> requestDigest(String node, DigestLog.Builder range);
    }

    private enum Comparison {
        EQUAL,
        DIFFERENT,
        UNKNOWN
    }

    private SurvivingLogs() {}

    static CompletableFuture<Ranking> rankNodes(NodeRpc rpc, Map<String, ReplicaState> replicasByNode) {
        return rankNodes((node, range) -> requestDigest(rpc, node, range), replicasByNode);
    }

    static CompletableFuture<Ranking> rankNodes(DigestSource digests, Map<String, ReplicaState> replicasByNode) {
        List<String> provenNodes = rankNodes(replicasByNode);
        List<Map.Entry<String, ReplicaState>> mostCommitted = selectMostCommitted(replicasByNode);
        List<Map.Entry<String, ReplicaState>> candidates = replicasByNode.entrySet().stream()
                .filter(entry -> !provenNodes.contains(entry.getKey())
                        && entry.getValue().getOpNumber()
                                > mostCommitted.getFirst().getValue().getCommitNumber())
                .toList();
        Set<String> matchingNodes = new HashSet<>();
        Set<String> uncomparedNodes = new TreeSet<>();
        return Futures.runAll(
                        candidates,
                        candidate -> Futures.runAll(mostCommitted, other -> compareEntries(digests, candidate, other))
                                .thenAccept(comparisons -> {
                                    if (comparisons.contains(Comparison.EQUAL)) {
                                        matchingNodes.add(candidate.getKey());
                                    } else if (!comparisons.contains(Comparison.DIFFERENT)) {
                                        uncomparedNodes.add(candidate.getKey());
                                    }
                                }))
                .thenApply(_ -> {
                    List<String> nodes = rankNodes(replicasByNode, matchingNodes);
                    matchingNodes.addAll(uncomparedNodes);
                    return new Ranking(
                            nodes,
                            rankNodes(replicasByNode, matchingNodes).stream()
                                    .takeWhile(uncomparedNodes::contains)
                                    .toList());
                });
    }

    /**
     * Returns true if a majority of the members has the whole log of {@code node} from one view, so that a later view has kept it.
     * An absent primary does not count, because it sends entries before it has stored them.
     */
    static boolean hasReachedMajority(String node, Map<String, ReplicaState> replicasByNode) {
        ReplicaState survivor = Objects.requireNonNull(replicasByNode.get(node));
        List<String> members = survivor.getMembersList();
        if (survivor.getLacksEpochStart()) {
            return false;
        }
        long holderCount = members.stream()
                .filter(member -> {
                    ReplicaState replica = replicasByNode.get(member);
                    return replica != null
                            && !replica.getLacksEpochStart()
                            && LOG_ORDER.compare(replica, survivor) == 0;
                })
                .count();
        return 2 * holderCount > members.size();
    }

    /**
     * Returns the info of {@code replica} with the revision, settings and longest TTL of its whole log. Its commit number can
     * lag acknowledged entries, above all after a restart.
     */
    static CompletableFuture<NamespaceInfo> describeLog(ControlContext context, String node, ReplicaState replica) {

        NamespaceInfo committed = replica.getInfo();
        if (replica.getOpNumber() <= replica.getCommitNumber()) {
            return CompletableFuture.completedFuture(committed);
        }
        return context.rpc()
                .call(node, Call.newBuilder().setDescribeGroupId(replica.getGroupId()), COPY_TIMEOUT_MILLIS)
                .thenApply(reply -> {
                    NamespaceInfo latest = reply.getGroupInfo();
                    // The holder of a lock that only an uncommitted entry ends may still rely on it.
                    return committed.toBuilder()
                            .setRevision(Math.max(committed.getRevision(), latest.getRevision()))
                            .setQuotaBytes(latest.getQuotaBytes())
                            .setConfiguration(latest.getConfiguration())
                            .setLongestTtlMillis(
                                    Math.max(committed.getLongestTtlMillis(), latest.getLongestTtlMillis()))
                            .build();
                });
    }

    /** Uses only the proofs that follow from the logs' positions. */
    static List<String> rankNodes(Map<String, ReplicaState> replicasByNode) {
        return rankNodes(replicasByNode, Set.of());
    }

    private static List<String> rankNodes(Map<String, ReplicaState> replicasByNode, Set<String> matchingNodes) {
        List<Map.Entry<String, ReplicaState>> mostCommitted = selectMostCommitted(replicasByNode);
        return replicasByNode.entrySet().stream()
                .filter(entry -> entry.getValue().getOpNumber() > 0
                        && (matchingNodes.contains(entry.getKey())
                                || mostCommitted.stream()
                                        .anyMatch(other -> containsCommittedLog(entry.getValue(), other.getValue()))))
                .sorted(Map.Entry.comparingByValue(LOG_ORDER.reversed()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static List<Map.Entry<String, ReplicaState>> selectMostCommitted(Map<String, ReplicaState> replicasByNode) {
        long maxCommitNumber = replicasByNode.values().stream()
                .map(ReplicaState::getCommitNumber)
                .reduce(0L, Math::max);
        return replicasByNode.entrySet().stream()
                .filter(entry -> entry.getValue().getCommitNumber() == maxCommitNumber)
                .toList();
    }

    /** Compares the entries that only {@code other} has executed, as far as no checkpoint has replaced them. */
    private static CompletableFuture<Comparison> compareEntries(
            DigestSource digests, Map.Entry<String, ReplicaState> candidate, Map.Entry<String, ReplicaState> other) {
        DigestLog.Builder range = DigestLog.newBuilder()
                .setGroupId(other.getValue().getGroupId())
                .setFirstOpNumber(candidate.getValue().getCommitNumber() + 1)
                .setLastOpNumber(other.getValue().getCommitNumber());
        return digests.requestDigest(other.getKey(), range)
                .thenCompose(expected -> expected.getDigest().isEmpty()
                        ? completedFuture(Comparison.UNKNOWN)
                        : digests.requestDigest(candidate.getKey(), range.setFirstOpNumber(expected.getFirstOpNumber()))
                                .thenApply(actual -> compareDigests(expected, actual)));
    }

    private static Comparison compareDigests(DigestLogReply expected, DigestLogReply actual) {
        if (actual.getDigest().isEmpty() || actual.getFirstOpNumber() != expected.getFirstOpNumber()) {
            return Comparison.UNKNOWN;
        }
        return actual.equals(expected) ? Comparison.EQUAL : Comparison.DIFFERENT;
    }

    private static CompletableFuture<DigestLogReply> requestDigest(NodeRpc rpc, String node, DigestLog.Builder range) {
        CompletableFuture<DigestLogReply> digest = rpc.call(
                        node, Call.newBuilder().setDigestLog(range), NodeRpc.UPDATE_TIMEOUT_MILLIS)
                .thenApply(Reply::getLogDigest);
        return Futures.explainFailure(digest, FailureCode.UNAVAILABLE, "cannot compare the surviving logs");
    }

    /** The length of a log proves nothing: a deposed primary holds other entries at the same op-numbers. */
    private static boolean containsCommittedLog(ReplicaState replica, ReplicaState other) {
        return replica.getCommitNumber() >= other.getCommitNumber()
                || (replica.getOpNumber() >= other.getCommitNumber()
                        && replica.getEpoch() == other.getEpoch()
                        && !replica.getLacksEpochStart()
                        && replica.getLastNormalView() >= getMaxCommitView(other));
    }

    /**
     * Returns an upper bound of the views in which the executed entries of {@code replica} committed. A log without
     * uncommitted entries may come from a state transfer in a view that the replica never entered, as a learner's does.
     */
    private static long getMaxCommitView(ReplicaState replica) {
        return replica.getOpNumber() > replica.getCommitNumber() ? replica.getLastNormalView() : replica.getView();
    }
}
