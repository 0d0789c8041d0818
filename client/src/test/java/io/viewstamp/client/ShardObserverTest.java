package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.PackedShardOwners;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.ShardOwnersUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShardObserverTest extends ScriptedTest {
    private final List<ShardOwners> tables = new ArrayList<>();

    private static Response.Builder createUpdate(boolean more, Map<Integer, Integer> tokensByShard) {
        ShardOwnersUpdate.Builder update =
                ShardOwnersUpdate.newBuilder().setShardCount(4).setMore(more);
        tokensByShard.forEach(
                (shard, token) -> update.addOwnersBuilder().setShard(shard).setToken(token));
        return Response.newBuilder().setObserveShardSet(update);
    }

    @Test
    void reportsWholeBatchesAndOnlyTheDifferencesAfterAFailover() {
        CompletableFuture<Subscription> opened = namespace.observeShardSetAsync("s", tables::add);
        Exchange stream = a.take(Request.BodyCase.OBSERVE_SHARD_SET);
        stream.respond(createUpdate(true, Map.of(0, 10, 1, 10)));
        stream.respond(createUpdate(false, Map.of(2, 10)));
        stream.respond(createUpdate(true, Map.of(3, 11)));
        failOverToB();
        Exchange reopened = b.take(Request.BodyCase.OBSERVE_SHARD_SET);
        reopened.respond(createUpdate(true, Map.of(0, 10)));
        reopened.respond(createUpdate(false, Map.of(2, 12)));
        reopened.respond(createUpdate(false, Map.of(2, 12)));

        assertThat(tables).map(ShardOwners::getChangedShards).containsExactly(List.of(0, 1, 2), List.of(1, 2));
        assertThat(tables.get(0).getOwner(1)).isPresent();
        assertThat(tables.get(1).getOwner(1)).isEmpty();
        assertThat(tables.get(1).getOwner(2)).map(ShardOwner::token).contains(12L);
        assertThat(tables.get(1).getOwner(3)).isEmpty();
        getValue(opened).close();
    }

    /** Returns an update in which {@code workerName} owns {@code shardCount} shards from {@code firstShard} on. */
    private static Response.Builder createPackedUpdate(int firstShard, int shardCount, String workerName, long token) {
        Response.Builder response = Response.newBuilder();
        response.getObserveShardSetBuilder()
                .setShardCount(65_536)
                .getPositionBuilder()
                .setRevision(token);
        PackedShardOwners.Builder packed = response.getObserveShardSetBuilder().getPackedOwnersBuilder();
        packed.addWorkersBuilder().setValue(ByteString.copyFromUtf8(workerName));
        for (int index = 0; index < shardCount; index++) {
            packed.addShardDeltas(index == 0 ? firstShard : 1)
                    .addWorkerNumbers(1)
                    .addTokenDeltas(index == 0 ? token : 0);
        }
        return response;
    }

    @Test
    void resumesFromItsLastCompleteTable() {
        CompletableFuture<Subscription> opened = namespace.observeShardSetAsync("s", tables::add);
        Exchange stream = a.take(Request.BodyCase.OBSERVE_SHARD_SET);
        stream.respond(createPackedUpdate(0, 65_536, "first", 10));
        stream.respond(createUpdate(true, Map.of(3, 11)));
        failOverToB();
        Exchange reopened = b.take(Request.BodyCase.OBSERVE_SHARD_SET);
        assertThat(reopened.request().getObserveShardSet().getPosition().getRevision())
                .isEqualTo(10);
        Response.Builder difference = createPackedUpdate(1000, 2, "second", 12);
        difference.getObserveShardSetBuilder().setResumed(true);
        reopened.respond(difference);

        assertThat(tables).hasSize(2);
        assertThat(tables.get(1).getChangedShards()).containsExactly(1000, 1001);
        assertThat(tables.get(1).getOwner(1001)).contains(new ShardOwner("second", "", 0, 12));
        assertThat(tables.get(1).getOwner(3)).contains(new ShardOwner("first", "", 0, 10));
        assertThat(tables.get(0).getOwner(1001)).contains(new ShardOwner("first", "", 0, 10));
        getValue(opened).close();
    }

    @Test
    void tableAboveTheBacklogLimitDoesNotReopenTheStream() {
        CompletableFuture<Subscription> opened = namespace.observeShardSetAsync("s", tables::add);
        Exchange stream = a.take(Request.BodyCase.OBSERVE_SHARD_SET);
        Response.Builder table = Response.newBuilder();
        for (int shard = 0; shard < 50_000; shard++) {
            table.getObserveShardSetBuilder()
                    .addOwnersBuilder()
                    .setShard(shard)
                    .setToken(10)
                    .setValue(ByteString.copyFromUtf8("w".repeat(100)));
        }
        stream.respond(table);
        stream.respond(createUpdate(false, Map.of(2, 12)));

        assertThat(a.takeAll(Request.BodyCase.OBSERVE_SHARD_SET)).isEmpty();
        assertThat(tables).map(owners -> owners.getChangedShards().size()).containsExactly(50_000, 1);
        getValue(opened).close();
    }

    @Test
    void slowListenerGetsOnlyTheLatestTableWithAllItsChanges() {
        List<Runnable> callbacks = new ArrayList<>();
        CompletableFuture<Subscription> opened = cluster.createBuilder()
                .callbackExecutor(callbacks::add)
                .build()
                .getNamespace(ScriptedCluster.NAMESPACE)
                .observeShardSetAsync("s", tables::add);
        Exchange stream = a.take(Request.BodyCase.OBSERVE_SHARD_SET);
        for (int token = 10; token < 30_000; token++) {
            stream.respond(createUpdate(false, Map.of(token % 3, token)));
        }
        while (!callbacks.isEmpty()) {
            callbacks.remove(0).run();
        }

        assertThat(a.takeAll(Request.BodyCase.OBSERVE_SHARD_SET)).isEmpty();
        assertThat(tables).map(ShardOwners::getChangedShards).containsExactly(List.of(0, 1, 2));
        assertThat(tables.get(0).getOwner(2)).map(ShardOwner::token).contains(29_999L);
        getValue(opened).close();
    }
}
