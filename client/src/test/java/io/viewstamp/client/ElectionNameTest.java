package io.viewstamp.client;

import static io.viewstamp.client.ScriptedCluster.SESSION_ID;
import static io.viewstamp.client.ScriptedCluster.getError;
import static io.viewstamp.client.ScriptedCluster.getValue;
import static io.viewstamp.protocol.Command.BodyCase.CAMPAIGN;
import static io.viewstamp.protocol.Command.BodyCase.JOIN_SHARD_SET;
import static io.viewstamp.protocol.Command.BodyCase.RESIGN;
import static io.viewstamp.protocol.Request.BodyCase.WATCH_GRANTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.ScriptedCluster.Exchange;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A session that is a member of the set "s", of 4 shards, and campaigns in elections with similar names. */
class ElectionNameTest extends ScriptedTest implements ShardListener {
    private final List<String> calls = new ArrayList<>();
    private final Session session = cluster.openSession(namespace, 9000);
    private final CompletableFuture<ShardMembership> joined =
            session.joinShardSetAsync("s", 4, "worker", ShardOptions.defaults(), this);
    private final Exchange grants = a.take(WATCH_GRANTS);

    ElectionNameTest() {
        a.takeCommand(JOIN_SHARD_SET).respondWithRevision(1);
    }

    @Override
    public void onAcquired(int shard, long token) {
        calls.add("acquired " + shard + " " + token);
    }

    @Override
    public void onReleased(int shard) {
        calls.add("released " + shard);
    }

    private void grantCampaign(long token) {
        a.takeCommand(CAMPAIGN)
                .respond(CommandResult.newBuilder()
                        .setRevision(token)
                        .setLeader(
                                LeaderInfo.newBuilder().setSessionId(SESSION_ID).setToken(token)));
    }

    @Test
    void grantOfAnElectionIsNeverDeliveredAsAShard() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("s/9", "worker");
        loop.runDueTasks();
        grants.respond(createGrant("s/9", 10, false));
        grantCampaign(10);
        grants.respond(createGrant("s/9", 10, false));
        CompletableFuture<Void> resigned = getValue(campaign).resignAsync();
        a.takeCommand(RESIGN).respondWithRevision(11);
        grants.respond(createGrant("s/9", 10, false));

        assertThat(resigned).isCompleted();
        assertThat(calls).isEmpty();
    }

    @Test
    void delayedGrantOfAnElectionIsNotDeliveredToALaterMembership() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("t/0", "worker");
        grantCampaign(10);
        CompletableFuture<Void> resigned = getValue(campaign).resignAsync();
        a.takeCommand(RESIGN).respondWithRevision(11);
        CompletableFuture<ShardMembership> second = session.joinShardSetAsync("t", 4, "worker", this);
        a.takeCommand(JOIN_SHARD_SET).respondWithRevision(11);
        grants.respond(createGrant("t/0", 10, false));

        assertThat(resigned).isCompleted();
        assertThat(getValue(second).getOwnedShards()).isEmpty();
    }

    @Test
    void shardThatReplacesAResignedElectionIsDelivered() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("s/9", "worker");
        grantCampaign(10);
        CompletableFuture<Void> resigned = getValue(campaign).resignAsync();
        Exchange resignation = a.takeCommand(RESIGN);
        grants.respond(createGrant("s/9", 12, false));
        resignation.respondWithRevision(11);

        assertThat(resigned).isCompleted();
        assertThat(calls).containsExactly("acquired 9 12");
    }

    @Test
    void shardThatIsGrantedDuringARefusedCampaignIsDelivered() {
        CompletableFuture<Leadership> campaign = session.campaignAsync("s/2", "worker");
        Exchange command = a.takeCommand(CAMPAIGN);
        grants.respond(createGrant("s/2", 10, false));
        command.reject(FailureCode.INVALID_ARGUMENT);

        assertThat(getError(campaign)).isInstanceOf(InvalidArgumentException.class);
        assertThat(calls).containsExactly("acquired 2 10");
    }

    @Test
    void campaignWithAnUnknownOutcomeDoesNotResignTheShardOfItsName() {
        grants.respond(createGrant("s/2", 10, false));
        CompletableFuture<Leadership> campaign = session.campaignAsync("s/2", "worker");
        refuseAfterUnknownOutcome(CAMPAIGN);
        loop.advanceMillis(100);

        assertThat(campaign).isCompletedExceptionally();
        assertThat(b.takeWrites()).isEmpty();
        assertThat(getValue(joined).isOwner(2)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"10, false", "11, true", "12, true"})
    void shardGrantDuringAResignationIsDeliveredOnlyIfItIsNotOlder(long token, boolean isDelivered) {
        CompletableFuture<Leadership> campaign = session.campaignAsync("s/2", "worker");
        refuseAfterUnknownOutcome(CAMPAIGN);
        loop.advanceMillis(100);
        Exchange resignation = b.takeCommand(RESIGN);
        Response.Builder update = createGrant("s/2", token, false);
        update.getWatchGrantsBuilder().getGrantsBuilder(0).setKind(Grant.Kind.SHARD);
        b.take(WATCH_GRANTS).respond(update);
        assertThat(calls).isEmpty();
        resignation.respondWithRevision(11);

        assertThat(campaign).isCompletedExceptionally();
        assertThat(getValue(joined).isOwner(2)).isEqualTo(isDelivered);
    }

    @Test
    void nameWithAnUnpairedSurrogateIsRefused() {
        String name = "a" + Character.MIN_HIGH_SURROGATE;
        List<CompletableFuture<?>> futures = List.of(
                session.campaignAsync(name, "worker"),
                session.joinShardSetAsync(name, 4, "worker", this),
                session.joinShardSetAsync(
                        "t", 4, "worker", ShardOptions.defaults().withInstanceId(name), this));

        assertThat(a.takeWrites()).isEmpty();
        assertThat(futures)
                .allSatisfy(future -> assertThat(getError(future))
                        .isInstanceOf(InvalidArgumentException.class)
                        .hasMessageContaining("unpaired surrogate"));
    }

    @Test
    void electionThatTheSessionWinsThroughTheRawProtocolIsNoShard() {
        Response.Builder update = createGrant("s/9", 10, false);
        update.getWatchGrantsBuilder().getGrantsBuilder(0).setKind(Grant.Kind.ELECTION);
        grants.respond(update);

        assertThat(calls).isEmpty();
    }
}
