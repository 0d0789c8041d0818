package io.viewstamp.replication;

/** A member of a new epoch that lacks the state at its start, and does not vote until it has it (section 7.1.1). */
final class Transitioning implements Role {
    private final ReplicaContext context;
    private final EpochStartTransfer transfer;

    Transitioning(ReplicaContext context) {
        this.context = context;
        transfer = new EpochStartTransfer(context);
    }

    @Override
    public ReplicaStatus getStatus() {
        return ReplicaStatus.TRANSITIONING;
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
