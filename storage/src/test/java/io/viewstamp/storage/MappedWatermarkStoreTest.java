package io.viewstamp.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.storage.WatermarkStore.Watermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MappedWatermarkStoreTest {
    private static final Watermark WATERMARK = new Watermark(1, 11, 5);

    @TempDir
    Path runtimePath;

    private MappedWatermarkStore store;

    @BeforeEach
    void createWatermark() throws IOException {
        store = openStore("a");
        store.prepare(WATERMARK);
        store.activatePrepared();
    }

    @AfterEach
    void closeStore() throws IOException {
        store.close();
    }

    @Test
    void refusesADirectoryThatIsInUse() {
        assertThatThrownBy(() -> openStore("b"))
                .isInstanceOf(StorageRefusedException.class)
                .hasMessageContaining("runtime directory " + runtimePath);
    }

    @Test
    void keepsOnlyTheWatermarkOfTheSameNode() throws IOException {
        reopenStore("a");
        assertThat(store.read()).isEqualTo(WATERMARK);
        reopenStore("b");
        assertThat(store.read()).isNull();
    }

    @Test
    void keepsAClaimIdUntilTheNextRunBegins() throws IOException {
        assertThat(store.reserveClaimId(11, 1)).isEqualTo(1);
        reopenStore("a");
        assertThat(store.reserveClaimId(11, 2)).isEqualTo(1);
        store.prepare(new Watermark(2, 13, 1));
        assertThat(store.read()).isEqualTo(WATERMARK);
        store.activatePrepared();
        assertThat(store.reserveClaimId(11, 3)).isEqualTo(3);
        assertThat(store.reserveClaimId(13, 4)).isEqualTo(4);
    }

    @Test
    void runsWithoutAWatermarkOnAFullFileSystem() throws IOException {
        Files.createSymbolicLink(runtimePath.resolve("watermark.tmp"), Path.of("/dev/full"));
        store.prepare(new Watermark(2, 13, 1));
        assertThat(store.read()).isEqualTo(WATERMARK);
        store.activatePrepared();
        store.advance(2);
        assertThat(store.read()).isNull();
    }

    @Test
    void handsDepositsToOneProcessOfTheSameNode() throws IOException {
        Map<String, Long> runIdsByNode = Map.of("b", 21L, "zone/c", -23L);
        store.storeDeposits(runIdsByNode);
        reopenStore("a");
        assertThat(store.takeDeposits()).isEqualTo(runIdsByNode);
        assertThat(store.takeDeposits()).isEmpty();
        store.storeDeposits(runIdsByNode);
        reopenStore("d");
        assertThat(store.takeDeposits()).isEmpty();
    }

    private void reopenStore(String nodeName) throws IOException {
        store.close();
        store = openStore(nodeName);
    }

    private MappedWatermarkStore openStore(String nodeName) throws IOException {
        var opened = new MappedWatermarkStore(runtimePath, new UUID(0, 1));
        opened.acquireDirectory(nodeName);
        return opened;
    }
}
