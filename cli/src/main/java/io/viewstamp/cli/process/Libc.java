package io.viewstamp.cli.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** Bindings of C library functions. */
final class Libc {
    private static final int PR_SET_CHILD_SUBREAPER = 36;
    private static final int WNOHANG = 1;
    private static final int O_ASYNC = 0x2000;
    private static final int O_CLOEXEC = 0x80000;
    private static final int F_SETFL = 4;
    private static final int F_SETOWN = 8;
    private static final int F_SETSIG = 10;
    private static final int SIGKILL = 9;

    private static final MethodHandle KILL = link("kill", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    private static final MethodHandle WAITPID =
            link("waitpid", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle PRCTL =
            link("prctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG), Linker.Option.firstVariadicArg(1));

    private static final MethodHandle EXECVP = link("execvp", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

    private static final MethodHandle GETSID = link("getsid", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private static final MethodHandle CHDIR = link("chdir", FunctionDescriptor.of(JAVA_INT, ADDRESS));

    private static final MethodHandle PIPE2 = link("pipe2", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle FCNTL = link(
            "fcntl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private Libc() {}

    /**
     * Returns the descriptors of a pipe. When either closes, as at this process's exit, the kernel sends SIGKILL to the
     * process group {@code groupId}, unless that had ended before this call.
     */
    static List<Integer> createKillPipe(long groupId) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment ends = arena.allocate(JAVA_INT, 2);
            if (call(PIPE2, ends, O_CLOEXEC) != 0) {
                throw new IOException("pipe2 failed");
            }
            List<Integer> descriptors = List.of(ends.getAtIndex(JAVA_INT, 0), ends.getAtIndex(JAVA_INT, 1));
            for (int descriptor : descriptors) {
                call(FCNTL, descriptor, F_SETOWN, -Math.toIntExact(groupId));
                call(FCNTL, descriptor, F_SETSIG, SIGKILL);
                call(FCNTL, descriptor, F_SETFL, O_ASYNC);
            }
            return descriptors;
        }
    }

    static void closeDescriptor(int descriptor) {
        call(CLOSE, descriptor);
    }

    static void changeDirectory(String path) {
        try (Arena arena = Arena.ofConfined()) {
            if (call(CHDIR, arena.allocateFrom(path)) != 0) {
                throw new IllegalStateException("chdir(" + path + ") failed");
            }
        }
    }

    /** Returns -1 if the process does not exist. */
    static int getSessionId(long pid) {
        return call(GETSID, Math.toIntExact(pid));
    }

    static boolean kill(int pid, int signalNumber) {
        return call(KILL, pid, signalNumber) == 0;
    }

    /** Makes this process, instead of init, the new parent of its orphaned descendants. */
    static void becomeSubreaper() {
        if (call(PRCTL, PR_SET_CHILD_SUBREAPER, 1L) != 0) {
            throw new IllegalStateException("prctl(PR_SET_CHILD_SUBREAPER) failed");
        }
    }

    /** Replaces this JVM with {@code command}, and therefore never returns normally. */
    static void replaceProcess(List<String> command) {
        try (Arena arena = Arena.ofConfined()) {
            // The last element stays NULL.
            MemorySegment arguments = arena.allocate(ADDRESS, command.size() + 1L);
            for (int index = 0; index < command.size(); index++) {
                arguments.setAtIndex(ADDRESS, index, arena.allocateFrom(command.get(index)));
            }
            call(EXECVP, arguments.getAtIndex(ADDRESS, 0), arguments);
        }
        throw new IllegalStateException("execvp(" + command.getFirst() + ") failed");
    }

    /** Removes the child from the process table if it has exited. */
    static void reapChild(long pid) {
        call(WAITPID, Math.toIntExact(pid), MemorySegment.NULL, WNOHANG);
    }

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }

    private static int call(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("native call " + function + " failed", e);
        }
    }
}
