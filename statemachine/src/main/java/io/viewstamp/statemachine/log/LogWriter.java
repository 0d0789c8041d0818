package io.viewstamp.statemachine.log;

import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.KeyWrite;
import io.viewstamp.statemachine.codec.LogEntries;
import io.viewstamp.statemachine.format.LogEntry;
import java.util.ArrayDeque;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Appends the entries of one primary, and remembers them until they are applied. */
public final class LogWriter {

    /**
     * An appended entry; {@code request} and {@code caller} are null for an entry that no client waits for.
     *
     * @param entry empty if there is a {@code keyWrite}
     */
    public record Submission(
            long opNumber,
            LogEntry entry,
            @Nullable KeyWrite keyWrite,
            @Nullable ClientRequest request,
            @Nullable Caller caller) {}

    private final ServiceContext context;
    private final ArrayDeque<Submission> submissions = new ArrayDeque<>();
    private @Nullable LogEntry unsubmittedFirstEntry;

    /** Creates a writer whose {@code firstEntry} precedes every other entry, even if the log is full at first. */
    public LogWriter(ServiceContext context, @Nullable LogEntry firstEntry) {
        this.context = context;
        this.unsubmittedFirstEntry = firstEntry;
    }

    /** Returns false if the log rejected the entry. */
    public boolean submit(LogEntry.Builder entry) {
        return submit(entry.build(), null, null);
    }

    public boolean submit(LogEntry entry, @Nullable ClientRequest request, @Nullable Caller caller) {
        return submitFirstEntry() && append(entry, request, caller);
    }

    public boolean submit(ClientRequest.Put put, Caller caller) {
        return submitFirstEntry()
                && append(put.write().entry(), LogEntry.getDefaultInstance(), put.write(), put, caller);
    }

    /** Returns false if the first entry is still not in the log. */
    public boolean submitFirstEntry() {
        if (unsubmittedFirstEntry != null && append(unsubmittedFirstEntry, null, null)) {
            unsubmittedFirstEntry = null;
        }
        return unsubmittedFirstEntry == null;
    }

    public boolean hasUnsubmittedFirstEntry() {
        return unsubmittedFirstEntry != null;
    }

    private boolean append(LogEntry entry, @Nullable ClientRequest request, @Nullable Caller caller) {
        byte[] command = LogEntries.encode(entry);
        KeyWrite keyWrite = KeyWrite.tryDecode(command);
        return append(command, keyWrite == null ? entry : LogEntry.getDefaultInstance(), keyWrite, request, caller);
    }

    private boolean append(
            byte[] command,
            LogEntry entry,
            @Nullable KeyWrite keyWrite,
            @Nullable ClientRequest request,
            @Nullable Caller caller) {
        long opNumber = context.submit(command);
        if (opNumber == ServiceContext.REJECTED) {
            return false;
        }
        submissions.add(new Submission(opNumber, entry, keyWrite, request, caller));
        return true;
    }

    /** Returns the oldest submission, which must be the one at {@code opNumber}. */
    public Submission getSubmission(long opNumber) {
        Submission submission = submissions.peek();
        if (submission == null || submission.opNumber() != opNumber) {
            throw new IllegalStateException("the serving primary applies opNumber=" + opNumber
                    + ", but its oldest submission is " + (submission == null ? "absent" : submission.opNumber()));
        }
        return submission;
    }

    public long getLastOpNumber() {
        return submissions.getLast().opNumber();
    }

    public void removeOldestSubmission() {
        submissions.remove();
    }

    public Collection<Submission> getSubmissions() {
        return submissions;
    }
}
