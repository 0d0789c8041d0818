package io.viewstamp.statemachine.commands;

import com.google.protobuf.ByteString;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.keys.DeletionGuard;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.work.ResumableTask;
import io.viewstamp.statemachine.work.WorkBudget;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The log entry in progress, as a {@link CommandHandler} sees it. One instance serves all entries of a state. */
public final class EntryExecution {
    private final NamespaceState state;
    private long opNumber;
    private LogEntry entry = LogEntry.getDefaultInstance();
    private WorkBudget budget = new WorkBudget(0);
    private @Nullable ResumableTask<?> suspendedTask;

    EntryExecution(NamespaceState state) {
        this.state = state;
    }

    void startStep(long opNumber, LogEntry entry, WorkBudget budget) {
        this.opNumber = opNumber;
        this.entry = entry;
        this.budget = budget;
    }

    /** Drops the reference to the entry, which may be large. */
    void finishStep() {
        entry = LogEntry.getDefaultInstance();
    }

    NamespaceState getState() {
        return state;
    }

    long getOpNumber() {
        return opNumber;
    }

    LogEntry getEntry() {
        return entry;
    }

    /** Returns the budget of the current step. */
    WorkBudget getBudget() {
        return budget;
    }

    /** Starts or continues the task of the entry. Suspends the state until the task has a result for {@code resultConsumer}. */
    @SuppressWarnings("unchecked") // Every step of an entry passes the same factory.
    <T> void advanceTask(Supplier<ResumableTask<T>> taskFactory, Consumer<T> resultConsumer) {
        ResumableTask<T> task = suspendedTask == null ? taskFactory.get() : (ResumableTask<T>) suspendedTask;
        T result = task.advance(budget);
        state.setSuspended(result == null);
        suspendedTask = result == null ? task : null;
        if (result != null) {
            resultConsumer.accept(result);
        }
    }

    void cancelTask() {
        suspendedTask = null;
    }

    void revokeSessions(Supplier<List<Session>> selector, DeletionGuard guard) {
        deleteSessionKeys(selector, guard, revokedSessions -> {
            state.elections.holdGrants(revokedSessions, opNumber);
            revokedSessions.forEach(session -> endSession(session, false));
        });
    }

    /**
     * Calls {@code selector} in the first step of the entry, and {@code onDeleted} in the last.
     *
     * @param guard requires exactly one session, unless it is {@link DeletionGuard#NONE}
     */
    void deleteSessionKeys(Supplier<List<Session>> selector, DeletionGuard guard, Consumer<List<Session>> onDeleted) {
        advanceTask(
                () -> {
                    List<Session> selected = selector.get();
                    Iterator<ByteString> uncheckedKeys = !guard.canFail(false)
                            ? Collections.emptyIterator()
                            : state.keys.getSessionKeys(selected.getFirst().id).iterator();
                    return stepBudget -> {
                        while (uncheckedKeys.hasNext()) {
                            if (stepBudget.isExhausted()) {
                                return null;
                            }
                            ByteString key = uncheckedKeys.next();
                            stepBudget.chargeRecord(key.size());
                            guard.checkKey(state.keys, key);
                        }
                        return selected.stream()
                                        .allMatch(session -> state.keys.deleteSessionKeys(session.id, stepBudget))
                                ? selected
                                : null;
                    };
                },
                onDeleted);
    }

    /** Ends a session whose keys are deleted. */
    void endSession(Session session, boolean isExpired) {
        state.shardSets.removeSession(session, isExpired);
        state.elections.removeSession(session);
        state.sessions.removeSession(session);
        state.effects.endedSessions.add(session);
    }
}
