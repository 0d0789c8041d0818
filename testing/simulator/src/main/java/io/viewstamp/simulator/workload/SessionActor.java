package io.viewstamp.simulator.workload;

import static io.viewstamp.simulator.runtime.Randomness.drawPercent;

import io.viewstamp.client.FencingToken;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.Limits;
import io.viewstamp.simulator.runtime.Randomness;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps one session in a namespace, with which it campaigns, owns shards and writes an ephemeral key. */
final class SessionActor implements ShardListener {
    static final String ELECTION = "leader";
    static final String SHARD_SET = "shards";
    static final int SHARD_COUNT = 4;

    private final ClientProcess process;
    private final String clientName;
    private final Namespace namespace;
    private final Recorder recorder;
    private @Nullable Session session;
    private @Nullable Leadership leadership;
    private @Nullable ShardMembership membership;
    private @Nullable FencingToken lastToken;
    private boolean revocationSent;

    SessionActor(ClientProcess process, String clientName, Namespace namespace, Recorder recorder) {
        this.process = process;
        this.clientName = clientName;
        this.namespace = namespace;
        this.recorder = recorder;
    }

    /** Returns the token of the latest grant, which may have ended. */
    @Nullable
    FencingToken getLastToken() {
        return lastToken;
    }

    void start() {
        Duration ttl =
                Duration.ofMillis(Randomness.drawLogUniform(process.random, Limits.MIN_SESSION_TTL_MILLIS, 4000));
        process.retryCall(() -> namespace.openSessionAsync(ttl), this::onSessionOpened);
    }

    /** Records the grants that the application would act on now. */
    void sampleLeadership() {
        if (leadership != null) {
            sampleGrant(leadership);
        }
        for (int shard = 0; membership != null && shard < SHARD_COUNT; shard++) {
            membership.getOwnership(shard).ifPresent(this::sampleGrant);
        }
    }

    private void sampleGrant(Leadership grant) {
        if (grant.isLeader()) {
            recorder.recordLeadership(clientName, namespace.getName(), grant.getFencingToken());
        }
    }

    /** Closes or revokes the session; another one follows. */
    void endSession() {
        if (session != null) {
            sampleLeadership();
            if (process.random.nextBoolean()) {
                process.ignoreOutcome(session.closeAsync());
            } else {
                revocationSent = true;
                process.ignoreOutcome(namespace.revokeSessionAsync(session.getId()));
            }
        }
    }

    private void onSessionOpened(Session opened) {
        session = opened;
        revocationSent = false;
        process.onCompletion(opened.whenEnded(), _ -> onSessionEnded("closed"), error -> {
            checkSessionLoss(opened, error);
            onSessionEnded("lost");
        });
        process.ignoreOutcome(namespace.withSession(opened).putAsync("ephemeral/" + clientName, ""));
        startCampaign(opened);
        joinShardSet(opened);
    }

    /** Before its deadline, only a revocation or the deletion of its namespace may end a session. */
    private void checkSessionLoss(Session lost, ViewstampException error) {
        if (!revocationSent
                && !namespace.getName().equals(Administrator.TRANSIENT_NAMESPACE)
                && lost.getDeadlineNanos() - process.getNanoTime() > 0) {
            throw new AssertionError(clientName + " lost a session in " + namespace.getName() + " before its deadline: "
                    + error.getMessage());
        }
    }

    private void onSessionEnded(String reason) {
        process.scheduler.incrementCounter("client.session_" + reason);
        session = null;
        process.scheduleTask(10, 200, this::start);
    }

    private void joinShardSet(Session owner) {
        if (owner.isOpen()) {
            process.onCompletion(
                    owner.joinShardSetAsync(SHARD_SET, SHARD_COUNT, clientName, this),
                    joined -> membership = joined,
                    _ -> process.scheduleTask(50, 200, () -> joinShardSet(owner)));
        }
    }

    private void startCampaign(Session owner) {
        if (!owner.isOpen()) {
            return;
        }
        Runnable campaignAgain = () -> process.scheduleTask(10, 500, () -> startCampaign(owner));
        CompletableFuture<Leadership> campaign = owner.campaignAsync(ELECTION, clientName);
        process.onCompletion(campaign, granted -> onGranted(granted, campaignAgain), _ -> campaignAgain.run());
        if (drawPercent(process.random, 10)) {
            process.scheduleTask(1, 1000, () -> {
                if (campaign.cancel(false)) {
                    campaignAgain.run();
                }
            });
        }
    }

    private void onGranted(Leadership granted, Runnable campaignAgain) {
        leadership = granted;
        lastToken = granted.getFencingToken();
        sampleGrant(granted);
        granted.onLost(reason -> {
            process.scheduler.incrementCounter("client.leadership_lost." + reason);
            campaignAgain.run();
        });
        process.scheduleTask(50, 5000, () -> {
            sampleGrant(granted);
            process.ignoreOutcome(granted.resignAsync());
        });
    }

    @Override
    public void onAcquired(int shard, long token) {
        lastToken = FencingToken.forShard(SHARD_SET, shard, token);
        sampleLeadership();
    }

    @Override
    public void onReleased(int shard) {
        sampleLeadership();
    }
}
