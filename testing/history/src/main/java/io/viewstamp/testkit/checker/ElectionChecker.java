package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks leadership intervals, token order and fencing. A token is the revision of its grant. */
final class ElectionChecker {
    private final long uncertaintyNanos;
    private final ViolationLog violations;
    private final Map<String, Election> elections = new TreeMap<>();

    /** {@code operation} shows that {@code token} was current at {@code revision}. */
    private record TokenUse(long token, long revision, Operation operation) {}

    private static final class Election {
        final List<Operation> intervals = new ArrayList<>();
        final List<Operation> rejections = new ArrayList<>();
        final List<TokenUse> uses = new ArrayList<>();
        /** By token, an operation that shows its grant. */
        final NavigableMap<Long, Operation> grants = new TreeMap<>();
        /** By revision, a query that found no leader. */
        final NavigableMap<Long, Operation> vacancies = new TreeMap<>();

        final Map<Long, Operation> resignations = new HashMap<>();
    }

    ElectionChecker(long uncertaintyNanos, ViolationLog violations) {
        this.uncertaintyNanos = uncertaintyNanos;
        this.violations = violations;
    }

    void addOperation(Operation operation) {
        Election election = getElection(operation);
        Result result = operation.result();
        long token = operation.call().token();
        if (operation.kind() == OperationKind.LEAD && operation.outcome() != Outcome.FAIL) {
            election.intervals.add(operation);
            election.grants.putIfAbsent(token, operation);
        } else if (operation.outcome() == Outcome.FAIL && result.error().equals(Result.FENCED)) {
            election.rejections.add(operation);
        } else if (operation.isOk() && operation.kind() == OperationKind.RESIGN) {
            election.resignations.putIfAbsent(token, operation);
        } else if (operation.isOk() && operation.kind() == OperationKind.GET_LEADER) {
            if (result.token() == 0) {
                election.vacancies.put(result.revision(), operation);
            } else {
                election.uses.add(new TokenUse(result.token(), result.revision(), operation));
            }
        } else if (operation.isOk() && !result.changed()) {
            // A fenced write passed its fence even if it then changed nothing.
            election.uses.add(new TokenUse(token, result.revision(), operation));
        }
    }

    void check(List<Write> writes) {
        for (Write write : writes) {
            Operation operation = write.operation();
            if (write.attributed() && operation.call().isFencedWrite()) {
                getElection(operation).uses.add(new TokenUse(operation.call().token(), write.revision(), operation));
            }
        }
        for (Election election : elections.values()) {
            election.uses.forEach(use -> election.grants.putIfAbsent(use.token(), use.operation()));
            election.uses.forEach(use -> checkUse(election, use));
            checkIntervals(election.intervals);
            checkRejections(election);
        }
    }

    private Election getElection(Operation operation) {
        return elections.computeIfAbsent(operation.call().election(), _ -> new Election());
    }

    private void checkUse(Election election, TokenUse use) {
        Operation end = findEnd(election, use);
        if (end != null || use.token() <= 0 || use.token() > use.revision()) {
            violations.report(
                    ViolationKind.STALE_TOKEN,
                    "token=" + use.token() + " was not current at revision=" + use.revision(),
                    end,
                    use.operation());
        }
    }

    /** Returns an operation that shows that the grant had ended before {@code use}. */
    private static @Nullable Operation findEnd(Election election, TokenUse use) {
        Map.Entry<Long, Operation> successor = election.grants.higherEntry(use.token());
        if (successor != null && successor.getKey() <= use.revision()) {
            return successor.getValue();
        }
        // A grant may end without a new revision, so an end at the revision of the use proves nothing.
        Map.Entry<Long, Operation> vacancy = election.vacancies.ceilingEntry(use.token());
        if (vacancy != null && vacancy.getKey() < use.revision()) {
            return vacancy.getValue();
        }
        Operation resignation = election.resignations.get(use.token());
        return resignation != null && resignation.result().revision() < use.revision() ? resignation : null;
    }

    private void checkIntervals(List<Operation> intervals) {
        intervals.sort(Comparator.comparingLong(interval -> interval.call().token()));
        Operation previous = null;
        Operation latestEnding = null;
        Operation latestEndingOfLowerTokens = null;
        for (Operation interval : intervals) {
            if (previous == null || previous.call().token() != interval.call().token()) {
                latestEndingOfLowerTokens = latestEnding;
            } else if (!previous.client().equals(interval.client())) {
                violations.report(
                        ViolationKind.TOKEN_ORDER,
                        "two clients were granted token=" + interval.call().token(),
                        previous,
                        interval);
            }
            if (latestEndingOfLowerTokens != null) {
                checkSuccession(latestEndingOfLowerTokens, interval);
            }
            if (latestEnding == null || interval.completeNanos() > latestEnding.completeNanos()) {
                latestEnding = interval;
            }
            previous = interval;
        }
    }

    private void checkSuccession(Operation lower, Operation higher) {
        long overlapNanos = lower.completeNanos() - higher.invokeNanos();
        if (overlapNanos <= uncertaintyNanos) {
            return;
        }
        String tokens = "token=%d was held %d ns after the start of token=%d"
                .formatted(lower.call().token(), overlapNanos, higher.call().token());
        boolean disjoint = higher.completeNanos() <= lower.invokeNanos();
        violations.report(
                disjoint ? ViolationKind.TOKEN_ORDER : ViolationKind.LEADERSHIP_OVERLAP, tokens, lower, higher);
    }

    /** A token is current over one contiguous period, so a rejection between its grant and a later use is wrong. */
    private void checkRejections(Election election) {
        if (election.rejections.isEmpty()) {
            return;
        }
        Map<Long, Long> grantedNanosByToken = new HashMap<>();
        election.intervals.forEach(
                interval -> grantedNanosByToken.merge(interval.call().token(), interval.invokeNanos(), Math::min));
        Map<Long, Operation> lastUseByToken = new HashMap<>();
        election.uses.forEach(use -> lastUseByToken.merge(
                use.token(),
                use.operation(),
                (first, second) -> first.invokeNanos() > second.invokeNanos() ? first : second));
        for (Operation rejection : election.rejections) {
            Long grantedNanos = grantedNanosByToken.get(rejection.call().token());
            Operation lastUse = lastUseByToken.get(rejection.call().token());
            if (grantedNanos != null
                    && lastUse != null
                    && rejection.invokeNanos() - grantedNanos > uncertaintyNanos
                    && lastUse.invokeNanos() - rejection.completeNanos() > uncertaintyNanos) {
                violations.report(
                        ViolationKind.CURRENT_TOKEN_REJECTED,
                        "token=" + rejection.call().token() + " was rejected, and accepted afterwards",
                        rejection,
                        lastUse);
            }
        }
    }
}
