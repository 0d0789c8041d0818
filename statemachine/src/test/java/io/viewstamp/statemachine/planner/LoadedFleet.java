package io.viewstamp.statemachine.planner;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.RenewSessionsResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ShardLoadReport;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestFleet.Member;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A {@link TestFleet} whose members report loads with their renewals. */
final class LoadedFleet {
    static final long RENEWAL_INTERVAL_MILLIS = 3000;

    final TestFleet fleet;

    /** By shard; NaN is not reported. */
    IntToDoubleFunction loads = _ -> 1;

    LoadedFleet(int shardCount) {
        fleet = new TestFleet(shardCount);
    }

    static double[] createZipfLoads(int shardCount, double exponent, long seed) {
        return DoubleArrays.shuffle(
                IntStream.rangeClosed(1, shardCount)
                        .mapToDouble(rank -> Math.pow(rank, -exponent))
                        .toArray(),
                new Random(seed));
    }

    RenewSessionsResponse sendLoads(Member member, List<Integer> shards, List<Float> values) {
        RenewSessionsRequest.Builder request = RenewSessionsRequest.newBuilder()
                .addSessions(Requests.toSessionRef(member.sessionId))
                .addShardLoads(ShardLoadReport.newBuilder()
                        .setSessionId(member.sessionId)
                        .setShardSet(fleet.name)
                        .addAllShards(shards)
                        .addAllLoads(values));
        return fleet.group.call(Request.newBuilder().setRenewSessions(request)).getRenewSessions();
    }

    /** Returns the number of grants in that time. */
    int runFor(long durationMillis) {
        int initialCount = fleet.grantCount;
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += RENEWAL_INTERVAL_MILLIS) {
            fleet.members.forEach(this::reportLoads);
            fleet.runFor(RENEWAL_INTERVAL_MILLIS);
        }
        return fleet.grantCount - initialCount;
    }

    void reportLoads(Member member) {
        member.getShards().stream()
                .filter(shard -> !Double.isNaN(loads.applyAsDouble(shard)))
                .gather(Gatherers.windowFixed(Limits.MAX_LOADS_PER_RENEWAL))
                .forEach(shards -> {
                    List<Float> values = shards.stream()
                            .map(shard -> (float) loads.applyAsDouble(shard))
                            .toList();
                    assertThat(sendLoads(member, shards, values).getLoadError()).isEmpty();
                });
    }

    /**
     * Returns the highest load per weight divided by the mean. A worker does not count if its only shard exceeds the mean
     * of the remaining workers.
     */
    double computeMaxRatio(IntToDoubleFunction trueLoads) {
        List<Member> members = fleet.members.stream()
                .sorted(Comparator.comparingDouble(member -> -sumLoads(member, trueLoads) / getWeight(member)))
                .toList();
        double totalLoad =
                IntStream.range(0, fleet.shardCount).mapToDouble(trueLoads).sum();
        double totalWeight = members.stream().mapToInt(LoadedFleet::getWeight).sum();
        for (Member member : members) {
            double load = sumLoads(member, trueLoads);
            if (member.grants.size() > 1) {
                return load / getWeight(member) / (totalLoad / totalWeight);
            }
            totalLoad -= load;
            totalWeight -= getWeight(member);
        }
        return 1;
    }

    static double sumLoads(Member member, IntToDoubleFunction trueLoads) {
        return member.grants.keySet().stream()
                .mapToDouble(trueLoads::applyAsDouble)
                .sum();
    }

    private static int getWeight(Member member) {
        return Math.max(1, member.request.getWeight());
    }

    ShardSetInfo getStatus() {
        return fleet.group
                .call(Request.newBuilder()
                        .setGetShardSet(GetShardSetRequest.newBuilder()
                                .setShardSet(fleet.name)
                                .setWithStatistics(true)))
                .getGetShardSet();
    }
}
