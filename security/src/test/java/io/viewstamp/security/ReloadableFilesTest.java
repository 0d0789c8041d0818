package io.viewstamp.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReloadableFilesTest {
    @Test
    void restoredFileReplacesTheFallback(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("file"), "valid");
        ReloadableFiles<String> files = new ReloadableFiles<>(
                List.of(file), ReloadableFilesTest::parseContents, (previous, contents) -> "restricted " + previous);

        Files.writeString(file, "invalid");
        files.reloadFiles(false);
        files.reloadFiles(false);
        assertThat(files.getValue()).isEqualTo("restricted valid");

        Files.writeString(file, "valid");
        files.reloadFiles(false);
        assertThat(files.getValue()).isEqualTo("valid");
    }

    private static String parseContents(byte[][] contents) throws IOException {
        String text = new String(contents[0], UTF_8);
        if (!text.equals("valid")) {
            throw new IOException("text=" + text + " is invalid");
        }
        return text;
    }
}
