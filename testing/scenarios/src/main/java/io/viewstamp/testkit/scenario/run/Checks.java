package io.viewstamp.testkit.scenario.run;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects a scenario's failed checks. A failure does not end the run, so that the history is still checked. */
public final class Checks {
    private static final Logger LOG = LoggerFactory.getLogger(Checks.class);

    private final boolean timingEnforced;
    private final List<String> failures = new ArrayList<>();

    Checks(ScenarioSize size) {
        timingEnforced = size == ScenarioSize.FULL;
    }

    public void check(boolean condition, String failureMessage) {
        if (!condition) {
            addFailure(failureMessage);
        }
    }

    /** For a condition that a slow machine can break; at the small size a failure is only logged. */
    public void checkTiming(boolean condition, String failureMessage) {
        if (timingEnforced) {
            check(condition, failureMessage);
        } else if (!condition) {
            LOG.info("not enforced at the small size: {}", failureMessage);
        }
    }

    public synchronized void addFailure(String message) {
        LOG.error("check failed: {}", message);
        failures.add(message);
    }

    synchronized List<String> getFailures() {
        return List.copyOf(failures);
    }
}
