package io.viewstamp.testkit.etcd;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.Election;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.Watch;
import io.etcd.jetcd.common.exception.CompactedException;
import io.etcd.jetcd.election.CampaignResponse;
import io.etcd.jetcd.election.LeaderResponse;
import io.etcd.jetcd.election.NoLeaderException;
import io.etcd.jetcd.election.NotLeaderException;
import io.etcd.jetcd.kv.TxnResponse;
import io.etcd.jetcd.lock.LockResponse;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.LeaseOption;
import io.etcd.jetcd.options.PutOption;
import io.etcd.jetcd.options.WatchOption;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.programs.RunningProgram;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Uses jetcd on an empty namespace. */
record JetcdCheck(Client client) {
    void checkKeysAndWatches() throws InterruptedException {
        KV keys = client.getKVClient();
        long revision = keys.put(toBytes("a"), toBytes("1")).join().getHeader().getRevision();
        assertThat(revision).isEqualTo(2);
        Cmp isFirstVersion = new Cmp(toBytes("a"), Cmp.Op.EQUAL, CmpTarget.version(1));
        TxnResponse txn = keys.txn()
                .If(isFirstVersion)
                .Then(
                        Op.txn(
                                new Cmp[] {isFirstVersion},
                                new Op[] {Op.put(toBytes("a"), toBytes("2"), PutOption.DEFAULT)},
                                null),
                        Op.get(toBytes("a"), GetOption.DEFAULT))
                .commit()
                .join();
        assertThat(txn.getTxnResponses().getFirst().isSucceeded()).isTrue();
        assertThat(txn.getGetResponses().getFirst().getKvs().getFirst().getValue())
                .isEqualTo(toBytes("2"));

        BlockingQueue<Object> received = new LinkedBlockingQueue<>();
        Watch.Listener listener = Watch.listener(
                response -> response.getEvents()
                        .forEach(event -> received.add(event.getKeyValue().getValue())),
                received::add);
        WatchOption fromStart = WatchOption.builder()
                .withRevision(revision)
                .withRequireLeader(true)
                .build();
        try (Watch.Watcher _ = client.getWatchClient().watch(toBytes("a"), fromStart, listener)) {
            assertThat(List.of(received.take(), received.take())).containsExactly(toBytes("1"), toBytes("2"));
        }
        keys.compact(revision + 1).join();
        try (Watch.Watcher _ = client.getWatchClient().watch(toBytes("a"), fromStart, listener)) {
            assertThat(received.take()).isInstanceOf(CompactedException.class);
        }
    }

    void checkLeasesAndLocks() {
        long firstLease = grantLease();
        long secondLease = grantLease();
        assertThat(client.getLeaseClient().keepAliveOnce(firstLease).join().getTTL())
                .isEqualTo(60);
        LockResponse first =
                client.getLockClient().lock(toBytes("lock"), firstLease).join();
        assertThat(client.getLeaseClient()
                        .timeToLive(
                                firstLease,
                                LeaseOption.builder().withAttachedKeys().build())
                        .join()
                        .getKeys())
                .containsExactly(first.getKey());

        CompletableFuture<LockResponse> second = client.getLockClient().lock(toBytes("lock"), secondLease);
        waitForCandidates("lock/", 2);
        assertThat(second).isNotDone();
        long unlockRevision =
                client.getLockClient().unlock(first.getKey()).join().getHeader().getRevision();
        assertThat(second.join().getHeader().getRevision()).isGreaterThanOrEqualTo(unlockRevision);
        client.getLeaseClient().revoke(secondLease).join();
        waitForCandidates("lock/", 0);
    }

    void checkElections() throws InterruptedException {
        Election elections = client.getElectionClient();
        ByteSequence name = toBytes("election");
        assertThatThrownBy(() -> elections.leader(name).join()).hasCauseInstanceOf(NoLeaderException.class);
        BlockingQueue<Object> observed = new LinkedBlockingQueue<>();
        elections.observe(name, new Election.Listener() {
            @Override
            public void onNext(LeaderResponse response) {
                observed.add(response.getKv().getValue());
            }

            @Override
            public void onError(Throwable error) {
                observed.add(error);
            }

            @Override
            public void onCompleted() {
                observed.add("completed");
            }
        });
        CampaignResponse first =
                elections.campaign(name, grantLease(), toBytes("first")).join();
        assertThat(observed.take()).isEqualTo(toBytes("first"));
        CompletableFuture<CampaignResponse> second = elections.campaign(name, grantLease(), toBytes("second"));
        waitForCandidates("election/", 2);
        elections.proclaim(first.getLeader(), toBytes("proclaimed")).join();
        assertThat(second).isNotDone();
        elections.resign(first.getLeader()).join();
        assertThat(second.join().getLeader().getRevision())
                .isGreaterThan(first.getLeader().getRevision());
        assertThat(List.of(observed.take(), observed.take())).containsExactly(toBytes("proclaimed"), toBytes("second"));
        assertThat(elections.leader(name).join().getKv().getValue()).isEqualTo(toBytes("second"));
        assertThatThrownBy(() ->
                        elections.proclaim(first.getLeader(), toBytes("stale")).join())
                .hasCauseInstanceOf(NotLeaderException.class);
    }

    private long grantLease() {
        return client.getLeaseClient().grant(60).join().getID();
    }

    private void waitForCandidates(String prefix, int count) {
        GetOption option =
                GetOption.builder().isPrefix(true).withCountOnly(true).build();
        Polling.waitUntil(
                count + " keys below " + prefix,
                RunningProgram.TIMEOUT,
                () -> client.getKVClient().get(toBytes(prefix), option).join().getCount() == count);
    }

    private static ByteSequence toBytes(String text) {
        return ByteSequence.from(text, UTF_8);
    }
}
