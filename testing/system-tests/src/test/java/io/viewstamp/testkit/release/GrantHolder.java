package io.viewstamp.testkit.release;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ViewstampClient;
import java.time.Duration;

/** Takes an election and a shard set for generate.sh, and exits without closing its sessions. */
final class GrantHolder implements ShardListener {
    /** Takes the endpoint and a prefix for the names of the election, the shard set and a fenced key. */
    public static void main(String[] arguments) throws InterruptedException {
        String prefix = arguments[1];
        Namespace namespace = ViewstampClient.connect(arguments[0]).getNamespace("default");
        for (int index = 0; index < 3; index++) {
            Session session = namespace.openSession(Duration.ofMinutes(1));
            session.joinShardSet(prefix + "-routes", 4, "worker-" + index, new GrantHolder());
            var grant = session.campaignAsync(prefix + "-billing", "candidate-" + index);
            if (index == 0) {
                namespace.withFence(grant.join().getFencingToken()).put(prefix + "/fenced", "value");
            }
            // Lets the set assign its shards, so that the next change causes handoffs.
            Thread.sleep(1000);
            if (index == 1) {
                session.close();
            }
        }
        Runtime.getRuntime().halt(0);
    }

    @Override
    public void onAcquired(int shard, long token) {}

    @Override
    public void onReleased(int shard) {}
}
