package io.viewstamp.testkit.conformance.cases;

import static io.viewstamp.testkit.conformance.fixture.Checks.checkEqual;
import static io.viewstamp.testkit.conformance.fixture.Checks.checkTrue;
import static io.viewstamp.testkit.conformance.fixture.Checks.waitUntil;

import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Request;
import io.viewstamp.testkit.conformance.fixture.CaseContext;
import io.viewstamp.testkit.conformance.fixture.Invocation;
import io.viewstamp.testkit.conformance.fixture.RecordingClient;
import io.viewstamp.testkit.conformance.proxy.Interceptor;
import io.viewstamp.testkit.conformance.proxy.ProxiedConnection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Calls that fail or wait must not hold up the other calls of their client. */
final class BacklogCases {
    private static final int WRITE_COUNT = 400;
    private static final int READ_COUNT = 1500;

    /** Exceeds Python's default limit of recursion. */
    private static final int CAMPAIGN_COUNT = 1200;

    private BacklogCases() {}

    /** The refusal of an invalid write consumes its request number, and that of a denied one does not. */
    static void checkRefusedWrites(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                String value =
                        request.getWrite().getCommand().getPut().getValue().toStringUtf8();
                Request.Builder forwarded = request.toBuilder();
                if (value.equals("invalid_argument")) {
                    forwarded
                            .getWriteBuilder()
                            .getCommandBuilder()
                            .getPutBuilder()
                            .clearKey();
                }
                if (value.equals("permission_denied")) {
                    connection.sendFailure(
                            request.getId(), Failure.newBuilder().setCode(FailureCode.PERMISSION_DENIED));
                } else {
                    connection.sendToNode(forwarded.build());
                }
            }
        });
        List<Invocation> puts = IntStream.range(0, WRITE_COUNT)
                .mapToObj(index -> client.getHandle().send("put", "key", "k/" + index, "value", getRefusal(index)))
                .toList();
        long previousRevision = 0;
        int appliedCount = 0;
        for (int index = 0; index < WRITE_COUNT; index++) {
            if (getRefusal(index).isEmpty()) {
                long revision = puts.get(index).awaitResult().path("revision").asLong();
                checkTrue(revision > previousRevision, "the put with index=" + index + " preceded an earlier one");
                previousRevision = revision;
                appliedCount++;
            } else {
                // After a stall the client may have several attempts open, and then cannot know the outcome.
                String type = puts.get(index)
                        .awaitResponse()
                        .path("error")
                        .path("type")
                        .asText();
                checkTrue(
                        type.equals(getRefusal(index)) || type.equals("outcome_unknown"),
                        "the refused put with index=" + index + " returned the error type=" + type);
            }
        }
        checkEqual(
                "the number of keys",
                client.getHandle().call("list", "prefix", "k/").path("entries").size(),
                appliedCount);
    }

    /** Returns the expected error type of a put, or an empty string. It is also the put's value. */
    private static String getRefusal(int index) {
        if (index % 100 == 51) {
            return "permission_denied";
        }
        return index % 5 == 0 ? "invalid_argument" : "";
    }

    static void checkFirstWrite(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        AtomicInteger refusalCount = new AtomicInteger();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.hasRange()) {
                    refusalCount.incrementAndGet();
                    connection.sendFailure(
                            request.getId(),
                            Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis(100));
                } else {
                    connection.sendToNode(request);
                }
            }
        });
        List<Invocation> reads = IntStream.range(0, READ_COUNT)
                .mapToObj(_ -> client.getHandle().send("list", "prefix", "other/"))
                .toList();
        waitUntil("a refused read", () -> refusalCount.get() > 0);
        client.put("k", "first");
        checkTrue(reads.stream().noneMatch(Invocation::isDone), "the first write has waited for the timeout of a read");
        client.getProxy().setInterceptor(Interceptor.FORWARD);
        reads.forEach(Invocation::awaitResult);
    }

    static void checkCancelledCampaigns(CaseContext context) {
        RecordingClient client = context.connectThroughProxy();
        Invocation session = client.openSession();
        client.getProxy().setInterceptor(new Interceptor() {
            @Override
            public void onRequest(ProxiedConnection connection, Request request) {
                if (request.hasWrite()) {
                    connection.sendFailure(
                            request.getId(),
                            Failure.newBuilder().setCode(FailureCode.OVERLOADED).setRetryDelayMillis(100));
                } else {
                    connection.sendToNode(request);
                }
            }
        });
        for (int index = 0; index < CAMPAIGN_COUNT; index++) {
            Invocation campaign = session.send("campaign", "election", "e", "value", "v");
            campaign.send("close");
            campaign.awaitError("cancelled", "");
        }
        client.getProxy().setInterceptor(Interceptor.FORWARD);
        Invocation leadership = session.open("campaign", "election", "e", "value", "v");
        checkTrue(leadership.call("is_leader").path("is_leader").asBoolean(), "the last campaign has lost its grant");
    }
}
