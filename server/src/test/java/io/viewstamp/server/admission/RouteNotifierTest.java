package io.viewstamp.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RouteNotifierTest {
    private final TestLoop loop = new TestLoop();
    private final RouteNotifier notifier = new RouteNotifier();
    private final Response notice =
            Response.newBuilder().setRouteChange(Route.newBuilder().setView(1)).build();

    private List<TestSource> addSources(int count) {
        RequestLimit.GroupShare share = new TestLoop().createLimit(1000).createGroupShare();
        List<TestSource> sources =
                Stream.generate(() -> new TestSource(loop, share)).limit(count).toList();
        sources.forEach(source -> source.routeNotice = notice);
        notifier.addCallers(sources.stream().map(source -> source.caller).toList());
        return sources;
    }

    @Test
    void everyClientGetsOneNoticeAtALimitedRate() {
        List<TestSource> sources = addSources(100);
        notifier.sendNextNotices();
        assertThat(sources).filteredOn(source -> !source.responses.isEmpty()).hasSize(64);
        notifier.addCallers(sources.stream().map(source -> source.caller).toList());
        notifier.sendNextNotices();
        assertThat(sources).allMatch(source -> source.responses.equals(List.of(notice)));
    }

    @Test
    void noticePrecedesAResponseAndIsNotRepeated() {
        TestSource source = addSources(1).getFirst();
        source.tryOpen(TestSource.createRead(), 1);
        Response response = Response.newBuilder().setId(1).build();
        source.caller.send(response);
        notifier.sendNextNotices();
        assertThat(source.responses).containsExactly(notice, response);
    }

    @Test
    void primaryOnlySourceAndFullConnectionGetNoNotice() {
        List<TestSource> sources = addSources(2);
        sources.get(0).acceptsAnyMember = false;
        sources.get(1).writable = false;
        notifier.sendNextNotices();
        assertThat(sources).allMatch(source -> source.responses.isEmpty());
    }
}
