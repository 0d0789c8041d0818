package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.Operation;
import java.util.List;

/** A broken guarantee with the operations that show it. */
public record Violation(ViolationKind kind, String namespace, String message, List<Operation> operations) {
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(kind + " in namespace " + namespace + ": " + message);
        operations.forEach(operation -> text.append("\n    ").append(operation));
        return text.toString();
    }
}
