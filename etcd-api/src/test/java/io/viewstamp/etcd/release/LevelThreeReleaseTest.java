package io.viewstamp.etcd.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Metadata;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.budget.BufferBudget;
import io.viewstamp.etcd.call.ClientConnection;
import io.viewstamp.etcd.call.EtcdCall;
import io.viewstamp.etcd.call.LoopConnections;
import io.viewstamp.etcd.call.StubCall;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.etcd.write.WriteCall;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionRef;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The namespace advances its revision during each PING, and reports a conflict for each command. */
class LevelThreeReleaseTest {
    private static final long GENERATION = 5;
    private static final Command REVOCATION = Command.newBuilder()
            .setRevokeSession(SessionRef.newBuilder().setSessionId(7))
            .build();

    private final List<Command> commands = new ArrayList<>();
    private long revision = 10;
    private int featureLevel = FeatureLevel.ACQUISITION_LIMITS;

    private final RawNamespace raw = createStub(RawNamespace.class, (_, method, arguments) -> {
        if (method.getName().equals("call")) {
            if (((Request) arguments[0]).hasAcquireTicket()) {
                return CompletableFuture.failedFuture(ViewstampException.of(FailureCode.INVALID_ARGUMENT, "unknown"));
            }
            if (((Request) arguments[0]).hasGetNamespaceInfo()) {
                return CompletableFuture.completedFuture(Response.newBuilder()
                        .setGetNamespaceInfo(
                                NamespaceInfo.newBuilder().setRevision(revision).setFeatureLevel(featureLevel))
                        .build());
            }
            return CompletableFuture.completedFuture(Response.newBuilder()
                    .setGetSession(SessionInfo.newBuilder().setGeneration(GENERATION))
                    .build());
        }
        commands.add(((Command) arguments[0])
                .toBuilder()
                        .mergeFrom(((Request) arguments[2]).getWrite().getCommand())
                        .build());
        return CompletableFuture.failedFuture(ViewstampException.from(Failure.newBuilder()
                .setCode(FailureCode.FENCED)
                .setLastConfirmationNumber(commands.size())
                .build()));
    });
    private final Namespace namespace =
            createStub(Namespace.class, (_, method, _) -> method.getName().equals("getRaw") ? raw : "default");
    private final EventLoop loop = createStub(EventLoop.class, (_, _, _) -> null);
    private final Keyspace keyspace = new Keyspace(
            loop, createStub(Admin.class, (_, _, _) -> null), namespace, ClusterStatus.getDefaultInstance(), "n1");
    private final LevelThreeRelease release = new LevelThreeRelease(keyspace, () -> {
        revision++;
        return CompletableFuture.completedFuture(true);
    });

    @Test
    void eachAttemptIsLimitedToWhatPrecededItsPing() {
        for (int count = 0; count < 3; count++) {
            assertThat(release.attemptCommand(REVOCATION)).isCompletedExceptionally();
        }

        assertThat(commands).map(Command::getMaxAcquisitionRevision).containsExactly(10L, 11L, 12L);
        assertThat(commands).map(Command::getMaxConfirmationNumber).containsExactly(0L, 1L, 2L);
        assertThat(commands).map(Command::getCountsOverwrites).containsExactly(true, false, false);
        assertThat(commands).map(Command::getExemptsRanges).containsOnly(false);
        assertThat(commands).allMatch(command -> command.getRevokeSession().getGeneration() == GENERATION);
    }

    @Test
    void nothingIsSubmittedAtALevelThatIgnoresTheLimit() {
        featureLevel = FeatureLevel.INITIAL;

        assertThatThrownBy(release.attemptCommand(REVOCATION)::join).hasMessageContaining("feature_level");

        assertThat(commands).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "lock/c, 1, false",
        "lock/-c, 1, false",
        "lock/123456789abc, 1, false",
        "/locks/name, 1, false",
        "data, 1, false",
        "data, 3, true"
    })
    void deletionOfALockKeyIsNotSubmittedAtALevelThatIgnoresItsGuard(String key, int level, boolean isSubmitted) {
        featureLevel = level;
        BufferBudget budget = new BufferBudget(new ResourceBudget("buffer_bytes", "n1", 1_000_000));
        LoopConnections connections = new LoopConnections(loop, null, budget, 1);
        EtcdCall<?> call = new EtcdCall<>(
                new StubCall<>(
                        EtcdMethods.DELETE_RANGE, new ClientConnection(new EmbeddedChannel(), connections, null)),
                new Metadata(),
                connections,
                BufferBudget.Priority.SHORT_CALL);

        call.getConnection().getConfirmedRevisions(keyspace.getName()).onPingAcknowledged(revision);

        CompletableFuture<?> deletion = new WriteCall(keyspace, call)
                .deleteRange(Etcd.DeleteRangeRequest.newBuilder()
                        .setKey(ByteString.copyFromUtf8(key))
                        .build());

        assertThat(deletion).isNotDone();
        assertThat(commands).hasSize(isSubmitted ? 1 : 0);
    }

    private static <T> T createStub(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
