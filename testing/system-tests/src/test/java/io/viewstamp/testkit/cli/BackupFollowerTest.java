package io.viewstamp.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.cli.backup.BackupFollower;
import io.viewstamp.cli.backup.FollowerContext;
import io.viewstamp.cli.backup.HistoryReader.RestorePoint;
import io.viewstamp.client.Admin;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.AdminResponse;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceLists;
import io.viewstamp.protocol.NamespaceName;
import io.viewstamp.protocol.NamespaceSettings;
import io.viewstamp.testkit.cluster.ClusterOptions;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.Polling;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs a follower in this JVM, on a client whose results each test can delay or replace. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupFollowerTest {
    private static final Duration RETENTION = Duration.ofHours(1);
    private static final int BASE_PERMIT_COUNT = 8;

    private static LocalCluster cluster;
    private static CommandRunner cli;

    /** Replaces the result of a call of the real client. */
    private interface Interceptor {
        Object intercept(Object result) throws InterruptedException;
    }

    private final Map<String, Interceptor> interceptorsByMethod = new ConcurrentHashMap<>();
    private final Map<String, Integer> callCountsByMethod = new ConcurrentHashMap<>();
    private final List<String> diagnostics = new CopyOnWriteArrayList<>();
    private final AtomicLong clockOffsetMillis = new AtomicLong();
    private final Semaphore basePermits = new Semaphore(BASE_PERMIT_COUNT);
    private String name;
    private Thread followerThread;
    private FutureTask<?> follower;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.start(new ClusterOptions(1).addJvmOptions("-XX:TieredStopAtLevel=1"));
        cli = new CommandRunner(cluster.getEndpoints());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createNamespace(TestInfo test) {
        name = "n" + Integer.toHexString(test.getDisplayName().hashCode());
        cli.run("namespace create " + name).getText();
        getNamespace().put("key", "first");
    }

    @AfterEach
    void stopFollower() throws InterruptedException {
        followerThread.interrupt();
        followerThread.join();
        // A cancelled full backup still deletes its partial file.
        basePermits.acquire(BASE_PERMIT_COUNT);
        basePermits.release(BASE_PERMIT_COUNT);
    }

    @Test
    void changesDuringAFullBackupAreLoggedBeforeTheyAreCompacted() throws InterruptedException {
        CountDownLatch baseStart = new CountDownLatch(1);
        CountDownLatch baseEnd = new CountDownLatch(1);
        interceptorsByMethod.put("backupNamespace", result -> {
            baseStart.countDown();
            baseEnd.await();
            return result;
        });
        startFollower(false);
        baseStart.await();
        long revision = getNamespace().put("key", "second");
        getNamespace().put("key", "third");
        long lastRevision = getNamespace().put("key", "fourth");
        // A third read of the revision follows a commit that began after the puts.
        waitForCalls("getInfo", 3);
        getNamespace()
                .getRaw()
                .execute(Command.newBuilder()
                        .setCompact(CompactRequest.newBuilder().setRevision(lastRevision))
                        .build())
                .join();
        cli.run("restore -n early " + directory).assertFailure(2, "its first full backup may be incomplete");

        baseEnd.countDown();

        waitForState(point -> point.revision() >= lastRevision);
        assertThat(restoreValue("second", "--at-revision " + revision)).isEqualTo("second");
        assertThat(diagnostics).noneMatch(line -> line.contains("gap"));
    }

    @Test
    void groupIdThatAnEarlierReleaseOmitsIsNoReplacement() {
        interceptorsByMethod.put(
                "getInfo",
                info -> ((NamespaceInfo) info).toBuilder().clearGroupId().build());
        startFollower(false);
        RestorePoint first = waitForState(_ -> true);

        interceptorsByMethod.clear();
        waitForCalls("getInfo", 3);
        long revision = getNamespace().put("key", "second");

        assertThat(waitForState(point -> point.revision() >= revision).logRevision())
                .isEqualTo(first.logRevision());
        assertThat(restoreValue("before", "--at-time " + first.time())).isEqualTo("first");
        assertThat(restoreValue("after", "")).isEqualTo("second");
    }

    @Test
    void settingsAreReadAgainOnceTheFeatureLevelHasRisen() {
        cli.run("namespace configure " + name + " --history 2h").getText();
        interceptorsByMethod.put(
                "getInfo",
                info -> ((NamespaceInfo) info).toBuilder().setFeatureLevel(3).build());
        interceptorsByMethod.put("getSettings", _ -> NamespaceSettings.getDefaultInstance());
        startFollower(false);
        waitForState(_ -> true);
        waitForCalls("getInfo", 2);

        interceptorsByMethod.remove("getSettings");
        interceptorsByMethod.remove("getInfo");

        waitForState(point -> point.settings().equals(cluster.getAdmin().getSettings(name)));
    }

    @Test
    void refusalByAFullNodeIsRetried() {
        startFollower(false);
        waitForState(_ -> true);

        interceptorsByMethod.put("getInfo", _ -> {
            interceptorsByMethod.clear();
            throw ViewstampException.of(FailureCode.QUOTA_EXCEEDED, "node n1 is full");
        });
        Polling.waitUntil("the refusal", CommandRunner.TIMEOUT, interceptorsByMethod::isEmpty);
        long revision = getNamespace().put("key", "second");

        waitForState(point -> point.revision() >= revision);
    }

    @Test
    void revokedCredentialEndsTheFollower() {
        startFollower(false);
        waitForState(_ -> true);

        interceptorsByMethod.put("getClusterId", _ -> {
            throw ViewstampException.of(FailureCode.UNAUTHENTICATED, "the credential is revoked");
        });
        interceptorsByMethod.put("getInfo", _ -> {
            throw ViewstampException.of(FailureCode.UNAVAILABLE, "timeout elapsed");
        });

        Polling.waitUntil("the end of the follower", CommandRunner.TIMEOUT, follower::isDone);
        assertThat(follower.exceptionNow()).hasMessageContaining("revoked");
    }

    @Test
    void unreadableNamespaceEndsTheFollowerAndRefusesARestoreOfAll() throws InterruptedException {
        startFollower(true);
        waitForState(_ -> true);

        interceptorsByMethod.put("call", result -> {
            AdminResponse.Builder response = ((AdminResponse) result).toBuilder();
            response.getNamespacesBuilder().setIncompleteReason(NamespaceLists.describeFiltering("backup"));
            return response.build();
        });

        Polling.waitUntil("the end of the follower", CommandRunner.TIMEOUT, follower::isDone);
        assertThat(follower.exceptionNow()).hasMessageContaining("no read right");
        cli.run("restore --all --skip-existing " + directory).assertFailure(2, "lacks namespaces");
        assertThat(restoreValue("single", "")).isEqualTo("first");
    }

    @Test
    void expiredFilesAreDeletedBeforeAnyWrite() throws InterruptedException {
        startFollower(false);
        Path firstBase = getBasePath(waitForState(_ -> true).logRevision());
        long revision = getNamespace().put("key", "second");
        waitForState(point -> point.revision() >= revision);
        clockOffsetMillis.addAndGet(RETENTION.toMillis() * 2 / 3);
        Polling.waitUntil("the second full backup", CommandRunner.TIMEOUT, () -> Files.exists(getBasePath(revision)));
        stopFollower();
        assertThat(firstBase).exists();

        clockOffsetMillis.addAndGet(2 * RETENTION.toMillis());
        interceptorsByMethod.put("getInfo", _ -> {
            throw new IllegalStateException("no commit succeeds");
        });
        startFollower(false);
        followerThread.join();

        assertThat(firstBase).doesNotExist();
        assertThat(restoreValue("latest", "")).isEqualTo("second");
    }

    @Test
    void absenceOutlastsARestartOfTheFollower() throws InterruptedException {
        startFollower(true);
        waitForState(_ -> true);
        cli.run("namespace delete --yes " + name).getText();
        waitForState(RestorePoint::isDeleted);
        clockOffsetMillis.addAndGet(60_000);
        Instant absentTime = getTime();
        waitForCalls("call", 3);
        stopFollower();

        clockOffsetMillis.addAndGet(60_000);
        cli.run("namespace create " + name).getText();
        startFollower(true);
        waitForState(point -> !point.isDeleted());

        restore("absent", "--at-time " + absentTime).assertFailure(2, "did not exist at that time");
    }

    @Test
    void lastStateOfADeletedNamespaceOutlastsTheReuseOfItsName() {
        startFollower(false);
        long revision = waitForState(_ -> true).revision();
        cli.run("namespace delete --yes " + name).getText();
        cli.run("namespace create " + name).getText();
        waitForState(point -> point.revision() > revision);

        clockOffsetMillis.addAndGet(2 * RETENTION.toMillis());
        waitForCalls("getInfo", 3);

        assertThat(restoreValue("deleted", "--at-revision " + revision)).isEqualTo("first");
    }

    /** The restore of an empty backup gives the successor the revisions of a forced recovery without a survivor. */
    @Test
    void emptySuccessorIsNotRestoredByDefault() {
        Path emptyBackup = directory.resolve("empty");
        cli.run("backup -n default " + emptyBackup).getText();
        startFollower(false);
        long revision = waitForState(_ -> true).revision();
        cli.run("namespace delete --yes " + name).getText();
        cli.run("restore -n " + name + " " + emptyBackup).getText();
        long lastRevision = getNamespace().put("written after the loss", "");
        waitForState(point -> point.revision() >= lastRevision);

        restore("latest", "").assertFailure(2, "the lost one with --at-revision " + revision + ",");
        assertThat(restoreValue("lost", "--at-revision " + revision)).isEqualTo("first");
        restore("successor", "--at-revision " + lastRevision).getText();
    }

    @Test
    void successorWithKeysFromAnotherSourceIsRestoredByDefault() {
        Path sourceBackup = directory.resolve("source");
        startFollower(false);
        long revision = waitForState(_ -> true).revision();
        String sourceName = name + "-source";
        cli.run("namespace create " + sourceName).getText();
        Namespace source = cluster.getClient().getNamespace(sourceName);
        // Like a key of etcd, the copied one has a create revision above the last of the deleted namespace.
        for (long index = 0; index <= revision; index++) {
            source.put("filler", "");
            source.delete("filler");
        }
        source.put("key", "copied");
        cli.run("backup -n " + sourceName + " " + sourceBackup).getText();
        cli.run("namespace delete --yes " + sourceName).getText();
        cli.run("namespace delete --yes " + name).getText();
        cli.run("restore -n " + name + " " + sourceBackup).getText();
        waitForState(point -> point.revision() > revision + 1_000_000);

        assertThat(restoreValue("latest", "")).isEqualTo("copied");
    }

    @Test
    void namespaceThatIsBeingDeletedGetsNoEmptyHistoryAgain() {
        getNamespace()
                .withSession(getNamespace().openSession(Duration.ofMinutes(4)))
                .put("lock", "");
        var _ = cluster.getAdmin()
                .callAsync(AdminRequest.newBuilder()
                        .setDeleteNamespace(NamespaceName.newBuilder().setNamespace(name))
                        .build());
        Polling.waitUntil(
                "the seal",
                CommandRunner.TIMEOUT,
                () -> cli.run("get lock -n " + name).exitCode() == 1);
        startFollower(true);
        waitForCalls("call", 2);
        Polling.waitUntil("the deletion of the history", CommandRunner.TIMEOUT, () -> !Files.exists(getHistory()));

        int endCount = callCountsByMethod.get("call") + 4;
        Polling.waitUntil("further lists", CommandRunner.TIMEOUT, () -> {
            assertThat(getHistory()).doesNotExist();
            return callCountsByMethod.get("call") >= endCount;
        });
    }

    private void startFollower(boolean followsAll) {
        InstantSource clock = this::getTime;
        FollowerContext context = new FollowerContext(
                createProxy(ViewstampClient.class, cluster.getClient()),
                directory,
                RETENTION,
                clock,
                diagnostics::add,
                basePermits);
        follower = new FutureTask<>(() -> {
            try (BackupFollower running = new BackupFollower(context)) {
                if (followsAll) {
                    running.followAllNamespaces();
                } else {
                    running.followNamespace(name);
                }
            }
            return null;
        });
        followerThread = Thread.startVirtualThread(follower);
    }

    private Instant getTime() {
        return Instant.now().plusMillis(clockOffsetMillis.get());
    }

    private <T> T createProxy(Class<T> type, Object target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result;
                    try {
                        result = method.invoke(target, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                    callCountsByMethod.merge(method.getName(), 1, Integer::sum);
                    return result instanceof Admin || result instanceof Namespace
                            ? createProxy(method.getReturnType(), result)
                            : interceptorsByMethod
                                    .getOrDefault(method.getName(), unchanged -> unchanged)
                                    .intercept(result);
                }));
    }

    private void waitForCalls(String method, int callCount) {
        int expectedCount = callCountsByMethod.getOrDefault(method, 0) + callCount;
        Polling.waitUntil(
                callCount + " calls of " + method,
                CommandRunner.TIMEOUT,
                () -> callCountsByMethod.getOrDefault(method, 0) >= expectedCount);
    }

    private RestorePoint waitForState(Predicate<RestorePoint> condition) {
        return ContinuousBackupTest.waitForState(getHistory(), condition);
    }

    private CommandRunner.Outcome restore(String suffix, String options) {
        return cli.run(("restore -n " + name + "-" + suffix + " " + getHistory() + " " + options).strip());
    }

    private String restoreValue(String suffix, String options) {
        restore(suffix, options).getText();
        return cli.run("get key -n " + name + "-" + suffix).getText();
    }

    private Path getHistory() {
        return directory.resolve(name + ".history");
    }

    private Path getBasePath(long revision) {
        return getHistory().resolve("%019d.backup".formatted(revision));
    }

    private Namespace getNamespace() {
        return cluster.getClient().getNamespace(name).withTimeout(CommandRunner.TIMEOUT);
    }
}
