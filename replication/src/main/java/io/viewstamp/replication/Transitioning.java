package io.viewstamp.replication;

/** A member of a new epoch that lacks the state at its start, and does not vote until it has it (section 7.1.1). */
final class Transitioning implements Role {
    private final ReplicaContext context;
    private final EpochStartTransfer transfer;
    private final long startMillis;

    Transitioning(ReplicaContext context, boolean continuesTransfer) {
        this.context = context;
        transfer = new EpochStartTransfer(context, continuesTransfer);
        startMillis = context.clock.getMillis();
    }

    @Override
    public ReplicaStatus getStatus() {
        return ReplicaStatus.TRANSITIONING;
    }

    /** The state may never fit, so recovering members must not keep waiting for a quorum that includes this member. */
    @Override
    public RecoveryPhase getPhase() {
        return context.clock.getMillisSince(startMillis) < Timeouts.TRANSFER_STALL_MILLIS
                ? RecoveryPhase.RECOVERED
                : RecoveryPhase.WAITING;
    }

    @Override
    public void start() {
        finishIfComplete();
    }

    @Override
    public void onMessage(String sender, Envelope envelope) {
        transfer.onMessage(sender, envelope.message());
        finishIfComplete();
    }

    @Override
    public void tick() {
        transfer.tick();
        finishIfComplete();
    }

    private void finishIfComplete() {
        if (context.state.hasEpochStart()) {
            context.transitions.resume(true);
        }
    }
}
