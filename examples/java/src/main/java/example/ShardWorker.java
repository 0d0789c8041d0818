package example;

import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.FencingToken;
import io.viewstamp.client.LossReason;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.OutcomeUnknownException;
import io.viewstamp.client.Session;
import io.viewstamp.client.SessionEndedException;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.UnavailableException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Owns a fair share of a shard set, through the native client. See the README of the examples. */
public final class ShardWorker implements ShardListener {
    private static final long STEP_INTERVAL_MILLIS = 500;

    private final Namespace namespace;
    private final String workerName;
    private final String setName;
    private final Map<Integer, ShardTask> tasksByShard = new ConcurrentHashMap<>();
    private boolean isReplaced;

    private ShardWorker(Namespace namespace, String workerName, String setName) {
        this.namespace = namespace;
        this.workerName = workerName;
        this.setName = setName;
    }

    public static void main(String[] args) throws InterruptedException, IOException {
        if (args.length < 2) {
            System.err.println("usage: ShardWorker ENDPOINTS WORKER_NAME [SET [SHARD_COUNT [TTL_SECONDS]]]");
            System.exit(2);
        }
        String setName = args.length > 2 ? args[2] : "routes";
        int shardCount = args.length > 3 ? Integer.parseInt(args[3]) : 6;
        Duration ttl = Duration.ofSeconds(args.length > 4 ? Long.parseLong(args[4]) : 10);

        try (ViewstampClient client = connect(args[0])) {
            // Closing releases the shards, so that other workers get them without waiting for the TTL.
            Runtime.getRuntime().addShutdownHook(new Thread(client::close));
            ShardWorker worker = new ShardWorker(client.getNamespace("default"), args[1], setName);
            while (!worker.isReplaced) {
                try {
                    worker.runSession(shardCount, ttl);
                } catch (UnavailableException | OutcomeUnknownException | SessionEndedException e) {
                    System.err.println("opening a new session after " + e);
                    Thread.sleep(STEP_INTERVAL_MILLIS);
                }
            }
        }
    }

    /** Uses TLS if the variables of the viewstamp command are set. */
    private static ViewstampClient connect(String endpoints) throws IOException {
        ClientBuilder builder = ViewstampClient.builder().endpoints(List.of(endpoints.split(",", -1)));
        if (System.getenv("VIEWSTAMP_TLS_CERTIFICATE") != null) {
            builder.tls(ClientTls.loadFiles(new TlsFiles(
                    Path.of(System.getenv("VIEWSTAMP_TLS_CA")),
                    Path.of(System.getenv("VIEWSTAMP_TLS_CERTIFICATE")),
                    Path.of(System.getenv("VIEWSTAMP_TLS_KEY")))));
        }
        return builder.build();
    }

    private void runSession(int shardCount, Duration ttl) throws InterruptedException {
        try (Session session = namespace.openSession(ttl)) {
            // A new process with the same instance id takes over exactly this one's shards.
            ShardOptions options = ShardOptions.defaults().withInstanceId(workerName);
            ShardMembership membership = session.joinShardSet(setName, shardCount, workerName, options, this);
            while (session.isOpen() && !membership.isReplaced()) {
                tasksByShard.values().forEach(task -> task.runStep(membership));
                Thread.sleep(STEP_INTERVAL_MILLIS);
            }
            isReplaced = membership.isReplaced();
        }
    }

    @Override
    public void onAcquired(int shard, long token) {
        System.out.println("acquired shard=" + shard + " token=" + token);
        tasksByShard.put(shard, new ShardTask(shard, token));
    }

    /** In a handoff, the shard moves only after this method has returned. */
    @Override
    public void onReleased(int shard, LossReason reason) {
        tasksByShard.remove(shard).stopWork();
        System.out.println("released shard=" + shard + " reason=" + (reason.isHandoff() ? "handoff" : "lost"));
    }

    private final class ShardTask {
        private final int shard;
        private final long token;
        private boolean isStopped;

        ShardTask(int shard, long token) {
            this.shard = shard;
            this.token = token;
        }

        /** Waits for a step in progress. */
        synchronized void stopWork() {
            isStopped = true;
        }

        /** Replace this with real work. Pass the token to every other system that the work changes. */
        synchronized void runStep(ShardMembership membership) {
            // After a pause of this process, isOwner is false even before onReleased has run.
            if (isStopped || !membership.isOwner(shard)) {
                return;
            }
            System.out.println("working shard=" + shard + " token=" + token);
            try {
                namespace
                        .withFence(FencingToken.forShard(setName, shard, token))
                        .put(setName + "/progress/" + shard, workerName + " " + token);
            } catch (ViewstampException e) {
                // After a FencedException the shard has another owner, and onReleased follows.
                System.err.println("shard=" + shard + " made no confirmed progress: " + e);
            }
        }
    }
}
