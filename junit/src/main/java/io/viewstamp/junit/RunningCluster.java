package io.viewstamp.junit;

import io.viewstamp.client.Admin;
import io.viewstamp.client.ClusterOverview;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.ViewstampClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The processes and files of one running cluster. Not thread-safe. */
final class RunningCluster implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final long POLL_INTERVAL_MILLIS = 20;

    private final Path directory;
    private final List<NodeProcess> nodes = new ArrayList<>();
    private final ViewstampClient adminClient;

    private RunningCluster(int nodeCount) throws IOException {
        directory = Files.createTempDirectory("viewstamp-junit");
        Path launcher = Distribution.extractFiles(directory);
        for (int number = 1; number <= nodeCount; number++) {
            nodes.add(new NodeProcess("n" + number, launcher, directory.resolve("n" + number)));
        }
        adminClient = ViewstampClient.builder()
                .endpoints(getEndpoints())
                .timeout(TIMEOUT)
                .build();
    }

    /** Returns once the namespace "default" serves. */
    static RunningCluster start(int nodeCount) {
        RunningCluster cluster;
        try {
            cluster = new RunningCluster(nodeCount);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        try {
            cluster.initialize();
            return cluster;
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
    }

    private void initialize() {
        startProcesses();
        CompletableFuture<Void> initialization = CompletableFuture.runAsync(
                getAdmin()::initCluster, task -> new Thread(task, "viewstamp-junit-init").start());
        waitFor("the initialization", () -> Optional.of(initialization).filter(CompletableFuture::isDone))
                .join();
        // A primary then moves only when a test causes it.
        getAdmin().setBalancerPaused(true);
        waitUntilHealthy();
    }

    String getEndpoints() {
        return nodes.stream().map(NodeProcess::getAddress).collect(Collectors.joining(","));
    }

    Admin getAdmin() {
        return adminClient.getAdmin();
    }

    void revokeSession(String namespace, long sessionId) {
        adminClient.getNamespace(namespace).revokeSession(sessionId);
    }

    String killPrimary(String namespace) {
        // Fails at once if the namespace does not exist.
        adminClient.getNamespace(namespace).getUsage();
        String primary = waitForOverview(
                "a primary of namespace " + namespace,
                overview -> overview.findNamespace(namespace).flatMap(ClusterOverview.Group::primary));
        nodes.stream().filter(node -> node.getName().equals(primary)).forEach(NodeProcess::kill);
        return primary;
    }

    void restartKilledNodes() {
        startProcesses();
        waitUntilHealthy();
    }

    private void startProcesses() {
        nodes.forEach(node -> node.start(List.of("--seeds=" + getEndpoints())));
    }

    private void waitUntilHealthy() {
        waitForOverview(
                "all members to be normal", overview -> Optional.of(overview).filter(this::isHealthy));
    }

    private boolean isHealthy(ClusterOverview overview) {
        return overview.nodes().size() == nodes.size()
                && overview.nodes().stream()
                        .noneMatch(node -> List.of("suspect", "dead").contains(node.state()))
                && overview.namespaces().stream()
                        .allMatch(group -> group.serving()
                                && group.members().stream()
                                        .allMatch(member -> member.status().equals("normal")));
    }

    private <T> T waitForOverview(String description, Function<ClusterOverview, Optional<T>> query) {
        return waitFor(description, () -> {
            try {
                return query.apply(getAdmin().withTimeout(STATUS_TIMEOUT).getOverview());
            } catch (UnavailableException e) {
                return Optional.empty();
            }
        });
    }

    private <T> T waitFor(String description, Supplier<Optional<T>> query) {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
            nodes.forEach(NodeProcess::checkNoExit);
            Optional<T> result = query.get();
            if (result.isPresent()) {
                return result.get();
            }
            try {
                Thread.sleep(POLL_INTERVAL_MILLIS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IllegalStateException("interrupted while waiting for " + description, e);
            }
        }
        throw new IllegalStateException("timed out after " + TIMEOUT.toSeconds() + " s waiting for " + description
                + ". " + nodes.stream().map(NodeProcess::describeLog).collect(Collectors.joining()));
    }

    @Override
    public void close() {
        adminClient.abort();
        nodes.forEach(NodeProcess::close);
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
