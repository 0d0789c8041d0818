package io.viewstamp.testkit.promises;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cases that one check examined, and its violations. */
final class Verdict {
    private static final int MAX_EXAMPLE_COUNT = 5;
    private static final int MAX_EVIDENCE_LENGTH = 600;

    private final List<String> examples = new ArrayList<>();
    private long caseCount;
    private long violationCount;

    /** Counts one case, which is a violation unless valid. */
    void addCase(boolean valid, String violation, @Nullable Object... evidence) {
        caseCount++;
        if (!valid) {
            addViolation(violation, evidence);
        }
    }

    void addViolation(String violation, @Nullable Object... evidence) {
        if (++violationCount <= MAX_EXAMPLE_COUNT) {
            StringBuilder example = new StringBuilder(violation);
            for (Object part : evidence) {
                String text = String.valueOf(part);
                example.append("\n      ").append(text, 0, Math.min(text.length(), MAX_EVIDENCE_LENGTH));
            }
            examples.add(example.toString());
        }
    }

    long getCaseCount() {
        return caseCount;
    }

    long getViolationCount() {
        return violationCount;
    }

    List<String> getExamples() {
        return List.copyOf(examples);
    }

    /** A check without cases has verified nothing, so it fails. */
    boolean isPassed() {
        return caseCount > 0 && violationCount == 0;
    }
}
