package io.viewstamp.testkit.scenario.faults;

import io.viewstamp.client.Leadership;
import io.viewstamp.client.Namespace;
import io.viewstamp.client.Session;
import io.viewstamp.client.ShardListener;
import io.viewstamp.client.ShardMembership;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * A worker process that owns shards in one set per namespace, and assigns their loads in the {@link AssignmentStore}.
 * It reads a shard's next load once per grant and then counts locally, so it relies on being the only owner.
 */
final class Dispatcher implements ShardListener {
    static final String PERMANENT_NAMESPACE = "dispatch";
    static final String TRANSIENT_NAMESPACE = "dispatch-transient";
    static final List<String> NAMESPACES = List.of(PERMANENT_NAMESPACE, TRANSIENT_NAMESPACE);
    static final String SHARD_SET = "loads";
    static final int SHARD_COUNT = 6;
    static final Duration SESSION_TTL = Duration.ofSeconds(2);

    private static final Duration WORK_DURATION = Duration.ofMillis(100);
    private static final BufferedReader STORE_REPLIES =
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));

    /**
     * One line to the store. The worker considered itself the owner from {@code firstCheckNanos} to
     * {@code lastCheckNanos}.
     *
     * @param load the load to assign, or {@link #UNKNOWN_LOAD} to read the next one
     */
    record Request(String namespace, int shard, long token, int load, long firstCheckNanos, long lastCheckNanos) {
        static final int UNKNOWN_LOAD = AssignmentStore.REJECTED;

        static Request parseLine(String line) {
            String[] fields = line.split(" ", -1);
            return new Request(
                    fields[0],
                    Integer.parseInt(fields[1]),
                    Long.parseLong(fields[2]),
                    Integer.parseInt(fields[3]),
                    Long.parseLong(fields[4]),
                    Long.parseLong(fields[5]));
        }

        String formatLine() {
            return namespace + " " + shard + " " + token + " " + load + " " + firstCheckNanos + " " + lastCheckNanos;
        }
    }

    private record Cursor(long token, int nextLoad, long firstCheckNanos) {}

    private final String name;
    private final Namespace namespace;
    private final Map<Integer, Cursor> cursorsByShard = new HashMap<>();

    private Dispatcher(String name, Namespace namespace) {
        this.name = name;
        this.namespace = namespace;
    }

    /** The arguments are the worker's name, then one ADVERTISED=DIALED pair of addresses per node. */
    public static void main(String[] arguments) {
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> {
            LoggerFactory.getLogger(Dispatcher.class).error("worker {} failed", arguments[0], error);
            Runtime.getRuntime().halt(1);
        });
        Map<String, String> addresses = Arrays.stream(arguments)
                .skip(1)
                .map(pair -> pair.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
        ViewstampClient client = ViewstampClient.builder()
                .endpoints(List.copyOf(addresses.keySet()))
                .addressTranslator(address -> addresses.getOrDefault(address, address))
                .build();
        for (String namespace : NAMESPACES) {
            Thread.ofPlatform().start(new Dispatcher(arguments[0], client.getNamespace(namespace))::runSessions);
        }
    }

    @Override
    public void onAcquired(int shard, long token) {
        // The work loop polls the ownership.
    }

    @Override
    public void onReleased(int shard) {
        // The token fences a request in flight.
    }

    private void runSessions() {
        try {
            while (true) {
                try (Session session = namespace.openSession(SESSION_TTL)) {
                    ShardMembership membership = session.joinShardSet(SHARD_SET, SHARD_COUNT, name, this);
                    while (session.isOpen()) {
                        assignLoads(membership);
                    }
                } catch (ViewstampException e) {
                    // The namespace is unavailable or deleted.
                    Thread.sleep(WORK_DURATION);
                }
            }
        } catch (InterruptedException | IOException e) {
            throw new IllegalStateException("the work loop of namespace " + namespace.getName() + " ended", e);
        }
    }

    /** The work lies between the ownership check and the write, so a pause almost always causes a stale write. */
    private void assignLoads(ShardMembership membership) throws InterruptedException, IOException {
        List<Request> requests = new ArrayList<>();
        for (int shard : membership.getOwnedShards()) {
            membership.getOwnership(shard).ifPresent(ownership -> prepareRequest(shard, ownership, requests));
        }
        Thread.sleep(WORK_DURATION);
        for (Request request : requests) {
            cursorsByShard.put(
                    request.shard(), new Cursor(request.token(), callStore(request), request.firstCheckNanos()));
        }
    }

    private void prepareRequest(int shard, Leadership ownership, List<Request> requests) {
        long nowNanos = System.nanoTime();
        if (!ownership.isLeader()) {
            return;
        }
        Cursor cursor = cursorsByShard.get(shard);
        if (cursor == null || cursor.token() != ownership.getToken()) {
            cursor = new Cursor(ownership.getToken(), Request.UNKNOWN_LOAD, nowNanos);
        }
        requests.add(new Request(
                namespace.getName(), shard, cursor.token(), cursor.nextLoad(), cursor.firstCheckNanos(), nowNanos));
    }

    private static synchronized int callStore(Request request) throws IOException {
        System.out.println(request.formatLine());
        return Integer.parseInt(STORE_REPLIES.readLine());
    }
}
