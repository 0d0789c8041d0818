package io.viewstamp.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.replication.StoredReplica.Condition;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** A process with one replica, an in-memory disk and a state machine that lists its commands. */
final class TestNode implements ReplicaHost, ReplicaStorage, Checkpoints, ReadLeaseSetting {
    /** Followed by milliseconds, this command sets the read lease. */
    static final String LEASE_PREFIX = "lease=";

    static final long MAX_LEASE_MILLIS = 2_000;

    @SuppressWarnings("ArrayRecordComponent")
    record Disk(byte[] metadata, long checkpointOpNumber, String checkpoint, List<byte[]> entries, long commitNumber) {}

    final String name;
    Replica replica;
    List<String> commands = new ArrayList<>();
    final Set<String> notes = new TreeSet<>();
    int missedNotesCount;
    boolean paused;
    boolean diskStalled;
    boolean serving;
    boolean exited;
    boolean isLoading;
    boolean diskTrusted = true;

    /** The disk has room for only one checkpoint. */
    boolean isDiskSmall;

    long syncMillis;
    ReceiveWindow receiveWindow = ReceiveWindow.OPEN;
    boolean decodesReceiveWindows = true;
    long maxDownloadWindowBytes = Long.MAX_VALUE;
    int abandonedReadsCount;
    Disk durableDisk;

    private final TestGroup group;
    private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
    private final Map<Long, String> checkpointFiles = new HashMap<>();
    private Disk writtenDisk;
    private long writtenSequence;
    private long durableSequence;
    private boolean flushRequested;
    private Sync sync;

    private record Sync(Disk disk, long sequence, long endMillis) {}

    TestNode(TestGroup group, String name) {
        this.group = group;
        this.name = name;
    }

    boolean isRunning() {
        return replica != null && !paused;
    }

    ReplicaStatus getStatus() {
        return replica.getReport().status();
    }

    void kill() {
        replica = null;
        serving = false;
        paused = false;
        exited = false;
        diskStalled = false;
        callbacks.clear();
        sync = null;
        commands = new ArrayList<>();
        writtenDisk = durableDisk;
        durableSequence = writtenSequence;
    }

    /** A process restart whose sync watermark is intact. */
    void restart() {
        restart(durableDisk, Condition.CURRENT);
    }

    void reboot() {
        restart(durableDisk, Condition.UNVERIFIED);
    }

    void restart(Disk disk, Condition condition) {
        kill();
        if (disk == null) {
            return;
        }
        writtenDisk = condition == Condition.CORRUPT ? new Disk(disk.metadata(), 0, "", List.of(), 0) : disk;
        Disk loaded = writtenDisk;
        checkpointFiles.put(loaded.checkpointOpNumber(), loaded.checkpoint());
        commands = parseCheckpoint(loaded.checkpoint());
        replica = ViewstampedReplica.restart(
                this,
                new StoredReplica(
                        condition,
                        loaded.metadata(),
                        loaded.checkpointOpNumber(),
                        loaded.entries(),
                        loaded.commitNumber()));
        // Storage repeats its verdict until the replica has recorded it, which this models.
        durableDisk = writtenDisk;
    }

    void wipe(Configuration configuration) {
        durableDisk = null;
        kill();
        replica = ViewstampedReplica.startRecovering(this, configuration);
    }

    void startLearner(Configuration configuration) {
        if (replica != null) {
            ReplicaStatus status = getStatus();
            if ((status != ReplicaStatus.RETIRED && status != ReplicaStatus.RETIRING)
                    || configuration.epoch() < replica.getConfiguration().epoch()) {
                return;
            }
            replica.close();
        }
        resetState();
        replica = ViewstampedReplica.startLearner(this, configuration);
    }

    void writeCheckpoint() {
        checkpointFiles.put(replica.getCommitNumber(), String.join(",", commands));
        replica.onCheckpointWritten(replica.getCommitNumber());
    }

    private static List<String> parseCheckpoint(String checkpoint) {
        return checkpoint.isEmpty() ? new ArrayList<>() : new ArrayList<>(List.of(checkpoint.split(",", -1)));
    }

    boolean flush() {
        boolean requested = flushRequested;
        flushRequested = false;
        if (requested) {
            replica.flush();
        }
        return requested;
    }

    boolean completeDiskWork() {
        if (diskStalled || (durableSequence == writtenSequence && callbacks.isEmpty())) {
            return false;
        }
        if (sync == null) {
            sync = new Sync(writtenDisk, writtenSequence, group.nowMillis + syncMillis);
        }
        if (group.nowMillis < sync.endMillis()) {
            return false;
        }
        durableDisk = sync.disk();
        durableSequence = sync.sequence();
        sync = null;
        replica.onDurable(durableSequence);
        while (!callbacks.isEmpty()) {
            callbacks.removeFirst().run();
        }
        return true;
    }

    @Override
    public long append(byte[] metadata, long firstOpNumber, List<byte[]> entries, long commitNumber) {
        Disk disk = writtenDisk;
        var log = new ArrayList<>(disk.entries().subList(0, (int) (firstOpNumber - disk.checkpointOpNumber() - 1)));
        log.addAll(entries);
        return rewrite(metadata == null ? disk.metadata() : metadata, disk.checkpointOpNumber(), log, commitNumber);
    }

    @Override
    public long rewrite(byte[] metadata, long checkpointOpNumber, List<byte[]> entries, long commitNumber) {
        assertThat(commitNumber).isBetween(checkpointOpNumber, checkpointOpNumber + entries.size());
        String checkpoint = checkpointOpNumber == 0 ? "" : checkpointFiles.get(checkpointOpNumber);
        writtenDisk = new Disk(metadata, checkpointOpNumber, checkpoint, List.copyOf(entries), commitNumber);
        return ++writtenSequence;
    }

    @Override
    public void onEntriesPacked(long lastOpNumber, LongFunction<byte[]> reader) {
        long firstOpNumber = writtenDisk.checkpointOpNumber() + 1;
        for (long opNumber = firstOpNumber; opNumber <= lastOpNumber; opNumber++) {
            byte[] stored = writtenDisk.entries().get((int) (opNumber - firstOpNumber));
            assertThat(Arrays.mismatch(reader.apply(opNumber), stored)).isEqualTo(-1);
        }
    }

    @Override
    public Reader openReader(long opNumber) {
        assertThat(opNumber).isEqualTo(writtenDisk.checkpointOpNumber());
        byte[] file = ("#" + writtenDisk.checkpoint()).getBytes(UTF_8);
        return new Reader() {
            @Override
            public long getSizeBytes() {
                return file.length;
            }

            @Override
            public void read(long offset, int length, Consumer<byte[]> callback) {
                callbacks.add(() -> callback.accept(Arrays.copyOfRange(file, (int) offset, (int) offset + length)));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public boolean tryRequestCheckpoint() {
        Replica requested = replica;
        callbacks.add(() -> {
            if (requested.equals(replica)) {
                writeCheckpoint();
            }
        });
        return true;
    }

    @Override
    public boolean canReceive(long sizeBytes) {
        return !isDiskSmall || writtenDisk.checkpointOpNumber() == 0;
    }

    @Override
    public boolean canReceiveAfterDiscard(long sizeBytes) {
        return true;
    }

    @Override
    public Receiver openReceiver(long opNumber, long sizeBytes) {
        var file = new ByteArrayOutputStream();
        return new Receiver() {
            @Override
            public void write(byte[] chunk, Runnable onWritten) {
                file.writeBytes(chunk);
                callbacks.add(onWritten);
            }

            @Override
            public void finish(Consumer<Runnable> callback) {
                String checkpoint = file.toString(UTF_8).substring(1);
                callbacks.add(() -> callback.accept(() -> {
                    checkpointFiles.put(opNumber, checkpoint);
                    commands = parseCheckpoint(checkpoint);
                }));
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void resetState() {
        commands = new ArrayList<>();
    }

    @Override
    public String getNodeName() {
        return name;
    }

    @Override
    public long getNanoTime() {
        return group.nowMillis * 1_000_000;
    }

    @Override
    public RandomGenerator getRandom() {
        return group.random;
    }

    @Override
    public ReplicaStorage getStorage() {
        return this;
    }

    @Override
    public Checkpoints getCheckpoints() {
        return this;
    }

    @Override
    public ReadLeaseSetting getReadLeaseSetting() {
        return this;
    }

    @Override
    public long getMinMillis() {
        return isLoading ? 0 : getMaxMillis();
    }

    @Override
    public long getMaxMillis() {
        return isLoading
                ? MAX_LEASE_MILLIS
                : commands.reversed().stream()
                        .filter(command -> command.startsWith(LEASE_PREFIX))
                        .findFirst()
                        .map(command -> findMillis(command.getBytes(UTF_8)))
                        .orElse(0L);
    }

    @Override
    public long findMillis(byte[] command) {
        String text = new String(command, UTF_8);
        return text.startsWith(LEASE_PREFIX) ? Long.parseLong(text.substring(LEASE_PREFIX.length())) : 0;
    }

    @Override
    public void send(String node, Envelope envelope) {
        group.send(name, node, envelope);
    }

    @Override
    public boolean isSlowNode(String node) {
        return group.getNode(node).syncMillis >= 5_000;
    }

    @Override
    public boolean isImpaired(String node) {
        return group.impairedNodes.contains(node);
    }

    @Override
    public boolean isReachable(String node) {
        return group.isReachable(name, node);
    }

    @Override
    public void requestFlush() {
        flushRequested = true;
    }

    @Override
    public void execute(long opNumber, byte[] command) {
        commands.add(new String(command, UTF_8));
        group.checkExecution(this);
    }

    @Override
    public void recordNote(byte[] note) {
        notes.add(new String(note, UTF_8));
    }

    @Override
    public byte[] summarizeNotes() {
        return (name + notes).getBytes(UTF_8);
    }

    @Override
    public void onNotesMissed() {
        missedNotesCount++;
    }

    @Override
    public void onServingChanged(boolean nowServing) {
        assertThat(nowServing).isNotEqualTo(serving);
        serving = nowServing;
    }

    @Override
    public void onReadsAbandoned() {
        abandonedReadsCount++;
    }

    @Override
    public void onStatusChanged() {}

    @Override
    public boolean isDiskTrusted() {
        return diskTrusted;
    }

    @Override
    public void onSuperseded() {
        exited = true;
    }

    @Override
    public void onEvent(ProtocolEvent event) {
        group.eventCounts.merge(event, 1, Integer::sum);
    }

    @Override
    public long getMaxDownloadWindowBytes(String source) {
        return maxDownloadWindowBytes;
    }

    @Override
    public ReceiveWindow getReceiveWindow() {
        return receiveWindow;
    }

    @Override
    public boolean decodesReceiveWindows(String node) {
        return group.getNode(node).decodesReceiveWindows;
    }
}
