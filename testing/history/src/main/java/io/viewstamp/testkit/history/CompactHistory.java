package io.viewstamp.testkit.history;

import static io.viewstamp.testkit.history.CompactFormat.CHUNK_BYTES;
import static io.viewstamp.testkit.history.CompactFormat.REGION_BYTES;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Reads the files that {@link CompactHistoryWriter}s created in one directory. */
public final class CompactHistory implements History {
    private record Chunk(ByteBuffer buffer, int recordsOffset) {}

    private final Map<String, List<Chunk>> chunksByNamespace = new TreeMap<>();

    private CompactHistory() {}

    /** Indexes the chunks that exist now. Only a history whose writers have stopped is complete. */
    public static CompactHistory openDirectory(Path directory) throws IOException {
        List<Path> files;
        try (Stream<Path> entries = Files.list(directory)) {
            files = entries.filter(file -> file.toString().endsWith(CompactFormat.FILE_SUFFIX))
                    .sorted()
                    .toList();
        }
        if (files.isEmpty()) {
            throw new HistoryFormatException(directory + " contains no *" + CompactFormat.FILE_SUFFIX + " file");
        }
        CompactHistory history = new CompactHistory();
        for (Path file : files) {
            history.indexFile(file);
        }
        return history;
    }

    private void indexFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            long sizeBytes = channel.size();
            if (sizeBytes % REGION_BYTES != 0) {
                throw new HistoryFormatException(
                        file + ": size=" + sizeBytes + " is not a multiple of " + REGION_BYTES + " bytes");
            }
            for (long regionOffset = 0; regionOffset < sizeBytes; regionOffset += REGION_BYTES) {
                ByteBuffer region = channel.map(FileChannel.MapMode.READ_ONLY, regionOffset, REGION_BYTES);
                for (int offset = 0; offset < REGION_BYTES && region.getInt(offset) != 0; offset += CHUNK_BYTES) {
                    indexChunk(file, region.slice(offset, CHUNK_BYTES));
                }
            }
        }
    }

    private void indexChunk(Path file, ByteBuffer buffer) throws HistoryFormatException {
        VarHandle.acquireFence();
        int version = buffer.getInt(CompactFormat.VERSION_OFFSET);
        if (buffer.getInt(0) != CompactFormat.MAGIC || version != CompactFormat.VERSION) {
            throw new HistoryFormatException(file
                    + ": magic=%x version=%d; expected magic=%x version=%d"
                            .formatted(buffer.getInt(0), version, CompactFormat.MAGIC, CompactFormat.VERSION));
        }
        int nameLength = buffer.getInt(CompactFormat.NAME_LENGTH_OFFSET);
        int usedBytes = buffer.getInt(CompactFormat.USED_BYTES_OFFSET);
        if (nameLength < 0 || usedBytes > CHUNK_BYTES || usedBytes < (long) CompactFormat.NAME_OFFSET + nameLength) {
            throw new HistoryFormatException(
                    file + ": corrupt chunk with nameLength=" + nameLength + " usedBytes=" + usedBytes);
        }
        byte[] name = new byte[nameLength];
        buffer.get(CompactFormat.NAME_OFFSET, name);
        chunksByNamespace
                .computeIfAbsent(new String(name, StandardCharsets.UTF_8), _ -> new ArrayList<>())
                .add(new Chunk(buffer, CompactFormat.NAME_OFFSET + nameLength));
    }

    @Override
    public List<String> listNamespaces() {
        return List.copyOf(chunksByNamespace.keySet());
    }

    @Override
    public void forEachOperation(String namespace, Consumer<Operation> consumer) {
        forEachScheduledBetween(namespace, Long.MIN_VALUE, Long.MAX_VALUE, consumer);
    }

    /** Visits the operations scheduled from {@code startNanos} on and before {@code endNanos}. */
    public void forEachScheduledBetween(
            String namespace, long startNanos, long endNanos, Consumer<Operation> consumer) {
        forEachScheduledBetween(namespace, startNanos, endNanos, consumer, _ -> {});
    }

    /**
     * Also passes the records that a later one has replaced. While a writer runs, the replacement may be in a chunk
     * that is not indexed or was already visited.
     */
    public void forEachScheduledBetween(
            String namespace,
            long startNanos,
            long endNanos,
            Consumer<Operation> consumer,
            Consumer<Operation> replacedConsumer) {
        byte[] bytes = new byte[CHUNK_BYTES];
        for (Chunk chunk : chunksByNamespace.getOrDefault(namespace, List.of())) {
            int length = chunk.buffer().getInt(CompactFormat.USED_BYTES_OFFSET) - chunk.recordsOffset();
            VarHandle.acquireFence();
            if (chunk.buffer().getLong(CompactFormat.LATEST_SCHEDULED_OFFSET) < startNanos) {
                continue;
            }
            chunk.buffer().get(chunk.recordsOffset(), bytes, 0, length);
            try {
                CodedInputStream input = CodedInputStream.newInstance(bytes, 0, length);
                while (!input.isAtEnd()) {
                    boolean current = input.readBool();
                    Operation operation = CompactFormat.decodeOperation(namespace, input);
                    if (operation.scheduledNanos() >= startNanos && operation.scheduledNanos() < endNanos) {
                        (current ? consumer : replacedConsumer).accept(operation);
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException("corrupt history record in namespace=" + namespace, e);
            }
        }
    }
}
