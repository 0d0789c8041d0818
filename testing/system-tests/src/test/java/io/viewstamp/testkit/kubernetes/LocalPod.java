package io.viewstamp.testkit.kubernetes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.viewstamp.testkit.cluster.FileTrees;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/**
 * Runs the container of a pod specification as a local process. Its arguments, variables and probes are unchanged,
 * except that a loopback address replaces 0.0.0.0, and temporary directories replace the mount paths.
 */
final class LocalPod {
    static final String NAMESPACE = "test";

    final String name;
    final String address;
    private final JsonNode specification;
    private final JsonNode container;
    private final Path clusterDirectory;
    private final Path memoryDirectory;
    private Process process;

    /** {@code clusterDirectory} holds the file "hosts" and a directory for each secret. */
    LocalPod(String name, String address, JsonNode workload, Path clusterDirectory) {
        this.name = name;
        this.address = address;
        this.clusterDirectory = clusterDirectory;
        specification = workload.requiredAt("/spec/template/spec");
        container = specification.requiredAt("/containers/0");
        memoryDirectory = Path.of("/dev/shm", clusterDirectory.getFileName() + "-" + name);
    }

    void startContainer() throws IOException {
        Map<String, String> replacements = createReplacements();
        startContainer(container
                .get("args")
                .valueStream()
                .map(argument -> replaceAll(argument.asText(), replacements))
                .toList());
    }

    private Map<String, String> createReplacements() throws IOException {
        Map<String, String> replacements = new HashMap<>(Map.of("0.0.0.0", address));
        for (JsonNode mount : container.get("volumeMounts")) {
            replacements.put(
                    mount.get("mountPath").asText(),
                    Files.createDirectories(getVolume(mount.get("name").asText()))
                            .toString());
        }
        for (JsonNode variable : container.get("env")) {
            replacements.put("$(" + variable.get("name").asText() + ")", getValue(variable));
        }
        return replacements;
    }

    /** Runs another command with the container's variables. */
    void startContainer(List<String> arguments) throws IOException {
        Map<String, String> replacements = createReplacements();
        ProcessBuilder builder = new ProcessBuilder();
        for (JsonNode variable : container.get("env")) {
            builder.environment().put(variable.get("name").asText(), replaceAll(getValue(variable), replacements));
        }
        builder.command(ChildProcesses.buildViewstampCommand(
                arguments.getFirst().equals("server") ? "server" : "client",
                List.of(
                        "-Djdk.net.hosts.file=" + clusterDirectory.resolve("hosts"),
                        "-XX:ActiveProcessorCount=2",
                        "-XX:TieredStopAtLevel=1",
                        "-Xmx512m"),
                arguments));
        process = ChildProcesses.start(builder.redirectError(getFile("log").toFile())
                .redirectOutput(getFile("output").toFile()));
    }

    private static String replaceAll(String text, Map<String, String> replacements) {
        return Pattern.compile(
                        replacements.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|")))
                .matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(replacements.get(match.group())));
    }

    private String getValue(JsonNode variable) {
        return switch (variable.at("/valueFrom/fieldRef/fieldPath").asText()) {
            case "metadata.name" -> name;
            case "metadata.namespace" -> NAMESPACE;
            case "metadata.labels['topology.kubernetes.io/zone']" -> "";
            default -> variable.required("value").asText();
        };
    }

    Path getVolume(String volumeName) {
        JsonNode volume = findByName(specification.get("volumes"), volumeName);
        if (volume.has("secret")) {
            return clusterDirectory.resolve(volume.at("/secret/secretName").asText());
        }
        return volume.at("/emptyDir/medium").asText().equals("Memory")
                ? memoryDirectory.resolve(volumeName)
                : getFile(volumeName);
    }

    private Path getFile(String suffix) {
        return clusterDirectory.resolve(name + "." + suffix);
    }

    private static JsonNode findByName(JsonNode array, String elementName) {
        return array.valueStream()
                .filter(element -> element.get("name").asText().equals(elementName))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    /** Returns the HTTP status, or 0 without a response. Like a kubelet, it has no credential and verifies none. */
    int runProbe(String probeName) {
        JsonNode probe = container.required(probeName).required("httpGet");
        int port = findByName(container.get("ports"), probe.get("port").asText())
                .required("containerPort")
                .asInt();
        URI uri = URI.create(probe.path("scheme").asText("HTTP") + "://" + address + ":" + port
                + probe.get("path").asText());
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
            try (HttpClient client = HttpClient.newBuilder()
                    .sslContext(context)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .build()) {
                Duration timeout = Duration.ofSeconds(
                        container.get(probeName).path("timeoutSeconds").asInt(1));
                return client.send(
                                HttpRequest.newBuilder(uri).timeout(timeout).build(),
                                HttpResponse.BodyHandlers.discarding())
                        .statusCode();
            }
        } catch (IOException e) {
            return 0;
        } catch (GeneralSecurityException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    int waitForExitCode() throws InterruptedException {
        assertThat(process.waitFor(90, TimeUnit.SECONDS)).as("%s exits", name).isTrue();
        return process.exitValue();
    }

    String readOutput() throws IOException {
        return Files.readString(getFile("output")).strip();
    }

    String readLog() throws IOException {
        return Files.readString(getFile("log"));
    }

    /** Sends SIGTERM, and requires an exit within the grace period. Only the persistent volume remains. */
    void deleteGracefully() throws IOException, InterruptedException {
        process.destroy();
        assertThat(process.waitFor(
                        specification.get("terminationGracePeriodSeconds").asInt(), TimeUnit.SECONDS))
                .isTrue();
        assertThat(process.exitValue()).as("%s", readLog()).isZero();
        deleteForcibly();
    }

    void killContainer() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    void deleteForcibly() {
        killContainer();
        FileTrees.deleteTree(memoryDirectory);
    }
}
