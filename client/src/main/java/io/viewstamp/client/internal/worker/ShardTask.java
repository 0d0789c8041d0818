package io.viewstamp.client.internal.worker;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.OwnedShard;
import io.viewstamp.client.ShardHandler;
import io.viewstamp.client.internal.session.DefaultLeadership;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Runs a {@link ShardHandler} for one grant. Thread-safe. */
final class ShardTask implements OwnedShard {
    private final ShardHolder holder;
    private final DefaultLeadership ownership;
    private final Namespace namespace;
    private final CompletableFuture<Void> finished = new CompletableFuture<>();

    ShardTask(ShardHolder holder, Namespace namespace) {
        this.holder = holder;
        this.ownership = holder.getOwnership();
        this.namespace = namespace.withFence(ownership.getFencingToken());
    }

    @Override
    public int getIndex() {
        return holder.getShard();
    }

    @Override
    public FencingToken getFencingToken() {
        return ownership.getFencingToken();
    }

    @Override
    public Namespace getNamespace() {
        return namespace;
    }

    @Override
    public Optional<LossReason> getLossReason() {
        return ownership.isLeader()
                ? Optional.empty()
                : Optional.of(holder.getReportedReason(ownership.getLossReason()));
    }

    @Override
    public void reportLoad(double load) {
        if (isOwner()) {
            holder.getMembership().reportLoad(getIndex(), load);
        }
    }

    @Override
    public boolean waitUntilLost(Duration timeout) throws InterruptedException {
        return !isOwner()
                || holder.getLost().await(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)
                || !isOwner();
    }

    void startHandler(ShardHandler handler) {
        Thread thread = new Thread(() -> runHandler(handler), "viewstamp-shard-" + getIndex());
        thread.setDaemon(true);
        thread.start();
        holder.setHandlerReturned(finished);
    }

    private void runHandler(ShardHandler handler) {
        try {
            handler.serveShard(this);
            if (isOwner()) {
                LoggerFactory.getLogger(ShardTask.class)
                        .error("serveShard has returned before the loss of {}", ownership);
            }
        } catch (Exception e) {
            LoggerFactory.getLogger(ShardTask.class).error("serveShard has failed for {}", ownership, e);
        } finally {
            finished.complete(null);
            if (isOwner()) {
                holder.getMembership().getSession().getContext().runOnLoop(holder::failAcquisition);
            }
        }
    }
}
