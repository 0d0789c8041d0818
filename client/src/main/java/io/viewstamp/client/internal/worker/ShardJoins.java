package io.viewstamp.client.internal.worker;

import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.Utf8;
import io.viewstamp.protocol.JoinShardSetRequest;
import java.util.Arrays;

/** Checks the arguments of a join, and encodes them. */
final class ShardJoins {
    private ShardJoins() {}

    /** Omits options at their defaults, because a namespace at feature level 1 refuses them. */
    static JoinShardSetRequest.Builder createRequest(
            String shardSet, int shardCount, String workerName, ShardOptions options, ShardListener listener) {
        if (!options.getRejoinTimeout().isZero() && options.getInstanceId().isEmpty()) {
            throw new IllegalArgumentException("rejoinTimeout=" + options.getRejoinTimeout() + " needs an instanceId");
        }
        JoinShardSetRequest.Builder request = JoinShardSetRequest.newBuilder()
                .setShardSet(shardSet)
                .setShardCount(shardCount)
                .setValue(Utf8.encodeString(workerName))
                .setInstanceId(options.getInstanceId().orElse(""))
                .setRejoinTimeoutMillis(options.getRejoinTimeout().toMillis())
                .setHashesKeys(options.hasKeyHashing())
                .setHashesNoKeys(options.hasNoKeyHashing())
                .setAcceptsResize(options.isResizeAccepted())
                .setReleaseTimeoutMillis(options.getReleaseTimeout().toMillis());
        if (options.getPreparation().orElseGet(() -> implementsPreparation(listener))) {
            request.setPrepares(true)
                    .setPreparationTimeoutMillis(options.getPreparationTimeout().toMillis());
        }
        options.getZone().map(Utf8::requireEncodable).ifPresent(request::setZone);
        options.getVersion().map(Utf8::requireEncodable).ifPresent(request::setVersion);
        options.getMaxShards().ifPresent(request::setMaxShards);
        return options.getWeight() == 1 ? request : request.setWeight(options.getWeight());
    }

    /** True if {@code request} has an option that a node must not ignore. */
    static boolean hasBindingOptions(JoinShardSetRequest request) {
        return !request.getInstanceId().isEmpty() || request.hasWeight() || request.hasMaxShards();
    }

    private static boolean implementsPreparation(ShardListener listener) {
        return countDefaultMethods(listener, "onPrepare") + countDefaultMethods(listener, "onPrepareAsync") < 2;
    }

    /** Returns the number of methods with {@code name} that {@code listener} inherits from the interface. */
    private static long countDefaultMethods(ShardListener listener, String name) {
        return Arrays.stream(listener.getClass().getMethods())
                .filter(method -> method.getName().equals(name) && method.getDeclaringClass() == ShardListener.class)
                .count();
    }

    /** Both forms of onReleased have a default, so the compiler cannot require one. */
    static void checkListener(ShardListener listener) {
        if (countDefaultMethods(listener, "onReleased") == 2) {
            throw new IllegalArgumentException(
                    "listener=" + listener.getClass().getName() + " implements neither onReleased method");
        }
    }
}
