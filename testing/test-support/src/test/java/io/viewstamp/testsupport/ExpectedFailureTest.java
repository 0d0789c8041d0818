package io.viewstamp.testsupport;

import static io.viewstamp.testsupport.ExpectedFailureExtension.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void failedAssertionAbortsTheTest() {
        AssertionError failure = new AssertionError("two leaders");
        assertThatThrownBy(() -> expectFailure(
                        () -> {
                            throw failure;
                        },
                        "bug"))
                .isInstanceOf(TestAbortedException.class)
                .hasCause(failure);
    }

    @Test
    void passingTestFails() {
        assertThatThrownBy(() -> expectFailure(() -> null, "bug"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the test passed");
    }

    @Test
    void otherExceptionFailsTheTest() {
        IOException failure = new IOException("the set-up failed");
        assertThatThrownBy(() -> expectFailure(
                        () -> {
                            throw failure;
                        },
                        "bug"))
                .isSameAs(failure);
    }
}
