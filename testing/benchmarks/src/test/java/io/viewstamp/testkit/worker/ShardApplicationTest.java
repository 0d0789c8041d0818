package io.viewstamp.testkit.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.testkit.checker.HistoryChecker;
import io.viewstamp.testkit.checker.Violation;
import io.viewstamp.testkit.checker.ViolationKind;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.driver.DriverClient;
import io.viewstamp.testkit.driver.DriverNamespace;
import io.viewstamp.testkit.driver.DriverNamespace.Reply;
import io.viewstamp.testkit.history.CompactHistory;
import io.viewstamp.testkit.history.Outcome;
import io.viewstamp.testkit.history.Result;
import io.viewstamp.testkit.router.RouterLog;
import io.viewstamp.testkit.router.RouterSettings;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs two workers on a service with planted defects, and expects that their records expose each defect. */
class ShardApplicationTest {
    /** The checkpoint interval is so long that a worker writes only when it releases. */
    private static final OwnershipWorkload WORKLOAD = new OwnershipWorkload(1, 2000, 0, Integer.MAX_VALUE, 0, 1, false);

    private final OneShardService service = new OneShardService();
    private final List<ShardApplication> workers = new ArrayList<>();

    @TempDir
    Path directory;

    private ShardApplication first;
    private ShardApplication second;

    @BeforeEach
    void startWorkers() {
        first = startWorker("first");
        second = startWorker("second");
    }

    @AfterEach
    void stopWorkers() {
        workers.forEach(ShardApplication::close);
    }

    @Test
    void correctServicePasses() throws IOException {
        loseGrantToSecond();
        assertThat(checkHistory()).isEmpty();
    }

    @Test
    void acceptedStaleWriteFails() throws IOException {
        service.ignoresFences = true;
        loseGrantToSecond();
        assertThat(checkHistory()).containsExactly(ViolationKind.STALE_TOKEN);
    }

    @Test
    void secondOwnerFails() throws IOException {
        first.acquire(0, service.grantShard(), () -> Long.MAX_VALUE);
        second.acquire(0, service.grantShard(), () -> Long.MAX_VALUE);
        first.release(0, true).join();
        assertThat(checkHistory()).containsExactly(ViolationKind.LEADERSHIP_OVERLAP);
    }

    @Test
    void decreasingTokenFails() throws IOException {
        long lowerToken = service.grantShard();
        first.acquire(0, service.grantShard(), () -> Long.MAX_VALUE);
        first.release(0, true).join();
        second.acquire(0, lowerToken, () -> Long.MAX_VALUE);
        assertThat(checkHistory()).contains(ViolationKind.TOKEN_ORDER);
    }

    @Test
    void lostCheckpointFails() throws IOException {
        first.getStore().writeCheckpoint(0, service.grantShard()).join();
        service.checkpoint = null;
        second.getStore().readCheckpoint(0).join();
        assertThat(checkHistory()).containsExactly(ViolationKind.WRONG_READ);
    }

    @Test
    void routingTableWithAFormerOwnerFails() throws IOException {
        long formerToken = service.grantShard();
        long token = service.grantShard();
        second.acquire(0, token, () -> Long.MAX_VALUE);
        new RouterLog(new RouterSettings(List.of(), "", OwnershipWorkload.NAMESPACE, 1, directory.toString()))
                .recordToken(0, 0, token, formerToken);
        assertThat(checkHistory()).containsExactly(ViolationKind.STALE_TOKEN);
    }

    /** The first worker learns of its loss only after its deadline and the next grant, as after a pause. */
    private void loseGrantToSecond() {
        long[] deadlineNanos = {Long.MAX_VALUE};
        first.acquire(0, service.grantShard(), () -> deadlineNanos[0]);
        deadlineNanos[0] = System.nanoTime();
        second.acquire(0, service.grantShard(), () -> Long.MAX_VALUE);
        first.release(0, false).join();
        Polling.waitUntil("the stale write", Duration.ofMinutes(1), () -> service.writeCount.get() > 0);
    }

    private ShardApplication startWorker(String name) {
        workers.add(new ShardApplication(
                new WorkerSettings(WORKLOAD, List.of(), directory.toString(), name, "z1", 1, false), service));
        return workers.getLast();
    }

    private List<ViolationKind> checkHistory() throws IOException {
        stopWorkers();
        return HistoryChecker.checkHistory(CompactHistory.openDirectory(directory)).violations().stream()
                .map(Violation::kind)
                .distinct()
                .toList();
    }

    private static final class OneShardService implements DriverClient {
        final AtomicInteger writeCount = new AtomicInteger();
        volatile boolean ignoresFences;
        volatile Reply checkpoint;
        private long revision = 1;
        private long currentToken;

        synchronized long grantShard() {
            currentToken = ++revision;
            return currentToken;
        }

        private synchronized CompletableFuture<Reply> readCheckpoint() {
            return CompletableFuture.completedFuture(
                    checkpoint == null
                            ? new Reply(revision, false, null, 0)
                            : new Reply(revision, false, checkpoint.value(), checkpoint.modRevision()));
        }

        private synchronized CompletableFuture<Reply> writeCheckpoint(ByteString value, long token) {
            writeCount.incrementAndGet();
            if (token != currentToken && !ignoresFences) {
                return CompletableFuture.failedFuture(new IllegalStateException("token=" + token + " is stale"));
            }
            checkpoint = new Reply(++revision, false, value, revision);
            return CompletableFuture.completedFuture(Reply.written(revision));
        }

        @Override
        public DriverNamespace openNamespace(String name) {
            return (DriverNamespace) Proxy.newProxyInstance(
                    getClass().getClassLoader(),
                    new Class<?>[] {DriverNamespace.class},
                    (_, method, arguments) -> method.getName().equals("get")
                            ? readCheckpoint()
                            : writeCheckpoint((ByteString) arguments[1], (Long) arguments[3]));
        }

        @Override
        public Failure classifyError(Throwable error) {
            return new Failure(Outcome.FAIL, Result.FENCED);
        }

        @Override
        public CompletableFuture<Void> closeAsync() {
            return CompletableFuture.completedFuture(null);
        }
    }
}
