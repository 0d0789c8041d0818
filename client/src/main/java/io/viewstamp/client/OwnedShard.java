package io.viewstamp.client;

import java.time.Duration;
import java.util.Optional;

/** One grant of a shard, for a {@link ShardHandler}. Thread-safe. */
public interface OwnedShard {
    int getIndex();

    FencingToken getFencingToken();

    default long getToken() {
        return getFencingToken().token();
    }

    /** Returns a view whose writes are fenced with this grant. In a handoff they succeed until the handler returns. */
    Namespace getNamespace();

    /** As {@link Leadership#isLeader}. */
    default boolean isOwner() {
        return getLossReason().isEmpty();
    }

    /** Is empty while the grant is valid. */
    Optional<LossReason> getLossReason();

    /** As {@link ShardMembership#reportLoad}. */
    void reportLoad(double load);

    /** Returns false if the grant is still valid after {@code timeout}. */
    boolean waitUntilLost(Duration timeout) throws InterruptedException;
}
