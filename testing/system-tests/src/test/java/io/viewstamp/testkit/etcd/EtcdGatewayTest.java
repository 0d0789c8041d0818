package io.viewstamp.testkit.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.client.Namespace;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.etcd.GatewayClient.Reply;
import io.viewstamp.testkit.programs.Programs;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The JSON gateway and the health checks of an etcd listener. */
@Timeout(300)
class EtcdGatewayTest {
    /** A path and a body on each line. */
    private static final String COMPARED_CALLS = """
            /v3/kv/put {'key':<a>,'value':<1>}
            /v3beta/kv/put {'key':<a>,'value':<2>,'prevKv':true,'unknown':[{}],'lease':null}
            /v3/lease/grant {'TTL':600,'ID':'9007199254740993'}
            /v3/lease/grant {'TTL':'600','ID':9007199254740993}
            /v3/kv/put {'key':<b>,'lease':'9007199254740993'}
            /v3/kv/put {'key':<b>,'lease':7}
            /v3/kv/put {}
            /v3/kv/range {'key':'YQ\\r\\n==\\n'}
            /v3/kv/range {'key':<a>,'range_end':<z>,'limit':1,'sort_order':'DESCEND','sort_target':3}
            /v3/kv/range {'key':<a>,'revision':99}
            /v3/kv/range {'key':<absent>}
            /v3/kv/txn {'compare':[{'key':<a>,'target':'MOD','result':'NOT_EQUAL','mod_revision':0}],\
            'success':[{'request_put':{'key':<c>}},{'requestRange':{'key':<c>}},{'request_delete_range':{'key':<a>}}]}
            /v3/kv/txn {'compare':[{'key':<c>,'target':'CREATE','create_revision':0}]}
            /v3/lease/keepalive {'ID':'9007199254740993'}
            /v3/lease/keepalive {'ID':'8'}
            /v3/lease/leases {}
            /v3/lock/lock {'name':<lock>,'lease':'9007199254740993'}
            /v3/election/campaign {'name':<election>,'lease':'9007199254740993','value':<v>}
            /v3/election/leader {'name':<election>}
            /v3/lock/unlock {'key':<lock/20000000000001>}
            /v3/kv/deleterange {'key':<b>,'prev_kv':true}
            /v3/kv/lease/revoke {'ID':'9007199254740993'}
            /v3/lease/timetolive {'ID':'9007199254740993'}
            /v3/auth/authenticate {'name':'root','password':'secret'}
            """;

    private static LocalCluster cluster;
    private static String address;
    private static int namespaceCount;

    private Namespace keys;
    private GatewayClient gateway;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(3).setEtcdApi(true).addJvmOptions("-XX:TieredStopAtLevel=1"));
        address = cluster.getEtcdEndpoints().getFirst();
    }

    @AfterAll
    static void stopCluster() {
        try (LocalCluster _ = cluster) {
            assertThat(cluster.getUnexpectedExits()).isEmpty();
        }
    }

    @BeforeEach
    void createNamespace() {
        String name = "gateway-" + namespaceCount++;
        cluster.createNamespace(name, 3);
        keys = cluster.getClient().getNamespace(name);
        gateway = new GatewayClient(address, "Grpc-Metadata-Viewstamp-Namespace", name);
    }

    @AfterEach
    void closeClient() {
        gateway.close();
    }

    @Test
    void callsAndWatchesGetTheSameJsonAsFromEtcd(@TempDir Path logDirectory) {
        Programs.requireEtcd();
        try (Driver.Cluster server = EtcdProcesses.start(new Driver.Layout(1, List.of(), List.of(), logDirectory), 1);
                GatewayClient etcd = new GatewayClient(
                        EtcdProcesses.getAddress(server.getEndpoints().getFirst()))) {
            for (String call : COMPARED_CALLS.lines().toList()) {
                String[] pathAndBody = call.split(" ", 2);
                Reply expected = etcd.post(pathAndBody[0], pathAndBody[1]);
                Reply actual = gateway.post(pathAndBody[0], pathAndBody[1]);
                assertThat(removeIdentity(actual.body())).as(call).isEqualTo(removeIdentity(expected.body()));
                // The gateway of etcd 3.4 has 412 for FAILED_PRECONDITION, and that of 3.5 has 400.
                assertThat(actual.status()).as(call).isEqualTo(expected.status() == 412 ? 400 : expected.status());
            }
            String watch = "{'create_request':{'key':<a>,'start_revision':2,'prev_kv':true,'filters':['NOPUT']}}";
            Iterator<JsonNode> expected = etcd.openStream("/v3/watch", watch);
            Iterator<JsonNode> actual = gateway.openStream("/v3/watch", watch);
            assertThat(actual.next().at("/result/created"))
                    .isEqualTo(expected.next().at("/result/created"));
            assertThat(actual.next().requiredAt("/result/events"))
                    .isEqualTo(expected.next().requiredAt("/result/events"));
        }
    }

    private static JsonNode removeIdentity(JsonNode body) {
        body.findValues("header")
                .forEach(header -> ((ObjectNode) header).remove(List.of("cluster_id", "member_id", "raft_term")));
        return ((ObjectNode) body).without("viewstamp_cause");
    }

    @Test
    void membersAndStatusHaveEtcdsFieldNames() {
        assertThat(gateway.post("/v3/cluster/member/list", "").body().findValues("clientURLs"))
                .map(urls -> urls.get(0).asText())
                .containsExactlyInAnyOrderElementsOf(cluster.getEtcdEndpoints().stream()
                        .map("http://"::concat)
                        .toList());
        assertThat(gateway.post("/v3/maintenance/status", "{}").body().path("raftTerm"))
                .hasToString("\"1\"");
        assertThat(gateway.get("/version").body().path("etcdcluster").asText()).isEqualTo("3.5.0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            /v3/kv/put   | {'key':'not base64!'}       | 400 | malformed
            /v3/kv/put   | {'key':'foo'}               | 400 | key must be a base64 string with padding
            /v3/kv/put   | {'key':<a>,'value':'42'}    | 400 | value must be a base64 string with padding
            /v3/kv/put   | {'key':'test    data'}      | 400 | key must be a base64 string
            /v3/kv/put   | {'key':'YQ==YQ=='}          | 400 | key must be a base64 string
            /v3/kv/put   | {'key':7}                   | 400 | key must be a base64 string
            /v3/kv/put   | {'key':<a>,'lease':1.5}     | 400 | lease must be a 64-bit integer
            /v3/kv/put   | {'key':<a>                  | 400 | malformed
            /v3/kv/put   | {'key':<a>}{'key':<b>}      | 400 | several values
            /v3/kv/put   | []                          | 400 | the request must be an object
            /v3/kv/txn   | {'success':{}}              | 400 | success must be an array
            /v3/kv/range | {'key':<a>,'sort_order':9}  | 400 | sort_order must be one of [NONE, ASCEND, DESCEND]
            /v2/keys     | {}                          | 404 | /v2/keys
            """)
    void invalidRequestNamesItsCauseAndChangesNothing(String path, String body, int status, String cause) {
        Reply reply = gateway.post(path, body);

        assertThat(reply.status()).isEqualTo(status);
        assertThat(reply.body().path("message").asText()).contains(cause);
        assertThat(gateway.post("/v3/kv/range", "{'key':<a>}").body().at("/header/revision"))
                .hasToString("\"1\"");
    }

    @Test
    void requestsHaveTheLimitsOfGrpc() {
        for (int valueBytes : new int[] {1_600_000, 2_200_000, 9_000_000}) {
            Reply reply = gateway.post("/v3/kv/put", "{'key':<a>,'value':<" + "x".repeat(valueBytes) + ">}");
            assertThat(reply.body().path("message").asText()).isEqualTo("etcdserver: request is too large");
        }
        assertThat(gateway.post("/v3/kv/txn", "{'success':[" + "{},".repeat(900_000) + "{}]}")
                        .body()
                        .path("message")
                        .asText())
                .isEqualTo("etcdserver: too many operations in txn request");
        assertThat(gateway.post("/v3/kv/txn", "{'success':[{'request_txn':".repeat(10_000))
                        .status())
                .isEqualTo(400);
        assertThat(keys.get("a")).isEmpty();
    }

    @Test
    void rangeOfSeveralPagesIsOneArray() {
        List<String> names =
                IntStream.range(10_000, 20_000).mapToObj("k%d"::formatted).toList();
        names.stream().map(key -> keys.putAsync(key, "value")).toList().forEach(CompletableFuture::join);

        assertThat(gateway.post("/v3/kv/range", "{'key':<k>,'range_end':<l>}")
                        .body()
                        .path("kvs")
                        .findValuesAsText("key"))
                .isEqualTo(names.stream().map(GatewayClient::encodeBytes).toList());
    }

    @Test
    void streamAnswersEachRequestOfItsBody() {
        gateway.post("/v3/lease/grant", "{'ID':5,'TTL':60}");

        assertThat(gateway.openStream("/v3/lease/keepalive", "{'ID':5}\n".repeat(3000)))
                .toIterable()
                .hasSize(3000)
                .allMatch(response -> response.at("/result/TTL").asInt() == 60);
    }

    @Test
    void watchDeliversEveryEventToASlowReader() {
        Iterator<JsonNode> responses = gateway.openStream("/v3/watch", "{'create_request':{'key':<a>}}");
        responses.next();
        long lastRevision = 0;
        for (int index = 0; index < 100; index++) {
            lastRevision = keys.put("a", "x".repeat(100_000));
        }

        long revision = lastRevision - 100;
        while (revision < lastRevision) {
            for (JsonNode event : responses.next().requiredAt("/result/events")) {
                assertThat(event.at("/kv/mod_revision").asLong()).isEqualTo(++revision);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void streamEndsWithItsLastWatch(boolean isEndedAtItsCreation) {
        keys.put("a", "1");
        gateway.post("/v3/kv/compaction", "{'revision':" + keys.put("a", "2") + "}");
        Iterator<JsonNode> responses = gateway.openStream(
                "/v3/watch", "{'create_request':{'key':<a>,'start_revision':" + (isEndedAtItsCreation ? 1 : 0) + "}}");
        assertThat(responses.next().at("/result/created").asBoolean()).isTrue();

        if (!isEndedAtItsCreation) {
            cluster.getClient().getAdmin().deleteNamespace(keys.getName());
        }

        assertThat(responses.next().at("/result/canceled").asBoolean()).isTrue();
        assertThat(responses.hasNext()).isFalse();
    }

    @Test
    void timeoutHeaderCancelsAWaitingLock() {
        gateway.post("/v3/lease/grant", "{'ID':1,'TTL':600}");
        gateway.post("/v3/lease/grant", "{'ID':2,'TTL':600}");
        gateway.post("/v3/lock/lock", "{'name':<lock>,'lease':1}");
        try (GatewayClient waiter =
                        new GatewayClient(address, "viewstamp-namespace", keys.getName(), "Grpc-Timeout", "1S");
                GatewayClient invalid = new GatewayClient(address, "Grpc-Timeout", "1s")) {
            // A node that reaches its own copy of the deadline first answers with another error.
            Polling.waitUntil(
                    "the status 504",
                    EtcdClient.TIMEOUT,
                    () -> waiter.post("/v3/lock/lock", "{'name':<lock>,'lease':2}")
                                    .status()
                            == 504);
            Polling.waitUntil(
                    "the key's removal",
                    EtcdClient.TIMEOUT,
                    () -> keys.get("lock/2").isEmpty());
            assertThat(invalid.post("/v3/kv/range", "{'key':<a>}").status()).isEqualTo(400);
        }
    }

    @Test
    void closedConnectionCancelsAWaitingLock() {
        gateway.post("/v3/lease/grant", "{'ID':1,'TTL':600}");
        gateway.post("/v3/lease/grant", "{'ID':2,'TTL':600}");
        gateway.post("/v3/lock/lock", "{'name':<lock>,'lease':1}");
        try (GatewayClient waiter = new GatewayClient(address, "viewstamp-namespace", keys.getName())) {
            var _ = CompletableFuture.runAsync(() -> waiter.post("/v3/lock/lock", "{'name':<lock>,'lease':2}"));
            Polling.waitUntil(
                    "the waiter's key",
                    EtcdClient.TIMEOUT,
                    () -> keys.get("lock/2").isPresent());
        }

        Polling.waitUntil(
                "the key's removal",
                EtcdClient.TIMEOUT,
                () -> keys.get("lock/2").isEmpty());
    }

    @Test
    void requestOfAWebPageIsRefused() {
        try (GatewayClient browser =
                new GatewayClient(address, "viewstamp-namespace", keys.getName(), "Origin", "https://example.com")) {
            assertThat(browser.post("/v3/kv/put", "{'key':<a>}").status()).isEqualTo(403);
        }
        assertThat(keys.get("a")).isEmpty();
    }

    @Test
    void pipelinedRequestIsNotExecuted() throws IOException {
        String put = "POST /v3/kv/put HTTP/1.1\r\nviewstamp-namespace: " + keys.getName()
                + "\r\nContent-Length: 14\r\n\r\n{\"key\":\"YQ==\"}";

        assertThat(exchangeText(put + put)).containsOnlyOnce("HTTP/1.1 200");
        assertThat(keys.get("a").orElseThrow().version()).isEqualTo(1);
    }

    @Test
    void probeWithHttp10OrGarbageGetsAnAnswer() throws IOException {
        assertThat(exchangeText("GET /health HTTP/1.0\r\n\r\n")).contains(" 200 ", "\"health\":\"true\"");
        assertThat(exchangeText("PRIVATE\r\n\r\n")).contains(" 400 ", "malformed");
    }

    @Test
    void headRequestGetsTheLengthButNoBody() throws IOException {
        assertThat(exchangeText("HEAD /health HTTP/1.0\r\n\r\n"))
                .contains(" 200 ", "content-length: 30")
                .endsWith("\r\n\r\n");
    }

    @Test
    void requestWithLargeHeadersIsServed() {
        try (GatewayClient client =
                new GatewayClient(address, "viewstamp-namespace", keys.getName(), "padding", "x".repeat(60_000))) {
            assertThat(client.post("/v3/kv/put", "{'key':<a>}").status()).isEqualTo(200);
        }
    }

    private static String exchangeText(String request) throws IOException {
        HostAndPort listener = HostAndPort.parse(address);
        try (Socket socket = new Socket(listener.host(), listener.port())) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Test
    void healthReflectsTheNamespaceOverHttpAndTheNodeOverGrpc() {
        assertThat(gateway.get("/health").status()).isEqualTo(200);
        try (GatewayClient absent = new GatewayClient(address, "viewstamp-namespace", "absent");
                EtcdClient grpc = new EtcdClient(address, "absent")) {
            assertThat(absent.get("/health").status()).isEqualTo(503);
            assertThat(grpc.call(EtcdMethods.HEALTH_CHECK, Etcd.HealthCheckRequest.getDefaultInstance())
                            .getStatus())
                    .isEqualTo(Etcd.HealthCheckResponse.ServingStatus.SERVING);
        }
    }
}
