package io.viewstamp.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilePrefetcherTest {
    private static final String SEGMENT_NAME = SegmentPool.getFileName(1, 0);
    private static final String CHECKPOINT_NAME = CheckpointFile.NAME_PREFIX + "1-1-1.1";

    @TempDir
    Path path;

    private final List<Object> openedNames = new ArrayList<>();

    @BeforeEach
    void createFiles() throws IOException {
        for (String name : List.of(Manifest.FILE_NAME, SEGMENT_NAME, CHECKPOINT_NAME)) {
            Files.write(path.resolve(name), new byte[300_000]);
        }
    }

    /** Reads on the calling thread, and requires the directory's lock for each file. */
    private void runPrefetcher(Path directoryPath) {
        DataDirectory directory = new LocalDataDirectory(directoryPath);
        DataDirectory observed = (DataDirectory) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DataDirectory.class}, (_, method, arguments) -> {
                    if (method.getName().equals("openForReading")) {
                        assertThatThrownBy(directory::lock).isInstanceOf(StorageRefusedException.class);
                        openedNames.add(arguments[0]);
                    }
                    try {
                        return method.invoke(directory, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        new FilePrefetcher(observed, Runnable::run, 2).stopReading();
    }

    @Test
    void readsTheLogFirstAndReleasesTheLock() throws IOException {
        runPrefetcher(path);

        assertThat(openedNames).containsExactly(SEGMENT_NAME, CHECKPOINT_NAME);
        new LocalDataDirectory(path).lock().close();
    }

    @Test
    void readsNothingOfARunningNode() throws IOException {
        try (Closeable _ = new LocalDataDirectory(path).lock()) {
            runPrefetcher(path);
        }

        assertThat(openedNames).isEmpty();
    }

    @Test
    void createsNoDirectory() {
        runPrefetcher(path.resolve("absent"));

        assertThat(path.resolve("absent")).doesNotExist();
    }
}
