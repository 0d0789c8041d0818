package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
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
}
