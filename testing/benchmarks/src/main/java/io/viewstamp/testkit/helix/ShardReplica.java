package io.viewstamp.testkit.helix;

import io.viewstamp.testkit.worker.PauseDetector;
import io.viewstamp.testkit.worker.ShardApplication;
import io.viewstamp.testkit.workload.NamespacePlan;
import io.viewstamp.testkit.zookeeper.ZooKeeperNamespace;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.apache.helix.NotificationContext;
import org.apache.helix.model.Message;
import org.apache.helix.participant.statemachine.StateModel;
import org.apache.helix.participant.statemachine.StateModelInfo;
import org.apache.helix.participant.statemachine.Transition;

/** One replica in Helix's leader-standby model. A standby has the shard's state loaded, and the leader serves it. */
@StateModelInfo(
        initialState = "OFFLINE",
        states = {"OFFLINE", "STANDBY", "LEADER"})
public final class ShardReplica extends StateModel {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);

    private final int shard;
    private final ShardApplication application;
    private final PauseDetector pauses;

    ShardReplica(int shard, ShardApplication application, PauseDetector pauses) {
        this.shard = shard;
        this.application = application;
        this.pauses = pauses;
    }

    @Transition(from = "OFFLINE", to = "STANDBY")
    public void loadState(Message message, NotificationContext context) {
        application.prepare(shard).join();
    }

    /** Helix has no fencing tokens, so a new leader takes one from ZooKeeper. */
    @Transition(from = "STANDBY", to = "LEADER")
    public void startLeading(Message message, NotificationContext context) throws InterruptedException {
        ZooKeeperNamespace fences = (ZooKeeperNamespace) application.getStore().getNamespace();
        while (true) {
            try {
                long token = fences.takeFence(NamespacePlan.formatShardElection(shard))
                        .get();
                application.acquire(shard, token, pauses.createDeadline());
                return;
            } catch (ExecutionException e) {
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    @Transition(from = "LEADER", to = "STANDBY")
    public void stopLeading(Message message, NotificationContext context) {
        application.release(shard, true).join();
    }

    @Transition(from = "STANDBY", to = "OFFLINE")
    public void discardState(Message message, NotificationContext context) {
        application.discard(shard);
    }

    @Transition(from = "OFFLINE", to = "DROPPED")
    public void dropReplica(Message message, NotificationContext context) {
        // An offline replica has no state.
    }

    /** Helix calls this when the session has ended. */
    @Override
    public void reset() {
        application.release(shard, false).join();
        application.discard(shard);
    }
}
