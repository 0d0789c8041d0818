package io.viewstamp.testkit.promises;

import io.viewstamp.client.FencingToken;
import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Grant;
import io.viewstamp.testkit.promises.Event.LeaderRead;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Replacement;
import io.viewstamp.testkit.promises.Event.ShardCallback;
import io.viewstamp.testkit.promises.Event.Write;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** Checks of elections, shards and fences. */
final class LeadershipChecks {
    private record Election(String namespace, String name) {}

    private LeadershipChecks() {}

    /** A case is a grant and the earlier grant of its election that was held until the latest time. */
    static Verdict checkExclusion(RunRecord record, boolean shards) {
        Verdict verdict = new Verdict();
        for (List<Grant> grants : groupGrants(record).values()) {
            Grant latest = grants.getFirst();
            if (latest.shard() != shards) {
                continue;
            }
            for (Grant grant : grants.subList(1, grants.size())) {
                verdict.addCase(
                        grant.held().startNanos() > latest.held().endNanos(), "two holders at once", latest, grant);
                if (grant.held().endNanos() > latest.held().endNanos()) {
                    latest = grant;
                }
            }
        }
        return verdict;
    }

    /** A case is two consecutive grants of an election or a shard. */
    static Verdict checkTokenOrder(RunRecord record) {
        Verdict verdict = new Verdict();
        forEachSuccession(record, (earlier, later) -> compareTokens(earlier, later, verdict));
        return verdict;
    }

    /** A case is two consecutive grants with a replacement of their namespace between them. */
    static Verdict checkTokensAcrossReplacement(RunRecord record, Promise promise) {
        Verdict verdict = new Verdict();
        for (Replacement replacement : record.getEvents(Replacement.class)) {
            forEachSuccession(record, (earlier, later) -> {
                if (replacement.promise() == promise
                        && replacement.namespace().equals(earlier.held().namespace())
                        && earlier.held().startNanos() < replacement.startNanos()
                        && replacement.startNanos() < later.held().startNanos()) {
                    compareTokens(earlier, later, verdict);
                }
            });
        }
        return verdict;
    }

    /**
     * A case is a fenced write that started after its grant had ended. Tokens that decrease in revision order are a
     * violation too, which covers writes that were in flight when the grant ended.
     */
    static Verdict checkStaleTokens(RunRecord record, ChangeLog log) {
        Map<Election, List<Grant>> grants = groupGrants(record);
        Map<Election, NavigableMap<Long, Long>> tokensByRevision = new HashMap<>();
        Verdict verdict = new Verdict();
        for (Write write : record.getEvents(Write.class)) {
            FencingToken fence = write.fence();
            if (fence == null) {
                continue;
            }
            Election election = new Election(write.call().namespace(), fence.election());
            List<Long> revisions = log.getRevisions(write);
            findEnd(grants.getOrDefault(election, List.of()), fence.token(), write.call())
                    .ifPresent(end -> verdict.addCase(revisions.isEmpty(), "an ended grant wrote", write, end));
            revisions.forEach(revision -> tokensByRevision
                    .computeIfAbsent(election, _ -> new TreeMap<>())
                    .put(revision, fence.token()));
        }
        tokensByRevision.forEach((election, tokens) -> tokens.forEach((revision, token) -> {
            Map.Entry<Long, Long> previous = tokens.lowerEntry(revision);
            if (previous != null && previous.getValue() > token) {
                verdict.addViolation("a write followed one with a greater token", election, previous, revision, token);
            }
        }));
        return verdict;
    }

    /** A case is a fenced write that started and ended while its client held the grant. */
    static Verdict checkCurrentTokens(RunRecord record) {
        Map<Election, List<Grant>> grants = groupGrants(record);
        Verdict verdict = new Verdict();
        for (Write write : record.getEvents(Write.class)) {
            FencingToken fence = write.fence();
            if (fence != null) {
                Election election = new Election(write.call().namespace(), fence.election());
                findHolder(grants.getOrDefault(election, List.of()), write.call())
                        .filter(grant -> grant.token() == fence.token())
                        .ifPresent(grant -> verdict.addCase(
                                write.outcome() != Outcome.FENCED, "the current grant was fenced", write, grant));
            }
        }
        return verdict;
    }

    /** A case is a getLeader that returned a token, or that ran while some client held a grant. */
    static Verdict checkLeaderReads(RunRecord record) {
        Map<Election, List<Grant>> grantsByElection = groupGrants(record);
        Verdict verdict = new Verdict();
        for (LeaderRead read : record.getEvents(LeaderRead.class)) {
            List<Grant> grants =
                    grantsByElection.getOrDefault(new Election(read.call().namespace(), read.election()), List.of());
            Optional<Grant> holder = findHolder(grants, read.call());
            if (holder.isPresent()) {
                verdict.addCase(holder.get().token() == read.token(), "getLeader missed the holder", read, holder);
            } else if (read.token() != 0) {
                Optional<Grant> end = findEnd(grants, read.token(), read.call());
                verdict.addCase(end.isEmpty(), "getLeader returned an ended grant", read, end);
            }
        }
        return verdict;
    }

    /** A case is a callback. Each worker's callbacks, of all its sessions, are recorded in their order. */
    static Verdict checkShardCallbacks(RunRecord record) {
        Set<String> ownedShards = new HashSet<>();
        Verdict verdict = new Verdict();
        for (ShardCallback callback : record.getEvents(ShardCallback.class)) {
            String shard = callback.worker() + "/" + callback.shard();
            boolean alternates = callback.acquired() ? ownedShards.add(shard) : ownedShards.remove(shard);
            verdict.addCase(alternates, "the callbacks of a shard do not alternate", callback);
        }
        return verdict;
    }

    private static void compareTokens(Grant earlier, Grant later, Verdict verdict) {
        verdict.addCase(later.token() > earlier.token(), "a later grant's token is not greater", earlier, later);
    }

    /** Returns a grant that proves that token had ended before the call started. */
    private static Optional<Grant> findEnd(List<Grant> grants, long token, Call call) {
        return grants.stream()
                .filter(grant -> grant.token() == token
                        ? grant.endAcknowledgedNanos() < call.startNanos()
                        : grant.token() > token && grant.held().startNanos() < call.startNanos())
                .findFirst();
    }

    /** Returns the grant that was current during the whole call. */
    private static Optional<Grant> findHolder(List<Grant> grants, Call call) {
        return grants.stream()
                .filter(grant -> !grant.revoked()
                        && grant.held().startNanos() <= call.startNanos()
                        && call.endNanos() <= grant.held().endNanos())
                .findFirst();
    }

    private static void forEachSuccession(RunRecord record, BiConsumer<Grant, Grant> action) {
        for (List<Grant> grants : groupGrants(record).values()) {
            for (int index = 1; index < grants.size(); index++) {
                action.accept(grants.get(index - 1), grants.get(index));
            }
        }
    }

    /** Returns each election's grants in order of their start. */
    private static Map<Election, List<Grant>> groupGrants(RunRecord record) {
        return record.getEvents(Grant.class).stream()
                .sorted(Comparator.comparingLong(grant -> grant.held().startNanos()))
                .collect(
                        Collectors.groupingBy(grant -> new Election(grant.held().namespace(), grant.election())));
    }
}
