package io.viewstamp.statemachine.watch;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.watchGrants;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Grant;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    @Test
    void longListOfGrantsIsSentInPagesAndIncludesGrantsBeforeTheCursor() {
        long sessionId = group.openSession(60_000);
        List<String> elections = IntStream.range(0, 3000)
                .mapToObj(index -> "x".repeat(1000) + index)
                .toList();
        elections.forEach(election -> group.execute(campaign(election, sessionId)));
        TestCaller owner = new TestCaller();
        owner.responseLimit = 1;
        group.send(watchGrants(sessionId), owner);
        group.runUntilIdle();
        assertThat(owner.getOnlyResponse().getSerializedSize()).isLessThan(1_100_000);

        group.execute(campaign("first", sessionId));
        owner.responseLimit = Integer.MAX_VALUE;
        group.advanceTime(1_100);

        assertThat(owner.responses).allMatch(response -> response.getSerializedSize() < 1_100_000);
        Set<String> reported = owner.responses.stream()
                .flatMap(response -> response.getWatchGrants().getGrantsList().stream())
                .map(Grant::getElection)
                .collect(Collectors.toSet());
        assertThat(reported.containsAll(elections)).isTrue();
        assertThat(reported.contains("first")).isTrue();
        int responseCount = owner.responses.size();
        group.advanceTime(1_100);
        assertThat(owner.responses.size()).isEqualTo(responseCount);
    }
}
