package io.viewstamp.statemachine;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PausedStreamTest {
    private final TestGroup group = TestGroup.createActive();

    @Test
    void streamsResumeWithoutANotificationThatTheirCallerIsWritable() {
        long sessionId = group.openSession(60_000);
        TestCaller watcher = group.openStream(watch("key", "", 0));
        TestCaller candidate = group.openStream(watchGrants(sessionId));
        watcher.responseLimit = 1;
        candidate.responseLimit = 1;
        group.execute(put("key", "value"));
        group.execute(campaign("owner", sessionId));

        watcher.responseLimit = Integer.MAX_VALUE;
        candidate.responseLimit = Integer.MAX_VALUE;
        group.advanceTime(1_100);

        assertThat(watcher.getEvents()).hasSize(1);
        assertThat(candidate.responses.getLast().getWatchGrants().getGrantsList())
                .hasSize(1);
    }
}
