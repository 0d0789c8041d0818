package io.viewstamp.client;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.RenewSessionsResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.List;

/** A client on a {@link ScriptedCluster} whose primary is node a. */
abstract class ScriptedTest {
    final ScriptedCluster cluster = new ScriptedCluster();
    final VirtualLoop loop = cluster.loop;
    final ScriptedCluster.Node a = cluster.a;
    final ScriptedCluster.Node b = cluster.b;
    final ScriptedCluster.Node c = cluster.c;
    final ViewstampClient client = cluster.createBuilder().build();
    final Namespace namespace = client.getNamespace(ScriptedCluster.NAMESPACE);

    /** Kills node a after node b has become the primary. */
    final void failOverToB() {
        cluster.route = ScriptedCluster.createRoute(1, 1);
        a.kill();
    }

    static KeyValue createKeyValue(String key, long revision) {
        return KeyValue.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFromUtf8("v" + revision))
                .setModRevision(revision)
                .build();
    }

    static Response.Builder createRange(long revision, boolean more, KeyValue... keyValues) {
        return Response.newBuilder()
                .setRange(RangeResponse.newBuilder()
                        .setRevision(revision)
                        .setMore(more)
                        .addAllKeyValues(List.of(keyValues)));
    }

    static Response.Builder createGrant(String election, long token, boolean releaseRequested) {
        return Response.newBuilder()
                .setWatchGrants(GrantsUpdate.newBuilder()
                        .addGrants(Grant.newBuilder()
                                .setElection(election)
                                .setToken(token)
                                .setReleaseRequested(releaseRequested)));
    }

    static Response.Builder createRenewal(long ttlMillis) {
        return Response.newBuilder()
                .setRenewSessions(RenewSessionsResponse.newBuilder().addTtlMillis(ttlMillis));
    }

    /** Loses the result of the pending command, and lets node b refuse its repetition. */
    final void refuseAfterUnknownOutcome(Command.BodyCase body) {
        a.takeCommand(body);
        failOverToB();
        b.takeCommand(body).reject(FailureCode.CLIENT_EVICTED);
        b.takeCommand(Command.BodyCase.UNREGISTER_CLIENT).respondWithRevision(1);
        loop.advanceMillis(10);
        b.takeCommand(body).reject(FailureCode.QUOTA_EXCEEDED);
    }

    /** Lets the window of the connection to node a grow to its maximum. */
    final void openSendWindow() {
        for (int index = 0; index < 20_000; index++) {
            var unused = namespace.getAsync("key");
        }
        for (var reads = a.takeAll(Request.BodyCase.RANGE);
                !reads.isEmpty();
                reads = a.takeAll(Request.BodyCase.RANGE)) {
            reads.forEach(read -> read.respond(createRange(1, false)));
        }
    }
}
