package io.viewstamp.testkit.scenario.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Draws the faults of each round from a seed alone. Kinds are drawn without replacement, so each occurs regularly. */
final class FaultPlanner {
    private static final int MIN_FAULT_MILLIS = 100;

    private final Random random;
    private final boolean resizeAllowed;
    private final List<FaultKind> remainingKinds = new ArrayList<>();

    FaultPlanner(long seed, boolean resizeAllowed) {
        this.resizeAllowed = resizeAllowed;
        random = new Random(seed);
    }

    /** Each round has its own fault rate and durations, from a few long faults to many overlapping ones. */
    List<Fault> planRound(Duration roundDuration) {
        int meanIntervalMillis = random.nextInt(400, 2000);
        int maxDurationMillis = random.nextInt(2000, 9000);
        List<Fault> faults = new ArrayList<>();
        for (long delayMillis = 0;
                delayMillis < roundDuration.toMillis();
                delayMillis += random.nextInt(2 * meanIntervalMillis)) {
            FaultKind kind = drawKind();
            // A worker must be absent for longer than its TTL to lose its shards.
            long minMillis = switch (kind) {
                case WORKER_PAUSE, WORKER_ISOLATION, GENERATOR_PAUSE -> Dispatcher.SESSION_TTL.toMillis();
                default -> MIN_FAULT_MILLIS;
            };
            faults.add(new Fault(
                    kind,
                    Duration.ofMillis(delayMillis),
                    Duration.ofMillis(minMillis + random.nextInt(maxDurationMillis)),
                    new Random(random.nextLong())));
        }
        return faults;
    }

    private FaultKind drawKind() {
        if (remainingKinds.isEmpty()) {
            remainingKinds.addAll(List.of(FaultKind.values()));
            Collections.shuffle(remainingKinds, random);
        }
        FaultKind kind = remainingKinds.removeLast();
        return kind == FaultKind.RESIZE && !resizeAllowed ? FaultKind.MOVE : kind;
    }
}
