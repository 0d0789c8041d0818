package io.viewstamp.server.replica;

import io.viewstamp.server.api.LocalGroups.LogExecutor;
import io.viewstamp.server.transport.Loop;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.Snapshot;
import java.io.IOException;
import java.util.NavigableMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a replica's uncommitted commands to a copy of its state, so that the replica itself can still recover. */
public final class StateCopy {
    private static final Logger LOG = LoggerFactory.getLogger(StateCopy.class);

    private StateCopy() {}

    /** Called on the group's loop. {@code callback} runs on {@code executor}, with null after a failure. */
    public static void start(
            ReplicaRunner runner,
            LogExecutor logExecutor,
            HostedState state,
            Loop loop,
            Executor executor,
            Consumer<@Nullable GroupService> callback) {
        runner.callReplica(replica -> {
            GroupService service = state.getService();
            NavigableMap<Long, byte[]> commands = replica.getUncommittedCommands();
            service.runAfterApplied(() -> {
                Snapshot snapshot = service.takeSnapshotFor(commands.values());
                executor.execute(() -> {
                    GroupService copy = build(
                            runner.getGroupId(),
                            state.getServiceFactory(),
                            snapshot,
                            loaded -> logExecutor.executeCommands(loaded, commands));
                    loop.execute(snapshot::release);
                    callback.accept(copy);
                });
            });
        });
    }

    private static @Nullable GroupService build(
            long groupId, ServiceFactory services, Snapshot snapshot, Consumer<GroupService> finisher) {
        try {
            ChunkQueue content = new ChunkQueue();
            snapshot.writeTo(content);
            GroupService copy = services.loadService(content.openInput(), _ -> true);
            finisher.accept(copy);
            return copy;
        } catch (IOException | RuntimeException e) {
            LOG.error("Cannot copy the state of group {}", groupId, e);
            return null;
        }
    }
}
