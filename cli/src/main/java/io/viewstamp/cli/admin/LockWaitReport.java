package io.viewstamp.cli.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.client.Admin;
import io.viewstamp.client.LockWaitStatus;
import io.viewstamp.client.ViewstampException;
import java.time.Duration;
import java.util.Optional;

/** Tells the operator that a namespace waits for earlier locks. */
final class LockWaitReport {
    private LockWaitReport() {}

    /** Prints and returns the wait of a new group. Its command has succeeded, so a failed read is only a diagnostic. */
    static Optional<LockWaitStatus> reportWait(Admin admin, String namespace, Terminal terminal) {
        try {
            Optional<LockWaitStatus> wait = admin.getLockWait(namespace);
            wait.ifPresent(found -> terminal.printDiagnostic("namespace " + namespace + " " + found.description()));
            return wait;
        } catch (ViewstampException e) {
            terminal.printDiagnostic("namespace " + namespace
                    + " may wait for earlier locks; see: viewstamp status. Reading its wait failed: " + e.getMessage());
            return Optional.empty();
        }
    }

    static void putWait(ObjectNode parent, Optional<LockWaitStatus> wait) {
        parent.putNull("lock_wait");
        wait.ifPresent(found -> parent.putObject("lock_wait")
                .put("state", found.duration().isPresent() ? "running" : "unstated")
                .put("wait_millis", found.duration().map(Duration::toMillis).orElse(null))
                .put("known_ttl_millis", found.knownTtl().toMillis()));
    }
}
