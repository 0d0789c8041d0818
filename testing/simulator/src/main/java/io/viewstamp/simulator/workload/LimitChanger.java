package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawElement;
import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.NamespaceConfiguration;
import java.util.List;

/** In some runs, changes the limits of the namespaces during the faults, and removes them afterwards. */
final class LimitChanger {
    private static final List<Long> RATES = List.of(0L, 5L, 20L, 200L);

    /** No client reaches it, but the sessions then have owners, which snapshots must keep. */
    private static final long SESSIONS_PER_CLIENT = 10_000;

    private final ClientProcess process;
    private final List<String> namespaces;
    private boolean isActive;

    LimitChanger(ClientProcess process, List<String> namespaces) {
        this.process = process;
        this.namespaces = namespaces;
    }

    void start() {
        isActive = drawPercent(process.random, 25);
        changeLimits();
    }

    void stop() {
        if (isActive) {
            isActive = false;
            namespaces.forEach(this::removeRates);
        }
    }

    private void changeLimits() {
        if (isActive) {
            setRates(
                    drawElement(process.random, namespaces),
                    drawElement(process.random, RATES),
                    drawElement(process.random, RATES),
                    () -> {});
            process.scheduleTask(100, 2000, this::changeLimits);
        }
    }

    private void removeRates(String namespace) {
        setRates(namespace, 0, 0, () -> process.scheduleTask(100, 500, () -> removeRates(namespace)));
    }

    private void setRates(String namespace, long writesPerSecond, long readsPerSecond, Runnable onFailure) {
        Command command = Command.newBuilder()
                .setConfigure(NamespaceConfiguration.newBuilder()
                        .setWritesPerSecond(writesPerSecond)
                        .setReadsPerSecond(readsPerSecond)
                        .setSessionsPerClient(SESSIONS_PER_CLIENT))
                .build();
        process.onCompletion(
                process.client.getNamespace(namespace).getRaw().execute(command),
                _ -> process.scheduler.incrementCounter("admin.limits_changed"),
                _ -> onFailure.run());
    }
}
