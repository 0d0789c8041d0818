package io.viewstamp.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DownloadSchedulerTest {
    private final DownloadScheduler downloads = new DownloadScheduler(100);
    private boolean recovering = true;

    @Test
    void downloadWaitsOnlyForAMuchLargerOneUntilThatHasRecovered() {
        downloads.addDownload(99, () -> true, 0);
        assertThat(downloads.mustWait(1, 0)).isFalse();

        downloads.addDownload(300, () -> recovering, 0);
        assertThat(downloads.mustWait(200, 0)).isTrue();
        assertThat(downloads.mustWait(201, 0)).isFalse();

        recovering = false;
        assertThat(downloads.mustWait(200, 0)).isFalse();
    }

    @Test
    void stalledDownloadLosesItsPrecedence() {
        downloads.addDownload(300, () -> true, 0);

        assertThat(downloads.mustWait(1, TimeUnit.MILLISECONDS.toNanos(1999))).isTrue();
        assertThat(downloads.mustWait(1, TimeUnit.MILLISECONDS.toNanos(2000))).isFalse();
    }
}
