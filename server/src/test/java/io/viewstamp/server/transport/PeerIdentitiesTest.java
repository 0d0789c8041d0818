package io.viewstamp.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PeerIdentitiesTest {
    @Test
    void refusedInvitationsAreReportedOnlyOnceTheyOutlastAJoin() {
        PeerIdentities identities = new PeerIdentities("n1");

        assertThat(LongStream.of(60_000, 60_050, 61_900, 62_000, 90_000)
                        .mapToObj(nowMillis -> identities.recordRefusedInvitation(MILLISECONDS.toNanos(nowMillis))))
                .containsExactly(false, false, false, true, true);
    }
}
