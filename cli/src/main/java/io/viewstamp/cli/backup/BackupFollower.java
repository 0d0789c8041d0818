package io.viewstamp.cli.backup;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.NamespaceNotFoundException;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.protocol.NamespaceLists;
import io.viewstamp.protocol.Route;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Runs a {@link NamespaceFollower} for one namespace or for all, until one of them fails or the thread is interrupted. */
public final class BackupFollower implements AutoCloseable {
    private static final long LIST_INTERVAL_MILLIS = 500;

    private final FollowerContext context;
    private final FileChannel lockChannel;
    private final Map<String, Thread> threadsByNamespace = new ConcurrentHashMap<>();

    /** The list includes a deleted group until its name is free. A history for it would be empty, and make a restore of all fail. */
    private final Map<String, Long> deletedGroupIdsByNamespace = new ConcurrentHashMap<>();

    private final BlockingQueue<CommandException> failures = new ArrayBlockingQueue<>(1);

    /** Creates the directory, and locks it against other followers. */
    public BackupFollower(FollowerContext context) throws IOException {
        this.context = context;
        BackupFiles.createPrivateDirectory(context.directory());
        lockChannel = FileChannel.open(
                context.directory().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = lockChannel.tryLock();
        if (lock == null) {
            lockChannel.close();
            throw new CommandException(
                    ExitCode.NEGATIVE, "another backup --follow is writing to " + context.directory());
        }
    }

    /** Follows the name {@code namespace}, also across its deletion. It must exist, or have a history in the directory. */
    public void followNamespace(String namespace) throws IOException, InterruptedException {
        HistoryDirectory history = HistoryDirectory.forNamespace(context.directory(), namespace);
        if (Files.exists(history.path())) {
            checkClusterId();
            deleteUnneededFiles(history);
        } else {
            var _ = context.client().getNamespace(namespace).getInfo();
            checkClusterId();
        }
        new NamespaceFollower(context, namespace, history.getAbsenceFile().readMillis()).followNamespace(false);
    }

    public void followAllNamespaces() throws IOException, InterruptedException {
        checkClusterId();
        ListRecord listRecord = new ListRecord(context.directory());
        long lastListMillis = listRecord.readCompleteMillis();
        Map<String, HistoryDirectory> histories = HistoryDirectory.listHistories(context.directory());
        for (HistoryDirectory history : histories.values()) {
            deleteUnneededFiles(history);
        }
        // A namespace may have been deleted since the last run.
        for (Map.Entry<String, HistoryDirectory> history : histories.entrySet()) {
            startFollower(history.getKey(), 0, findAbsenceTime(history.getValue(), lastListMillis));
        }
        String lastProblem = "";
        while (true) {
            long startMillis = context.clock().millis();
            NamespaceList list = listNamespaces();
            String problem = list.getIncompleteReason();
            if (NamespaceLists.isFiltered(list)) {
                listRecord.recordFilteredList();
                throw new CommandException(ExitCode.UNAVAILABLE, "--all would omit namespaces: " + problem);
            }
            for (Route route : list.getNamespacesList()) {
                startFollower(route.getNamespace(), route.getGroupId(), lastListMillis);
            }
            if (problem.isEmpty()) {
                lastListMillis = startMillis;
                listRecord.recordCompleteList(startMillis);
            } else if (lastProblem.isEmpty()) {
                context.diagnostics().accept("new namespaces may be omitted until they can be listed: " + problem);
            }
            lastProblem = problem;
            CommandException failure = failures.poll(LIST_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            if (failure != null) {
                throw failure;
            }
        }
    }

    /** Precedes every write, because the disk may be full. */
    private void deleteUnneededFiles(HistoryDirectory history) throws IOException {
        history.deletePartialFiles();
        history.deleteExpiredFiles(
                context.clock().millis() - context.retention().toMillis());
    }

    /** Returns when an earlier run last saw the name absent, or 0. Without an absence file, no list has had it since its deletion. */
    private static long findAbsenceTime(HistoryDirectory history, long lastListMillis) throws IOException {
        if (Files.exists(history.getAbsenceFile().path())) {
            return history.getAbsenceFile().readMillis();
        }
        Map.Entry<Long, Path> last = history.listLogFiles().lastEntry();
        try {
            long deletedMillis =
                    last == null ? 0 : LogHeader.readHeader(last.getValue()).deletedMillis();
            return deletedMillis == 0 ? 0 : Math.max(deletedMillis, lastListMillis);
        } catch (CommandException _) {
            // The follower reports the damaged log.
            return 0;
        }
    }

    private NamespaceList listNamespaces() {
        try {
            return context.client()
                    .getAdmin()
                    .call(AdminRequest.newBuilder().setListNamespaces(Empty.getDefaultInstance()))
                    .getNamespaces();
        } catch (UnavailableException e) {
            return NamespaceList.newBuilder()
                    .setIncompleteReason(String.valueOf(e.getMessage()))
                    .build();
        }
    }

    /** @param groupId the listed group of the name, or 0 */
    private void startFollower(String namespace, long groupId, long absentMillis) throws IOException {
        if (!threadsByNamespace.containsKey(namespace)) {
            boolean wasDeleted = Objects.equals(deletedGroupIdsByNamespace.get(namespace), groupId);
            if (!wasDeleted) {
                // Both files must exist before the time of the list is stored.
                HistoryDirectory history = HistoryDirectory.forNamespace(context.directory(), namespace);
                BackupFiles.createPrivateDirectory(history.path());
                if (absentMillis != 0) {
                    history.getAbsenceFile().writeMillis(absentMillis);
                }
            }
            Thread thread = Thread.ofVirtual()
                    .name("follower-" + namespace)
                    .uncaughtExceptionHandler((_, failure) -> failures.offer(new CommandException(
                            ExitCode.NEGATIVE, "cannot back up namespace " + namespace + ": " + failure.getMessage())))
                    .unstarted(() -> runFollower(namespace, groupId, wasDeleted, absentMillis));
            threadsByNamespace.put(namespace, thread);
            thread.start();
        }
    }

    private void runFollower(String namespace, long groupId, boolean wasDeleted, long absentMillis) {
        try {
            if (!wasDeleted || isServing(namespace)) {
                new NamespaceFollower(context, namespace, absentMillis).followNamespace(true);
            }
            deletedGroupIdsByNamespace.put(namespace, groupId);
            threadsByNamespace.remove(namespace);
        } catch (InterruptedException _) {
            // The follower is being closed.
        } catch (IOException e) {
            failures.offer(CommandException.ofFile(
                    "write",
                    HistoryDirectory.forNamespace(context.directory(), namespace)
                            .path(),
                    e));
        }
    }

    private boolean isServing(String namespace) {
        try {
            return context.client().getNamespace(namespace).getInfo().getLifecycle() == NamespaceInfo.Lifecycle.ACTIVE;
        } catch (NamespaceNotFoundException | UnavailableException _) {
            return false;
        }
    }

    /** With another cluster, each namespace would count as deleted or replaced, and its history would expire. */
    private void checkClusterId() throws IOException {
        String clusterId = Long.toUnsignedString(context.client().getAdmin().getClusterId());
        Path file = context.directory().resolve("cluster-id");
        if (!Files.exists(file)) {
            BackupFiles.replaceFile(file, output -> {
                output.write((clusterId + "\n").getBytes(StandardCharsets.US_ASCII));
                output.flush();
                return file;
            });
        }
        String storedId = Files.readString(file).strip();
        if (!storedId.equals(clusterId)) {
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    context.directory() + " is the backup of cluster_id=" + storedId + ", not " + clusterId
                            + "; use a new directory");
        }
    }

    @Override
    public void close() throws IOException {
        List<Thread> threads = List.copyOf(threadsByNamespace.values());
        threads.forEach(Thread::interrupt);
        boolean isInterrupted = Thread.interrupted();
        // The lock must outlast the last write.
        try (lockChannel) {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException _) {
            isInterrupted = true;
        }
        if (isInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
