package io.viewstamp.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.client.internal.shardset.ShardSetDecoder;
import io.viewstamp.protocol.ClusterStatus;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceStatus;
import io.viewstamp.protocol.ShardSetInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a namespace's page says about shards without an owner. */
class NamespacePageTest {
    private final ShardSetInfo.Builder shardSet = ShardSetInfo.newBuilder();

    private String renderPage() {
        return NamespacePage.renderPage(
                ClusterStatus.getDefaultInstance(),
                NamespaceStatus.newBuilder().setName("orders").setServing(true).build(),
                new NamespaceReader.Contents(
                        NamespaceInfo.getDefaultInstance(), "set", ShardSetDecoder.toStatus(shardSet.build()), null));
    }

    @Test
    void countOfOwnerlessShardsPrecedesTheTable() {
        shardSet.addMembersBuilder().setSessionId(1);
        for (int index = 0; index < 1000; index++) {
            if (index < 237) {
                shardSet.addShardsBuilder().setSessionId(1).setToken(1).setState(ShardSetInfo.Shard.State.OWNED);
            } else {
                shardSet.addShardsBuilder().setState(ShardSetInfo.Shard.State.UNASSIGNED);
            }
        }

        String page = renderPage();

        assertThat(page.substring(page.indexOf("<h1>"), page.indexOf(">Shard<")))
                .contains("763");
        assertThat(page.indexOf("<td class='number'>999<")).isLessThan(page.indexOf("<td class='number'>0<"));
    }

    @Test
    void bothPagesWarnOfOwnerlessShardsBeforeTheirFirstTable() {
        NamespaceStatus.Builder serving = NamespaceStatus.newBuilder().setServing(true);
        ClusterStatus status = ClusterStatus.newBuilder()
                .setCatalog(serving.setName("_catalog"))
                .addNamespaces(serving.setName("orders").setUnownedShardCount(1276))
                .build();

        assertThat(List.of(
                        ClusterPage.renderPage(status, List.of(), ""),
                        NamespacePage.renderPage(status, status.getNamespaces(0), new NamespaceReader.Unavailable(""))))
                .allSatisfy(page -> assertThat(page.substring(0, page.indexOf("<h2>")))
                        .contains("1276 shards without an owner: orders")
                        .doesNotContain("healthy"));
    }

    @Test
    void reservedShardNamesItsAbsentWorker() {
        shardSet.addAbsentWorkersBuilder()
                .setState(ShardSetInfo.Member.State.ABSENT)
                .setInstanceId("pod-7")
                .setValue(ByteString.copyFromUtf8("pod-7"));
        shardSet.addShardsBuilder().setState(ShardSetInfo.Shard.State.RESERVED).setAssignedWorkerIndex(0);

        assertThat(renderPage()).contains("pod-7");
    }
}
