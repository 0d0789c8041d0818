package example;

import io.viewstamp.client.OwnedShard;
import io.viewstamp.client.ShardHandler;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ViewstampClient;
import java.time.Duration;

/** The shortest worker with warm handoffs, loads and fenced writes: NativeWorker ENDPOINTS WORKER_NAME. */
public record NativeWorker(String name) implements ShardHandler {
    public static void main(String[] args) throws InterruptedException {
        try (var client = ViewstampClient.builder().endpoints(args[0].split(",", -1)).build()) {
            Runtime.getRuntime().addShutdownHook(new Thread(client::close)); // hands the shards over
            var options = ShardOptions.defaults().withInstanceId(args[1]).withKeyHashing(true);
            var namespace = client.getNamespace("default");
            namespace.runWorker("routes", 6, args[1], Duration.ofSeconds(10), options, new NativeWorker(args[1]));
        }
    }

    @Override
    public void prepareShard(int shard) {
        System.out.println("prepared shard " + shard); // load its state here, before the handoff
    }

    @Override
    public void serveShard(OwnedShard shard) throws InterruptedException {
        System.out.println("acquired shard " + shard.getIndex() + " with token " + shard.getToken());
        while (shard.isOwner()) {
            // This write fails once the shard has moved, however long this process was paused.
            shard.getNamespace().put("progress/routes/" + shard.getIndex(), name + " " + shard.getToken());
            shard.reportLoad(1); // for example, requests per second
            shard.waitUntilLost(Duration.ofSeconds(1));
        }
        System.out.println("released shard " + shard.getIndex() + ": " + shard.getLossReason().orElseThrow());
    }
}
