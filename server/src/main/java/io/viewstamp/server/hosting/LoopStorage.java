package io.viewstamp.server.hosting;

import io.viewstamp.storage.LocalDataDirectory;
import io.viewstamp.storage.Storage;
import io.viewstamp.storage.StorageEnvironment;
import io.viewstamp.storage.StorageListener;
import io.viewstamp.storage.StorageOptions;
import io.viewstamp.storage.WatermarkStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** A WAL and a writer thread for one replica loop. For measurements only: a restart does not replay it. */
public final class LoopStorage implements StorageListener {
    private static volatile @Nullable StorageEnvironment nodeEnvironment;

    private final NodeInstance instance;
    private final NodeInstance.Supervisor supervisor;
    private volatile @Nullable DurabilityQueue durability;

    private LoopStorage(NodeInstance instance, NodeInstance.Supervisor supervisor) {
        this.instance = instance;
        this.supervisor = supervisor;
    }

    public static void setNodeEnvironment(StorageEnvironment environment) {
        nodeEnvironment = environment;
    }

    static ReplicaLoop createReplicaLoop(
            io.viewstamp.server.transport.Loop loop,
            int loopCount,
            HostingContext context,
            NodeInstance instance,
            NodeInstance.Supervisor supervisor) {
        StorageEnvironment shared = java.util.Objects.requireNonNull(nodeEnvironment);
        StorageEnvironment environment = new StorageEnvironment(
                ((LocalDataDirectory) shared.directory()).resolveChild("loop-" + loop.getIndex()),
                WatermarkStore.NONE,
                Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().daemon().name("loop-wal").factory()),
                shared.backgroundExecutor(),
                shared.nanoClock(),
                new SplittableRandom());
        LoopStorage listener = new LoopStorage(instance, supervisor);
        try {
            Storage storage = Storage.open(
                            StorageOptions.createDefault(context.nodeName(), false), environment, listener)
                    .storage();
            ReplicaLoop replicaLoop = new ReplicaLoop(
                    loop,
                    loopCount,
                    new HostingContext(
                            context.nodeName(),
                            context.options(),
                            context.observer(),
                            context.transport(),
                            storage,
                            context.blockingExecutor(),
                            context.routes(),
                            context.controlPlane(),
                            context.exitHandler()));
            listener.durability = replicaLoop.getDurability();
            return replicaLoop;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onDurable(long writeSequence) {
        java.util.Objects.requireNonNull(durability).onDurable(writeSequence);
    }

    @Override
    public void onRewriteRequested(long groupId) {
        instance.onRewriteRequested(groupId);
    }

    @Override
    public void onFailure(Exception cause) {
        supervisor.onExitRequired("the WAL of a loop failed: " + cause);
    }
}
