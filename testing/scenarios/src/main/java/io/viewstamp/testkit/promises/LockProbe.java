package io.viewstamp.testkit.promises;

import com.google.protobuf.ByteString;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import java.time.Duration;
import java.util.concurrent.CompletionException;

/** Takes a lock by a plain put with a lease that is never renewed, so that its holder relies on it for exactly one TTL. */
final class LockProbe {
    static final String KEY = "lock";
    static final Duration TTL = Duration.ofSeconds(5);

    private final RunRecord record;
    private long heldUntilNanos;

    LockProbe(RunRecord record) {
        this.record = record;
    }

    /** Takes the lock in a group that is about to be replaced. */
    void takeFirstLock(Namespace namespace) {
        boolean isGranted = Workers.waitUntil(() -> {
            heldUntilNanos = record.getNanos() + TTL.toNanos();
            return tryLock(namespace, TTL);
        });
        if (!isGranted) {
            throw new IllegalStateException("no grant of an uncontended lock in " + namespace.getName());
        }
    }

    /** Records whether the successor refuses the lock, as it must until an operator states a wait. */
    void observeRefusal(Namespace successor) {
        record.addObservation(
                Promise.LOCKS_AFTER_REPLACEMENT,
                "a lock in " + successor.getName() + " was granted without a stated wait",
                false,
                tryLock(successor, Duration.ofSeconds(1)));
    }

    /** Takes the lock as soon as the successor grants it, and records whether the first holder still relied on it. */
    void observeSecondLock(Namespace successor) {
        boolean isGranted = Workers.waitUntil(() -> tryLock(successor, Duration.ofSeconds(1)));
        record.addObservation(
                Promise.LOCKS_AFTER_REPLACEMENT,
                "a lock in " + successor.getName() + " was granted, and only after the TTL of its earlier holder",
                true,
                isGranted && record.getNanos() >= heldUntilNanos);
    }

    private static boolean tryLock(Namespace namespace, Duration ttl) {
        Command.Builder open = Command.newBuilder();
        open.getOpenSessionBuilder().setTtlMillis(ttl.toMillis());
        Command.Builder put = Command.newBuilder();
        try {
            long sessionId =
                    namespace.getRaw().execute(open.build()).join().getSession().getSessionId();
            put.getPutBuilder().setKey(ByteString.copyFromUtf8(KEY)).setSessionId(sessionId);
            namespace.getRaw().execute(put.build()).join();
            return true;
        } catch (CompletionException e) {
            if (e.getCause() instanceof ViewstampException failure
                    && failure.getCode() != FailureCode.INVALID_ARGUMENT) {
                return false;
            }
            throw e;
        }
    }
}
