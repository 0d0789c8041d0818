package io.viewstamp.testkit.etcd;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.Entry;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.PortAllocator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Listeners, headers and host names select a namespace. */
class EtcdNamespaceSelectionTest {
    @Test
    void selectorsMustAgreeAndNameUserNamespace() {
        try (PortAllocator ports = new PortAllocator()) {
            String dedicated = "127.0.0.1:" + ports.allocatePort();
            try (LocalCluster cluster = LocalCluster.start(new ClusterOptions(1)
                    .setEtcdApi(true)
                    .addJvmOptions("-XX:TieredStopAtLevel=1")
                    .addServerArguments("--etcd-listen=billing=" + dedicated, "--etcd-domain=etcd.test"))) {
                cluster.createNamespace("billing", 0);
                String shared = cluster.getEtcdEndpoints().getFirst();

                putKey("by-listener", dedicated, dedicated, "");
                putKey("by-header", shared, shared, "billing");
                putKey("by-host", shared, "billing.etcd.test:2379", "");
                putKey("by-absolute-host", shared, "billing.etcd.test.:2379", "");
                putKey("by-all", dedicated, "billing.ETCD.test", "billing");
                putKey("by-none", shared, "billing.other.test", "");
                assertThatThrownBy(() -> putKey("conflict", dedicated, dedicated, "default"))
                        .hasMessageContainingAll("INVALID_ARGUMENT", "'default'", "'billing'");
                assertThatThrownBy(() -> putKey("conflict", shared, "default.etcd.test", "billing"))
                        .hasMessageContaining("INVALID_ARGUMENT");
                assertThatThrownBy(() -> putKey("catalog", shared, shared, "_catalog"))
                        .hasMessageContaining("not a namespace name");
                assertThatThrownBy(() -> putKey("absent", shared, shared, "absent"))
                        .hasMessageContainingAll("FAILED_PRECONDITION", "absent");

                assertThat(listKeys(cluster, "billing"))
                        .containsExactly("by-absolute-host", "by-all", "by-header", "by-host", "by-listener");
                assertThat(listKeys(cluster, "default")).containsExactly("by-none");
                assertThat(listClientUrls(dedicated, dedicated, "")).containsExactly("http://" + dedicated);
                assertThat(listClientUrls(shared, "billing.etcd.test:2379", "")).containsExactly("http://" + dedicated);
                assertThat(listClientUrls(shared, shared, "billing"))
                        .containsExactly("http://" + shared, "http://" + dedicated);
                assertThat(listClientUrls(shared, shared, "")).containsExactly("http://" + shared);
                cluster.createNamespace("orders", 0);
                assertThat(listClientUrls(shared, "orders.etcd.test:2379", ""))
                        .containsExactly("http://orders.etcd.test:2379");
            }
        }
    }

    @Test
    void memberListHasAdvertisedAddressOfEveryNode() {
        try (LocalCluster cluster = LocalCluster.start(new ClusterOptions(3)
                .setEtcdApi(true)
                .addJvmOptions("-XX:TieredStopAtLevel=1")
                .addServerArguments("--etcd-advertise={node}.test:2379,billing={node}.test:2380"))) {
            String endpoint = cluster.getEtcdEndpoints().getFirst();
            assertThat(listClientUrls(endpoint, endpoint, ""))
                    .containsExactly("http://n1.test:2379", "http://n2.test:2379", "http://n3.test:2379");
        }
    }

    private static void putKey(String key, String endpoint, String authority, String namespace) {
        try (EtcdClient client = new EtcdClient(endpoint, namespace, builder -> builder.overrideAuthority(authority))) {
            client.put(key, copyFromUtf8("v"));
        }
    }

    private static List<String> listClientUrls(String endpoint, String authority, String namespace) {
        try (EtcdClient client = new EtcdClient(endpoint, namespace, builder -> builder.overrideAuthority(authority))) {
            return client.call(EtcdMethods.MEMBER_LIST, Etcd.NoFields.getDefaultInstance()).getMembersList().stream()
                    .flatMap(member -> member.getClientUrlsList().stream())
                    .toList();
        }
    }

    private static List<String> listKeys(LocalCluster cluster, String namespace) {
        return cluster.getClient().getNamespace(namespace).list("").entries().stream()
                .map(Entry::keyString)
                .toList();
    }
}
