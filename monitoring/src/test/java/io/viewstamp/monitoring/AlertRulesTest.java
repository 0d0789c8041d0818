package io.viewstamp.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
    @Test
    void alertsFireOnFaultsOnlyAtTheDefaultScrapeInterval() throws Exception {
        Process promtool;
        try {
            promtool = new ProcessBuilder("promtool", "test", "rules", "src/test/resources/alerts-test.yml")
                    .redirectErrorStream(true)
                    .start();
        } catch (IOException e) {
            if ("true".equals(System.getenv("CI"))) {
                throw e;
            }
            promtool = Assumptions.abort("promtool is not installed: " + e.getMessage());
        }
        String output = new String(promtool.getInputStream().readAllBytes(), UTF_8);
        assertThat(promtool.waitFor()).as("%s", output).isZero();
    }
}
