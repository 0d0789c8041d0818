package io.viewstamp.testkit.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.testkit.conformance.cases.Case;
import io.viewstamp.testkit.conformance.cases.Cases;
import io.viewstamp.testkit.conformance.proxy.Defect;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlantedDefectTest {
    private static ConformanceSuite suite;

    @BeforeAll
    static void startSuite() {
        suite = new ConformanceSuite(ConformanceSuite.findAdapterCommand(ClientDirectories.CHECKOUT, "java"), null);
    }

    @AfterAll
    static void closeSuite() {
        suite.close();
    }

    @ParameterizedTest
    @CsvSource({
        "RETRY_WITH_NEW_NUMBER, lost-responses, DUPLICATED_WRITE",
        "LATE_WATCH_RESUMPTION, watch-resumption, WATCH_GAP",
    })
    void caseReportsTheDefect(Defect defect, String caseName, String expectedViolation) {
        assertViolation(defect, Cases.findCase(caseName), expectedViolation);
    }

    @Test
    void delayedRenewalReportsADeadlineThatCountsFromTheResponse() {
        assertViolation(
                Defect.DEADLINE_FROM_RESPONSE,
                Cases.createDelayedRenewalCase(Duration.ofSeconds(21)),
                "ms after the TTL since the last renewal was sent");
    }

    private static void assertViolation(Defect defect, Case testCase, String expectedViolation) {
        List<String> violations =
                suite.runCases(List.of(testCase), defect, _ -> {}).getFirst().violations();

        assertThat(violations).anySatisfy(violation -> assertThat(violation).contains(expectedViolation));
    }
}
