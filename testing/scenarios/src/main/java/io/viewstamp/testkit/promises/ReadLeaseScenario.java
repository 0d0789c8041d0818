package io.viewstamp.testkit.promises;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;

/** Reads on a primary that holds a read lease while the other members replace it. */
final class ReadLeaseScenario {
    private static final String NAMESPACE = "leased";
    private static final String KEY = "key";
    private static final Duration PROBE_TIMEOUT = Duration.ofMillis(250);
    private static final List<Long> RANDOM_LEASE_MILLIS = List.of(0L, 0L, 40L, 200L);

    private final RunRecord record;
    private final TestCluster target;
    private final LocalCluster cluster;

    ReadLeaseScenario(RunRecord record, TestCluster target) {
        this.record = record;
        this.target = target;
        cluster = target.getCluster();
    }

    /** Changes the lease of a namespace whose reads all other checks cover. */
    void changeLease(String namespace, Random random) {
        setLease(namespace, RANDOM_LEASE_MILLIS.get(random.nextInt(RANDOM_LEASE_MILLIS.size())));
        Workers.sleepMillis(random.nextInt(3000));
    }

    private void setLease(String namespace, long leaseMillis) {
        cluster.getAdmin()
                .configureNamespace(
                        namespace,
                        NamespaceConfiguration.newBuilder()
                                .setReadLeaseMillis(leaseMillis)
                                .build());
    }

    /** Repeats the scenario if a stall has ended the lease before the partition. */
    void replaceLeaseHolder() {
        Workers.retryCall(() -> cluster.getAdmin().createNamespace(NAMESPACE, 3));
        boolean usedLease = Workers.waitUntil(this::tryReplaceLeaseHolder);
        record.addObservation(Promise.LEASED_READS, "a primary without a quorum used its lease", true, usedLease);
    }

    private boolean tryReplaceLeaseHolder() {
        target.healCluster();
        setLease(NAMESPACE, Configurations.MAX_READ_LEASE_MILLIS);
        List<String> members = target.getMembers(NAMESPACE);
        LocalNode primary = cluster.getNode(members.getFirst());
        try (SingleNodeClient reader = new SingleNodeClient(record, cluster, primary.getName(), NAMESPACE);
                SingleNodeClient writer = new SingleNodeClient(record, cluster, members.getLast(), NAMESPACE)) {
            Namespace onPrimary = reader.getClient().getNamespace(NAMESPACE);
            Namespace onBackup = writer.getClient().getNamespace(NAMESPACE);
            onBackup.put(KEY, "old");
            onPrimary.get(KEY);
            record.addFault("isolate and pause " + primary + ", which holds a read lease");
            target.getProxy().partition(List.of(primary.getName()), target.getOtherNodeNames(members.subList(0, 1)));
            if (tryReadRevision(onPrimary).isEmpty()) {
                return false;
            }
            // A paused primary does not step down, so only the end of its lease can prevent a stale read.
            primary.pause();
            long writtenRevision = Workers.retryCall(() -> onBackup.put(KEY, "new"));
            primary.resume();
            record.addObservation(
                    Promise.LEASED_READS,
                    "the former primary answered with a revision before " + writtenRevision,
                    false,
                    tryReadRevision(onPrimary).orElse(writtenRevision) < writtenRevision);
            return true;
        }
    }

    private static OptionalLong tryReadRevision(Namespace namespace) {
        try {
            return OptionalLong.of(
                    namespace.withTimeout(PROBE_TIMEOUT).get(KEY).orElseThrow().modRevision());
        } catch (ViewstampException e) {
            return OptionalLong.empty();
        }
    }
}
