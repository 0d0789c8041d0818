package io.viewstamp.replication;

import io.viewstamp.replication.Message.EpochStarted;
import io.viewstamp.replication.Message.StartEpoch;
import io.viewstamp.replication.Metadata.Mode;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Owns every change of role.
 *
 * <pre>
 * Primary, Backup, ViewChange -- higher view, suspicions, step-down --> ViewChange
 * ViewChange, Recovering      -- the log of the view has arrived -----> Primary or Backup
 * any member                  -- unverified disk, superseded ---------> Recovering
 * Recovering                  -- the disk proves current -------------> Resuming
 * any role                    -- later epoch -------------------------> Transitioning, Recovering or Retiring
 * Transitioning               -- the epoch's first state has arrived -> Primary, Backup or ViewChange
 * Resuming                    -- f members accept its incarnation ----> Primary, Backup or ViewChange
 * Learner, Retiring           -- no longer needed --------------------> Retiring without state (a tombstone)
 * </pre>
 */
final class Transitions {
    private final ReplicaContext context;
    private @Nullable Role role;
    /** The number of consecutive views that ended before this replica saw a commit in them. */
    private int failedViewCount;

    private long commitNumberAtViewEntry = -1;

    /** True from the end of a recovery until its log is durable; the replica sends nothing meanwhile. */
    private boolean recoveryUnsynced;

    Transitions(ReplicaContext context) {
        this.context = context;
    }

    Role getRole() {
        return Objects.requireNonNull(role);
    }

    /** Returns 0 once the current view has committed, because a later join says nothing about the earlier views. */
    int getFailedViewCount() {
        return hasCommittedInView() ? 0 : failedViewCount;
    }

    private boolean hasCommittedInView() {
        return !(role instanceof ViewChange) && context.state.getCommitNumber() != commitNumberAtViewEntry;
    }

    ReplicaStatus getStatus() {
        if (recoveryUnsynced && context.state.isMetadataDurable()) {
            recoveryUnsynced = false;
        }
        return recoveryUnsynced ? ReplicaStatus.RECOVERING : getRole().getStatus();
    }

    private void setRole(Role next) {
        Role previous = role;
        role = next;
        if (!(next instanceof ViewChange)) {
            context.receivedEntries = new ReceivedEntries();
        } else if (!(previous instanceof ViewChange)) {
            context.receivedEntries.addUncommittedLog(context.state);
        }
        if (previous instanceof Primary primary && primary.isServing()) {
            context.host.onServingChanged(false);
        }
        if (!isViewParticipant(previous)) {
            context.host.onNotesMissed();
        }
        switch (next) {
            case Primary _, Backup _, ViewChange _, Resuming _, Transitioning _ -> context.readBarriers.requestRound();
            case Recovering _, Learner _, Retiring _ -> context.readBarriers.abandonReads();
        }
        next.start();
    }

    private static boolean isViewParticipant(@Nullable Role role) {
        return role instanceof Primary || role instanceof Backup || role instanceof ViewChange;
    }

    /**
     * Takes the role that the metadata implies.
     *
     * @param firstEntry true if this replica has not acted in the epoch before. A restarted primary may lack entries
     *     that its backups hold, so it never resumes its view.
     */
    void resume(boolean firstEntry) {
        switch (context.metadata.mode) {
            case MEMBER -> resumeMember(firstEntry);
            case RECOVERING -> setRole(new Recovering(context));
            case LEARNER -> setRole(new Learner(context));
            case RETIRING, RETIRED -> setRole(new Retiring(context));
        }
    }

    private void resumeMember(boolean firstEntry) {
        Metadata metadata = context.metadata;
        if (!context.state.hasEpochStart()) {
            setRole(new Transitioning(context, role instanceof Learner learner && learner.isFetching()));
            return;
        }
        if (!context.incarnationConfirmed) {
            setRole(new Resuming(context, firstEntry));
            return;
        }
        if (firstEntry) {
            metadata.configuration.previousMembers().stream()
                    .filter(previous -> !context.getMembers().contains(previous))
                    .forEach(replaced -> context.send(replaced, new EpochStarted()));
        }
        if (metadata.view > metadata.lastNormalView) {
            startViewChange(metadata.view);
        } else if (!context.isPrimary(context.self)) {
            setRole(new Backup(context));
        } else if (firstEntry && context.state.getOpNumber() == metadata.configuration.startOpNumber()) {
            setRole(new Primary(context));
        } else {
            startViewChange(metadata.view + 1);
        }
    }

    /** Promises {@code view}, of which another member has told. */
    void raiseView(long view) {
        switch (getRole()) {
            case Primary _, Backup _, ViewChange _ -> startViewChange(view);
            case Recovering recovering -> {
                promiseView(view);
                recovering.onViewRaised();
            }
            case Resuming _, Transitioning _ -> promiseView(view);
            case Learner _, Retiring _ -> {}
        }
    }

    void promiseView(long view) {
        Invariants.requireAtMost("promised view", context.metadata.view, "new view", view);
        context.metadata.view = view;
        context.state.persist();
    }

    void startViewChange(long view) {
        failedViewCount = hasCommittedInView() ? 0 : failedViewCount + 1;
        promiseView(view);
        context.host.onEvent(ProtocolEvent.VIEW_CHANGE_STARTED);
        setRole(new ViewChange(context, failedViewCount));
    }

    /** Becomes normal in the current view. The caller has just installed that view's log. */
    void enterView() {
        Metadata metadata = context.metadata;
        if (metadata.mode == Mode.RECOVERING) {
            metadata.mode = Mode.MEMBER;
            metadata.nextEpochRequiresRecovery = true;
            recoveryUnsynced = true;
            context.host.onEvent(ProtocolEvent.RECOVERY_COMPLETED);
        }
        // A view's log holds every committed entry. Without a reconfiguration in it, no later epoch had begun.
        if (context.state.getNextConfiguration() == null) {
            metadata.nextEpochRequiresRecovery = false;
            metadata.stateLost = false;
        }
        metadata.lastNormalView = metadata.view;
        commitNumberAtViewEntry = context.state.getCommitNumber();
        context.state.persist();
        setRole(context.isPrimary(context.self) ? new Primary(context) : new Backup(context));
    }

    void startRecovery() {
        context.metadata.mode = Mode.RECOVERING;
        context.state.persist();
        setRole(new Recovering(context));
    }

    /** Enters the epoch of a committed configuration (section 7.1), which may be several epochs ahead. */
    void enterEpoch(Configuration next) {
        ReplicaState state = context.state;
        if (next.equals(state.getNextConfiguration())) {
            state.commitThrough(next.startOpNumber());
        }
        Mode mode;
        int index = next.members().indexOf(context.self);
        if (index >= 0) {
            mode = chooseMemberMode(next.incarnations().get(index));
        } else {
            mode = state.getCommitNumber() == next.startOpNumber() ? Mode.RETIRING : Mode.RETIRED;
        }
        boolean wasPrimary = role instanceof Primary;
        state.enterEpoch(next, mode);
        context.host.onNotesMissed();
        context.incarnationChosen = true;
        if (mode == Mode.MEMBER && context.incarnationConfirmed) {
            context.abandonedIncarnations.markImpossible();
        } else {
            context.abandonedIncarnations.markPossible();
        }
        context.host.onEvent(
                mode == Mode.RECOVERING ? ProtocolEvent.EPOCH_ENTERED_RECOVERING : ProtocolEvent.EPOCH_ENTERED);
        if (wasPrimary) {
            announceEpoch(next.members(), next.previousMembers());
        }
        if (mode == Mode.RETIRED) {
            retire();
        } else {
            resume(true);
        }
    }

    /** Only the incarnation that the configuration names, with unbroken memory, has provably not voted in it. */
    private Mode chooseMemberMode(long namedIncarnation) {
        Metadata metadata = context.metadata;
        boolean named = context.getIncarnation() == namedIncarnation;
        metadata.stateLost |= switch (metadata.mode) {
            case MEMBER, RECOVERING ->
                metadata.incarnations[context.getMembers().indexOf(context.self)] < namedIncarnation;
            case LEARNER -> !Learner.isSameDisk(metadata.learnerIncarnation, namedIncarnation);
            case RETIRING, RETIRED -> true;
        };
        boolean memoryIntact = metadata.mode != Mode.RECOVERING && !metadata.nextEpochRequiresRecovery;
        if (named && memoryIntact) {
            metadata.stateLost = false;
            return Mode.MEMBER;
        }
        return Mode.RECOVERING;
    }

    private void announceEpoch(List<String> members, List<String> previousMembers) {
        var announcement = new StartEpoch(context.metadata.configuration);
        Stream.concat(members.stream(), previousMembers.stream())
                .distinct()
                .filter(node -> !node.equals(context.self))
                .forEach(node -> context.send(node, announcement));
    }

    /** Drops all state and leaves a tombstone. */
    void retire() {
        context.metadata.mode = Mode.RETIRED;
        setRole(new Retiring(context));
        context.discardState();
        context.host.onEvent(ProtocolEvent.REPLICA_RETIRED);
    }
}
