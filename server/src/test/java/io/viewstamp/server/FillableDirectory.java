package io.viewstamp.server;

import io.viewstamp.storage.DataDirectory;
import io.viewstamp.storage.DataFile;
import io.viewstamp.storage.LocalDataDirectory;
import io.viewstamp.storage.UnreadableFileException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A real directory whose writes fail while it is set to be full. */
final class FillableDirectory implements DataDirectory {
    private final DataDirectory directory;
    private volatile boolean full;
    private volatile boolean unreadable;

    FillableDirectory(Path path) {
        directory = new LocalDataDirectory(path);
    }

    void makeFilesUnreadable() {
        unreadable = true;
    }

    void setFull(boolean full) {
        this.full = full;
    }

    @Override
    public Closeable lock() throws IOException {
        return directory.lock();
    }

    @Override
    public String getPath() {
        return directory.getPath();
    }

    @Override
    public @Nullable DataDirectory findDirectory(String path) {
        return directory.findDirectory(path);
    }

    @Override
    public List<String> listFiles() throws IOException {
        return directory.listFiles();
    }

    @Override
    public FileStatus findStatus(String name) throws IOException {
        return directory.findStatus(name);
    }

    @Override
    public DataFile openForBlockReading(String name) throws IOException {
        return directory.openForBlockReading(name);
    }

    @Override
    public DataFile openForReading(String name) throws IOException {
        if (unreadable) {
            throw new UnreadableFileException(new IOException(name + ": Input/output error"));
        }
        return directory.openForReading(name);
    }

    @Override
    public DataFile openForWriting(String name) throws IOException {
        return new FillableFile(directory.openForWriting(name));
    }

    @Override
    public DataFile openForBlockWriting(String name) throws IOException {
        return new FillableFile(directory.openForBlockWriting(name));
    }

    @Override
    public void rename(String source, String target) throws IOException {
        directory.rename(source, target);
    }

    @Override
    public void delete(String name) throws IOException {
        directory.delete(name);
    }

    @Override
    public void preserveDamaged(String name) throws IOException {
        directory.preserveDamaged(name);
    }

    @Override
    public void sync() throws IOException {
        directory.sync();
    }

    private final class FillableFile implements DataFile {
        private final DataFile file;

        FillableFile(DataFile file) {
            this.file = file;
        }

        @Override
        public long getSizeBytes() throws IOException {
            return file.getSizeBytes();
        }

        @Override
        public void read(long position, byte[] target, int offset, int length) throws IOException {
            file.read(position, target, offset, length);
        }

        @Override
        public void write(long position, byte[] source, int offset, int length) throws IOException {
            if (full) {
                throw new IOException("No space left on device");
            }
            file.write(position, source, offset, length);
        }

        @Override
        public void sync() throws IOException {
            file.sync();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
