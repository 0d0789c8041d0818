package io.viewstamp.etcd.keyspace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.viewstamp.etcd.EtcdAddress;
import io.viewstamp.etcd.EtcdDomain;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No spelling of a selector falls to the namespace {@code default}. */
class NamespaceSelectorTest {
    private final NamespaceSelector selector = new NamespaceSelector("", EtcdDomain.parse("etcd.corp.test"));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "billing.etcd.corp.test",
                "billing.etcd.corp.test.",
                "billing.ETCD.corp.test.:2379",
                "billing.etcd.corp.test%3A2379",
                "http://billing.etcd.corp.test",
                "dns:///billing.etcd.corp.test:2379/",
                "user:password@billing.etcd.corp.test",
                "#initially=[billing.etcd.corp.test:2379;billing.etcd.corp.test:2380]"
            })
    void hostNameSelectsNamespaceInEveryFormOfAuthority(String authority) {
        assertThat(selector.selectNamespace(authority, new Metadata())).isEqualTo("billing");
        assertThat(selector.getCalledAddress(authority, new InetSocketAddress(InetAddress.getLoopbackAddress(), 2379)))
                .matches("(?i)billing.etcd.corp.test.?:2379");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "billing.etcd:2379",
                "billing.etcd.corp",
                "billing.etcd.corp.test.cluster.local:2379",
                "billing.etcd.corp.test..",
                ".etcd.corp.test",
                "billing.etcd.corp.test:2379,orders.etcd.corp.test:2379"
            })
    void ambiguousHostNameIsRejected(String authority) {
        assertThatThrownBy(() -> selector.selectNamespace(authority, new Metadata()))
                .hasMessageStartingWith("INVALID_ARGUMENT: the host name");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", "127.0.0.1:2379", "[::1]:2379", "n1:2379", "etcd.corp.test.", "n1.etcd2", "n1.corp.test"})
    void otherHostNameSelectsDefault(String authority) {
        assertThat(selector.selectNamespace(authority, new Metadata())).isEqualTo("default");
    }

    @ParameterizedTest
    @ValueSource(strings = {"etcd.test.", ".etcd.test", "*.etcd.test", "ETCD.test "})
    void domainHasEquivalentSpellings(String domain) {
        assertThat(EtcdDomain.parse(domain).findNamespaces("billing.etcd.test:2379"))
                .containsExactly("billing");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "viewstamp_namespace",
                "x-viewstamp-namespace",
                "viewstamp-name-space",
                "viewstamp-namespce",
                "viewstmp-namespace",
                "veiwstamp-namepsace",
                "viewstamp-ns"
            })
    void misspelledHeaderIsRejected(String name) {
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), "billing");
        assertThatThrownBy(() -> selector.selectNamespace("n1:2379", headers))
                .hasMessageContainingAll("INVALID_ARGUMENT", name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"grpc-accept-encoding", "client-api-version", "x-pod-namespace", "viewstamp-trace-id"})
    void unrelatedHeaderSelectsDefault(String name) {
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), "billing");
        assertThat(selector.selectNamespace("n1:2379", headers)).isEqualTo("default");
    }

    @Test
    void optionThatWouldSelectNothingIsRejected() {
        assertThatThrownBy(() -> EtcdDomain.parse("etcd.test:2379")).hasMessageContaining("not a domain name");
        assertThatThrownBy(() -> EtcdAddress.parse("=127.0.0.1:2380")).hasMessageContaining("no namespace name");
    }
}
