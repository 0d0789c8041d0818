package io.viewstamp.cli.security;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An instance of inotify(7). The JDK's WatchService does not report that a writer has closed a file. Not thread-safe. */
final class Inotify implements AutoCloseable {
    static final int IN_MODIFY = 0x2;
    static final int IN_CLOSE_WRITE = 0x8;
    static final int IN_CLOSE_NOWRITE = 0x10;
    static final int IN_OPEN = 0x20;
    static final int IN_MOVED_TO = 0x80;
    static final int IN_DELETE = 0x200;

    /** Omits the events of a directory's entries after they were deleted or replaced. */
    static final int IN_EXCL_UNLINK = 0x4000000;

    private static final int NONBLOCK_AND_CLOEXEC = 0x800 | 0x80000;
    private static final int BUFFER_BYTES = 4096;

    // The layout of struct inotify_event.
    private static final int MASK_OFFSET = 4;
    private static final int NAME_LENGTH_OFFSET = 12;
    private static final int NAME_OFFSET = 16;

    private static final MethodHandle INIT = linkFunction("inotify_init1", JAVA_INT, JAVA_INT);
    private static final MethodHandle ADD_WATCH =
            linkFunction("inotify_add_watch", JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle READ = linkFunction("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);

    /** {@code name} is empty unless the event concerns an entry of a watched directory. */
    record Event(int watchDescriptor, int mask, String name) {}

    private final MemorySegment buffer = Arena.ofAuto().allocate(BUFFER_BYTES, Long.BYTES);
    private final int descriptor;

    Inotify() throws IOException {
        descriptor = callFunction(INIT, NONBLOCK_AND_CLOEXEC);
        if (descriptor < 0) {
            throw new IOException("inotify_init1 failed; check fs.inotify.max_user_instances");
        }
    }

    /** Returns the watch descriptor of the inode at {@code path}, which is the same in each call, or -1. */
    int addWatch(Path path, int mask) {
        try (Arena arena = Arena.ofConfined()) {
            return callFunction(ADD_WATCH, descriptor, arena.allocateFrom(path.toString()), mask);
        }
    }

    /** Does not block. */
    List<Event> readEvents() {
        List<Event> events = new ArrayList<>();
        int length;
        while ((length = callFunction(READ, descriptor, buffer, buffer.byteSize())) > 0) {
            int offset = 0;
            while (offset < length) {
                int nameLength = buffer.get(JAVA_INT, offset + NAME_LENGTH_OFFSET);
                events.add(new Event(
                        buffer.get(JAVA_INT, offset),
                        buffer.get(JAVA_INT, offset + MASK_OFFSET),
                        nameLength == 0 ? "" : buffer.getString(offset + NAME_OFFSET)));
                offset += NAME_OFFSET + nameLength;
            }
        }
        return events;
    }

    @Override
    public void close() {
        callFunction(CLOSE, descriptor);
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
    }

    private static int callFunction(MethodHandle function, Object... arguments) {
        try {
            return ((Number) function.invokeWithArguments(arguments)).intValue();
        } catch (Throwable e) {
            throw new IllegalStateException("native call " + function + " failed", e);
        }
    }
}
