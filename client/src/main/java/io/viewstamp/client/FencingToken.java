package io.viewstamp.client;

import io.viewstamp.protocol.Fence;

/** One grant of an election. A write that carries it fails with {@link FencedException} once the grant has ended. */
public record FencingToken(String election, long token) {
    public FencingToken {
        Utf8.requireEncodable(election);
    }

    /** Returns the token of a shard, whose election is named {@code shardSet/shard}. */
    public static FencingToken forShard(String shardSet, int shard, long token) {
        return new FencingToken(shardSet + "/" + shard, token);
    }

    public Fence toFence() {
        return Fence.newBuilder().setElection(election).setToken(token).build();
    }
}
