package io.viewstamp.testkit.checker;

import io.viewstamp.testkit.history.Call;
import io.viewstamp.testkit.history.MemoryHistory;
import io.viewstamp.testkit.history.OperationKind;
import io.viewstamp.testkit.history.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Generates valid histories by running pipelining clients against a sequential model, with lost requests and replies. */
public final class RandomHistories {
    private static final int CLIENT_COUNT = 4;

    private record Request(Call call, MemoryHistory.Invocation invocation) {}

    private record Version(String value, long modRevision) {}

    private final Random random;
    private final MemoryHistory history = new MemoryHistory();
    private final Map<String, Version> store = new HashMap<>();
    private final List<Deque<Request>> requests = new ArrayList<>();
    private final List<Runnable> replies = new ArrayList<>();
    private long revision = 1;
    private long token;
    private long nowNanos;
    private boolean watching;

    private RandomHistories(long seed) {
        random = new Random(seed);
        for (int i = 0; i < CLIENT_COUNT; i++) {
            requests.add(new ArrayDeque<>());
        }
    }

    public static MemoryHistory generateHistory(long seed, int stepCount) {
        RandomHistories generator = new RandomHistories(seed);
        for (int i = 0; i < stepCount; i++) {
            generator.runStep();
        }
        return generator.history;
    }

    private void runStep() {
        nowNanos++;
        int client = random.nextInt(CLIENT_COUNT);
        int choice = random.nextInt(100);
        if (choice < 28) {
            Call call = createCall();
            requests.get(client).add(new Request(call, history.invoke("c" + client, "ns", call, nowNanos)));
        } else if (choice < 64 && !requests.get(client).isEmpty()) {
            serveRequest(requests.get(client).remove());
        } else if (choice < 97 && !replies.isEmpty()) {
            replies.remove(random.nextInt(replies.size())).run();
        } else if (choice == 98) {
            token = ++revision;
            history.recordLeadership("c" + client, "ns", "e", token, nowNanos, nowNanos + 1);
        } else if (choice == 99 && !watching) {
            watching = true;
            history.observe("watcher", "ns", Call.watch(1, "k0"), Result.atRevision(revision), nowNanos);
        }
    }

    private Call createCall() {
        String key = "k" + random.nextInt(3);
        String value = "v" + nowNanos;
        return switch (random.nextInt(7)) {
            case 0 -> Call.put(key, value);
            case 1 -> Call.compareAndSet(key, value, getModRevision(key));
            case 2 -> Call.delete(key);
            case 3 -> token == 0 ? Call.get(key) : Call.put(key, value).withFence("e", token);
            case 4 -> Call.getLeader("e");
            default -> Call.get(key);
        };
    }

    private void serveRequest(Request request) {
        int fault = random.nextInt(10);
        if (fault == 0) {
            request.invocation().recordUnknown("TIMEOUT", nowNanos);
        } else if (fault == 1) {
            request.invocation().recordFailure("OVERLOADED", nowNanos);
        } else if (request.call().isFencedWrite() && request.call().token() != token) {
            replies.add(() -> request.invocation().recordFailure(Result.FENCED, nowNanos));
        } else {
            Result result = execute(request.call());
            if (fault > 3) {
                replies.add(() -> request.invocation().recordOk(result, nowNanos));
            }
        }
    }

    private Result execute(Call call) {
        Version current = store.get(call.key());
        if (call.kind() == OperationKind.GET_LEADER) {
            return Result.leader(revision, token);
        }
        if (call.kind() == OperationKind.GET && current != null) {
            return Result.found(revision, current.value(), current.modRevision());
        }
        boolean changes = switch (call.kind()) {
            case PUT -> true;
            case CAS -> getModRevision(call.key()) == call.expectedRevision();
            case DELETE -> current != null;
            default -> false;
        };
        if (!changes) {
            return Result.atRevision(revision);
        }
        revision++;
        String value = call.kind() == OperationKind.DELETE ? null : call.value();
        store.compute(call.key(), (_, _) -> value == null ? null : new Version(value, revision));
        if (watching && call.key().equals("k0")) {
            history.observe("watcher", "ns", Call.watchEvent(1, "k0"), Result.event(revision, value), nowNanos);
        }
        return Result.written(revision);
    }

    private long getModRevision(String key) {
        return store.containsKey(key) ? store.get(key).modRevision() : 0;
    }
}
