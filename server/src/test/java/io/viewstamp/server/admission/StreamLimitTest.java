package io.viewstamp.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.WatchGrantsRequest;
import io.viewstamp.protocol.WatchRequest;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamLimitTest {
    @Test
    void connectionWithItsLimitOfWatchesOpensAStreamOfGrants() {
        TestSource source = new TestSource(new TestLoop(), new RequestLimit(1 << 20).createGroupShare());
        Request.Builder watch = Request.newBuilder().setWatch(WatchRequest.getDefaultInstance());
        assertThat(Stream.generate(() -> source.tryOpen(watch, 1))
                        .takeWhile(Objects::nonNull)
                        .count())
                .isEqualTo(16_384);

        assertThat(source.tryOpen(Request.newBuilder().setWatchGrants(WatchGrantsRequest.getDefaultInstance()), 1))
                .isNotNull();
    }
}
