package io.viewstamp.testkit.demo;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import java.time.Duration;

/** A process that joins the shard set, and keeps making fenced writes for each shard that it owns. */
final class Worker implements ShardListener {
    static final String NAMESPACE = "default";
    static final String SHARD_SET = "dispatch";
    static final int SHARD_COUNT = 9;
    static final Duration SESSION_TTL = Duration.ofSeconds(4);
    private static final long WRITE_INTERVAL_MILLIS = 20;

    private final String name;
    private final Namespace namespace;
    private long writeCount;

    private Worker(String name, Namespace namespace) {
        this.name = name;
        this.namespace = namespace;
    }

    /** The arguments are the worker's name and the endpoints. Runs until the process is killed. */
    public static void main(String[] arguments) throws InterruptedException {
        try (ViewstampClient client = ViewstampClient.connect(arguments[1])) {
            new Worker(arguments[0], client.getNamespace(NAMESPACE)).run();
        }
    }

    static String getKey(int shard) {
        return "load/" + shard;
    }

    static String getValue(String workerName, long writeNumber) {
        return workerName + "-" + writeNumber;
    }

    @Override
    public void onAcquired(int shard, long token) {
        printEvent(new WorkerEvent(WorkerEvent.Type.ACQUIRED, shard, token, 0, "", System.nanoTime()));
    }

    @Override
    public void onReleased(int shard) {
        // The write loop asks for ownership before each write, and the token fences a write in flight.
    }

    private void run() throws InterruptedException {
        Session session = namespace.openSession(SESSION_TTL);
        ShardMembership membership = session.joinShardSet(SHARD_SET, SHARD_COUNT, name, this);
        while (session.isOpen()) {
            for (int shard : membership.getOwnedShards()) {
                membership.getOwnership(shard).ifPresent(ownership -> writeIfOwner(shard, ownership));
            }
            Thread.sleep(WRITE_INTERVAL_MILLIS);
        }
    }

    private void writeIfOwner(int shard, Leadership ownership) {
        long nowNanos = System.nanoTime();
        if (!ownership.isLeader()) {
            return;
        }
        long token = ownership.getToken();
        long writeNumber = ++writeCount;
        printEvent(new WorkerEvent(WorkerEvent.Type.WRITE_STARTED, shard, token, writeNumber, "", nowNanos));
        WorkerEvent.Type type = WorkerEvent.Type.WRITE_SUCCEEDED;
        String detail;
        try {
            long revision =
                    namespace.withFence(ownership.getFencingToken()).put(getKey(shard), getValue(name, writeNumber));
            detail = Long.toString(revision);
        } catch (ViewstampException e) {
            type = WorkerEvent.Type.WRITE_FAILED;
            detail = e.getCode().name();
        }
        printEvent(new WorkerEvent(type, shard, token, writeNumber, detail, System.nanoTime()));
    }

    private static void printEvent(WorkerEvent event) {
        System.out.println(event.format());
    }
}
