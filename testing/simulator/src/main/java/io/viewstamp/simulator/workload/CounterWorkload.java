package io.viewstamp.simulator.workload;

import io.viewstamp.client.NotAppliedException;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.testkit.checker.CounterChecker;
import java.util.List;

/** Several clients increment one key. A wrong result fails the run. */
final class CounterWorkload {
    private static final Transaction INCREMENT = Transaction.of(Operation.increment("~counter", 1));

    private final CounterChecker checker = new CounterChecker();
    private final List<ClientProcess> processes;
    private final String namespace;

    CounterWorkload(List<ClientProcess> processes, String namespace) {
        this.processes = processes;
        this.namespace = namespace;
    }

    void start() {
        processes.forEach(this::scheduleIncrement);
    }

    void terminate() {
        processes.forEach(client -> client.process.terminate(true));
    }

    private void scheduleIncrement(ClientProcess process) {
        process.scheduleTask(10, 600, () -> sendIncrement(process));
    }

    private void sendIncrement(ClientProcess process) {
        long lowerBound = checker.recordStart();
        process.onCompletion(
                process.client.getNamespace(namespace).commitAsync(INCREMENT),
                result -> {
                    checker.checkResult(lowerBound, result.getIncrementedValue(0))
                            .ifPresent(violation -> {
                                throw new AssertionError(violation);
                            });
                    process.scheduler.incrementCounter("keys.increment");
                    scheduleIncrement(process);
                },
                failure -> {
                    if (failure instanceof NotAppliedException) {
                        checker.recordRefusal();
                    }
                    scheduleIncrement(process);
                });
    }
}
