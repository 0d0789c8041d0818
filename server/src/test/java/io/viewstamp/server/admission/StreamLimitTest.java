package io.viewstamp.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.WatchGrantsRequest;
import io.viewstamp.protocol.WatchRequest;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamLimitTest {
    /** All etcd clients of an event loop share one connection. */
    @Test
    void connectionHasNoLimitOfStreamsBesideThatOfTheNamespace() {
        TestSource source = new TestSource(
                new TestLoop(), new TestLoop().createLimit(1 << 20).createGroupShare());
        Request.Builder watch = Request.newBuilder().setWatch(WatchRequest.getDefaultInstance());
        assertThat(Stream.generate(() -> source.tryOpen(watch, 1))
                        .limit(150_000)
                        .filter(Objects::nonNull)
                        .count())
                .isEqualTo(150_000);

        assertThat(source.tryOpen(Request.newBuilder().setWatchGrants(WatchGrantsRequest.getDefaultInstance()), 1))
                .isNotNull();
    }
}
