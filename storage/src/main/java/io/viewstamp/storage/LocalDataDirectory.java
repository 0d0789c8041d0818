package io.viewstamp.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the operating system's file system. {@link #lock} creates it. */
public final class LocalDataDirectory implements DataDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(LocalDataDirectory.class);
    private static final int DIRECT_ALIGNMENT_BYTES = 4096;
    private static final int MIN_ALIGNED_BUFFER_BYTES = 256 * 1024;
    private static final ThreadLocal<ByteBuffer> ALIGNED_BUFFER = new ThreadLocal<>();

    private final Path path;

    public LocalDataDirectory(Path path) {
        this.path = path.toAbsolutePath();
    }

    @Override
    public Closeable lock() throws IOException {
        createDurably(path);
        return FileLocks.lockFile(path, LOCK_FILE_NAME, toString());
    }

    private static void createDurably(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDurably(parent);
            Files.createDirectories(directory);
            syncDirectory(parent);
        }
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            return files.filter(Files::isRegularFile)
                    .map(file -> file.getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    @Override
    public @Nullable FileStatus findStatus(String name) throws IOException {
        try {
            BasicFileAttributes attributes = Files.readAttributes(path.resolve(name), BasicFileAttributes.class);
            return new FileStatus(
                    attributes.fileKey(),
                    attributes.size(),
                    attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS));
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** Uses direct I/O where possible: a buffered read that races with a direct write can leave a stale page cached. */
    @Override
    public DataFile openForBlockReading(String name) throws IOException {
        return openPreferringDirectIo(name, READ);
    }

    @Override
    public DataFile openForReading(String name) throws IOException {
        try {
            return new ChannelFile(name, FileChannel.open(path.resolve(name), READ), false);
        } catch (NoSuchFileException e) {
            throw e;
        } catch (IOException e) {
            throw new UnreadableFileException(e);
        }
    }

    @Override
    public DataFile openForWriting(String name) throws IOException {
        return new ChannelFile(name, FileChannel.open(path.resolve(name), CREATE, WRITE), false);
    }

    /** Uses direct I/O where the file system allows it; blocks must then be multiples of 4 KiB. */
    @Override
    public DataFile openForBlockWriting(String name) throws IOException {
        return openPreferringDirectIo(name, CREATE, WRITE);
    }

    private DataFile openPreferringDirectIo(String name, OpenOption... options) throws IOException {
        try {
            if (DIRECT_ALIGNMENT_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
                Set<OpenOption> directOptions = new HashSet<>(List.of(options));
                directOptions.add(getDirectOption());
                return new ChannelFile(name, FileChannel.open(path.resolve(name), directOptions), true);
            }
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException e) {
            LOG.debug("Direct I/O is unavailable in {}", this, e);
        }
        return new ChannelFile(name, FileChannel.open(path.resolve(name), options), false);
    }

    /** The option is in the optional module jdk.unsupported. */
    private static OpenOption getDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    @Override
    public void rename(String source, String target) throws IOException {
        Files.move(path.resolve(source), path.resolve(target), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(path.resolve(name));
    }

    @Override
    public void preserveDamaged(String name) throws IOException {
        Path damagedDirectory = path.resolve("damaged");
        if (Files.exists(damagedDirectory, LinkOption.NOFOLLOW_LINKS) && !Files.isDirectory(damagedDirectory)) {
            throw new StorageRefusedException(damagedDirectory
                    + " is not a directory, so it cannot store the damaged file " + name + "; rename it");
        }
        createDurably(damagedDirectory);
        Path source = path.resolve(name);
        Path target = damagedDirectory.resolve(name);
        for (int suffix = 1; Files.exists(target); suffix++) {
            if (Files.isSameFile(source, target)) {
                return;
            }
            target = damagedDirectory.resolve(name + "~" + suffix);
        }
        try {
            Files.createLink(target, source);
        } catch (IOException | UnsupportedOperationException e) {
            Files.copy(source, target);
        }
        syncDirectory(damagedDirectory);
    }

    @Override
    public void sync() throws IOException {
        syncDirectory(path);
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    @Override
    public String getPath() {
        return path.toString();
    }

    @Override
    public @Nullable DataDirectory findDirectory(String otherPath) {
        Path other = Path.of(otherPath);
        return Files.isDirectory(other) ? new LocalDataDirectory(other) : null;
    }

    @Override
    public String toString() {
        return "data directory " + path;
    }

    /** Given a heap buffer, JDK 25 leaks its temporary native buffer in each direct write unless that is aligned. */
    private static ByteBuffer copyToAlignedBuffer(byte[] source, int offset, int length) {
        ByteBuffer buffer = ALIGNED_BUFFER.get();
        if (buffer == null || buffer.capacity() < length) {
            int capacity = Math.max(Integer.highestOneBit(length - 1) * 2, MIN_ALIGNED_BUFFER_BYTES);
            buffer =
                    ByteBuffer.allocateDirect(capacity + DIRECT_ALIGNMENT_BYTES).alignedSlice(DIRECT_ALIGNMENT_BYTES);
            ALIGNED_BUFFER.set(buffer);
        }
        return buffer.clear().put(source, offset, length).flip();
    }

    private record ChannelFile(String name, FileChannel channel, boolean direct) implements DataFile {
        @Override
        public long getSizeBytes() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            ByteBuffer buffer = ByteBuffer.wrap(target, offset, length);
            while (buffer.hasRemaining()) {
                long readPosition = position + buffer.position() - offset;
                if ((direct ? readBlock(buffer, readPosition) : channel.read(buffer, readPosition)) < 0) {
                    throw new EOFException(name + " ends before position=" + (position + length));
                }
            }
        }

        /** Reads from the aligned block that contains {@code position}. Returns the byte count, or -1 at the end. */
        private int readBlock(ByteBuffer target, long position) throws IOException {
            try (Arena arena = Arena.ofConfined()) {
                ByteBuffer block = arena.allocate(DIRECT_ALIGNMENT_BYTES, DIRECT_ALIGNMENT_BYTES)
                        .asByteBuffer();
                int blockOffset = (int) (position % DIRECT_ALIGNMENT_BYTES);
                int count = Math.min(channel.read(block, position - blockOffset) - blockOffset, target.remaining());
                if (count <= 0) {
                    return -1;
                }
                target.put(block.slice(blockOffset, count));
                return count;
            }
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            ByteBuffer buffer = direct
                    ? copyToAlignedBuffer(source, offset, length)
                    : ByteBuffer.wrap(source, offset, length).slice();
            while (buffer.hasRemaining()) {
                channel.write(buffer, position + buffer.position());
            }
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }

        @Override
        public String toString() {
            return name;
        }
    }
}
