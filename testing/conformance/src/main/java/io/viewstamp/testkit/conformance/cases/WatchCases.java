package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.WatchResponse;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import io.viewstamp.testkit.history.Call;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A watch delivers each event once and in order, or ends with an error. */
final class WatchCases {
    private WatchCases() {}

    static void checkResumption(CaseContext context) {
        RecordingClient writer = context.connect();
        RecordingClient watcher = context.connectThroughProxy();
        long startRevision = writer.put("k/before", "0");
        // The first interruption precedes the first event, so only the first response tells where to resume.
        Invocation watch = watcher.watch("k/", startRevision, 0);
        for (int round = 0; round < 3; round++) {
            watcher.getProxy().setInterceptor(new Interceptor() {
                @Override
                public void onResponse(ProxiedConnection connection, Request request, Response response) {
                    if (!response.hasWatch()) {
                        connection.sendToClient(response);
                    }
                }
            });
            writer.put("k/a", "missed-" + round);
            writer.call(Call.delete("k/a"));
            writer.put("outside", "v" + round);
            watcher.getProxy().restartWith(Interceptor.FORWARD);
            awaitRevision(watch, writer.put("k/b", "v" + round));
        }
        checkEqual("the number of events", watch.listEvents("change").size(), 9);

        Invocation replay = writer.watch("k/", startRevision - 1);
        watch.call("close");
        awaitRevision(replay, writer.put("k/b", "after the close"));
        checkEqual("the number of replayed events", replay.listEvents("change").size(), 11);
        checkEqual(
                "the number of events after the close",
                watch.listEvents("change").size(),
                9);
    }

    /** The connection closes after each of the first fragments of one large revision. */
    static void checkFragments(CaseContext context) {
        Namespace reference = context.getReferenceNamespace();
        List<String> keys = IntStream.range(1000, 6000)
                .mapToObj(index -> "k/" + index + "x".repeat(500))
                .toList();
        keys.stream().map(key -> reference.putAsync(key, "v")).toList().forEach(CompletableFuture::join);
        RecordingClient watcher = context.connectThroughProxy();
        Invocation watch = watcher.getHandle().open("watch", "prefix", "k/", "start_revision", 0L);
        AtomicInteger fragmentCount = new AtomicInteger();
        AtomicBoolean acceptsFragments = new AtomicBoolean();
        watcher.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onResponse(ProxiedConnection connection, Request request, Response response) {
                connection.sendToClient(response);
                acceptsFragments.compareAndSet(false, request.getWatch().getAcceptFragments());
                WatchResponse fragment = response.getWatch();
                if (fragment.getEventsCount() > 0
                        && fragment.getNextChangeIndex() != 0
                        && fragmentCount.incrementAndGet() <= 3) {
                    connection.close();
                }
            }
        });
        reference.delete(KeyRange.prefix("k/"));
        awaitRevision(watch, reference.put("k/last", "v"));
        checkTrue(
                fragmentCount.get() > 0 || !acceptsFragments.get(),
                "the node sent no fragment, so the case is ineffective");
        List<String> deletedKeys = watch.listEvents("change").stream()
                .filter(event -> event.path("deleted").asBoolean())
                .map(event -> event.path("entry").path("key").asText())
                .toList();
        checkEqual("the number of deletion events", deletedKeys.size(), keys.size());
        checkTrue(deletedKeys.equals(keys), "the deletion events are not those of the deleted keys, in order");
    }

    static void checkCompaction(CaseContext context) {
        RecordingClient client = context.connect();
        long firstRevision = client.put("k", "1");
        client.put("k", "2");
        CompactRequest.Builder compaction = CompactRequest.newBuilder().setRevision(client.put("k", "3"));
        context.getReferenceNamespace()
                .getRaw()
                .execute(Command.newBuilder().setCompact(compaction).build())
                .join();
        Invocation watch = client.getHandle().send("watch", "prefix", "k", "start_revision", firstRevision);
        JsonNode response = watch.awaitResponse();
        JsonNode error = (response.has("error") ? response : watch.awaitEvent("error")).path("error");
        checkEqual("the error", error.path("type").asText(), "compacted");
    }

    static void awaitRevision(Invocation watch, long revision) {
        waitUntil("the watch event of revision=" + revision, () -> {
            checkEqual("the errors of the watch", watch.listEvents("error"), List.of());
            return watch.listEvents("change").stream()
                    .anyMatch(event -> event.path("entry").path("mod_revision").asLong() >= revision);
        });
    }
}
