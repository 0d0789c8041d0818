package io.viewstamp.testkit.conformance.cases;

import io.viewstamp.protocol.FailureCode;
import java.time.Duration;
import java.util.List;

/** All cases of the suite. */
public final class Cases {
    public static final List<Case> ALL = List.of(
            new Case("lasting-lateness", LateWorkerCases::checkLastingLateness),
            new Case("passed-deadline", LateWorkerCases::checkPassedDeadline),
            new Case("late-acknowledgements", RenewalCases::checkLateAcknowledgements),
            new Case("overload-delay", RenewalCases::checkOverloadDelay),
            new Case("slow-link", RenewalCases::checkSlowLink),
            new Case("keys", KeyCases::checkKeys),
            new Case("transactions", KeyCases::checkTransactions),
            new Case("large-responses", KeyCases::checkLargeResponses),
            new Case("large-revisions", KeyCases::checkLargeRevisions),
            new Case("bad-arguments", ErrorCases::checkBadArguments),
            new Case("credentials", ErrorCases::checkCredentials),
            new Case("certificate-chains", context -> new TlsCases(context).checkChains()),
            new Case("credential-files", context -> new TlsCases(context).checkFiles()),
            new Case("revoked-connections", context -> new TlsCases(context).checkOpenConnections()),
            new Case("unreachable-cluster", ErrorCases::checkUnreachableCluster),
            new Case("replaced-namespace", ErrorCases::checkReplacedNamespace),
            new Case("lost-responses", RetryCases::checkLostResponses),
            new Case("write-outcomes", RetryCases::checkWriteOutcomes),
            new Case("refused-writes", BacklogCases::checkRefusedWrites),
            new Case("read-backlog", BacklogCases::checkFirstWrite),
            new Case("cancelled-campaigns", BacklogCases::checkCancelledCampaigns),
            new Case("refusal-delay", RetryCases::checkRefusalDelay),
            new Case("evicted-client", RetryCases::checkEvictedClient),
            new Case("silent-member", RetryCases::checkSilentMember),
            new Case("slow-responses", RetryCases::checkSlowResponses),
            new Case("late-renewal", SickMemberCases::checkLateRenewal),
            new Case("redirected-streams", SickMemberCases::checkRedirect),
            new Case("refusing-members", SickMemberCases::checkProbes),
            new Case("slow-handshakes", SickMemberCases::checkSlowHandshakes),
            new Case("spread-streams", StandbyCases::checkSpreadStreams),
            new Case("replaced-primary", StandbyCases::checkReplacedPrimary),
            new Case("sick-member", StandbyCases::checkSickMember),
            new Case("stopping-node", StandbyCases::checkStoppingNode),
            new Case("watch-resumption", WatchCases::checkResumption),
            new Case("watch-fragments", WatchCases::checkFragments),
            new Case("watch-compaction", WatchCases::checkCompaction),
            new Case("sessions", ElectionCases::checkSessions),
            new Case("elections", ElectionCases::checkElections),
            new Case(
                    "refused-grant-stream",
                    context -> ElectionCases.checkRefusedGrantStream(context, FailureCode.LIMIT_EXCEEDED)),
            new Case(
                    "denied-grant-stream",
                    context -> ElectionCases.checkRefusedGrantStream(context, FailureCode.PERMISSION_DENIED)),
            createDelayedRenewalCase(DeadlineCases.TTL),
            new Case("retried-renewal", DeadlineCases::checkRetriedRenewal),
            new Case("retried-opening", DeadlineCases::checkRetriedOpening),
            new Case("lost-grants", DeadlineCases::checkLostGrants),
            new Case("unconfirmed-close", DeadlineCases::checkUnconfirmedClose),
            new Case("paused-process", DeadlineCases::checkPausedProcess),
            new Case("agent", AgentCase::checkRegistration),
            new Case("shard-handoff", ShardCases::checkHandoff),
            new Case("shard-callback-failures", ShardCases::checkCallbackFailures),
            new Case("shard-replacement", ShardCases::checkReplacement),
            new Case("shard-failed-first-joins", MembershipCases::checkFailedFirstJoins),
            new Case("shard-second-set", MembershipCases::checkSecondSet),
            new Case("shard-release-after-move", MembershipCases::checkReleaseAfterMove),
            new Case("shard-election-names", MembershipCases::checkElectionNames),
            new Case("shard-close-with-election", MembershipCases::checkCloseWithElection),
            new Case("shard-loads", LoadCases::checkLoads),
            new Case("shard-observation", ShardCases::checkObservation),
            new Case("shard-preparation", PreparationCases::checkPreparation),
            new Case("shard-standbys", PreparationCases::checkStandbys),
            new Case("shard-leave-timeout", PreparationCases::checkLeaveTimeout),
            new Case("shard-failed-leave", PreparationCases::checkFailedLeave),
            new Case("shard-rejoin", PreparationCases::checkRejoin),
            new Case("shard-hung-preparation", PreparationCases::checkHungPreparation),
            new Case("shard-lifecycle", LifecycleCase::checkSequences),
            new Case("node-faults", NodeFaultCase::checkNodeFaults, true));

    private Cases() {}

    /** The case misses a wrong deadline if a stall delays the response by 11% of {@code ttl}. */
    public static Case createDelayedRenewalCase(Duration ttl) {
        return new Case("delayed-renewal", context -> DeadlineCases.checkDelayedRenewal(context, ttl));
    }

    /** Throws {@link IllegalArgumentException} for an unknown name. */
    public static Case findCase(String name) {
        return ALL.stream()
                .filter(testCase -> testCase.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("case=" + name + " is not one of "
                        + ALL.stream().map(Case::name).toList()));
    }
}
