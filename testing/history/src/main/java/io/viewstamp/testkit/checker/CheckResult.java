package io.viewstamp.testkit.checker;

import java.util.List;

/**
 * The checker's verdict.
 *
 * @param violations the first few violations of each kind in each namespace; {@code violationCount} counts all
 */
public record CheckResult(long operationCount, long violationCount, List<Violation> violations) {
    private static final int MAX_PRINTED_VIOLATIONS = 30;

    public boolean isValid() {
        return violationCount == 0;
    }

    /** Returns the verdict, followed by the first violations. */
    @Override
    public String toString() {
        StringBuilder text =
                new StringBuilder(operationCount + " operations checked, " + violationCount + " violations");
        violations.stream()
                .limit(MAX_PRINTED_VIOLATIONS)
                .forEach(violation -> text.append('\n').append(violation));
        return text.toString();
    }
}
