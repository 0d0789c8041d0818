package io.viewstamp.etcd.queue;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoop;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.kv.NativeRequests;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Response;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientRecipesTest {
    @ParameterizedTest
    @CsvSource({"4, 64", "5, 0"})
    void largestRecipeGetsHiddenRewritesWithinTheLimitsOnlyBelowLevelFive(int featureLevel, int expectedRewriteCount) {
        Etcd.TxnRequest.Builder request = Etcd.TxnRequest.newBuilder();
        for (int index = 0; index < 64; index++) {
            ByteString key = copyFromUtf8("k".repeat(2900) + index + "/c");
            request.addCompareBuilder().setKey(key).setVersion(0);
            request.addSuccessBuilder().getPutBuilder().setKey(key).setLease(12);
        }
        List<Command> commands = new ArrayList<>();

        CommandResult result = ClientRecipes.executeWithRewrites(
                        createKeyspace(featureLevel),
                        request.build(),
                        Command.newBuilder().setTxn(NativeRequests.toTxn(request.build())),
                        command -> {
                            commands.add(command.build());
                            CommandResult.Builder failure = CommandResult.newBuilder();
                            command.getTxn()
                                    .getFailureList()
                                    .forEach(_ -> failure.getTxnBuilder().addResultsBuilder());
                            return CompletableFuture.completedFuture(failure.build());
                        })
                .join();

        assertThat(commands.getFirst().getTxn().getFailureList())
                .hasSize(expectedRewriteCount)
                .allMatch(operation -> operation.getTxn().getSuccess(0).getPut().getReacquiresLock());
        assertThat(commands.getFirst().getSerializedSize()).isLessThan(Limits.MAX_REQUEST_BYTES);
        assertThat(result.getTxn().getResultsList()).isEmpty();
    }

    private static Keyspace createKeyspace(int featureLevel) {
        Response info = Response.newBuilder()
                .setGetNamespaceInfo(NamespaceInfo.newBuilder().setFeatureLevel(featureLevel))
                .build();
        RawNamespace raw = createStub(RawNamespace.class, CompletableFuture.completedFuture(info));
        return new Keyspace(
                createStub(EventLoop.class, ""),
                createStub(Admin.class, ""),
                createStub(Namespace.class, raw),
                ClusterStatus.getDefaultInstance(),
                "n1");
    }

    private static <T> T createStub(Class<T> type, Object result) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> result));
    }
}
