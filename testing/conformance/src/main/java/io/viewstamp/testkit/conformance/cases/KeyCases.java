package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.FinishRestoreRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import io.viewstamp.testkit.history.Call;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and writes without faults. */
final class KeyCases {
    private KeyCases() {}

    static void checkKeys(CaseContext context) {
        RecordingClient client = context.connect();
        Invocation handle = client.getHandle();
        checkEqual(
                "an absent key",
                handle.call("get", "key", "a/1").path("entries").size(),
                0);
        long createRevision = client.put("a/1", "first");
        long modRevision = client.put("a/1", "grüße\n🚚");
        JsonNode entry = handle.call("get", "key", "a/1").path("entries").path(0);
        checkEqual("value", entry.path("value").asText(), "grüße\n🚚");
        checkEqual("create_revision", entry.path("create_revision").asLong(), createRevision);
        checkEqual("mod_revision", entry.path("mod_revision").asLong(), modRevision);
        checkEqual("version", entry.path("version").asLong(), 2L);

        JsonNode mismatch = client.call(Call.compareAndSet("a/1", "stale", createRevision));
        checkEqual("succeeded", mismatch.path("succeeded").asBoolean(), false);
        checkEqual("the current entry", mismatch.path("current").path(0), entry);
        for (Call call : List.of(Call.compareAndSet("a/1", "third", modRevision), Call.compareAndSet("a/2", "", 0))) {
            checkEqual("succeeded", client.call(call).path("succeeded").asBoolean(), true);
            client.call(Call.get(call.key()));
        }
        client.put("a0", "after the prefix");
        checkEqual("the keys of a prefix", listKeys(handle.call("list", "prefix", "a/")), List.of("a/1", "a/2"));
        checkEqual("all keys", listKeys(handle.call("list", "prefix", "")), List.of("a/1", "a/2", "a0"));
        checkEqual(
                "deleted_count",
                client.call(Call.delete("a0")).path("deleted_count").asLong(),
                1L);
        checkEqual(
                "deleted_count",
                client.call(Call.delete("a0")).path("deleted_count").asLong(),
                0L);
        checkEqual(
                "deleted_count",
                handle.call("delete", "prefix", "a/").path("deleted_count").asLong(),
                2L);

        // More writes than a client may have pending at a node.
        IntStream.range(0, 5000)
                .mapToObj(index -> client.start(Call.put("pipelined/" + index % 7, "v" + index)))
                .toList()
                .forEach(Invocation::awaitResult);
    }

    static void checkTransactions(CaseContext context) {
        Invocation client = context.connect().getHandle();
        long revision = client.call("put", "key", "queue/1", "value", "job")
                .path("revision")
                .asLong();
        Object[] claim = {
            "conditions", List.of(Map.of("key", "owner", "mod_revision", 0L), Map.of("key", "queue/1", "value", "job")),
            "then",
                    List.of(
                            Map.of("op", "put", "key", "owner", "value", "me"),
                            Map.of("op", "delete", "prefix", "queue/"),
                            Map.of("op", "get", "prefix", "")),
            "otherwise", List.of(Map.of("op", "get", "key", "owner"))
        };
        JsonNode first = client.call("commit", claim);
        checkEqual("succeeded", first.path("succeeded").asBoolean(), true);
        checkTrue(first.path("revision").asLong() > revision, "the transaction took no revision: " + first);
        checkEqual(
                "deleted_count",
                first.path("results").path(1).path("deleted_count").asLong(),
                1L);
        checkEqual("the keys after the deletion", listKeys(first.path("results").path(2)), List.of("owner"));

        JsonNode second = client.call("commit", claim);
        checkEqual("succeeded", second.path("succeeded").asBoolean(), false);
        checkEqual(
                "the other branch",
                second.path("results").path(0),
                first.path("results").path(2));

        List<Object> read = List.of(Map.of("op", "get", "key", "owner"));
        JsonNode readOnly = client.call("commit", "then", read);
        checkEqual("a read-only transaction", readOnly.path("results"), second.path("results"));
        client.send("commit", "then", read, "fence", Map.of("election", "e", "token", 1L))
                .awaitError("fenced", "");

        // A double cannot represent either sum.
        long delta = -(1L << 53) - 1;
        List<Object> increment = List.of(Map.of("op", "increment", "key", "counter", "delta", delta));
        for (long expected : List.of(delta, 2 * delta)) {
            JsonNode result =
                    client.call("commit", "then", increment).path("results").path(0);
            checkEqual("incremented_value", result.path("incremented_value").asLong(), expected);
        }
    }

    static void checkLargeResponses(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        Namespace reference = context.getReferenceNamespace();
        String value = "v".repeat(Limits.MAX_VALUE_BYTES);
        List<String> keys =
                IntStream.range(0, 5).mapToObj(index -> "large/" + index).toList();
        keys.forEach(key -> client.getHandle().call("put", "key", key, "value", value));
        // A key that is deleted between two pages stays in the list, whose pages all have one revision.
        client.getProxy().setInterceptor(new Interceptor() {
            private @Nullable RangeResponse firstPage;

            @Override
            public synchronized void onResponse(ProxiedConnection connection, Request request, Response response) {
                if (!response.hasRange()
                        || !request.getRange().getKey().toStringUtf8().equals("large/")) {
                    connection.sendToClient(response);
                    return;
                }
                if (firstPage == null) {
                    firstPage = response.getRange();
                    reference.delete(keys.getLast());
                }
                // A client may repeat a late request. Every attempt gets the page from before the deletion.
                connection.sendToClient(response.toBuilder().setRange(firstPage).build());
            }
        });
        long revision = reference.getInfo().getRevision();
        JsonNode page = client.getHandle().call("list", "prefix", "large/");
        checkEqual("the listed keys", listKeys(page), keys);
        checkEqual("the last value", page.path("entries").path(4).path("value").asText(), value);
        checkTrue(
                page.path("revision").asLong() >= revision
                        && page.path("revision").asLong() < reference.getInfo().getRevision(),
                "the list has revision=" + page.path("revision") + ", which is not that of its first page");
        client.getHandle()
                .send(
                        "commit",
                        "then",
                        List.of(Map.of("op", "get", "prefix", "large/"), Map.of("op", "get", "prefix", "large/")))
                .awaitError("invalid_argument", "");
    }

    /** A double cannot represent these revisions. */
    static void checkLargeRevisions(CaseContext context) {
        Admin admin = context.getCluster().getLocalCluster().getAdmin();
        String name = context.getNamespaceName() + "-restored";
        Route route = admin.createNamespace(CreateNamespaceRequest.newBuilder()
                .setNamespace(name)
                .setRestore(true)
                .build());
        admin.call(AdminRequest.newBuilder()
                .setFinishRestore(FinishRestoreRequest.newBuilder()
                        .setNamespace(name)
                        .setGroupId(route.getGroupId())
                        .setBackupRevision((1L << 59) + 1)));
        Invocation client = context.sendConnect("namespace", name);
        client.awaitResult();
        long revision =
                client.call("put", "key", "k", "value", "1").path("revision").asLong();
        Namespace reference = context.getCluster().getLocalCluster().getClient().getNamespace(name);
        checkEqual("revision", revision, reference.get("k").orElseThrow().modRevision());
        JsonNode result = client.call("compare_and_set", "key", "k", "value", "2", "expected_revision", revision);
        checkEqual("succeeded", result.path("succeeded").asBoolean(), true);
        long nextRevision = result.path("revision").asLong();
        JsonNode event = client.open("watch", "prefix", "k", "start_revision", nextRevision)
                .awaitEvent("change");
        checkEqual(
                "the first event's revision",
                event.path("entry").path("mod_revision").asLong(),
                nextRevision);
    }

    static List<String> listKeys(JsonNode result) {
        return result.path("entries")
                .valueStream()
                .map(entry -> entry.path("key").asText())
                .toList();
    }
}
