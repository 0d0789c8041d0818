package io.viewstamp.management.transport;

import io.viewstamp.management.Manager;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.wire.StoredRecord;
import java.util.ArrayDeque;
import java.util.TreeSet;

/** Stores the manager's records and tracks their durability, in whatever order the host completes them. */
public final class RecordWriter {
    private record Waiter(long writeSequence, Runnable action) {}

    private final ManagerHost host;
    private final TreeSet<Long> pendingWrites = new TreeSet<>();
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long lastWriteSequence;

    public RecordWriter(ManagerHost host) {
        this.host = host;
    }

    public void storeRecord(String key, StoredRecord.Builder record) {
        long writeSequence = ++lastWriteSequence;
        pendingWrites.add(writeSequence);
        host.storeRecord(Manager.RECORD_PREFIX + key, Codec.encode(record.build()), () -> {
            pendingWrites.remove(writeSequence);
            runWaiters();
        });
    }

    public void runWhenDurable(Runnable action) {
        waiters.add(new Waiter(lastWriteSequence, action));
        runWaiters();
    }

    private void runWaiters() {
        while (!waiters.isEmpty() && pendingWrites.floor(waiters.getFirst().writeSequence()) == null) {
            waiters.removeFirst().action().run();
        }
    }
}
