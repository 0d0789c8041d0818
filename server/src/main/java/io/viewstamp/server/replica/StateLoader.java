package io.viewstamp.server.replica;

import io.viewstamp.replication.Replica;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.storage.GroupStorage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds the state of a running replica from its checkpoint and its committed log. A replica needs only those two to
 * vote, to acknowledge and to be the source of a transfer; it needs the state to serve and to write a checkpoint. The
 * checkpoint is decoded off the loop, and the log is executed in slices. See journal/experiments/recovery-time.md.
 */
final class StateLoader {
    private static final int SLICE_BYTES = 512 * 1024;

    /** Uncompiled code that shares its core needs far longer than this for {@link #SLICE_BYTES}. */
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Added to each command's length, so that the byte limit also bounds the number of commands. */
    private static final int COMMAND_OVERHEAD_BYTES = 256;

    /** What a step counts that leaves its command unfinished. */
    private static final int FULL_STEP_BYTES = SLICE_BYTES / 8;

    private final ReplicaRunner runner;
    private final Loop loop;
    private final ServiceFactory services;
    private final Predicate<StateLoader> isCurrentLoader;
    private final Consumer<GroupService> onLoaded;
    private final long createdNanos;
    private final boolean downloaded;
    private long executedOpNumber;
    private boolean started;
    private byte @Nullable [] suspendedCommand;
    private boolean postponed;
    private @Nullable GroupService partialService;
    private volatile long decodedBytes;

    /** Live writes committed since the last slice. The next slice includes it, so that loading ends at any write rate. */
    private long committedBytes;

    /**
     * @param checkpointOpNumber 0 for the initial state
     * @param downloaded this process has received the checkpoint from another member
     * @param onLoaded receives the service once it has executed every committed command
     */
    StateLoader(
            ReplicaRunner runner,
            Loop loop,
            ServiceFactory services,
            long checkpointOpNumber,
            boolean downloaded,
            Predicate<StateLoader> isCurrentLoader,
            Consumer<GroupService> onLoaded) {
        this.runner = runner;
        this.loop = loop;
        this.services = services;
        this.isCurrentLoader = isCurrentLoader;
        this.onLoaded = onLoaded;
        this.downloaded = downloaded;
        this.createdNanos = loop.getNanoTime();
        this.executedOpNumber = checkpointOpNumber;
    }

    boolean isStarted() {
        return started;
    }

    boolean isPostponed() {
        return postponed;
    }

    /** A postponed loader starts only on a primary. */
    void setPostponed(boolean postponed) {
        this.postponed = postponed;
    }

    /** Returns the state as far as it is built, or null until the checkpoint is decoded. */
    @Nullable
    GroupService getPartialService() {
        return partialService;
    }

    /** Returns the heap of the part of the checkpoint that is decoded. */
    long getDecodedBytes() {
        return decodedBytes;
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
        try {
            GroupService service = services.loadService(content, heapBytes -> {
                decodedBytes = heapBytes;
                return true;
            });
            return () -> startExecution(service);
        } catch (UncheckedIOException e) {
            // A read error, which fails the storage.
            throw e;
        } catch (IOException | RuntimeException e) {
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
        return isCurrentLoader.test(this);
    }

    private void continueLoading(GroupService service) {
        if (isCurrent()) {
            runner.callReplica(replica -> executeSlice(replica, service));
        }
    }

    private void executeSlice(Replica replica, GroupService service) {
        long startNanos = loop.getNanoTime();
        long remainingBytes = SLICE_BYTES + committedBytes;
        committedBytes = 0;
        while (executedOpNumber < replica.getCommitNumber()) {
            if (remainingBytes <= 0
                    || (remainingBytes < SLICE_BYTES && loop.getNanoTime() - startNanos >= SLICE_NANOS)) {
                loop.runInNextIteration(() -> continueLoading(service));
                return;
            }
            byte[] command = suspendedCommand != null ? suspendedCommand : replica.findCommand(executedOpNumber + 1);
            suspendedCommand = command == null || service.applyStep(executedOpNumber + 1, command) ? null : command;
            if (suspendedCommand != null) {
                remainingBytes -= FULL_STEP_BYTES;
                continue;
            }
            executedOpNumber++;
            if (command != null) {
                remainingBytes -= command.length + COMMAND_OVERHEAD_BYTES;
            }
        }
        onLoaded.accept(service);
    }
}
