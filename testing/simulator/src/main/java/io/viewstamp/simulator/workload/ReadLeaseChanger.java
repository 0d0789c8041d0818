package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.NamespaceConfiguration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** In some runs, changes the read leases of the namespaces during the faults. The last values stay afterwards. */
final class ReadLeaseChanger {
    private static final long MAX_LEASE_MILLIS = 600;
    private static final List<Long> LEASE_MILLIS = List.of(0L, 40L, 300L, MAX_LEASE_MILLIS);

    private final ClientProcess process;
    private final List<String> namespaces;
    private final boolean isEnabled;
    private boolean isActive;

    ReadLeaseChanger(ClientProcess process, List<String> namespaces) {
        this.process = process;
        this.namespaces = namespaces;
        isEnabled = drawPercent(process.random, 30);
    }

    /** Returns a time in which every running lease ends, on any simulated clock. */
    long getMaxLeaseNanos() {
        return isEnabled ? TimeUnit.MILLISECONDS.toNanos(MAX_LEASE_MILLIS) * 11 / 10 : 0;
    }

    void start() {
        isActive = isEnabled;
        changeLease();
    }

    void stop() {
        isActive = false;
    }

    private void changeLease() {
        if (!isActive) {
            return;
        }
        Command command = Command.newBuilder()
                .setConfigure(NamespaceConfiguration.newBuilder()
                        .setReadLeaseMillis(drawElement(process.random, LEASE_MILLIS)))
                .build();
        process.onCompletion(
                process.client
                        .getNamespace(drawElement(process.random, namespaces))
                        .getRaw()
                        .execute(command),
                _ -> process.scheduler.incrementCounter("admin.read_lease_changed"),
                _ -> {});
        process.scheduleTask(100, 2000, this::changeLease);
    }
}
