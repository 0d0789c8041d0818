package io.viewstamp.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.ClusterOverview;
import io.viewstamp.client.Condition;
import io.viewstamp.client.Entry;
import io.viewstamp.client.FencedException;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Session;
import io.viewstamp.client.SessionEndedException;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.TransactionResult;
import io.viewstamp.client.ViewstampClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ViewstampClusterTest {
    @RegisterExtension
    static final ViewstampCluster CLUSTER = new ViewstampCluster();

    private static final Duration SHORT_TTL = Duration.ofSeconds(6);
    private static final Duration LONG_TTL = Duration.ofSeconds(60);

    @Test
    void cutOffLeaderIsReplacedAndLearnsOfItsExpiryAfterTheHeal() {
        ClientLink link = CLUSTER.createLink();
        Session session = CLUSTER.createClient(link).getNamespace("default").openSession(SHORT_TTL);
        CompletableFuture<LossReason> loss = new CompletableFuture<>();
        session.campaign("cut", "first").onLost(loss::complete);

        link.cutOff();

        CLUSTER.createClient().getNamespace("default").openSession(LONG_TTL).campaign("cut", "second");
        assertThat(loss.join()).isEqualTo(LossReason.DEADLINE_PASSED);
        assertThat(session.isOpen()).isTrue();
        link.heal();
        assertThatThrownBy(session.whenEnded()::join).hasCauseInstanceOf(SessionEndedException.class);
    }

    /** The extension's afterEach then runs on an interrupted thread, and must not fail the test. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SAME_THREAD)
    void testMayEndWithItsInterruptFlagSet() {
        assertThat(CLUSTER.createClient().getNamespace("default").get("absent")).isEmpty();
        Thread.currentThread().interrupt();
    }

    @Test
    void expiredSessionLosesItsKeysAndItsToken() {
        Namespace namespace = CLUSTER.createClient().getNamespace("default");
        Session session = namespace.openSession(LONG_TTL);
        Leadership leadership = session.campaign("expired", "");
        namespace.withSession(session).put("ephemeral", "");

        CLUSTER.expireSession("default", session.getId());

        assertThat(namespace.get("ephemeral")).isEmpty();
        assertThatThrownBy(
                        () -> namespace.withFence(leadership.getFencingToken()).put("key", ""))
                .isInstanceOf(FencedException.class);
        assertThatThrownBy(session.whenEnded()::join).hasCauseInstanceOf(SessionEndedException.class);
    }

    @Test
    void leaderSurvivesTwoKilledPrimaries() {
        ViewstampClient client = CLUSTER.createClient(CLUSTER.createLink());
        Namespace namespace = client.getNamespace("default").withTimeout(LONG_TTL);
        Leadership leadership = namespace.openSession(LONG_TTL).campaign("killed", "");

        for (int round = 0; round < 2; round++) {
            CLUSTER.restartKilledNodes();
            String killedNode = CLUSTER.killPrimary("default");

            namespace.withFence(leadership.getFencingToken()).put("key", "");
            assertThat(client.getAdmin()
                            .getOverview()
                            .findNamespace("default")
                            .orElseThrow()
                            .members())
                    .contains(new ClusterOverview.Member(killedNode, "unreachable"));
        }
    }

    @Test
    void invalidArgumentsAreNamed() {
        assertThatThrownBy(() -> new ViewstampCluster(2)).hasMessageContaining("nodeCount=2");
        assertThatThrownBy(() -> CLUSTER.killPrimary("absent")).isInstanceOf(NamespaceNotFoundException.class);
    }

    @Nested
    class InInstanceField {
        @RegisterExtension
        final ViewstampCluster singleNode = new ViewstampCluster(1);

        @Test
        void binaryKeysAndValuesNeedNoProtobufType() {
            byte[] key = {-1, 0};
            byte[] value = {-2, 1};
            singleNode.createNamespace("binary");
            Namespace namespace = singleNode.createClient().getNamespace("binary");

            assertThat(namespace
                            .compareAndSet(key, value, namespace.put(key, key))
                            .succeeded())
                    .isTrue();
            Entry entry =
                    namespace.list(KeyRange.prefix(new byte[] {-1})).entries().get(0);
            assertThat(entry.keyBytes()).isEqualTo(key);
            assertThat(entry.valueBytes()).isEqualTo(value);
            TransactionResult result = namespace.commit(
                    Transaction.when(Condition.valueEquals(key, value), Condition.versionEquals(key, 2))
                            .then(Operation.delete(KeyRange.key(key)), Operation.put("text", value)));
            assertThat(result.getDeletedCount(0)).isEqualTo(1);
            assertThat(namespace.get(key)).isEmpty();
            assertThat(namespace.getUsage().keyCount()).isEqualTo(1);
        }
    }
}
