package io.viewstamp.cli.migration;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.command.Terminal;
import io.viewstamp.client.Admin;
import io.viewstamp.client.BackupProgress;
import io.viewstamp.client.Namespace;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.CreateNamespaceRequest;
import io.viewstamp.protocol.KeyValue;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The phases of an import: the copy, the changes until the cut-over, the leases, the activation and the verification. */
public final class Migration {
    /** The default quota of etcd. */
    private static final long MIN_QUOTA_BYTES = 2L << 30;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration QUIET_PERIOD = Duration.ofSeconds(1);
    private static final Duration MIN_REPORTED_OUTAGE = Duration.ofSeconds(1);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

    /** A watch that delivers no event for this long, although etcd has later revisions, never will. */
    private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);

    /**
     * What the operator has asked for.
     *
     * @param keepsLeases no client uses etcd after the cut-over
     * @param cutOver completes when the operator asks for the cut-over; null to copy one revision without following
     */
    public record Plan(
            CreateNamespaceRequest creation,
            boolean keepsLeases,
            @Nullable CompletableFuture<Object> cutOver) {}

    private final EtcdSource source;
    private final Plan plan;
    private final Terminal terminal;
    private final ImportTarget target;
    private final SourceChanges changes;
    private final SourceLeases leases;

    /** Unless the leases are kept, it changes their ids. A holder that still uses etcd then cannot renew the copy. */
    private final long leaseIdMask;

    private long nextReportNanos = System.nanoTime();
    private volatile boolean hasCopiedKeys;

    /** Creates the inactive namespace, once etcd has answered. */
    public Migration(EtcdSource source, Admin admin, Plan plan, Terminal terminal) {
        this.source = source;
        this.plan = plan;
        this.terminal = terminal;
        leaseIdMask = plan.keepsLeases() ? 0 : ThreadLocalRandom.current().nextLong(1L << 62, Long.MAX_VALUE);
        leases = new SourceLeases(source);
        changes = new SourceChanges(source, this::applyEvent);
        source.fetchRevision();
        CreateNamespaceRequest.Builder creation = plan.creation().toBuilder();
        if (creation.getQuotaBytes() == 0) {
            long sourceBytes = source.call(EtcdMethods.STATUS, Etcd.NoFields.getDefaultInstance())
                    .getDbSize();
            creation.setQuotaBytes(Math.max(MIN_QUOTA_BYTES, 2 * sourceBytes));
        }
        target = new ImportTarget(admin, creation.build());
    }

    /** Returns the revision of etcd whose state the active namespace has. */
    public long copyAndActivate() throws InterruptedException {
        EtcdSource.FailureHandler limitedRetries = source.getFailureHandler();
        source.setFailureHandler((reason, outage) -> {
            if (plan.cutOver() == null) {
                limitedRetries.onFailure(reason, outage);
            }
            if (outage.compareTo(MIN_REPORTED_OUTAGE) >= 0) {
                reportPeriodically(reason + "; retrying");
            }
            target.keepAlive();
        });
        try (changes) {
            copyKeys();
            hasCopiedKeys = true;
            if (plan.cutOver() != null) {
                followChanges(plan.cutOver());
            }
            long longestTtlMillis = copyFinalState();
            target.activate(changes.getCompleteRevision(), plan.keepsLeases() ? 0 : longestTtlMillis);
            return changes.getCompleteRevision();
        } finally {
            source.setFailureHandler(limitedRetries);
        }
    }

    /** May be called on any thread. */
    public boolean hasCopiedKeys() {
        return hasCopiedKeys;
    }

    public void abort() {
        target.abort();
    }

    /** Compares the active {@code namespace} with etcd at {@code revision}. */
    public BackupProgress verifyKeys(Namespace namespace, long revision) {
        return new Verifier(namespace).compareKeys(new SourcePages(source), revision, this::convertKey);
    }

    /** Returns the number of revisions that etcd has after {@code revision}. */
    public long countLaterRevisions(long revision) {
        return source.fetchRevision() - revision;
    }

    /**
     * Reads each page at etcd's latest revision, which no compaction removes. A page can thus be ahead of the watch, whose
     * earlier events then overwrite its keys until the next catch-up has delivered the later ones too.
     */
    private void copyKeys() throws InterruptedException {
        long keyCount = 0;
        postponeReport();
        for (SourcePages pages = new SourcePages(source); pages.hasMore(); ) {
            catchUp();
            for (Etcd.KeyValue keyValue : pages.readPage(SourcePages.LATEST_REVISION)) {
                copyKey(keyValue);
                keyCount++;
            }
            reportPeriodically("copied " + keyCount + " keys");
        }
        target.flush();
    }

    private void followChanges(Future<?> cutOver) throws InterruptedException {
        terminal.printDiagnostic("following etcd from revision " + changes.getCompleteRevision()
                + "; to cut over, stop its clients and then send SIGINT (Ctrl-C) or SIGTERM");
        while (!cutOver.isDone()) {
            changes.pollResponse(POLL_INTERVAL);
            target.keepAlive();
        }
    }

    /** Returns the longest TTL of a lease, or 0. If clients will continue on the copy, they must have stopped changing etcd. */
    private long copyFinalState() throws InterruptedException {
        nextReportNanos = System.nanoTime();
        while (true) {
            catchUp();
            long changeCount = leases.getClientChangeCount();
            Set<Long> endedLeaseIds = leases.listLeasesWithKeys();
            Map<Long, Long> ttlMillisByLeaseId = leases.fetchTtls(target::keepAlive);
            if (plan.cutOver() != null || plan.keepsLeases()) {
                Thread.sleep(QUIET_PERIOD);
                catchUp();
            }
            if (leases.getClientChangeCount() == changeCount) {
                endedLeaseIds.removeAll(leases.listLeasesWithKeys());
                return copyLeases(ttlMillisByLeaseId, endedLeaseIds);
            }
            reportPeriodically(
                    "the cut-over waits until etcd stops changing; stop its clients, or press Ctrl-C to cancel the import");
        }
    }

    /**
     * Omits {@code endedLeaseIds}, whose keys were deleted after the TTLs were read: a holder that could renew such a lease
     * would not learn that its lock is free. The keys of a lease without a known TTL expire after the shortest TTL.
     */
    private long copyLeases(Map<Long, Long> ttlMillisByLeaseId, Set<Long> endedLeaseIds) {
        ttlMillisByLeaseId.forEach((leaseId, ttlMillis) -> {
            if (!endedLeaseIds.contains(leaseId)) {
                target.putSession(toSessionId(leaseId), ttlMillis);
            }
        });
        return ttlMillisByLeaseId.values().stream().reduce(0L, Math::max);
    }

    private void catchUp() throws InterruptedException {
        long revision = source.fetchRevision();
        long progressNanos = System.nanoTime();
        long previousRevision = changes.getCompleteRevision();
        while (!changes.hasReached(revision)) {
            changes.pollResponse(POLL_INTERVAL);
            target.keepAlive();
            if (changes.getCompleteRevision() > previousRevision) {
                previousRevision = changes.getCompleteRevision();
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
                throw new CommandException(
                        ExitCode.UNAVAILABLE,
                        "etcd has revision " + revision + ", but its watch has stopped at " + previousRevision);
            }
        }
    }

    private void applyEvent(Etcd.Event event) {
        if (event.getType() == Etcd.Event.Type.DELETE) {
            leases.recordDeletion(event.getKv().getKey());
            target.deleteKey(event.getKv().getKey());
        } else {
            copyKey(event.getKv());
        }
    }

    private void copyKey(Etcd.KeyValue keyValue) {
        leases.recordPut(keyValue);
        target.putKey(convertKey(keyValue));
    }

    private KeyValue convertKey(Etcd.KeyValue keyValue) {
        return KeyValue.newBuilder()
                .setKey(keyValue.getKey())
                .setValue(keyValue.getValue())
                .setCreateRevision(keyValue.getCreateRevision())
                .setModRevision(keyValue.getModRevision())
                .setVersion(keyValue.getVersion())
                .setSessionId(toSessionId(keyValue.getLease()))
                .build();
    }

    /** Is a bijection that maps only 0, which stands for no lease, to 0. */
    private long toSessionId(long leaseId) {
        return leaseId == 0 || leaseId == leaseIdMask ? leaseId : leaseId ^ leaseIdMask;
    }

    private void reportPeriodically(String message) {
        if (System.nanoTime() - nextReportNanos >= 0) {
            terminal.printDiagnostic(message);
            postponeReport();
        }
    }

    private void postponeReport() {
        nextReportNanos = System.nanoTime() + REPORT_INTERVAL.toNanos();
    }
}
