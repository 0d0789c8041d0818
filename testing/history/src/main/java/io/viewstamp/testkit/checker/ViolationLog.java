package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Counts the violations of one namespace and keeps the first of each kind. */
final class ViolationLog {
    private static final int MAX_KEPT_PER_KIND = 5;
    private static final int MAX_CLASSIFIED_VIOLATIONS = 1000;

    private final String namespace;
    private final List<Violation> violations = new ArrayList<>();
    private final Map<ViolationKind, Integer> keptCounts = new EnumMap<>(ViolationKind.class);
    private long violationCount;

    ViolationLog(String namespace) {
        this.namespace = namespace;
    }

    /** Returns whether the next violation of {@code kind} is kept, and so is worth a search for its operations. */
    boolean hasCapacity(ViolationKind kind) {
        return keptCounts.getOrDefault(kind, 0) < MAX_KEPT_PER_KIND;
    }

    /**
     * Counts a violation and returns true if there are already so many that the caller should not classify it. That
     * takes linear time, which would make the check of a thoroughly wrong history quadratic.
     */
    boolean countWithoutDetails() {
        if (violationCount < MAX_CLASSIFIED_VIOLATIONS) {
            return false;
        }
        violationCount++;
        return true;
    }

    void report(ViolationKind kind, String message, @Nullable Operation... operations) {
        violationCount++;
        if (hasCapacity(kind)) {
            keptCounts.merge(kind, 1, Integer::sum);
            List<Operation> involved = new ArrayList<>();
            Arrays.stream(operations).filter(Objects::nonNull).forEach(involved::add);
            violations.add(new Violation(kind, namespace, message, List.copyOf(involved)));
        }
    }

    CheckResult toResult(long operationCount) {
        return new CheckResult(operationCount, violationCount, List.copyOf(violations));
    }
}
