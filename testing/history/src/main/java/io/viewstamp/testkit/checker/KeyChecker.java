package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.history.OperationKind;
import io.viewstamp.testkit.history.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks the answers about one key against its writes.
 *
 * <p>If every write has a known outcome, each answer is checked as it arrives. Otherwise the answers are deferred:
 * those that return a value fix the revisions of unknown writes, and the remaining unknown writes may each explain one
 * change that no client saw directly.
 */
final class KeyChecker {
    private final NamespaceChecker namespace;
    private final List<Write> writes = new ArrayList<>(1);
    private final List<Operation> rejectedWrites = new ArrayList<>(0);
    private final List<Operation> unknownWrites = new ArrayList<>(0);
    private final List<Operation> deferredResponses = new ArrayList<>(0);

    /** What an unobserved write made of the key. It applies while {@code hiddenBase} is the latest known write. */
    private Hidden hidden = Hidden.NONE;

    private long hiddenBase;

    private enum Hidden {
        NONE,
        ABSENT,
        PRESENT,
        ABSENT_OR_PRESENT
    }

    /** A requirement on the key's state at {@code revision}, from the result of {@code operation}. */
    private record Condition(long revision, boolean changed, Operation operation) {}

    KeyChecker(NamespaceChecker namespace) {
        this.namespace = namespace;
    }

    void addWrite(Operation operation) {
        if (operation.outcome() == Outcome.UNKNOWN) {
            unknownWrites.add(operation);
        } else if (operation.result().changed()) {
            writes.add(new Write(operation.result().revision(), operation, true));
        } else {
            rejectedWrites.add(operation);
        }
    }

    void sortWrites() {
        writes.sort(Write.BY_REVISION);
    }

    List<Write> getWrites() {
        return writes;
    }

    void addAnswer(Operation response) {
        if (!unknownWrites.isEmpty()) {
            deferredResponses.add(response);
        } else if (checkVersionExists(response) && response.kind() != OperationKind.WATCH_EVENT) {
            checkCondition(toCondition(response));
        }
    }

    void checkDeferredResponses() {
        if (deferredResponses.isEmpty()) {
            return;
        }
        unknownWrites.sort(Comparator.comparingLong(Operation::invokeNanos));
        List<Condition> conditions = new ArrayList<>();
        for (Write write : resolveObservedWrites()) {
            writes.add(write);
            if (write.attributed() && write.operation().kind() != OperationKind.PUT) {
                conditions.add(new Condition(write.revision() - 1, true, write.operation()));
            }
        }
        sortWrites();
        for (Operation response : deferredResponses) {
            if (checkVersionExists(response) && response.kind() != OperationKind.WATCH_EVENT) {
                conditions.add(toCondition(response));
            }
        }
        deferredResponses.clear();
        conditions.sort(Comparator.comparingLong(Condition::revision));
        conditions.forEach(this::checkCondition);
    }

    /** Gives each observed version that has no acknowledged write to an unknown write of its value. */
    private List<Write> resolveObservedWrites() {
        Map<@Nullable String, List<Operation>> candidatesByValue = new HashMap<>();
        for (Operation write : unknownWrites) {
            candidatesByValue
                    .computeIfAbsent(Write.getWrittenValue(write), _ -> new ArrayList<>())
                    .add(write);
        }
        Set<@Nullable String> ambiguous = new HashSet<>();
        candidatesByValue.forEach((value, candidates) -> {
            if (candidates.size() > 1) {
                ambiguous.add(value);
            }
        });
        List<Operation> unexplained = deferredResponses.stream()
                .filter(response ->
                        hasVersion(response) && findWriteAt(response.result().modRevision()) == null)
                .sorted(Comparator.comparingLong(response -> response.result().modRevision()))
                .toList();
        List<Write> resolved = new ArrayList<>();
        Set<Operation> resolvedOperations = new HashSet<>();
        for (Operation response : unexplained) {
            long revision = response.result().modRevision();
            List<Operation> candidates = candidatesByValue.get(response.result().value());
            boolean isNewRevision = resolved.isEmpty() || resolved.getLast().revision() != revision;
            if (isNewRevision && candidates != null && !candidates.isEmpty()) {
                Operation write = candidates.remove(findLatestEligible(candidates, revision));
                resolved.add(new Write(
                        revision, write, !ambiguous.contains(response.result().value())));
                resolvedOperations.add(write);
            }
        }
        unknownWrites.removeIf(resolvedOperations::contains);
        return resolved;
    }

    /** Prefers a late invocation, so that earlier ones can still explain changes at lower revisions. */
    private int findLatestEligible(List<Operation> candidates, long revision) {
        int index = candidates.size() - 1;
        while (index > 0 && !canTakeEffectBy(candidates.get(index), revision)) {
            index--;
        }
        return index;
    }

    private static boolean hasVersion(Operation response) {
        return response.kind() == OperationKind.WATCH_EVENT || response.result().value() != null;
    }

    /** Checks that the value and modification revision in {@code response}, if any, belong to a write. */
    private boolean checkVersionExists(Operation response) {
        if (!hasVersion(response)) {
            return true;
        }
        String value = response.result().value();
        long modRevision = response.result().modRevision();
        Write write = findWriteAt(modRevision);
        if (write != null && Objects.equals(write.getValue(), value)) {
            return true;
        }
        ViolationLog violations = namespace.getViolations();
        if (violations.countWithoutDetails()) {
            return false;
        }
        for (Operation rejected : rejectedWrites) {
            if (Objects.equals(Write.getWrittenValue(rejected), value)) {
                violations.report(
                        ViolationKind.REJECTED_WRITE_APPLIED,
                        "a write that was not applied is visible at revision=" + modRevision,
                        rejected,
                        response);
                return false;
            }
        }
        for (Write original : writes) {
            if (value != null && value.equals(original.getValue())) {
                violations.report(
                        ViolationKind.DUPLICATED_WRITE,
                        "the write of revision=" + original.revision() + " is also visible at revision=" + modRevision,
                        original.operation(),
                        response);
                return false;
            }
        }
        violations.report(
                ViolationKind.UNKNOWN_VALUE,
                "no write produced the state observed for revision=" + modRevision,
                write == null ? null : write.operation(),
                response);
        return false;
    }

    private static Condition toCondition(Operation response) {
        boolean changed = response.result().changed();
        return new Condition(response.result().revision() - (changed ? 1 : 0), changed, response);
    }

    private void checkCondition(Condition condition) {
        long firstRevision = namespace.getFirstRevision(condition.revision());
        Write latest = findLatestWrite(condition.revision());
        if (latest != null && latest.revision() <= firstRevision) {
            latest = null;
        }
        long base = latest == null ? firstRevision : latest.revision();
        if (base != hiddenBase) {
            hiddenBase = base;
            hidden = Hidden.NONE;
        }
        long modRevision = latest == null || latest.getValue() == null ? 0 : latest.revision();
        if (!isSatisfied(condition, modRevision)) {
            Operation operation = condition.operation();
            namespace
                    .getViolations()
                    .report(
                            operation.kind() == OperationKind.GET
                                    ? ViolationKind.WRONG_READ
                                    : ViolationKind.WRONG_WRITE_RESULT,
                            "the result contradicts the key's state at revision=%d, where mod_revision=%d%s"
                                    .formatted(
                                            condition.revision(),
                                            modRevision,
                                            hidden == Hidden.NONE ? "" : " was already shown to be replaced"),
                            latest == null ? null : latest.operation(),
                            operation);
        }
    }

    private boolean isSatisfied(Condition condition, long modRevision) {
        Operation operation = condition.operation();
        long expectedRevision = operation.call().expectedRevision();
        if (operation.kind() == OperationKind.GET) {
            return operation.result().value() == null
                    ? requirePresence(false, condition, modRevision)
                    : hidden == Hidden.NONE && modRevision == operation.result().modRevision();
        }
        if (operation.kind() == OperationKind.DELETE) {
            return requirePresence(condition.changed(), condition, modRevision);
        }
        if (expectedRevision == 0) {
            return requirePresence(!condition.changed(), condition, modRevision);
        }
        boolean matches = hidden == Hidden.NONE && modRevision == expectedRevision;
        if (condition.changed()) {
            // The expected revision may be that of an unknown write whose value no recorded answer returned.
            boolean inRange = expectedRevision > hiddenBase && expectedRevision <= condition.revision();
            return matches || (inRange && (hidden == Hidden.PRESENT || consumeUnknownWrite(true, expectedRevision)));
        }
        if (matches && unknownWrites.stream().anyMatch(write -> canTakeEffectBy(write, condition.revision()))) {
            // Either a put or a delete explains this, so none is consumed until a later answer shows which.
            hidden = Hidden.ABSENT_OR_PRESENT;
            return true;
        }
        return !matches;
    }

    private boolean requirePresence(boolean present, Condition condition, long modRevision) {
        Hidden required = present ? Hidden.PRESENT : Hidden.ABSENT;
        if (hidden == required || (hidden == Hidden.NONE && present == (modRevision != 0))) {
            return true;
        }
        return consumeUnknownWrite(present, condition.revision());
    }

    /** Conditions come in revision order, so their deadlines increase and the earliest invocation is the best fit. */
    private boolean consumeUnknownWrite(boolean present, long revision) {
        for (int i = 0; i < unknownWrites.size(); i++) {
            Operation write = unknownWrites.get(i);
            if (present == (write.kind() != OperationKind.DELETE) && canTakeEffectBy(write, revision)) {
                unknownWrites.remove(i);
                hidden = present ? Hidden.PRESENT : Hidden.ABSENT;
                return true;
            }
        }
        return false;
    }

    private boolean canTakeEffectBy(Operation write, long revision) {
        return namespace.getRealTime().canTakeEffectBy(write, revision);
    }

    private @Nullable Write findWriteAt(long revision) {
        Write write = findLatestWrite(revision);
        return write != null && write.revision() == revision ? write : null;
    }

    private @Nullable Write findLatestWrite(long revision) {
        int count = Write.countUpTo(writes, revision);
        return count == 0 ? null : writes.get(count - 1);
    }
}
