package io.viewstamp.testkit.scenario.faults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.slf4j.LoggerFactory;

/**
 * One planned fault.
 *
 * @param delay the time from the start of the round
 * @param random the source of the fault's own choices, which makes them independent of thread scheduling
 */
record Fault(FaultKind kind, Duration delay, Duration duration, Random random) {
    <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    <T> List<T> chooseElements(List<T> elements, int count) {
        List<T> shuffled = new ArrayList<>(elements);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }

    void logInjection(Object target) {
        LoggerFactory.getLogger(Fault.class)
                .info("{} for {} ms: {}", kind.getReportName(), duration.toMillis(), target);
    }
}
