package io.viewstamp.client.internal.request;

import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.call.NamespaceChannel;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.DeadlineTimer;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Executes administrative commands conditionally on the settings version that they have read, so that an attempt which
 * outlasts its call cannot undo a later command. The commands of one namespace run one at a time, in call order. Confined
 * to the loop.
 */
final class SettingsChanges {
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

    private final class Change {
        private final DefaultRawNamespace namespace;
        private final Command command;
        private final long deadlineNanos;
        private final ResponseFuture<?> future;
        private final Queue<Change> queue;
        private final DeadlineTimer queueTimer;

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

        /** Reads the settings version, unless the preceding command has just set {@code knownVersion}. */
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
                            start(null);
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
