package io.viewstamp.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behaviour for an open bug. The test runs, and is reported as skipped if it
 * throws an {@link AssertionError}. It fails if it passes or throws anything else, so it must be deterministic.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
    /** The bug, as docs/reference/known-issues.md describes it. */
    String value();
}
