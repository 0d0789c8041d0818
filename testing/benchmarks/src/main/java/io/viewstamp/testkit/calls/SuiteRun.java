package io.viewstamp.testkit.calls;

import static io.viewstamp.testkit.calls.Responses.awaitResponse;
import static io.viewstamp.testkit.calls.Responses.callConcurrently;
import static io.viewstamp.testkit.calls.Responses.checkEqual;

import com.google.protobuf.ByteString;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.Limits;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.etcd.EtcdClient;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One suite at one scale: its namespace and clients, and the rows that it prints. */
final class SuiteRun implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final KeyRange ALL_KEYS = KeyRange.prefix("k/");
    private static final String ROW_FORMAT = "%-34s %-5s %8s %6s %9s %9s %9s %9s%n";

    final LocalCluster cluster;
    final Namespace namespace;
    final EtcdClient etcd;

    private final double scale;
    private final @Nullable Path cliFile;
    private final PrintWriter output;
    private final LocalNode primary;
    private final List<ViewstampClient> clients = new ArrayList<>();
    private final StallProbe probe;

    SuiteRun(LocalCluster cluster, String name, double scale, @Nullable Path cliFile, PrintWriter output) {
        this.cluster = cluster;
        this.scale = scale;
        this.cliFile = cliFile;
        this.output = output;
        cluster.createNamespace(name, 3);
        this.primary = cluster.findPrimary(name);
        this.namespace = openClient().getNamespace(name);
        this.etcd = EtcdClient.createWithOwnLoop(primary.getEtcdAddress(), name);
        this.probe = new StallProbe(cluster.newClientBuilder().timeout(TIMEOUT), name);
    }

    static void printHeader(PrintWriter output) {
        output.printf(ROW_FORMAT, "call", "api", "size", "count", "p50_ms", "p99_ms", "max_ms", "stall_ms");
        output.flush();
    }

    int scaleSize(int usualSize) {
        return (int) Math.max(1, Math.round(usualSize * scale));
    }

    /** Repetitions shrink with a scale below 1, and do not grow above it. */
    int scaleCount(int usualCount) {
        return Math.min(usualCount, scaleSize(usualCount));
    }

    /** Returns a client that is closed at the end of the run. */
    ViewstampClient openClient() {
        clients.add(cluster.newClientBuilder().timeout(TIMEOUT).build());
        return clients.getLast();
    }

    /** Returns the run's namespace on a client of its own. */
    Namespace openNamespace() {
        return openClient().getNamespace(namespace.getName());
    }

    /** Times {@code call} {@code count} times. {@code checker} gets each result and its index, and is not timed. */
    <T> void timeCall(String name, String api, int size, int count, IntFunction<T> call, ObjIntConsumer<T> checker) {
        timeSamples(name, api, size, () -> {
            long[] samplesNanos = new long[count];
            for (int index = 0; index < count; index++) {
                long startNanos = System.nanoTime();
                T result = call.apply(index);
                samplesNanos[index] = System.nanoTime() - startNanos;
                checker.accept(result, index);
            }
            return samplesNanos;
        });
    }

    /** Times an action that checks its own answers. */
    void timeOnce(String name, String api, int size, Runnable action) {
        timeSamples(name, api, size, () -> {
            long startNanos = System.nanoTime();
            action.run();
            return new long[] {System.nanoTime() - startNanos};
        });
    }

    /** Prints the distribution of the durations, in nanoseconds, that {@code sampler} returns. */
    void timeSamples(String name, String api, int size, Supplier<long[]> sampler) {
        timeSamples(name, api, () -> size, sampler);
    }

    /** Reads {@code size} after the samples. */
    void timeSamples(String name, String api, IntSupplier size, Supplier<long[]> sampler) {
        probe.takeMaxLatencyNanos();
        long[] samplesNanos = sampler.get();
        long stallNanos = probe.takeMaxLatencyNanos();
        Arrays.sort(samplesNanos);
        int count = samplesNanos.length;
        output.printf(
                ROW_FORMAT,
                name,
                api,
                size.getAsInt(),
                count,
                formatMillis(samplesNanos[count / 2]),
                formatMillis(samplesNanos[(int) (count * 0.99)]),
                formatMillis(samplesNanos[count - 1]),
                formatMillis(stallNanos));
        output.flush();
    }

    /** Runs {@code action} and prints by how much it grew the primary's live heap. */
    void measureHeap(String name, int size, Runnable action) {
        long initialBytes = readLiveHeapBytes();
        action.run();
        output.printf(
                "%-34s %-5s %8d %6d bytes each%n", name, "heap", size, (readLiveHeapBytes() - initialBytes) / size);
        output.flush();
    }

    private long readLiveHeapBytes() {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String histogram = runProcess(List.of(jcmd, Long.toString(primary.getPid()), "GC.class_histogram"))
                .strip();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    }

    /** Runs a client command against the run's namespace and returns its standard output. */
    String runCli(String... arguments) {
        List<String> allArguments = Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--endpoints", primary.getAddress(), "--namespace", namespace.getName()))
                .toList();
        return runProcess(
                cliFile == null
                        ? ChildProcesses.buildViewstampCommand("client", List.of(), allArguments)
                        : Stream.concat(Stream.of(cliFile.toString()), allArguments.stream())
                                .toList());
    }

    private static String runProcess(List<String> command) {
        Process process =
                ChildProcesses.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        try {
            String text = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            checkEqual(
                    "exit code of " + command,
                    0,
                    awaitResponse(process.onExit()).exitValue());
            return text;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Stores the keys {@code formatKey(0)} up to {@code formatKey(keyCount - 1)}, and returns the last revision. */
    long loadKeys(int keyCount, IntFunction<ByteString> values) {
        int batchSize = Limits.MAX_TXN_OPERATIONS;
        return callConcurrently(
                        Math.ceilDiv(keyCount, batchSize),
                        batch -> namespace.commitAsync(Transaction.of(
                                IntStream.range(batch * batchSize, Math.min(keyCount, (batch + 1) * batchSize))
                                        .mapToObj(index -> Operation.put(formatKey(index), values.apply(index)))
                                        .toArray(Operation[]::new))))
                .getLast()
                .revision();
    }

    /** Returns keys with the prefix "k/" whose order is that of their indexes. */
    static ByteString formatKey(int index) {
        return ByteString.copyFromUtf8("k/" + (10_000_000 + index));
    }

    static ByteString formatValue(int index) {
        return ByteString.copyFromUtf8("value-" + (1_000_000_000 + index));
    }

    private static String formatMillis(long nanos) {
        return String.format(Locale.ROOT, "%.2f", nanos / 1e6);
    }

    @Override
    public void close() {
        try (etcd;
                probe) {
            clients.forEach(ViewstampClient::close);
        }
        cluster.getAdmin().deleteNamespace(namespace.getName());
    }
}
