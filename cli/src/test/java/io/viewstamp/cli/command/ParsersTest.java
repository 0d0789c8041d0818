package io.viewstamp.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParsersTest {
    @Test
    void parsesTimesAsDateAndGitPrintThem() {
        for (String text : List.of(
                "2027-01-07 13:00:00 +0100",
                "2027-01-07T07:00:00-0500",
                "2027-01-07 12:00:00 UTC",
                "2027-01-07 12:00 +00:00",
                "2027-01-07T12:00:00,000000000+00:00")) {
            assertThat(Parsers.parseTime(text)).as(text).isEqualTo(Instant.parse("2027-01-07T12:00:00Z"));
        }
    }
}
