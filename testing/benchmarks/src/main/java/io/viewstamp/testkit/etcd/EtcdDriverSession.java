package io.viewstamp.testkit.etcd;

import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.testkit.driver.DriverSession;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A lease that is kept alive, and its grants from etcd's Election service. */
final class EtcdDriverSession implements DriverSession {
    /** The native client's share of the TTL, after its margin for clock drift. */
    private static final double USABLE_TTL_FRACTION = 0.9;

    private final EtcdDriverNamespace namespace;
    private final long leaseId;
    private final Duration ttl;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** The latest grant of each election. Its key must be gone before the next campaign, which would adopt it. */
    private final Map<String, ElectionGrant> grants = new HashMap<>();

    private long deadlineNanos;

    private EtcdDriverSession(EtcdDriverNamespace namespace, Etcd.LeaseResponse lease) {
        this.namespace = namespace;
        this.leaseId = lease.getId();
        this.ttl = Duration.ofSeconds(lease.getTtlSeconds());
    }

    static DriverSession start(EtcdDriverNamespace namespace, Etcd.LeaseResponse lease, long sendNanos) {
        EtcdDriverSession session = new EtcdDriverSession(namespace, lease);
        session.extendDeadline(sendNanos);
        return session;
    }

    /**
     * The checker takes a token for the revision of its grant. The key's create revision is that of the campaign's
     * start, so the token is the revision of a read that finds the key after the campaign has succeeded.
     */
    @Override
    public CompletableFuture<Grant> campaign(String election) {
        ElectionGrant previous = grants.get(election);
        Etcd.CampaignRequest request = Etcd.CampaignRequest.newBuilder()
                .setName(namespace.encodeElection(election))
                .setLease(leaseId)
                .build();
        return (previous == null ? CompletableFuture.<Void>completedFuture(null) : previous.resign())
                .thenCompose(_ -> namespace.sendRequest(EtcdMethods.CAMPAIGN, request, null))
                .thenCompose(response -> confirmGrant(election, response.getLeader()));
    }

    private CompletableFuture<Grant> confirmGrant(String election, Etcd.LeaderKey leader) {
        return namespace
                .sendRequest(
                        EtcdMethods.RANGE,
                        Etcd.RangeRequest.newBuilder().setKey(leader.getKey()).build())
                .thenApply(range -> {
                    if (range.getKvsCount() == 0 || range.getKvs(0).getCreateRevision() != leader.getCreateRevision()) {
                        throw new IllegalStateException("the grant of election=" + election + " has already ended");
                    }
                    ElectionGrant grant =
                            new ElectionGrant(leader, range.getHeader().getRevision());
                    grants.put(election, grant);
                    namespace.leaderKeys.put(new EtcdDriverNamespace.GrantId(election, grant.getToken()), leader);
                    endGrantsIfOverdue();
                    return grant;
                });
    }

    @Override
    public CompletableFuture<Void> whenEnded() {
        return ended;
    }

    private void extendDeadline(long sendNanos) {
        deadlineNanos = sendNanos + (long) (USABLE_TTL_FRACTION * ttl.toNanos());
        namespace.client.schedule(this::renewLease, sendNanos + ttl.toNanos() / 3 - System.nanoTime());
        namespace.client.schedule(this::endGrantsIfOverdue, deadlineNanos - System.nanoTime());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    private void renewLease() {
        long sendNanos = System.nanoTime();
        namespace
                .sendRequest(
                        EtcdMethods.LEASE_KEEP_ALIVE,
                        Etcd.LeaseId.newBuilder().setId(leaseId).build(),
                        ttl.dividedBy(6))
                .whenComplete((renewal, error) -> {
                    endGrantsIfOverdue();
                    if (error != null) {
                        namespace.client.scheduleRetry(this::renewLease);
                    } else if (renewal.getTtlSeconds() > 0) {
                        extendDeadline(sendNanos);
                    } else {
                        // The deadline stays, so that the checker notices a lease that ended before it.
                        ended.completeExceptionally(new IllegalStateException("lease=" + leaseId + " has expired"));
                    }
                });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A resignation is repeated until it succeeds.
    private void endGrantsIfOverdue() {
        if (System.nanoTime() - deadlineNanos >= 0) {
            List.copyOf(grants.values()).forEach(ElectionGrant::resign);
        }
    }

    private final class ElectionGrant implements Grant {
        private final Etcd.LeaderKey leader;
        private final long token;
        private final CompletableFuture<Long> endNanos = new CompletableFuture<>();
        private final CompletableFuture<Void> resigned = new CompletableFuture<>();

        ElectionGrant(Etcd.LeaderKey leader, long token) {
            this.leader = leader;
            this.token = token;
        }

        @Override
        public long getToken() {
            return token;
        }

        @Override
        public long getDeadlineNanos() {
            return endNanos.getNow(deadlineNanos);
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // The future never fails.
        public void onLost(Consumer<Boolean> callback) {
            endNanos.thenAccept(end -> callback.accept(end < deadlineNanos));
        }

        @Override
        public CompletableFuture<Void> resign() {
            if (endNanos.complete(Math.min(deadlineNanos, System.nanoTime()))) {
                sendResignation();
            }
            return resigned;
        }

        @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
        private void sendResignation() {
            namespace
                    .sendRequest(
                            EtcdMethods.RESIGN,
                            Etcd.ResignRequest.newBuilder().setLeader(leader).build())
                    .whenComplete((_, error) -> {
                        if (error == null) {
                            resigned.complete(null);
                        } else {
                            namespace.client.scheduleRetry(this::sendResignation);
                        }
                    });
        }
    }
}
