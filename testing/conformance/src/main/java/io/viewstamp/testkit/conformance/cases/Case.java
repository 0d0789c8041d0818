package io.viewstamp.testkit.conformance.cases;

import io.viewstamp.testkit.conformance.fixture.CaseContext;
import java.util.function.Consumer;

/** One case of the suite. One with node faults runs alone, and leaves the cluster healthy. */
public record Case(String name, Consumer<CaseContext> body, boolean hasNodeFaults) {
    Case(String name, Consumer<CaseContext> body) {
        this(name, body, false);
    }
}
