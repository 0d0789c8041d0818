package io.viewstamp.server.netty;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** Reads /proc, and links the C library's affinity calls at their first use. */
final class LinuxThreads implements KernelThreads {
    private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
    private static final int MASK_WORD_COUNT = 128;
    /** The index of "processor" among the fields of the stat file that follow the thread's name. */
    private static final int CORE_FIELD_INDEX = 36;

    private static final class Functions {
        static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
        static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");

        @SuppressWarnings("restricted")
        private static MethodHandle linkFunction(String name) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
        }
    }

    /** Fails on another operating system. */
    static int readCurrentThreadId() throws IOException {
        return parseThreadId(Files.readSymbolicLink(Path.of("/proc/thread-self")));
    }

    private static int parseThreadId(Path directory) {
        return Integer.parseInt(directory.getFileName().toString());
    }

    @Override
    public List<Integer> listThreadIds() throws IOException {
        try (Stream<Path> directories = Files.list(TASK_DIRECTORY)) {
            return directories.map(LinuxThreads::parseThreadId).toList();
        }
    }

    @Override
    public SchedulerStatistics readStatistics(int threadId) throws IOException {
        return SchedulerStatistics.readFile(TASK_DIRECTORY.resolve(threadId + "/schedstat"));
    }

    @Override
    public int readLastCore(int threadId) throws IOException {
        String line = Files.readString(TASK_DIRECTORY.resolve(threadId + "/stat"));
        return Integer.parseInt(line.substring(line.lastIndexOf(')') + 2).split(" ", -1)[CORE_FIELD_INDEX]);
    }

    @Override
    public BitSet getAffinity(int threadId) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
            return tryInvoke(Functions.GET_AFFINITY, threadId, mask)
                    ? BitSet.valueOf(mask.toArray(JAVA_LONG))
                    : new BitSet();
        }
    }

    @Override
    public boolean trySetAffinity(int threadId, BitSet cores) {
        try (Arena arena = Arena.ofConfined()) {
            return tryInvoke(Functions.SET_AFFINITY, threadId, arena.allocateFrom(JAVA_LONG, cores.toLongArray()));
        }
    }

    private static boolean tryInvoke(MethodHandle function, int threadId, MemorySegment mask) {
        try {
            return (int) function.invokeExact(threadId, mask.byteSize(), mask) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("an affinity call for threadId=" + threadId + " failed", e);
        }
    }
}
