package io.viewstamp.server.hosting;

import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.Snapshot;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a replica's uncommitted commands to a copy of its state, so that the replica itself can still recover. */
final class StateCopy {
    private static final Logger LOG = LoggerFactory.getLogger(StateCopy.class);

    private StateCopy() {}

    /** Called on the group's loop. {@code callback} runs on {@code executor}, with null after a failure. */
    static void start(HostedGroup group, Executor executor, Consumer<@Nullable GroupService> callback) {
        group.callReplica(replica -> group.callService(service -> {
            Map<Long, byte[]> commands = replica.getUncommittedCommands();
            service.runAfterApplied(() -> {
                Snapshot snapshot = service.takeSnapshot();
                executor.execute(() -> {
                    GroupService copy = build(group, snapshot, commands);
                    group.getLoop().execute(snapshot::release);
                    callback.accept(copy);
                });
            });
        }));
    }

    /** Needs no copy. Called on the group's loop, as is {@code callback}, with null after a failure. */
    static void computeMaxSuccessorDelay(HostedGroup group, Consumer<@Nullable Long> callback) {
        group.callReplica(replica -> group.callService(service -> {
            Map<Long, byte[]> commands = replica.getUncommittedCommands();
            service.runAfterApplied(() -> {
                Long delayMillis = null;
                try {
                    delayMillis = service.computeMaxSuccessorDelayMillis(commands.values());
                } catch (RuntimeException e) {
                    LOG.error("Cannot read the uncommitted entries of group {}", group.getGroupId(), e);
                }
                callback.accept(delayMillis);
            });
        }));
    }

    private static @Nullable GroupService build(HostedGroup group, Snapshot snapshot, Map<Long, byte[]> commands) {
        try {
            ChunkQueue content = new ChunkQueue();
            snapshot.writeTo(content);
            GroupService copy = group.getState().loadService(content.openInput(), _ -> true);
            commands.forEach((opNumber, command) -> {
                boolean isApplied = false;
                while (!isApplied) {
                    isApplied = copy.applyStep(opNumber, command);
                }
            });
            return copy;
        } catch (IOException | RuntimeException e) {
            LOG.error("Cannot copy the state of group {}", group.getGroupId(), e);
            return null;
        }
    }
}
