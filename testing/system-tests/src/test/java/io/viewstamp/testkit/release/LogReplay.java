package io.viewstamp.testkit.release;

import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.Snapshot;
import io.viewstamp.statemachine.serving.NamespaceService;
import io.viewstamp.storage.LocalDataDirectory;
import io.viewstamp.storage.Storage;
import io.viewstamp.storage.StorageEnvironment;
import io.viewstamp.storage.StorageListener;
import io.viewstamp.storage.StorageOptions;
import io.viewstamp.storage.StoredGroup;
import io.viewstamp.storage.WatermarkStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;

/**
 * Executes stored log entries as a backup does, and computes a running checksum of the snapshot after each entry. A
 * snapshot includes the client table, so the checksum covers the responses too. generate.sh compiles this class against
 * the jars of the release that wrote the entries, so it uses only public methods.
 */
final class LogReplay {
    private static final int ENTRIES_PER_LINE = 100;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final ServiceContext context = (ServiceContext) Proxy.newProxyInstance(
            LogReplay.class.getClassLoader(),
            new Class<?>[] {ServiceContext.class},
            (proxy, method, arguments) -> switch (method.getName()) {
                case "getNanoTime" -> 0L;
                case "runAtIterationEnd", "runInNextIteration" -> tasks.add((Runnable) arguments[0]);
                default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            });
    private NamespaceService service = NamespaceService.create(context);
    private long opNumber;

    /** Prints the checksums of a data directory, which it modifies, or of a file of {@link RandomLogWriter}. */
    public static void main(String[] arguments) throws IOException {
        Path path = Path.of(arguments[0]);
        (Files.isDirectory(path) ? replayDataDirectory(path) : replayRandomLogs(path, false))
                .forEach(System.out::println);
    }

    /** Replays the log of each group from its checkpoint. */
    static List<String> replayDataDirectory(Path directory) throws IOException {
        Queue<Runnable> storageTasks = new ArrayDeque<>();
        Storage.Opened opened = Storage.open(
                StorageOptions.createDefault("n1", false),
                new StorageEnvironment(
                        new LocalDataDirectory(directory),
                        WatermarkStore.NONE,
                        storageTasks::add,
                        storageTasks::add,
                        () -> 0,
                        new SplittableRandom(1)),
                new FailureListener());
        List<String> lines = new ArrayList<>();
        try (Storage storage = opened.storage()) {
            for (StoredGroup group : opened.groups()) {
                LogReplay replay = new LogReplay();
                replay.opNumber = group.checkpointOpNumber();
                if (replay.opNumber > 0) {
                    storage.openGroup(group.groupId(), storageTasks::add)
                            .loadCheckpoint(
                                    replay.opNumber,
                                    storageTasks::add,
                                    content -> NamespaceService.restore(replay.context, content),
                                    service -> replay.service = service);
                    runTasks(storageTasks);
                }
                String label = "group_id=" + group.groupId() + " checkpoint=" + group.checkpointOpNumber();
                lines.addAll(replay.replayEntries(label, group.entries(), false));
            }
        }
        return lines;
    }

    /** @param isReloaded after each line, the replay continues on a state that is read from the snapshot */
    static List<String> replayRandomLogs(Path file, boolean isReloaded) throws IOException {
        List<String> lines = new ArrayList<>();
        try (InputStream compressed = Files.newInputStream(file);
                DataInputStream input = new DataInputStream(new GZIPInputStream(compressed))) {
            int logCount = input.readInt();
            for (int logIndex = 0; logIndex < logCount; logIndex++) {
                List<byte[]> entries = new ArrayList<>();
                for (int remaining = input.readInt(); remaining > 0; remaining--) {
                    entries.add(input.readNBytes(input.readUnsignedShort()));
                }
                lines.addAll(new LogReplay().replayEntries("log=" + logIndex, entries, isReloaded));
            }
        }
        return lines;
    }

    private List<String> replayEntries(String label, List<byte[]> entries, boolean isReloaded) throws IOException {
        List<String> lines = new ArrayList<>();
        CRC32C checksum = new CRC32C();
        checksum.update(serializeState());
        for (int index = 0; index < entries.size(); index++) {
            applyEntry(entries.get(index));
            byte[] snapshot = serializeState();
            checksum.update(snapshot);
            if ((index + 1) % ENTRIES_PER_LINE == 0 || index + 1 == entries.size()) {
                lines.add("%s op_number=%d checksum=%08x".formatted(label, opNumber, checksum.getValue()));
                if (isReloaded) {
                    service = NamespaceService.restore(context, new ByteArrayInputStream(snapshot));
                }
            }
        }
        return lines;
    }

    void applyEntry(byte[] entry) {
        opNumber++;
        // The other entries belong to the replication protocol.
        if (entry.length > 0 && entry[0] != 0) {
            service.apply(opNumber, entry);
            runTasks(tasks);
        }
    }

    long getRevision() {
        return service.getInfo().getRevision();
    }

    byte[] serializeState() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        Snapshot snapshot = service.takeSnapshot();
        snapshot.writeTo(output);
        snapshot.release();
        return output.toByteArray();
    }

    private static void runTasks(Queue<Runnable> queue) {
        while (!queue.isEmpty()) {
            queue.remove().run();
        }
    }

    private static final class FailureListener implements StorageListener {
        @Override
        public void onDurable(long writeSequence) {}

        @Override
        public void onRewriteRequested(long groupId) {}

        @Override
        public void onFailure(Exception cause) {
            throw new IllegalStateException(cause);
        }
    }
}
