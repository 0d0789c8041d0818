package io.viewstamp.cli.shards;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadEventsTest {
    @ParameterizedTest
    @CsvSource({"3, -1, load=-1 of shard=3", "3, 1e999, load=Infinity", "3, null, load=null", "1.5, 1, shard=1.5"})
    void invalidEventIsNamedOnce(String shard, String load, String expected) throws IOException {
        List<String> errors = new ArrayList<>();
        LoadEvents events = new LoadEvents(errors::add);

        for (int count = 0; count < 2; count++) {
            events.handleEvent(new ObjectMapper().readTree("{\"shard\": " + shard + ", \"load\": " + load + "}"));
        }

        assertThat(errors).singleElement().asString().contains(expected);
    }
}
