package io.viewstamp.server;

import io.viewstamp.security.AuditLog;
import io.viewstamp.server.api.ControlPlane;
import io.viewstamp.server.api.NodeIdentity;
import io.viewstamp.server.api.NodeObserver;
import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.budget.NodeBudget;
import io.viewstamp.server.control.ClusterController;
import io.viewstamp.server.hosting.Backoff;
import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.NodeRuntime;
import io.viewstamp.server.shutdown.ShutdownClaim;
import io.viewstamp.server.shutdown.WitnessClient;
import io.viewstamp.server.transport.LogThrottle;
import io.viewstamp.storage.DiskId;
import io.viewstamp.storage.ShutdownRecord;
import io.viewstamp.storage.Storage;
import io.viewstamp.storage.StorageEnvironment;
import io.viewstamp.storage.StorageListener;
import io.viewstamp.storage.StorageOptions;
import io.viewstamp.storage.StorageRefusedException;
import io.viewstamp.storage.UnreadableFileException;
import io.viewstamp.storage.WatermarkStore.Watermark;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node on an injected runtime. After a storage failure or an internal error it closes its port and connections,
 * discards all that it holds in memory, and starts again from disk. Any thread may call its methods; its own state
 * belongs to the control loop.
 */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);

    /** Ends a hand-over that the control plane cannot finish. */
    private static final long MAX_HAND_OVER_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** Bounds how long a node acknowledges writes after its files were deleted or replaced. */
    private static final long FILE_VERIFICATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /**
     * Witnesses that missed a whole run confirm the shutdown before it, and the replicas of that disk then prove
     * superseded. For this long after a confirmation, that does not indicate a second process with this node's name.
     */
    private static final long SUPERSESSION_GRACE_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Outlasts a shortage of descriptors, which cannot occur before the node has accepted connections. */
    private static final int MAX_UNREADABLE_ATTEMPT_COUNT = 20;

    private final NodeIdentity identity;
    private final NodeOptions options;
    private final StorageOptions storageOptions;
    private final StorageEnvironment storageEnvironment;
    private final NodeRuntime runtime;
    private final NodeBudget budget;
    private final NodeObserver observer;
    private final EventLoop controlLoop;
    private final WitnessClient witnessClient;
    private final Backoff reopenBackoff = new Backoff(TimeUnit.MILLISECONDS.toNanos(100), TimeUnit.SECONDS.toNanos(2));
    private final LogThrottle logThrottle = new LogThrottle();
    private final CompletableFuture<Void> started = new CompletableFuture<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();

    /** Null while the node is stopped or waits to reopen. */
    private @Nullable Run run;

    /** The end of the WAL according to the witnesses, from their confirmation until the storage has opened once. */
    private @Nullable Watermark confirmedPosition;

    private AuditLog auditLog = AuditLog.NONE;
    private int unreadableAttemptCount;
    private boolean handingOver;
    private boolean stopRequested;
    private @Nullable IOException fatalError;

    public Node(
            NodeIdentity identity,
            NodeOptions options,
            StorageOptions storageOptions,
            StorageEnvironment storageEnvironment,
            NodeRuntime runtime,
            NodeBudget budget,
            NodeObserver observer) {
        this.identity = identity;
        this.options = options;
        this.storageOptions = storageOptions;
        this.storageEnvironment = storageEnvironment;
        this.runtime = runtime;
        this.budget = budget;
        this.observer = observer;
        this.controlLoop = runtime.getControlLoop();
        this.witnessClient = new WitnessClient(identity.name(), identity.advertisedAddress(), runtime);
    }

    /** Must precede the start. */
    void setAuditLog(AuditLog auditLog) {
        this.auditLog = auditLog;
    }

    /**
     * Completes once the node accepts connections, which waits for a writable disk. Fails with an {@link IOException}
     * if the data directory is refused or the port cannot be opened.
     */
    public CompletableFuture<Void> start() {
        controlLoop.execute(this::open);
        return started;
    }

    /** Stops the node and fails {@link #start}, unless the node has started. */
    void cancelStart() {
        controlLoop.execute(() -> {
            if (!started.isDone()) {
                requestStop();
            }
        });
    }

    /** Completes once the port, the connections and the storage are closed. */
    public CompletableFuture<Void> stop() {
        controlLoop.execute(this::requestStop);
        return stopped;
    }

    /** Hands this node's primaries to other members, and the proof that its disk is current to witnesses, then stops. */
    public CompletableFuture<Void> handOverAndStop() {
        controlLoop.execute(() -> {
            NodeInstance instance = findOpenInstance();
            if (instance == null) {
                requestStop();
            } else {
                handingOver = true;
                instance.handOver(() -> controlLoop.execute(this::requestStop));
                controlLoop.schedule(MAX_HAND_OVER_NANOS, this::requestStop);
            }
        });
        return stopped;
    }

    public NodeBudget getBudget() {
        return budget;
    }

    /** Completes once the control loop has run, also while the storage is closed. */
    public CompletableFuture<Void> pingControlLoop() {
        return CompletableFuture.runAsync(() -> {}, controlLoop);
    }

    /** Fails while the storage is closed, and never completes if it closes during the query. */
    public <T> CompletableFuture<T> queryControlPlane(Function<ControlPlane, CompletableFuture<T>> query) {
        CompletableFuture<ControlPlane> controlPlane = new CompletableFuture<>();
        // Attached first, so that the query runs on the control loop.
        CompletableFuture<T> result = controlPlane.thenCompose(query);
        controlLoop.execute(() -> {
            NodeInstance instance = findOpenInstance();
            if (instance == null) {
                controlPlane.completeExceptionally(
                        new IOException("the storage of node " + identity.name() + " is closed"));
            } else {
                instance.callControlPlane(controlPlane::complete);
            }
        });
        return result;
    }

    private @Nullable NodeInstance findOpenInstance() {
        return run == null || run.closing ? null : run.instance.getNow(null);
    }

    private void open() {
        if (!stopRequested) {
            run = new Run();
            run.start();
        }
    }

    private void requestStop() {
        stopRequested = true;
        if (run == null) {
            finishStop();
        } else {
            run.close();
        }
    }

    private void stopWithError(IOException cause) {
        if (!stopRequested) {
            fatalError = cause;
            requestStop();
        }
    }

    private void finishStop() {
        if (stopped.complete(null)) {
            IOException cause = fatalError == null ? new IOException("the node was stopped") : fatalError;
            if (!started.completeExceptionally(cause) && fatalError != null) {
                runtime.exitProcess("Node " + identity.name() + " cannot continue: " + cause.getMessage());
            }
        }
    }

    private void onRunEnded() {
        Objects.requireNonNull(run).releaseState();
        run = null;
        if (stopRequested) {
            finishStop();
        } else {
            controlLoop.schedule(reopenBackoff.getNextDelayNanos(runtime.getNanoTime()), this::open);
        }
    }

    /** Returns true if the node must not wait for {@code failure} to end, as it does for a full disk. */
    private boolean isPermanentFailure(IOException failure) {
        if (failure instanceof UnreadableFileException || failure instanceof AccessDeniedException) {
            return !started.isDone() || ++unreadableAttemptCount >= MAX_UNREADABLE_ATTEMPT_COUNT;
        }
        return failure instanceof StorageRefusedException;
    }

    private void reportStorageFailure(Exception cause) {
        if (logThrottle.tryAcquire("storage", runtime.getNanoTime())) {
            LOG.error(
                    "The storage of node {} failed; the node reopens once the disk is writable",
                    identity.name(),
                    cause);
        }
        observer.onStorageFailed(cause);
    }

    /** One attempt to open the storage, and the instance that runs on it. */
    private final class Run implements StorageListener, NodeInstance.Supervisor {
        private volatile CompletableFuture<NodeInstance> instance = new CompletableFuture<>();
        private volatile @Nullable NodeInstance durabilityTarget;
        private @Nullable Storage storage;
        private Map<String, Long> inheritedDeposits = Map.of();
        private @Nullable ShutdownClaim claim;
        private boolean closing;
        private long supersessionGraceEndNanos = runtime.getNanoTime();

        void start() {
            executeOpeningStep(() -> Optional.ofNullable(ShutdownRecord.findPending(storageEnvironment)), shutdown -> {
                if (closing) {
                    onRunEnded();
                    return;
                }
                if (shutdown.isEmpty() || confirmedPosition != null) {
                    openStorage();
                    return;
                }
                ShutdownClaim started = witnessClient.claimShutdown(shutdown.get());
                claim = started;
                var _ = started.getStartPermission().thenRun(() -> {
                    if (started.getDecision().getNow(false)) {
                        confirmedPosition = started.getPosition();
                        observer.onShutdownConfirmed();
                    }
                    openStorage();
                });
            });
        }

        /** Timers keep this object reachable while the next run loads the same state again. */
        void releaseState() {
            instance = new CompletableFuture<>();
            durabilityTarget = null;
            storage = null;
            if (claim != null) {
                claim.cancel();
            }
        }

        private void openStorage() {
            Watermark position = confirmedPosition;
            executeOpeningStep(
                    () -> {
                        Storage.Opened opened = Storage.open(storageOptions, storageEnvironment, this, position);
                        inheritDeposits();
                        return opened;
                    },
                    this::onStorageOpened);
        }

        /** Deletes the stored deposits, so it follows every step that can fail the opening. Blocks. */
        private void inheritDeposits() {
            try {
                inheritedDeposits = storageEnvironment.watermarkStore().takeDeposits();
            } catch (IOException e) {
                LOG.warn("Node {} cannot read the shutdowns that it has witnessed: {}", identity.name(), e.toString());
            }
        }

        /** Passes the result of {@code blockingStep} to {@code onSuccess} on the control loop, or ends this run. */
        private <T> void executeOpeningStep(Callable<T> blockingStep, Consumer<T> onSuccess) {
            runtime.getBlockingExecutor().execute(() -> {
                try {
                    T result = blockingStep.call();
                    controlLoop.execute(() -> onSuccess.accept(result));
                } catch (Exception e) {
                    controlLoop.execute(() -> {
                        if (e instanceof IOException failure && isPermanentFailure(failure)) {
                            stopWithError(failure);
                        } else {
                            reportStorageFailure(e);
                        }
                        onRunEnded();
                    });
                }
            });
        }

        private void onStorageOpened(Storage.Opened opened) {
            if (confirmedPosition != null) {
                confirmedPosition = null;
                startSupersessionGrace();
            }
            unreadableAttemptCount = 0;
            storage = opened.storage();
            if (closing) {
                closeStorage(opened.storage(), new TreeMap<>());
                return;
            }
            NodeInstance created =
                    new NodeInstance(identity, options, runtime, budget, observer, auditLog, opened.storage(), this);
            created.getWitnessTable().addDeposits(inheritedDeposits);
            durabilityTarget = created;
            created.start(opened, dataPlane -> new ClusterController(identity, dataPlane));
            resumeAfterLateConfirmation(created, opened.unverifiedRun());
            instance.complete(created);
            scheduleFileVerification();
        }

        private void resumeAfterLateConfirmation(NodeInstance running, Storage.@Nullable UnverifiedRun unverified) {
            if (claim == null) {
                return;
            }
            if (unverified == null || !unverified.endPosition().equals(claim.getPosition())) {
                claim.cancel();
                return;
            }
            running.continueClaim(claim, unverified.groupIds(), this::startSupersessionGrace);
        }

        private void startSupersessionGrace() {
            supersessionGraceEndNanos = runtime.getNanoTime() + SUPERSESSION_GRACE_NANOS;
        }

        private void scheduleFileVerification() {
            controlLoop.schedule(FILE_VERIFICATION_INTERVAL_NANOS, () -> {
                if (storage != null) {
                    storage.verifyFiles(
                            runtime.getBlockingExecutor(), () -> executeUnlessClosing(this::scheduleFileVerification));
                }
            });
        }

        void close() {
            if (closing) {
                return;
            }
            closing = true;
            Storage opened = storage;
            if (opened == null) {
                return;
            }
            NodeInstance running = instance.resultNow();
            SortedMap<String, String> candidates =
                    handingOver && !storageOptions.trustDisk() ? running.chooseWitnesses() : new TreeMap<>();
            running.stop(() -> controlLoop.execute(() -> witnessClient.depositRunId(
                    opened.getRunId(), candidates, witnesses -> closeStorage(opened, witnesses))));
        }

        /** Without a witness, the watermark remains the proof. */
        private void closeStorage(Storage opened, SortedMap<String, String> addressesByWitness) {
            Map<String, Long> deposits = instance.isDone()
                    ? instance.resultNow().getWitnessTable().takeUnclaimedDeposits()
                    : inheritedDeposits;
            runtime.getBlockingExecutor().execute(() -> {
                try (opened) {
                    // First, because the shutdown record fails on a full disk.
                    storageEnvironment.watermarkStore().storeDeposits(deposits);
                    if (!addressesByWitness.isEmpty() && opened.writeShutdownRecord(addressesByWitness)) {
                        LOG.info(
                                "Node {} stopped cleanly, with the witnesses {}",
                                identity.name(),
                                addressesByWitness.keySet());
                    }
                } catch (IOException | RuntimeException e) {
                    LOG.warn("Cannot close the storage of node {}: {}", identity.name(), e.toString());
                }
                controlLoop.execute(Node.this::onRunEnded);
            });
        }

        /** Runs on the control loop, unless this run is already ending. */
        private void executeUnlessClosing(Runnable action) {
            controlLoop.execute(() -> {
                if (!closing) {
                    action.run();
                }
            });
        }

        @Override
        public void onDurable(long writeSequence) {
            NodeInstance target = durabilityTarget;
            if (target != null) {
                target.onDurable(writeSequence);
            }
        }

        @Override
        public void onSynced(long durationNanos) {
            observer.onWalSynced(durationNanos);
        }

        @Override
        public void onRewriteRequested(long groupId) {
            var _ = instance.thenAccept(running -> running.onRewriteRequested(groupId));
        }

        @Override
        public void onFailure(Exception cause) {
            executeUnlessClosing(() -> {
                close();
                reportStorageFailure(cause);
            });
        }

        /** The previous process may have exited at its first superseded replica, and the others are superseded too. */
        @Override
        public void onStartedWithLostState() {
            startSupersessionGrace();
        }

        @Override
        public void onListening() {
            LOG.info("Node {} accepts connections as {}", identity.name(), identity.advertisedAddress());
            observer.onOpened();
            started.complete(null);
        }

        @Override
        public void onListenFailed(IOException cause) {
            executeUnlessClosing(() -> {
                if (!started.isDone()) {
                    stopWithError(cause);
                    return;
                }
                if (logThrottle.tryAcquire("listen", runtime.getNanoTime())) {
                    LOG.error(
                            "Node {} cannot reopen its port, and keeps trying: {}",
                            identity.name(),
                            cause.getMessage());
                }
                close();
            });
        }

        @Override
        public void onInternalError(Throwable cause) {
            executeUnlessClosing(() -> {
                if (logThrottle.tryAcquire("internal", runtime.getNanoTime())) {
                    LOG.error("Node {} had an internal error, and reopens from disk", identity.name(), cause);
                }
                close();
                observer.onInternalError(cause);
            });
        }

        @Override
        public void onDiskSuperseded(String successorAddress) {
            controlLoop.execute(() -> stopWithError(new IOException(storageEnvironment.directory()
                    + " is superseded, because another one has taken the name " + identity.name() + " at "
                    + successorAddress + "; its data is kept. To use it instead, stop that node, and delete the file "
                    + DiskId.FILE_NAME + " here")));
        }

        @Override
        public void onExitRequired(String message) {
            controlLoop.execute(() -> {
                if (runtime.getNanoTime() - supersessionGraceEndNanos >= 0) {
                    stopWithError(new IOException(message));
                } else if (logThrottle.tryAcquire("superseded", runtime.getNanoTime())) {
                    LOG.warn("The disk of node {} is out of date; its replicas recover", identity.name());
                }
            });
        }
    }
}
