package io.viewstamp.testkit.promises;

import io.viewstamp.client.Admin;
import io.viewstamp.client.Entry;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.LockWait;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.Watch;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import io.viewstamp.testkit.promises.Event.Replacement;
import io.viewstamp.testkit.proxy.FaultProxy;
import io.viewstamp.testkit.proxy.LinkFault;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces a namespace by a new group while a leader of the old group is cut off and so cannot learn of it. A successor
 * then campaigns in the new group.
 */
final class ReplacementScenarios {
    private static final Duration TTL = Duration.ofSeconds(3);

    private final RunRecord record;
    private final TestCluster target;
    private final Admin admin;
    private final String namespaceName;
    private final String oldLeaderName;
    private final Namespace namespace;

    ReplacementScenarios(RunRecord record, TestCluster target, String namespaceName) {
        this.record = record;
        this.target = target;
        this.namespaceName = namespaceName;
        oldLeaderName = "old-leader-" + namespaceName;
        admin = target.getCluster().getAdmin();
        namespace = target.getCluster().getClient().getNamespace(namespaceName);
        admin.createNamespace(namespaceName, 3);
    }

    void recreateNamespace() {
        replaceNamespace(Promise.TOKENS_AFTER_DELETION, () -> {
            admin.deleteNamespace(namespaceName);
            admin.createNamespace(namespaceName, 3);
        });
    }

    void restoreNamespace() {
        Path file = target.getCluster().getDirectory().resolve("backup");
        namespace.put("saved/" + record.createId(), record.createId());
        List<String> expected = listContent();
        try (Session session = namespace.openSession(TTL.multipliedBy(10));
                OutputStream output = Files.newOutputStream(file)) {
            namespace.withSession(session).put("ephemeral", "");
            admin.backupNamespace(namespaceName, output, _ -> {});
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
        namespace.put("unsaved", "");
        // The old grant is issued after the backup, so the file does not reveal its token.
        replaceNamespace(Promise.TOKENS_AFTER_RESTORE, () -> {
            admin.deleteNamespace(namespaceName);
            try {
                admin.restoreNamespace(namespaceName, 3, file, _ -> {});
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read " + file, e);
            }
        });
        record.addObservation(Promise.BACKUP_CONTENT, "the restored keys", expected, listContent());
    }

    /** Restores a copy while a lock is held that the backup does not know, as after the loss of a whole cluster. */
    void restoreBesideTheSource() {
        Path file = target.getCluster().getDirectory().resolve(namespaceName + ".backup");
        Namespace copy = target.getCluster().getClient().getNamespace(namespaceName + "-copy");
        LockProbe lock = new LockProbe(record);
        try (OutputStream output = Files.newOutputStream(file)) {
            admin.backupNamespace(namespaceName, output, _ -> {});
            lock.takeFirstLock(namespace);
            admin.restoreNamespace(copy.getName(), 3, file, _ -> {});
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy namespace " + namespaceName + " through " + file, e);
        }
        lock.observeRefusal(copy);
        admin.setLockWait(copy.getName(), LockWait.of(LockProbe.TTL));
        lock.observeSecondLock(copy);
    }

    /** The survivor misses the old grant, and the two other members return afterwards with their disks intact. */
    void forceRecovery() {
        LocalCluster cluster = target.getCluster();
        List<String> catalog = TestCluster.listMembers(cluster.getStatus().getCatalog());
        // Nodes outside the catalog come first, so that the catalog keeps its majority.
        List<String> members = target.getNodeNames().stream()
                .sorted(Comparator.comparing(catalog::contains))
                .limit(3)
                .toList();
        List<String> oldMajority = members.subList(0, 2);
        admin.moveNamespace(namespaceName, members);
        cluster.waitUntilHealthy();
        target.getProxy().setFaultBothWays(oldMajority, members.subList(2, 3), LinkFault.RESET);
        replaceNamespace(Promise.TOKENS_AFTER_FORCED_RECOVERY, () -> {
            oldMajority.forEach(name -> cluster.getNode(name).kill());
            AdminRequest.Builder recovery = AdminRequest.newBuilder();
            recovery.getForceRecoveryBuilder().setNamespace(namespaceName);
            recovery.getRecoveryChoiceBuilder().setKeepUncommitted(true).setAllowStaleSurvivor(true);
            Workers.retryCall(() -> admin.call(recovery));
        });
        String value = record.createId();
        namespace.put("recovered", value);
        target.healCluster();
        for (LocalNode node : cluster.getNodes()) {
            try (ViewstampClient client = ViewstampClient.connect(node.getAddress())) {
                Optional<Entry> entry = Workers.retryCall(
                        () -> client.getNamespace(namespaceName).get("recovered"));
                record.addObservation(
                        Promise.ONE_GROUP,
                        "a read through " + node + " after the old majority " + oldMajority + " returned",
                        Optional.of(value),
                        entry.map(Entry::valueString));
            }
        }
    }

    private void replaceNamespace(Promise promise, Runnable replacement) {
        record.addFault("replace the namespace to check " + promise.getId());
        RecordingNamespace oldHolder = target.getNamespace(oldLeaderName, namespaceName);
        Watch watch = Workers.retryCall(() -> oldHolder.getNamespace().watch("unused/", _ -> {}));
        Session oldSession = Workers.retryCall(() -> oldHolder.getNamespace().openSession(TTL));
        Leadership oldGrant = winElection(oldSession);
        GrantSampler oldSampler = new GrantSampler(record, oldHolder, oldGrant.getFencingToken());
        oldSampler.takeSample(oldGrant::isLeader);
        LockProbe lock = new LockProbe(record);
        lock.takeFirstLock(oldHolder.getNamespace());
        ExitWorkload exits = new ExitWorkload(record, target.getCluster(), namespaceName);
        long oldGroupId = exits.findGroupId();
        target.getProxy().isolate(oldLeaderName);
        record.addEvent(new Replacement(promise, namespaceName, record.getNanos()));
        replacement.run();
        if (promise == Promise.TOKENS_AFTER_FORCED_RECOVERY) {
            lock.observeRefusal(namespace);
            Workers.retryCall(() -> admin.setLockWait(namespaceName, new LockWait(LockProbe.TTL, true)));
        }
        lock.observeSecondLock(namespace);

        RecordingNamespace newHolder = target.getNamespace("new-leader", namespaceName);
        try (Session newSession =
                Workers.retryCall(() -> newHolder.getNamespace().openSession(TTL))) {
            Leadership newGrant = winElection(newSession);
            GrantSampler newSampler = new GrantSampler(record, newHolder, newGrant.getFencingToken());
            newSampler.takeSample(newGrant::isLeader);
            oldSampler.takeSample(oldGrant::isLeader);
            oldSampler.recordGrant(false, true, Event.NEVER);
            newSampler.recordGrant(false, false, Event.NEVER);
        }
        target.getProxy().setFaultBothWays(List.of(oldLeaderName), List.of(FaultProxy.ANY), LinkFault.NONE);
        exits.observeWrongReport("a report for the replaced group", report -> report.setGroupId(oldGroupId));
        observeError("the session", oldSession.whenEnded(), promise);
        observeError("the watch", watch.whenEnded(), promise);
    }

    private Leadership winElection(Session session) {
        return session.tryCampaign(ElectionWorkload.ELECTION, "", Workers.LIVENESS_TIMEOUT)
                .orElseThrow(
                        () -> new IllegalStateException("no grant of an uncontended election in " + namespaceName));
    }

    private void observeError(String subject, CompletableFuture<Void> end, Promise promise) {
        Workers.waitUntil(end::isDone);
        record.addObservation(
                Promise.REPLACEMENT_ENDS_SESSIONS,
                subject + " ended with an error in " + promise.getId(),
                true,
                end.isCompletedExceptionally());
    }

    private List<String> listContent() {
        return Workers.retryCall(() -> namespace.list(KeyRange.all())).entries().stream()
                .filter(entry -> !entry.keyString().equals(LockProbe.KEY))
                .map(entry -> entry.keyString() + "=" + entry.valueString())
                .toList();
    }
}
