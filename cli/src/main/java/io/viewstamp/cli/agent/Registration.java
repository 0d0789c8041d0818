package io.viewstamp.cli.agent;

import io.viewstamp.protocol.ReportExitRequest;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One connection: the sessions of its process, and the parts of the proof of its exit that have been observed. */
final class Registration {
    static final int CLOSED = -1;

    enum Phase {
        AWAITING_HELLO,
        ACCEPTED,
        REFUSED
    }

    final LineBuffer input = new LineBuffer();
    final Set<ReportExitRequest> sessions = new HashSet<>();
    Phase phase = Phase.AWAITING_HELLO;
    int socket;

    /** Of the process, and after its exit of the next process that the proof waits for. */
    int pidfd = CLOSED;

    int pid;

    /** The token that a supervisor's reaper has yet to write, or empty. */
    String awaitedToken = "";

    /** Of the first process in a supervisor's container. Its exit replaces the token, whose writer dies with it. */
    int containerPidfd = CLOSED;

    /** Null for a supervisor, whose token covers its descendants. */
    @Nullable
    Subprocesses subprocesses;

    boolean hasExited;
    long closedNanos;

    Registration(int socket) {
        this.socket = socket;
    }

    /** A closed socket alone may be an exec, and an exit alone leaves a forked child that has the socket. */
    boolean isExitProven() {
        return hasExited && socket == CLOSED && awaitedToken.isEmpty() && (subprocesses == null || pidfd == CLOSED);
    }
}
