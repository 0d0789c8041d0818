package io.viewstamp.cli.agent;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The calls that the JDK lacks, because it cannot poll a pidfd or name a socket's peer process. The constants are those
 * of Linux on x86-64 and AArch64. Every descriptor is non-blocking and closes on exec. Not thread-safe.
 */
final class SystemCalls {
    static final int MAX_SOCKET_PATH_BYTES = 107;

    private static final int AF_UNIX = 1;
    private static final int SOCK_STREAM = 1;
    private static final int O_RDWR = 2;
    private static final int NONBLOCK_AND_CLOEXEC = 0x800 | 0x80000;
    private static final int SOL_SOCKET = 1;
    private static final int SO_PEERCRED = 17;
    private static final int UCRED_BYTES = 12;
    private static final int SYS_PIDFD_OPEN = 434;
    private static final int RLIMIT_RSS = 5;
    private static final int POLLFD_BYTES = 8;
    private static final short POLLIN = 1;
    private static final int EINTR = 4;
    private static final int EAGAIN = 11;
    private static final int ECONNRESET = 104;
    private static final int BUFFER_BYTES = 4096;
    private static final int BACKLOG = 4096;

    /** Both architectures pass integers and pointers in the same registers, so one handle serves all functions and saves memory. */
    @SuppressWarnings("restricted")
    private static final MethodHandle CALL = Linker.nativeLinker()
            .downcallHandle(
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.captureCallState("errno"));

    private static final long ERRNO_OFFSET =
            Linker.Option.captureStateLayout().byteOffset(MemoryLayout.PathElement.groupElement("errno"));

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment callState = arena.allocate(Linker.Option.captureStateLayout());
    private final MemorySegment buffer = arena.allocate(BUFFER_BYTES, Long.BYTES);
    private final MemorySegment pollEntries;

    SystemCalls(int maxPolledCount) {
        pollEntries = arena.allocate((long) maxPolledCount * POLLFD_BYTES, Long.BYTES);
    }

    int listen(Path path) throws IOException {
        int descriptor = callChecked("socket", AF_UNIX, SOCK_STREAM | NONBLOCK_AND_CLOEXEC);
        buffer.set(JAVA_SHORT, 0, (short) AF_UNIX);
        buffer.setString(Short.BYTES, path.toString());
        callChecked("bind", descriptor, buffer.address(), Short.BYTES + MAX_SOCKET_PATH_BYTES + 1);
        callChecked("listen", descriptor, BACKLOG);
        return descriptor;
    }

    /** Opens the new FIFO for writing too, so that it never reports an end. */
    int createFifo(Path path) throws IOException {
        buffer.setString(0, path.toString());
        callChecked("mkfifo", buffer.address(), 0600);
        return callChecked("open", buffer.address(), O_RDWR | NONBLOCK_AND_CLOEXEC);
    }

    /** Returns a negative value if no connection is pending. */
    int accept(int listener) throws IOException {
        int socket = call("accept4", listener, 0, 0, NONBLOCK_AND_CLOEXEC);
        return socket < 0 && getErrno() == EAGAIN ? socket : checkResult("accept4", socket);
    }

    /** Returns the pid that has connected {@code socket}, or 0 if it is not in this pid namespace or below it. */
    int getPeerPid(int socket) throws IOException {
        buffer.set(JAVA_INT, UCRED_BYTES, UCRED_BYTES);
        callChecked("getsockopt", socket, SOL_SOCKET, SO_PEERCRED, buffer.address(), buffer.address() + UCRED_BYTES);
        return buffer.get(JAVA_INT, 0);
    }

    /** The descriptor becomes readable when all threads of the process have exited. */
    int openPidfd(int pid) throws IOException {
        return checkResult("pidfd_open", call("syscall", SYS_PIDFD_OPEN, pid));
    }

    /** Returns false if the process has exited, has a lower hard limit, or is another user's and CAP_SYS_RESOURCE is missing. */
    boolean setSoftRssLimit(int pid, long limit) {
        if (call("prlimit", pid, RLIMIT_RSS, 0, buffer.address()) != 0) {
            return false;
        }
        buffer.set(JAVA_LONG, 0, limit);
        return call("prlimit", pid, RLIMIT_RSS, buffer.address(), 0) == 0;
    }

    /** Returns the text that has arrived, which may be empty, or null once the peer has closed its end. */
    @Nullable
    String readText(int descriptor) throws IOException {
        int byteCount = call("read", descriptor, buffer.address(), BUFFER_BYTES);
        if (byteCount == 0 || (byteCount < 0 && getErrno() == ECONNRESET)) {
            return null;
        } else if (byteCount < 0 && (getErrno() == EAGAIN || getErrno() == EINTR)) {
            return "";
        }
        byte[] bytes = buffer.asSlice(0, checkResult("read", byteCount)).toArray(JAVA_BYTE);
        return new String(bytes, StandardCharsets.US_ASCII);
    }

    /** Ignores failures: the socket's buffer holds both lines of an agent, so only a closed peer causes one. */
    void writeLine(int socket, String line) {
        byte[] bytes = (line + "\n").getBytes(StandardCharsets.US_ASCII);
        MemorySegment.copy(bytes, 0, buffer, JAVA_BYTE, 0, bytes.length);
        call("write", socket, buffer.address(), bytes.length);
    }

    /** Waits until a descriptor is readable or closed, and returns which are. Negative descriptors are ignored. */
    boolean[] poll(int[] descriptors, int timeoutMillis) throws IOException {
        for (int index = 0; index < descriptors.length; index++) {
            pollEntries.setAtIndex(JAVA_INT, 2L * index, descriptors[index]);
            pollEntries.setAtIndex(JAVA_SHORT, 4L * index + 2, POLLIN);
        }
        boolean[] isReady = new boolean[descriptors.length];
        int readyCount = call("poll", pollEntries.address(), descriptors.length, timeoutMillis);
        if ((readyCount >= 0 || getErrno() != EINTR) && checkResult("poll", readyCount) > 0) {
            for (int index = 0; index < descriptors.length; index++) {
                isReady[index] = pollEntries.getAtIndex(JAVA_SHORT, 4L * index + 3) != 0;
            }
        }
        return isReady;
    }

    /** Ignores a negative descriptor. */
    void close(int descriptor) {
        if (descriptor >= 0) {
            call("close", descriptor);
        }
    }

    private int callChecked(String function, long... arguments) throws IOException {
        return checkResult(function, call(function, arguments));
    }

    private int checkResult(String function, int result) throws IOException {
        if (result < 0) {
            throw new IOException(function + " failed with errno " + getErrno() + describeErrno());
        }
        return result;
    }

    private String describeErrno() {
        return switch (getErrno()) {
            case 1, 13 -> " (permission denied)";
            case 3 -> " (no such process)";
            case 24 -> " (too many open files)";
            case 30 -> " (read-only file system)";
            case 38 -> " (not implemented)";
            default -> "";
        };
    }

    private int getErrno() {
        return callState.get(JAVA_INT, ERRNO_OFFSET);
    }

    private int call(String function, long... arguments) {
        MemorySegment address = Linker.nativeLinker().defaultLookup().findOrThrow(function);
        long[] padded = Arrays.copyOf(arguments, 5);
        try {
            return (int) CALL.invokeExact(address, callState, padded[0], padded[1], padded[2], padded[3], padded[4]);
        } catch (Throwable e) {
            throw new IllegalStateException("native call " + function + " failed", e);
        }
    }
}
