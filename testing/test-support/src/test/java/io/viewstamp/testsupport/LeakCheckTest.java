package io.viewstamp.testsupport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.ResourceLeakDetector;
import io.netty.util.ResourceLeakDetectorFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LeakCheckTest {
    private final ResourceLeakDetector<StringBuilder> detector =
            ResourceLeakDetectorFactory.instance().newResourceLeakDetector(StringBuilder.class);

    @Test
    @Timeout(60)
    void onlyTheUnreleasedObjectIsReported() throws InterruptedException {
        trackAndRelease();
        trackAndForget();

        List<String> reports = List.of();
        while (reports.isEmpty()) {
            Thread.sleep(1);
            reports = LeakCheckExtension.takeReports();
        }

        assertThat(reports).singleElement().asString().contains("trackAndForget");
    }

    private void trackAndRelease() {
        StringBuilder resource = new StringBuilder();
        detector.track(resource).close(resource);
    }

    private void trackAndForget() {
        assertThat(detector.track(new StringBuilder())).isNotNull();
    }
}
