package io.viewstamp.testkit.monitoring;

import io.viewstamp.testkit.programs.Programs;
import io.viewstamp.testkit.programs.RunningProgram;
import java.util.List;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
    @Test
    void alertsFireOnFaultsOnlyAtTheDefaultScrapeInterval() {
        Programs.requirePromtool();
        try (RunningProgram promtool =
                new RunningProgram(List.of("promtool", "test", "rules", "src/test/resources/alerts-test.yml"))) {
            promtool.waitForSuccess();
        }
    }
}
