package io.viewstamp.testkit.scenario.faults;

import io.viewstamp.testkit.cluster.RandomChoices;
import java.time.Duration;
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
        return RandomChoices.chooseElement(elements, random);
    }

    <T> List<T> chooseElements(List<T> elements, int count) {
        return RandomChoices.shuffleCopy(elements, random).subList(0, count);
    }

    void logInjection(Object target) {
        LoggerFactory.getLogger(Fault.class)
                .info("{} for {} ms: {}", kind.getReportName(), duration.toMillis(), target);
    }
}
