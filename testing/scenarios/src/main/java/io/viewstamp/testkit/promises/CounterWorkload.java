package io.viewstamp.testkit.promises;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.NotAppliedException;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.testkit.checker.CounterChecker;
import java.util.Optional;
import java.util.Random;

/** Increments one key of one namespace from several clients. */
final class CounterWorkload {
    private static final Transaction INCREMENT = Transaction.of(Operation.increment("~counter", 1));

    private final RunRecord record;
    private final CounterChecker checker = new CounterChecker();

    CounterWorkload(RunRecord record) {
        this.record = record;
    }

    void runStep(Namespace namespace, Random random) {
        Workers.sleepMillis(random.nextInt(50));
        long lowerBound = checker.recordStart();
        try {
            long value = namespace.commit(INCREMENT).getIncrementedValue(0);
            record.addObservation(
                    Promise.ATOMIC_INCREMENTS,
                    "the violation",
                    Optional.empty(),
                    checker.checkResult(lowerBound, value));
        } catch (NotAppliedException e) {
            checker.recordRefusal();
            throw e;
        }
    }
}
