package io.viewstamp.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormatsTest {
    @ParameterizedTest
    @CsvSource({"500ms,500", "10s,10000", "1.5s,1500", ".5S,500", "1m30s,90000", "1h 1min,3660000", "2 days,172800000"})
    void parsesDurations(String text, long expectedMillis) {
        assertThat(Durations.parse(text)).isEqualTo(Duration.ofMillis(expectedMillis));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "10", "s", "-1s", "0s", "1x", "1s5", "25d", "99999999999999999999h"})
    void refusesInvalidDurations(String text) {
        assertThatThrownBy(() -> Durations.parse(text)).hasMessageContaining("'" + text + "'");
    }

    @Test
    void pathIsReadAsTypedUnlessItsLiteralFormExists(@TempDir Path directory) throws IOException {
        assertThat(Parsers.parsePath("~/state")).isEqualTo(Path.of(System.getProperty("user.home"), "state"));
        assertThat(Parsers.parsePath("~state")).isEqualTo(Path.of("~state"));
        String withSpace = directory + "/state ";
        assertThat(Parsers.parsePath(withSpace)).isEqualTo(directory.resolve("state"));

        Path existing = Files.createDirectory(Path.of(withSpace));

        assertThatThrownBy(() -> Parsers.parsePath(withSpace)).hasMessageContaining("write '" + existing + "/'");
        assertThat(Parsers.parsePath(existing + "/")).isEqualTo(existing);
    }

    @Test
    void parsesAddresses() {
        assertThat(HostAndPort.parse("node-1.example:80")).isEqualTo(new HostAndPort("node-1.example", 80));
        assertThat(HostAndPort.parse("[::1]:7401"))
                .isEqualTo(new HostAndPort("::1", 7401))
                .hasToString("[::1]:7401");
        assertThatThrownBy(() -> HostAndPort.parse("::1:7401")).hasMessageContaining("HOST:PORT");
    }

    @Test
    void escapesControlCharactersAndInvalidText() {
        assertThat(Text.escape(ByteString.copyFromUtf8("é\t\n\\n\033[0m"))).isEqualTo("é\\t\\n\\\\n\\x1b[0m");
        assertThat(Text.escape(ByteString.fromHex("61ff00"))).isEqualTo("a\\xff\\x00");
    }

    @Test
    void alignsTableColumns() {
        Table table = new Table("A", "B");
        table.addRow("long", "");
        table.addRow("%s", 1);

        assertThat(table).hasToString("A     B\nlong  -\n%s    1");
    }
}
