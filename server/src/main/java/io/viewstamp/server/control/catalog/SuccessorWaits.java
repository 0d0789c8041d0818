package io.viewstamp.server.control.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.BackupSource;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.LockWaits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.server.control.catalog.CatalogStore.Entry;
import io.viewstamp.server.control.cluster.ControlContext;
import io.viewstamp.server.control.rpc.ControlException;
import io.viewstamp.server.control.rpc.ControlProto.NamespaceRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Decides how long a new group waits for the leaders and lock holders of its predecessors. Only a seal reports all sessions
 * of a group. After any other end, elections wait for the longest TTL of a candidate, and leased keys for an operator's
 * statement. See journal/decisions/stated-lock-wait.md.
 */
final class SuccessorWaits {
    private final ControlContext context;
    private final CatalogStore store;
    private final Consumer<String> expiryHandler;

    /** By deleted group: when the wait that it has left in its name's record ends. A new primary counts it anew. */
    private final Map<Long, Long> deadlineNanosByGroupId = new HashMap<>();

    /** The waits of an activation. */
    record Waits(long grantDelayMillis, LockWaitInfo lockWait) {
        static final Waits NONE = new Waits(0, LockWaits.NONE);

        static Waits afterUnsealedGroup(long knownTtlMillis) {
            return new Waits(Limits.MAX_CANDIDATE_TTL_MILLIS, LockWaits.createUnstated(knownTtlMillis));
        }

        /** @param heldTtlMillis the longest TTL of the leases that stay in etcd, or 0 if there are none */
        static Waits afterEtcd(long heldTtlMillis) {
            return heldTtlMillis == 0 ? NONE : new Waits(0, LockWaits.createUnstated(heldTtlMillis));
        }

        Waits combineWith(Waits other) {
            return new Waits(
                    Math.max(grantDelayMillis, other.grantDelayMillis),
                    LockWaits.combineWaits(lockWait, other.lockWait));
        }

        /** A statement covers every earlier holder, so it replaces the wait for locks. */
        Waits applyStatement(AdminRequest request) {
            if (!request.hasLockWait()) {
                return this;
            }
            long knownTtlMillis = LockWaits.getInheritedTtlMillis(lockWait);
            checkStatement(request, knownTtlMillis);
            return new Waits(
                    grantDelayMillis,
                    LockWaits.createRunning(request.getLockWait().getWaitMillis(), knownTtlMillis));
        }
    }

    /** @param expiryHandler receives a name whose record needs {@link #clearExpiredWait} */
    SuccessorWaits(ControlContext context, CatalogStore store, Consumer<String> expiryHandler) {
        this.context = context;
        this.store = store;
        this.expiryHandler = expiryHandler;
    }

    static void checkStatement(AdminRequest request, long knownTtlMillis) {
        if (request.hasLockWait()) {
            LockWaits.findConflict(request.getLockWait(), knownTtlMillis).ifPresent(reason -> {
                throw new ControlException(FailureCode.FAILED_PRECONDITION, reason);
            });
        }
    }

    /** Returns the waits after the loss of the active group, of which {@code survivor} is the best remaining state. */
    static Waits computeAfterLoss(Entry entry, NamespaceInfo survivor) {
        // A survivor that has not executed the activation, or an absent one, does not know the lost group's own wait.
        LockWaitInfo ownWait = survivor.getLifecycle() == NamespaceInfo.Lifecycle.CREATED
                ? entry.record().getActive().getActivation().getLockWait()
                : LockWaits.NONE;
        return Waits.afterUnsealedGroup(
                Math.max(survivor.getLongestTtlMillis(), LockWaits.getInheritedTtlMillis(ownWait)));
    }

    /** Returns what the earlier groups of a free name have left to its next group. */
    Waits computeInherited(Entry entry) {
        NamespaceRecord record = entry.record();
        if (record.getSealedRevision() == 0 && store.hasInheritedDeletion(entry.namespace())) {
            // The record of that deletion was lost with its catalog.
            return Waits.afterUnsealedGroup(0);
        }
        LockWaitInfo wait = record.getLockWait();
        if (wait.getState() != LockWaitInfo.State.RUNNING) {
            return new Waits(0, wait);
        }
        long remainingMillis = context.scheduler().getRemainingMillis(startTimer(entry));
        return new Waits(
                0, LockWaits.createRunning(Math.min(remainingMillis, wait.getWaitMillis()), wait.getKnownTtlMillis()));
    }

    /**
     * Returns what an import from etcd inherits. An earlier import whose wait was never stated has granted no lease, so it has
     * waited only for the holders in etcd, which the new import assesses itself.
     */
    Waits computeInheritedByImport(Entry entry) {
        NamespaceRecord record = entry.record();
        LockWaitInfo wait = record.getLockWait();
        return wait.getState() == LockWaitInfo.State.UNSTATED
                        && wait.getGroupId() != 0
                        && wait.getGroupId() == record.getEtcdImportGroupId()
                        && wait.getGroupId() == record.getExemptGroupId()
                ? Waits.NONE
                : computeInherited(entry);
    }

    /**
     * Returns the waits that a restore into the pending group of {@code target} owes to the source of its backup.
     * It uses up the exemption of a sealed source, because a second restore must also wait
     * for the locks of the first.
     */
    CompletableFuture<Waits> claimExemption(Entry target, BackupSource source) {
        Waits unexempt = Waits.afterUnsealedGroup(source.getLongestTtlMillis());
        if (source.getClusterId() != context.directory().getClusterId() || source.getGroupId() == 0) {
            return completedFuture(unexempt);
        }
        long userId = target.record().getPending().getGroupId();
        return store.read(source.getNamespace()).thenCompose(origin -> {
            NamespaceRecord record = origin.record();
            if (record.hasActive()
                    || record.getExemptGroupId() != source.getGroupId()
                    || (record.getExemptionUserId() != 0 && record.getExemptionUserId() != userId)) {
                return completedFuture(unexempt);
            }
            // For the source's own name, the commit of the new group clears the exemption.
            CompletableFuture<Entry> claimed = origin.namespace().equals(target.namespace())
                    ? completedFuture(origin)
                    : store.update(origin, record.toBuilder().setExemptionUserId(userId));
            return claimed.thenApply(_ -> computeInherited(origin));
        });
    }

    /** Counts the running wait in the record of a free name, if it has one. */
    void trackEntry(Entry entry) {
        if (entry.record().getLockWait().getState() == LockWaitInfo.State.RUNNING) {
            var _ = startTimer(entry);
        }
    }

    private long startTimer(Entry entry) {
        LockWaitInfo wait = entry.record().getLockWait();
        return deadlineNanosByGroupId.computeIfAbsent(wait.getGroupId(), _ -> {
            long waitMillis = LockWaits.addClockDrift(wait.getWaitMillis());
            long deadlineNanos = context.scheduler().computeDeadline(waitMillis);
            context.scheduler().schedule(waitMillis, () -> expiryHandler.accept(entry.namespace()));
            return deadlineNanos;
        });
    }

    CompletableFuture<Entry> clearExpiredWait(Entry entry) {
        LockWaitInfo wait = entry.record().getLockWait();
        if (wait.getState() != LockWaitInfo.State.RUNNING
                || !context.scheduler().isExpired(startTimer(entry))) {
            return completedFuture(entry);
        }
        return store.update(entry, entry.record().toBuilder().clearLockWait()).thenApply(cleared -> {
            deadlineNanosByGroupId.remove(wait.getGroupId());
            return cleared;
        });
    }
}
