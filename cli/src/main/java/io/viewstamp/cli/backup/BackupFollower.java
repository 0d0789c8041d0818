package io.viewstamp.cli.backup;

import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.protocol.AdminRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.NamespaceList;
import io.viewstamp.protocol.Route;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Runs a {@link NamespaceFollower} for one namespace or for all, until one of them fails or the thread is interrupted. */
public final class BackupFollower implements AutoCloseable {
    private static final long LIST_INTERVAL_MILLIS = 500;
    private static final String LAST_LIST_FILE_NAME = "last-list-time";

    private final FollowerContext context;
    private final FileChannel lockChannel;
    private final Map<String, Thread> threadsByNamespace = new ConcurrentHashMap<>();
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
        if (!Files.exists(
                HistoryDirectory.forNamespace(context.directory(), namespace).path())) {
            var _ = context.client().getNamespace(namespace).getInfo();
        }
        checkClusterId();
        new NamespaceFollower(context, namespace, 0).followNamespace(false);
    }

    public void followAllNamespaces() throws IOException, InterruptedException {
        checkClusterId();
        // A namespace may have been deleted since the last run.
        for (String namespace :
                HistoryDirectory.listHistories(context.directory()).keySet()) {
            startFollower(namespace, 0);
        }
        long lastListMillis = readLastListTime();
        String lastProblem = "";
        while (true) {
            long startMillis = context.clock().millis();
            String problem = startNewFollowers(lastListMillis);
            if (problem.isEmpty()) {
                lastListMillis = startMillis;
                writeLastListTime(startMillis);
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

    /** Returns the time of the last complete list, or 0. A namespace without a history did not exist then. */
    private long readLastListTime() throws IOException {
        Path file = context.directory().resolve(LAST_LIST_FILE_NAME);
        return Files.exists(file) && Files.size(file) == Long.BYTES
                ? ByteBuffer.wrap(Files.readAllBytes(file)).getLong()
                : 0;
    }

    /** Overwrites the file without a sync, because an earlier time only makes a restore refuse more times. */
    private void writeLastListTime(long timeMillis) throws IOException {
        Files.write(
                context.directory().resolve(LAST_LIST_FILE_NAME),
                ByteBuffer.allocate(Long.BYTES).putLong(timeMillis).array(),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
    }

    /** Returns why the list of namespaces may be incomplete, or an empty string. */
    private String startNewFollowers(long absentMillis) throws IOException {
        try {
            NamespaceList list = context.client()
                    .getAdmin()
                    .call(AdminRequest.newBuilder().setListNamespaces(Empty.getDefaultInstance()))
                    .getNamespaces();
            for (Route route : list.getNamespacesList()) {
                startFollower(route.getNamespace(), absentMillis);
            }
            return list.getIncompleteReason();
        } catch (UnavailableException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private void startFollower(String namespace, long absentMillis) throws IOException {
        if (!threadsByNamespace.containsKey(namespace)) {
            // The history must exist before the time of the list is stored.
            BackupFiles.createPrivateDirectory(HistoryDirectory.forNamespace(context.directory(), namespace)
                    .path());
            Thread thread = Thread.ofVirtual()
                    .name("follower-" + namespace)
                    .unstarted(() -> runFollower(namespace, absentMillis));
            threadsByNamespace.put(namespace, thread);
            thread.start();
        }
    }

    private void runFollower(String namespace, long absentMillis) {
        try {
            new NamespaceFollower(context, namespace, absentMillis).followNamespace(true);
            threadsByNamespace.remove(namespace);
        } catch (InterruptedException _) {
            // The follower is being closed.
        } catch (IOException e) {
            failures.offer(CommandException.ofFile(
                    "write",
                    HistoryDirectory.forNamespace(context.directory(), namespace)
                            .path(),
                    e));
        } catch (RuntimeException e) {
            failures.offer(new CommandException(
                    ExitCode.NEGATIVE, "cannot back up namespace " + namespace + ": " + e.getMessage()));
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
        threadsByNamespace.values().forEach(Thread::interrupt);
        lockChannel.close();
    }
}
