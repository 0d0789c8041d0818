package example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.viewstamp.client.ViewstampClient;
import io.viewstamp.junit.ClientLink;
import io.viewstamp.junit.ViewstampCluster;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.core.ParameterizedTypeReference;
import org.springframework.test.annotation.DirtiesContext;
import org.springframework.test.context.bean.override.convention.TestBean;
import org.springframework.test.web.reactive.server.WebTestClient;

@SpringBootTest(webEnvironment = SpringBootTest.WebEnvironment.RANDOM_PORT, properties = "worker.ttl=3s")
// Stops the application before the cluster.
@DirtiesContext(classMode = DirtiesContext.ClassMode.AFTER_EACH_TEST_METHOD)
class RouteWorkerTest {
    @RegisterExtension
    static final ViewstampCluster CLUSTER = new ViewstampCluster(1);

    private static ClientLink link;

    @TestBean(methodName = "createClient")
    ViewstampClient client;

    @Autowired
    WebTestClient webClient;

    static ViewstampClient createClient() {
        link = CLUSTER.createLink();
        return CLUSTER.createClient(link);
    }

    @Test
    void releasesItsShardsWhileCutOffAndAcquiresThemAgain() {
        long firstToken = waitForShards(RouteWorker.SHARD_COUNT).get(0);

        link.cutOff();
        waitForShards(0);
        link.heal();

        assertThat(waitForShards(RouteWorker.SHARD_COUNT).get(0)).isGreaterThan(firstToken);
    }

    private Map<Integer, Long> waitForShards(int shardCount) {
        return await().atMost(Duration.ofSeconds(60)).until(this::fetchTokens, tokens -> tokens.size() == shardCount);
    }

    private Map<Integer, Long> fetchTokens() {
        return webClient
                .get()
                .uri("/shards")
                .exchange()
                .expectBody(new ParameterizedTypeReference<Map<Integer, Long>>() {})
                .returnResult()
                .getResponseBody();
    }
}
