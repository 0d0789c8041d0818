package io.viewstamp.client.internal.session;

import io.viewstamp.client.internal.concurrent.Signal;
import com.google.protobuf.ByteString;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.core.call.Call;
import io.viewstamp.client.core.runtime.Completion;
import io.viewstamp.client.core.runtime.Durations;
import io.viewstamp.client.core.runtime.Failures;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Grant;
import io.viewstamp.protocol.GrantsUpdate;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.ReplacedMembership;
import io.viewstamp.protocol.ResignRequest;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.protocol.SessionRef;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The shard memberships of one session, as that session drives them. Confined to the loop, except where stated. */
public interface SessionShards {
    /** Callable from any thread. */
    CompletableFuture<ShardMembership> joinShardSet(String shardSet, int shardCount, String workerName, ShardOptions options, ShardListener listener);

    boolean hasMemberships();

    /** True if the session owns the shard whose election name is {@code election}. */
    public boolean hasGrant(String election);

    /** Ignores a grant that names no shard of a joined set. */
    public void onGrant(Grant grant);

    public void onReplaced(ReplacedMembership replaced);

    /** Reports that the session resigned from the plain election {@code election} at {@code revision}. */
    public void onElectionResigned(String election, long revision);

    /** Starts work on the grants that arrived while the session's deadline had passed. */
    public void deliverGrants();

    public void loseShards(LossReason reason);

    public void startLeave();

    /** Returns a signal that fires once every present grant is released by its listener or has timed out. */
    public Signal createStoppedSignal();

    /** True while a shard callback of this session starts a blocking call. Callable from any thread. */
    public boolean isCallbackBlocking();
}
