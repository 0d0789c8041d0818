package io.viewstamp.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.storage.Storage.CheckpointLoader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointFormatTest {
    @Test
    void readErrorIsThrownWhereasRejectedContentYieldsNull(@TempDir Path path) throws IOException {
        DataDirectory directory = new LocalDataDirectory(path);
        CheckpointFile file = new CheckpointFile("checkpoint-1", 1, 1);
        Files.write(path.resolve(file.getName()), new byte[100]);
        file.setSizeBytes(200);
        CheckpointLoader<String> rejectingLoader = _ -> {
            throw new IOException("invalid content");
        };

        assertThat(CheckpointFormat.loadContent(directory, file, rejectingLoader))
                .isNull();
        assertThatThrownBy(() -> CheckpointFormat.loadContent(directory, file, InputStream::readAllBytes))
                .isInstanceOf(EOFException.class);
    }
}
