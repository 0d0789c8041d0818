package io.viewstamp.testkit.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.cluster.PortAllocator;
import io.viewstamp.testkit.programs.Programs;
import io.viewstamp.testkit.programs.RunningProgram;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each query of the Grafana dashboard on a real Prometheus that scrapes real nodes. */
class DashboardTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Pattern VARIABLE_QUERY = Pattern.compile("label_values\\((.*), (\\w+)\\)");

    private final ObjectMapper mapper = new ObjectMapper();
    private String prometheusAddress;

    private JsonNode runQuery(String expression) {
        String query = expression
                .replace("$job", "viewstamp")
                .replace("$instance", ".*")
                .replace("$namespace", ".*")
                .replace("$__rate_interval", "1m");
        URI uri = URI.create("http://" + prometheusAddress + "/api/v1/query?query="
                + URLEncoder.encode(query, StandardCharsets.UTF_8));
        try (InputStream input = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
            return mapper.readTree(input).at("/data/result");
        } catch (IOException e) {
            throw new AssertionError("the query " + query + " has failed", e);
        }
    }

    private double queryValue(String expression) {
        return runQuery(expression).at("/0/value/1").asDouble(-1);
    }

    @Test
    void everyQueryReturnsANumberAndRequestsAreCountedByNamespace(@TempDir Path directory) throws IOException {
        Programs.requirePromtool();
        JsonNode dashboard =
                mapper.readTree(Path.of("../../deploy/grafana-dashboard.json").toFile());
        try (PortAllocator ports = new PortAllocator();
                LocalCluster cluster = LocalCluster.start(
                        new ClusterOptions(3).setHttpListener(true).addJvmOptions("-XX:TieredStopAtLevel=1"))) {
            cluster.getAdmin().createNamespace("orders", 3);
            Namespace orders = cluster.getClient().getNamespace("orders");
            Path configuration = Files.writeString(
                    directory.resolve("prometheus.yml"),
                    "scrape_configs: [{job_name: viewstamp, scrape_interval: 1s, static_configs: [{targets: "
                            + mapper.writeValueAsString(cluster.getNodes().stream()
                                    .map(LocalNode::getHttpAddress)
                                    .toList())
                            + "}]}]");
            prometheusAddress = "127.0.0.1:" + ports.allocatePort();
            try (RunningProgram prometheus = new RunningProgram(List.of(
                    "prometheus",
                    "--config.file=" + configuration,
                    "--storage.tsdb.path=" + directory.resolve("data"),
                    "--web.listen-address=" + prometheusAddress))) {
                prometheus.waitForOutput("ready to receive web requests");
                assertThat(dashboard.findValuesAsText("expr")).hasSizeGreaterThan(15);
                Polling.waitUntilAsserted(TIMEOUT, () -> {
                    orders.put("key", "value");
                    assertThatThrownBy(() -> orders.atRevision(Long.MAX_VALUE).get("key"))
                            .isInstanceOf(ViewstampException.class);
                    assertThat(dashboard.findValuesAsText("expr"))
                            .allSatisfy(expression -> assertThat(runQuery(expression))
                                    .as(expression)
                                    .anyMatch(sample -> Double.isFinite(
                                            sample.at("/value/1").asDouble(Double.NaN))));
                });
                assertThat(dashboard.at("/templating/list"))
                        .filteredOn(variable -> variable.has("datasource"))
                        .hasSize(3)
                        .allSatisfy(variable -> {
                            Matcher query =
                                    VARIABLE_QUERY.matcher(variable.get("query").asText());
                            assertThat(query.matches()).isTrue();
                            assertThat(runQuery(query.group(1)).findValuesAsText(query.group(2)))
                                    .isNotEmpty();
                        });
                String puts = "{name='orders', operation='put'})";
                double putCount = queryValue("sum(viewstamp_request_duration_seconds_count" + puts);
                assertThat(queryValue("sum(viewstamp_request_duration_seconds_sum" + puts) / putCount)
                        .isBetween(1e-5, 10.0);
                assertThat(
                                queryValue(
                                        "sum(viewstamp_request_errors_total{name='orders', operation='get', code='future_revision'})"))
                        .isPositive();
            }
        }
    }
}
