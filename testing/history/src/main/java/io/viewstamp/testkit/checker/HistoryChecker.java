package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.History;
import java.time.Duration;
import java.util.List;

/**
 * Checks a history that starts with empty namespaces and contains every write to the keys that it reads.
 *
 * <p>Answers carry revisions, which state the order that the service claims. The checker verifies that order instead
 * of searching for one. A lost write shows only in a later read, so a run should end by reading every key.
 */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Checks a history whose times all come from one clock. The result is deterministic. */
    public static CheckResult checkHistory(History history) {
        return checkHistory(history, Duration.ZERO);
    }

    /** Treats two times as ordered only if they differ by more than {@code clockUncertainty}. */
    public static CheckResult checkHistory(History history, Duration clockUncertainty) {
        if (clockUncertainty.isNegative()) {
            throw new IllegalArgumentException("clockUncertainty=" + clockUncertainty + " must not be negative");
        }
        List<CheckResult> results = history.listNamespaces().parallelStream()
                .map(namespace -> new NamespaceChecker(history, namespace, clockUncertainty.toNanos()).check())
                .toList();
        return new CheckResult(
                results.stream().mapToLong(CheckResult::operationCount).sum(),
                results.stream().mapToLong(CheckResult::violationCount).sum(),
                results.stream().flatMap(result -> result.violations().stream()).toList());
    }
}
