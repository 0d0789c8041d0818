package io.viewstamp.client.internal.request;

import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.call.NamespaceChannel;
import io.viewstamp.client.core.runtime.ClientRuntime;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.DeadlineTimer;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.client.spi.ClientLoop;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.timing.ExponentialBackoff;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Executes administrative commands conditionally on the settings version that they have read, so that an attempt which
 * outlasts its call cannot undo a later command. The commands of one namespace run one at a time, in call order. Confined
 * to the loop.
 */
final class SettingsChanges {
    /** Of commands that do not commute, one succeeds per version. If the others all repeated at once, N clients would log N^2 / 2 commands. */
    private static final ExponentialBackoff CONFLICT_DELAY_NANOS =
            new ExponentialBackoff(TimeUnit.MILLISECONDS.toNanos(10), TimeUnit.MILLISECONDS.toNanos(640));

    private final Map<NamespaceChannel, Queue<Change>> queuesByChannel = new HashMap<>();

    void addChange(DefaultRawNamespace namespace, Command command, long deadlineNanos, ResponseFuture<?> future) {
        Queue<Change> queue = queuesByChannel.computeIfAbsent(namespace.getChannel(), channel -> new ArrayDeque<>());
        Change change = new Change(namespace, command, deadlineNanos, future, queue);
        queue.add(change);
        if (queue.size() == 1) {
            change.start(null);
        } else {
            change.queueTimer.wakeAt(deadlineNanos);
        }
    }

    /** Ends the delays after conflicts, in which a command has no call for the closed core to fail. */
    void failDelayedChanges() {
        for (Queue<Change> queue : List.copyOf(queuesByChannel.values())) {
            Change first = queue.element();
            if (first.conflictTimer != null) {
                first.conflictTimer.cancel();
                first.conflictTimer = null;
                first.fail(Failures.CLIENT_CLOSED);
            }
        }
    }

    private final class Change {
        private final DefaultRawNamespace namespace;
        private final Command command;
        private final long deadlineNanos;
        private final ResponseFuture<?> future;
        private final Queue<Change> queue;
        private final DeadlineTimer queueTimer;
        private ClientLoop.@Nullable Timer conflictTimer;
        private int conflictCount;

        Change(
                DefaultRawNamespace namespace,
                Command command,
                long deadlineNanos,
                ResponseFuture<?> future,
                Queue<Change> queue) {
            this.namespace = namespace;
            this.command = command;
            this.deadlineNanos = deadlineNanos;
            this.future = future;
            this.queue = queue;
            this.queueTimer = new DeadlineTimer(namespace.getContext().getRuntime(), () -> {
                queue.remove(this);
                future.onFailure(Failures.create(
                        FailureCode.UNAVAILABLE, "timeout elapsed behind an earlier administrative command"));
            });
        }

        /** Reads the settings version, unless the preceding command has just raised it to at least {@code knownVersion}. */
        void start(@Nullable Long knownVersion) {
            if (knownVersion != null) {
                sendCommand(knownVersion);
                return;
            }
            Request.Builder request = Request.newBuilder().setGetNamespaceInfo(Empty.getDefaultInstance());
            Call.createRead(namespace.getChannel(), request, Completion.of(this::onInfo, this::fail))
                    .withDeadline(deadlineNanos)
                    .start();
        }

        private void onInfo(Response response) {
            NamespaceInfo info = response.getGetNamespaceInfo();
            sendCommand(info.getFeatureLevel() >= FeatureLevel.SETTINGS_VERSIONS ? info.getSettingsVersion() : null);
        }

        /** Sends the command unconditionally if {@code version} is null. */
        private void sendCommand(@Nullable Long version) {
            if (future.isDone()) {
                startNextChange(version);
                return;
            }
            Completion completion = Completion.of(
                    response -> {
                        startNextChange(version == null ? null : version + 1);
                        future.onSuccess(response);
                    },
                    failure -> {
                        if (failure.getCode() == FailureCode.SETTINGS_CHANGED) {
                            repeatAfterConflict();
                        } else {
                            fail(failure);
                        }
                    });
            Command conditional = version == null
                    ? command
                    : command.toBuilder().setExpectedSettingsVersion(version).build();
            namespace
                    .createWrite(conditional, completion)
                    .withDeadline(deadlineNanos)
                    .start();
        }

        private void repeatAfterConflict() {
            ClientRuntime runtime = namespace.getContext().getRuntime();
            long delayNanos = Math.min(
                    runtime.getRandom().nextLong(CONFLICT_DELAY_NANOS.getDelay(conflictCount++)),
                    Math.max(0, deadlineNanos - runtime.getNowNanos()) / 2);
            conflictTimer = runtime.getLoop()
                    .schedule(
                            () -> {
                                conflictTimer = null;
                                start(null);
                            },
                            delayNanos);
        }

        private void fail(Failure failure) {
            startNextChange(null);
            future.onFailure(failure);
        }

        private void startNextChange(@Nullable Long knownVersion) {
            queue.remove();
            Change next = queue.peek();
            if (next == null) {
                queuesByChannel.remove(namespace.getChannel());
            } else {
                next.queueTimer.cancel();
                // A closed client fails each call at once, so a direct call would recurse through the whole queue.
                namespace.getContext().runOnLoop(() -> next.start(knownVersion));
            }
        }
    }
}
