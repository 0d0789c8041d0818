package io.viewstamp.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DownloadSchedulerTest {
    private final DownloadScheduler downloads = new DownloadScheduler(1000);
    private boolean recovering = true;

    @Test
    void downloadWaitsOnlyForAMuchLargerOneUntilThatHasRecovered() {
        downloads.addDownload(149, () -> true, 0);
        assertThat(downloads.mustWait(1, 0, 0)).isFalse();

        downloads.addDownload(300, () -> recovering, 0);
        assertThat(downloads.mustWait(200, 0, 0)).isTrue();
        assertThat(downloads.mustWait(201, 0, 0)).isFalse();

        recovering = false;
        assertThat(downloads.mustWait(200, 0, 0)).isFalse();
    }

    @Test
    void stalledDownloadLosesItsPrecedence() {
        downloads.addDownload(300, () -> true, 0);

        assertThat(downloads.mustWait(1, TimeUnit.SECONDS.toNanos(1), TimeUnit.MILLISECONDS.toNanos(1999)))
                .isTrue();
        assertThat(downloads.mustWait(1, TimeUnit.SECONDS.toNanos(1), TimeUnit.MILLISECONDS.toNanos(2000)))
                .isFalse();
    }

    @Test
    void restartedDownloadDoesNotProlongAWait() {
        long nowNanos = TimeUnit.SECONDS.toNanos(2);
        downloads.addDownload(300, () -> true, nowNanos);

        assertThat(downloads.mustWait(1, 1, nowNanos)).isTrue();
        assertThat(downloads.mustWait(1, 0, nowNanos)).isFalse();
    }
}
