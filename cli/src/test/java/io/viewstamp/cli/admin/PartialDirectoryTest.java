package io.viewstamp.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialDirectoryTest {
    @Test
    void concurrentRenameYieldsAllFilesOrNone(@TempDir Path parent) throws IOException, InterruptedException {
        PartialDirectory partial = new PartialDirectory(parent, "backup");
        for (int index = 0; index < 500; index++) {
            Files.createFile(partial.getPath().resolve(index + ".backup"));
        }

        Thread shutdownHook = Thread.ofPlatform().start(partial::close);
        String[] names;
        do {
            names = partial.getPath().toFile().list();
        } while (names != null && names.length == 500 && shutdownHook.isAlive());

        assertThatThrownBy(
                        () -> Files.move(partial.getPath(), parent.resolve("backup"), StandardCopyOption.ATOMIC_MOVE))
                .isInstanceOf(NoSuchFileException.class);
        shutdownHook.join();
        assertThat(parent).isEmptyDirectory();
    }
}
