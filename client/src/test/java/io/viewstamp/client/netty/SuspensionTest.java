package io.viewstamp.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LoopbackNode;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A suspension advances the wall clock and the uptime, but not System.nanoTime. No timer is due without one. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SuspensionTest implements ShardListener {
    private static final Duration TTL = Duration.ofHours(1);

    private final AtomicLong addedWallMillis = new AtomicLong();
    private final AtomicLong addedUptimeNanos = new AtomicLong();
    private final BootClock clock = new BootClock(
            System::nanoTime,
            () -> System.currentTimeMillis() + addedWallMillis.get(),
            () -> OptionalLong.of(BootClock.readUptimeNanos().orElseThrow() + addedUptimeNanos.get()));
    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final CompletableFuture<Integer> acquiredShard = new CompletableFuture<>();
    private final CompletableFuture<Integer> releasedShard = new CompletableFuture<>();
    private LoopbackNode node;
    private ViewstampClient client;
    private Session session;
    private Leadership leadership;
    private ShardMembership membership;

    @Override
    public void onAcquired(int shard, long token) {
        acquiredShard.complete(shard);
    }

    @Override
    public void onReleased(int shard) {
        releasedShard.complete(shard);
    }

    @BeforeEach
    void acquireGrants() throws Exception {
        node = new LoopbackNode(SuspensionTest::respondToRequest);
        NettyEnvironment environment = new NettyEnvironment(group, (channel, address) -> {}, clock);
        client = ViewstampClient.builder()
                .endpoints(node.getAddress())
                .environment(environment, environment)
                .build();
        session = client.getNamespace("default").openSession(TTL);
        membership = session.joinShardSet("set", 1, "worker", this);
        leadership = session.campaign("election", "worker");
        acquiredShard.get(30, TimeUnit.SECONDS);
        assertThat(leadership.isLeader()).isTrue();
        assertThat(membership.isOwner(0)).isTrue();
    }

    @AfterEach
    void stopClientAndNode() throws Exception {
        client.close();
        node.close();
        group.shutdownGracefully(0, 10, TimeUnit.SECONDS).sync();
    }

    /** Grants everything, and answers a renewal as for an expired session. */
    private static Response.Builder respondToRequest(Request request) {
        Response.Builder response = Response.newBuilder();
        switch (request.getBodyCase()) {
            case RENEW_SESSIONS -> response.getRenewSessionsBuilder().addTtlMillis(0);
            case WATCH_GRANTS ->
                response.getWatchGrantsBuilder()
                        .addGrantsBuilder()
                        .setElection("set/0")
                        .setToken(7);
            case WRITE -> {
                CommandResult.Builder result = response.getWriteBuilder().setRevision(7);
                switch (request.getWrite().getCommand().getBodyCase()) {
                    case OPEN_SESSION ->
                        result.getSessionBuilder().setSessionId(1).setTtlMillis(TTL.toMillis());
                    case CAMPAIGN -> result.getLeaderBuilder().setSessionId(1).setToken(7);
                    default -> result.setClientId(1);
                }
            }
            default -> {
                return null;
            }
        }
        return response;
    }

    private void suspendHost(Duration duration) {
        addedUptimeNanos.addAndGet(duration.toNanos());
        addedWallMillis.addAndGet(duration.toMillis());
    }

    @Test
    void firstCheckAfterASuspensionReportsTheLoss() {
        suspendHost(TTL);

        assertThat(leadership.isLeader()).isFalse();
        assertThat(membership.isOwner(0)).isFalse();
        assertThat(leadership.getDeadlineNanos() - System.nanoTime()).isNegative();
    }

    @Test
    void listenersRunAndTheSessionEndsWithoutACheck() {
        CompletableFuture<LossReason> loss = new CompletableFuture<>();
        leadership.onLost(loss::complete);

        suspendHost(TTL);

        assertThat(loss.join()).isEqualTo(LossReason.DEADLINE_PASSED);
        assertThat(releasedShard.join()).isZero();
        session.whenEnded().exceptionally(error -> null).join();
        assertThat(session.isOpen()).isFalse();
    }

    @Test
    void shortSuspensionMakesTheDeadlineEarlier() {
        long deadlineNanos = leadership.getDeadlineNanos();

        suspendHost(Duration.ofSeconds(100));

        assertThat(leadership.isLeader()).isTrue();
        assertThat(Duration.ofNanos(deadlineNanos - leadership.getDeadlineNanos()))
                .isCloseTo(Duration.ofSeconds(100), Duration.ofSeconds(1));
    }

    @Test
    void stepsOfTheWallClockAreIgnoredAndHideNoLaterSuspension() {
        addedWallMillis.addAndGet(TTL.toMillis());
        assertThat(leadership.isLeader()).isTrue();
        addedWallMillis.addAndGet(-TTL.toMillis());
        assertThat(leadership.isLeader()).isTrue();

        suspendHost(TTL);

        assertThat(leadership.isLeader()).isFalse();
    }

    @Test
    void withoutAnUptimeOnlyForwardStepsOfTheWallClockCount() {
        AtomicLong wallMillis = new AtomicLong(9000);
        BootClock portableClock = new BootClock(() -> 5, wallMillis::get, OptionalLong::empty);

        wallMillis.set(1000);
        assertThat(portableClock.getNanos()).isEqualTo(5);
        wallMillis.set(3000);
        assertThat(portableClock.getNanos()).isEqualTo(2_000_000_005);
    }
}
