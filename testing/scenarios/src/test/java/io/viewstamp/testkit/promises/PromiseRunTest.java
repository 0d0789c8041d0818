package io.viewstamp.testkit.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.cluster.ClusterOptions;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PromiseRunTest {
    @Test
    void fixedScenariosKeepEveryPromise() {
        Map<Promise, Verdict> verdicts =
                Promise.checkAll(PromiseRun.recordRun(1, new ClusterOptions(5), Duration.ZERO, false));
        // This scenario takes a minute by design, so only check-promises runs it.
        verdicts.remove(Promise.TOKENS_AFTER_FORCED_RECOVERY);

        assertThat(verdicts.values())
                .withFailMessage(() -> CheckPromisesCommand.formatText(verdicts))
                .allMatch(Verdict::isPassed);
    }
}
