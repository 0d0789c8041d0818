package io.viewstamp.server.replica;

import io.viewstamp.replication.Replica;
import io.viewstamp.server.budget.HeapReservation;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.snapshot.SnapshotSize;
import io.viewstamp.storage.GroupStorage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Builds the state of a running replica from its checkpoint and its committed log. A replica needs only those two to
 * vote, to acknowledge and to be the source of a transfer; it needs the state to serve and to write a checkpoint. The
 * checkpoint is decoded off the loop, and the log is executed in slices. See journal/experiments/recovery-time.md.
 */
final class StateLoader {
    private static final int SLICE_BYTES = 512 * 1024;

    /** Uncompiled code that shares its core needs far longer than this for {@link #SLICE_BYTES}. */
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    /** Added to each command's length, so that the byte limit also bounds the number of commands. */
    private static final int COMMAND_OVERHEAD_BYTES = 256;

    /** What a step counts that leaves its command unfinished. */
    private static final int FULL_STEP_BYTES = SLICE_BYTES / 8;

    /** The holder of the state. */
    interface Owner {
        boolean isCurrentLoader(StateLoader loader);

        /** Returns false if {@code service} has outgrown the node, and the loader has been replaced. */
        boolean tryFollowGrowth(GroupService service);

        /** The checkpoint takes at least {@code minSize}, which does not fit. */
        void onMemoryExceeded(SnapshotSize minSize);

        /** {@code service} has executed every committed command. */
        void onLoaded(GroupService service);
    }

    private final ReplicaRunner runner;
    private final Loop loop;
    private final ServiceFactory services;
    private final Owner owner;
    private final HeapReservation reservation;
    private final long createdNanos;
    private final boolean downloaded;
    private long executedOpNumber;
    private long minBytes;
    private boolean started;
    private byte @Nullable [] suspendedCommand;

    private @Nullable GroupService partialService;

    /** Live writes committed since the last slice. The next slice includes it, so that loading ends at any write rate. */
    private long committedBytes;

    /**
     * @param checkpointOpNumber 0 for the initial state
     * @param downloaded this process has received the checkpoint from another member
     * @param reservation holds the heap of the checkpoint until it is decoded
     */
    StateLoader(
            ReplicaRunner runner,
            Loop loop,
            ServiceFactory services,
            long checkpointOpNumber,
            boolean downloaded,
            Owner owner,
            HeapReservation reservation) {
        this.runner = runner;
        this.loop = loop;
        this.services = services;
        this.owner = owner;
        this.reservation = reservation;
        this.downloaded = downloaded;
        this.createdNanos = loop.getNanoTime();
        this.executedOpNumber = checkpointOpNumber;
    }

    /** Returns false if the node has no room for a checkpoint that takes at least {@code bytes}. */
    boolean tryReserve(long bytes) {
        minBytes = bytes;
        return reservation.tryGrow(bytes);
    }

    boolean isStarted() {
        return started;
    }

    /** Returns the state as far as it is built, or null until the checkpoint is decoded. */
    @Nullable
    GroupService getPartialService() {
        return partialService;
    }

    /** Frees the memory that this loader has reserved, which also ends its decoding. */
    void abandon() {
        reservation.release();
    }

    long getAgeNanos() {
        return loop.getNanoTime() - createdNanos;
    }

    void onCommitted(byte[] command) {
        if (!runner.isRecovering()) {
            committedBytes += command.length + COMMAND_OVERHEAD_BYTES;
        }
    }

    /** Continues with {@code service}, which has executed the commands up to this loader's op number. */
    void startFrom(GroupService service) {
        started = true;
        partialService = service;
        loop.defer(() -> startExecution(service));
    }

    void start(GroupStorage storage, Executor executor) {
        if (executedOpNumber == 0) {
            startFrom(services.createService());
        } else {
            started = true;
            storage.loadCheckpoint(executedOpNumber, executor, this::decodeCheckpoint, this::runNextStep);
        }
    }

    /**
     * Runs off the loop, and returns the next step. The checksum is valid, so undecodable content comes from a later
     * release or a defect, which may affect every member. The replica then fails, and keeps its checkpoint and its log
     * unless the checkpoint is {@link #downloaded}, in which case its source still has it.
     */
    private Runnable decodeCheckpoint(InputStream content) throws IOException {
        AtomicReference<@Nullable SnapshotSize> refusedSize = new AtomicReference<>();
        try {
            GroupService service = services.loadService(content, size -> {
                refusedSize.set(reservation.tryGrow(size.totalBytes()) ? null : size);
                return refusedSize.get() == null;
            });
            return () -> startExecution(service);
        } catch (UncheckedIOException e) {
            // A read error, which fails the storage.
            throw e;
        } catch (IOException | RuntimeException e) {
            SnapshotSize minSize = refusedSize.get();
            if (minSize != null) {
                return () -> runner.callReplica(_ -> owner.onMemoryExceeded(
                        new SnapshotSize(minSize.stateBytes(), Math.max(minBytes, minSize.totalBytes()))));
            }
            if (downloaded) {
                throw e;
            }
            return () -> runner.fail(e);
        }
    }

    /** @param step null if the checkpoint is invalid */
    private void runNextStep(@Nullable Runnable step) {
        if (!isCurrent()) {
            return;
        }
        if (step == null) {
            runner.onCheckpointInvalid(executedOpNumber);
        } else {
            step.run();
        }
    }

    private void startExecution(GroupService service) {
        partialService = service;
        committedBytes = 0;
        continueLoading(service);
    }

    /** A state transfer, a reset or a failure may have replaced this loader in the meantime. */
    private boolean isCurrent() {
        return owner.isCurrentLoader(this);
    }

    private void continueLoading(GroupService service) {
        if (isCurrent()) {
            runner.callReplica(replica -> executeSlice(replica, service));
        }
    }

    private void executeSlice(Replica replica, GroupService service) {
        // The replica's account includes the service from here on.
        reservation.release();
        if (!owner.tryFollowGrowth(service)) {
            return;
        }
        long startNanos = loop.getNanoTime();
        long remainingBytes = SLICE_BYTES + committedBytes;
        committedBytes = 0;
        while (executedOpNumber < replica.getCommitNumber()) {
            if (remainingBytes <= 0
                    || (remainingBytes < SLICE_BYTES && loop.getNanoTime() - startNanos >= SLICE_NANOS)) {
                runner.scheduleLoaderSlice(() -> continueLoading(service));
                return;
            }
            byte[] command = suspendedCommand != null ? suspendedCommand : replica.findCommand(executedOpNumber + 1);
            suspendedCommand = command == null || service.applyStep(executedOpNumber + 1, command) ? null : command;
            if (!owner.tryFollowGrowth(service)) {
                return;
            }
            if (suspendedCommand != null) {
                remainingBytes -= FULL_STEP_BYTES;
                continue;
            }
            executedOpNumber++;
            if (command != null) {
                remainingBytes -= command.length + COMMAND_OVERHEAD_BYTES;
            }
        }
        owner.onLoaded(service);
    }
}
