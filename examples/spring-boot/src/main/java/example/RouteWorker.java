package example;

import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardOptions;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** A member of the shard set "routes", which lists its shards and their fencing tokens at /shards. */
@RestController
class RouteWorker implements ShardListener {
    static final int SHARD_COUNT = 6;

    private final Namespace namespace;
    private final String name;
    private final Duration ttl;
    private final Map<Integer, Long> tokensByShard = new ConcurrentHashMap<>();
    private Session session;

    RouteWorker(ViewstampClient client, @Value("${worker.name}") String name, @Value("${worker.ttl}") Duration ttl) {
        this.namespace = client.getNamespace("default");
        this.name = name;
        this.ttl = ttl;
    }

    /** Joins at the start, and after the session has expired. Spring logs a failure and calls this again. */
    @Scheduled(fixedDelay = 500)
    void joinShardSet() {
        if (session != null && session.isOpen()) {
            return;
        }
        session = namespace.openSession(ttl);
        try {
            session.joinShardSet("routes", SHARD_COUNT, name, ShardOptions.defaults(), this);
        } catch (ViewstampException e) {
            session.close();
            throw e;
        }
    }

    @Override
    public void onAcquired(int shard, long token) {
        tokensByShard.put(shard, token);
    }

    @Override
    public void onReleased(int shard) {
        tokensByShard.remove(shard);
    }

    @GetMapping("/shards")
    Map<Integer, Long> getTokensByShard() {
        return Map.copyOf(tokensByShard);
    }
}
