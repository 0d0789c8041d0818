package io.viewstamp.statemachine.serving;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.commands.Transaction;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.keys.TxnOperations;
import io.viewstamp.statemachine.namespace.NamespaceState;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The keys and sessions whose acquisitions the primary refuses for a short time, so that a release which keeps exceeding its
 * {@code AcquisitionLimit} can succeed. Only the progress of that release depends on this state, which is not replicated.
 */
public final class AcquisitionDelays {
    private static final int MAX_DELAY_MILLIS = 2000;
    private static final int MAX_TARGET_COUNT = 4096;

    /** Has the form of a refusal by {@code GrantDelay}, after which a node repeats an etcd call. */
    public static final Failure REFUSAL = Failure.newBuilder()
            .setCode(FailureCode.FAILED_PRECONDITION)
            .setMessage("an etcd call is deleting the key or a key of its session, which delays puts for up to"
                    + " acquisition_delay_millis=" + MAX_DELAY_MILLIS)
            .setRetryDelayMillis(50)
            .build();

    /** A key is stored as its hash code, which limits the memory. A collision only delays another key. */
    private record Target(long sessionId, int keyHashCode) {
        static Target forSession(long sessionId) {
            return new Target(sessionId, 0);
        }

        static Target forKey(ByteString key) {
            return new Target(0, key.hashCode());
        }
    }

    private final ServiceContext context;
    private final NamespaceState state;
    private final Map<Target, Long> deadlinesNanos = new HashMap<>();
    private long lastAdditionNanos;

    AcquisitionDelays(ServiceContext context, NamespaceState state) {
        this.context = context;
        this.state = state;
    }

    /** Returns false if no command is delayed. */
    boolean isActive() {
        if (!deadlinesNanos.isEmpty()
                && context.getNanoTime() - lastAdditionNanos >= TimeUnit.MILLISECONDS.toNanos(MAX_DELAY_MILLIS)) {
            deadlinesNanos.clear();
        }
        return !deadlinesNanos.isEmpty();
    }

    /** Starts the delays that the logged {@code command} requests with acquisition_delay_millis. */
    void addDelays(Command command) {
        if (command.getAcquisitionDelayMillis() == 0 || !state.hasFeatureLevel(FeatureLevel.ACQUISITION_LIMITS)) {
            return;
        }
        lastAdditionNanos = context.getNanoTime();
        deadlinesNanos.values().removeIf(deadlineNanos -> deadlineNanos - lastAdditionNanos <= 0);
        long delayMillis = Math.min(Integer.toUnsignedLong(command.getAcquisitionDelayMillis()), MAX_DELAY_MILLIS);
        long deadlineNanos = lastAdditionNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis);
        if (command.hasRevokeSession()) {
            addDelay(Target.forSession(command.getRevokeSession().getSessionId()), deadlineNanos);
        } else if (command.hasDeleteRange()) {
            addDeletion(command.getDeleteRange(), deadlineNanos);
        }
        TxnOperations.forEachOperation(command.getTxn(), operation -> {
            if (operation.hasDeleteRange()) {
                addDeletion(operation.getDeleteRange(), deadlineNanos);
            }
        });
    }

    /**
     * Includes the key's session if its other keys may cause conflicts: it records a repeated acquisition for all its rewritten
     * keys, and lasting conflicts may be due to evictions from {@code RecentKeyNumbers}.
     */
    private void addDeletion(DeleteRangeRequest deletion, long deadlineNanos) {
        if (deletion.getRangeEnd().isEmpty()) {
            addDelay(Target.forKey(deletion.getKey()), deadlineNanos);
            byte[] record = state.keys.tree.get(deletion.getKey().toByteArray());
            boolean isLongDelay =
                    deadlineNanos - lastAdditionNanos >= TimeUnit.MILLISECONDS.toNanos(MAX_DELAY_MILLIS / 2);
            if (record != null
                    && Records.getSessionId(record) != 0
                    && (isLongDelay || Records.getVersion(record) > 1)) {
                addDelay(Target.forSession(Records.getSessionId(record)), deadlineNanos);
            }
        }
    }

    private void addDelay(Target target, long deadlineNanos) {
        if (deadlinesNanos.size() < MAX_TARGET_COUNT) {
            deadlinesNanos.merge(target, deadlineNanos, (previous, next) -> next - previous > 0 ? next : previous);
        }
    }

    private long getSessionId(ByteString key) {
        byte[] record = state.keys.tree.get(key.toByteArray());
        return record == null ? 0 : Records.getSessionId(record);
    }

    /** A command that requests a delay is exempt, or a transaction that deletes and puts would delay itself. */
    boolean isCommandDelayed(Command command) {
        if (!isActive() || command.getAcquisitionDelayMillis() != 0) {
            return false;
        }
        if (command.hasPut()) {
            PutRequest put = command.getPut();
            return isPutDelayed(put)
                    && (put.getReacquiresLock()
                            || getSessionId(put.getKey()) != Transaction.resolveSessionId(state, put));
        }
        return TxnOperations.containsOperation(command.getTxn(), operation -> isPutDelayed(operation.getPut()));
    }

    private boolean isPutDelayed(PutRequest put) {
        long sessionId = Transaction.resolveSessionId(state, put);
        return sessionId != 0 && (hasDelay(Target.forSession(sessionId)) || hasDelay(Target.forKey(put.getKey())));
    }

    private boolean hasDelay(Target target) {
        Long deadlineNanos = deadlinesNanos.get(target);
        return deadlineNanos != null && deadlineNanos - context.getNanoTime() > 0;
    }
}
