package io.viewstamp.statemachine;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.format.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Appends the entries of one primary, and remembers them until they are applied. Also defines their encoding. */
final class LogWriter {
    private static final byte FORMAT_VERSION = 1;

    /** An appended entry; {@code request} and {@code caller} are null for an entry that no client waits for. */
    record Submission(
            long opNumber,
            LogEntry entry,
            @Nullable Request request,
            @Nullable Caller caller) {}

    private final ServiceContext context;
    private final ArrayDeque<Submission> submissions = new ArrayDeque<>();
    private @Nullable LogEntry unsubmittedFirstEntry;

    /** @param firstEntry precedes every other entry of this primary in the log, even if the log is full at first */
    LogWriter(ServiceContext context, @Nullable LogEntry firstEntry) {
        this.context = context;
        this.unsubmittedFirstEntry = firstEntry;
    }

    /** Returns false if the log rejected the entry. */
    boolean submit(LogEntry.Builder entry) {
        return submit(entry.build(), null, null);
    }

    boolean submit(LogEntry entry, @Nullable Request request, @Nullable Caller caller) {
        return submitFirstEntry() && append(entry, request, caller);
    }

    /** Returns false if the first entry is still not in the log. */
    boolean submitFirstEntry() {
        if (unsubmittedFirstEntry != null && append(unsubmittedFirstEntry, null, null)) {
            unsubmittedFirstEntry = null;
        }
        return unsubmittedFirstEntry == null;
    }

    private boolean append(LogEntry entry, @Nullable Request request, @Nullable Caller caller) {
        long opNumber = context.submit(encode(entry));
        if (opNumber == ServiceContext.REJECTED) {
            return false;
        }
        submissions.add(new Submission(opNumber, entry, request, caller));
        return true;
    }

    /** Returns the oldest submission, which must be the one at {@code opNumber}. */
    Submission getSubmission(long opNumber) {
        Submission submission = submissions.peek();
        if (submission == null || submission.opNumber() != opNumber) {
            throw new IllegalStateException("the serving primary applies opNumber=" + opNumber
                    + ", but its oldest submission is " + (submission == null ? "absent" : submission.opNumber()));
        }
        return submission;
    }

    void removeOldestSubmission() {
        submissions.remove();
    }

    Collection<Submission> getSubmissions() {
        return submissions;
    }

    private static byte[] encode(LogEntry entry) {
        byte[] command = new byte[1 + entry.getSerializedSize()];
        command[0] = FORMAT_VERSION;
        try {
            entry.writeTo(CodedOutputStream.newInstance(command, 1, command.length - 1));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return command;
    }

    static LogEntry decode(long opNumber, byte[] command) {
        if (command[0] != FORMAT_VERSION) {
            throw new IllegalStateException("version=" + command[0] + " of the entry at opNumber=" + opNumber
                    + " is unknown; this build reads version " + FORMAT_VERSION);
        }
        try {
            return LogEntry.parser().parseFrom(command, 1, command.length - 1);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("the entry at opNumber=" + opNumber + " is malformed", exception);
        }
    }
}
