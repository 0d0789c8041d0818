package io.viewstamp.simulator.workload;

import com.google.protobuf.ByteString;
import io.viewstamp.client.RawNamespace;
import io.viewstamp.protocol.AcquireTicketRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Releases of the etcd API whose client gives up after the PING. One process acquires a ticket and submits the deletion late.
 * Another then reads or puts the key with a release_barrier. If that finds or puts the key, it must exist from then on.
 */
final class ReleaseWorkload {
    private final ClientProcess releaser;
    private final ClientProcess successor;
    private final String namespace;
    private final List<ByteString> keptKeys = new ArrayList<>();
    private int roundCount;
    private boolean isStopped;

    ReleaseWorkload(ClientProcess releaser, ClientProcess successor, String namespace) {
        this.releaser = releaser;
        this.successor = successor;
        this.namespace = namespace;
    }

    void startRound() {
        if (isStopped) {
            return;
        }
        ByteString key = ByteString.copyFromUtf8("r/" + ++roundCount);
        releaser.onCompletion(getRaw(releaser).execute(createPut(key)), _ -> acquireTicket(key), _ -> {});
        releaser.scheduleTask(50, 600, this::startRound);
    }

    void stopRounds() {
        isStopped = true;
        keptKeys.forEach(this::checkKeyExists);
    }

    void terminate() {
        releaser.process.terminate(true);
        successor.process.terminate(true);
    }

    private void acquireTicket(ByteString key) {
        Command.Builder deletion = Command.newBuilder();
        deletion.getDeleteRangeBuilder().setKey(key);
        Request request = Request.newBuilder()
                .setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER)
                .setAcquireTicket(AcquireTicketRequest.newBuilder()
                        .setRequestId(releaser.random.nextLong())
                        .setCommand(deletion)
                        .setLifetimeMillis(releaser.random.nextInt(1, ReleaseTickets.MAX_LIFETIME_MILLIS)))
                .build();
        releaser.onCompletion(
                getRaw(releaser).call(request),
                response -> {
                    boolean isRead = releaser.random.nextBoolean();
                    releaser.scheduleTask(1, 4000, () -> submitRelease(deletion.build(), response.getAcquireTicket()));
                    successor.scheduleTask(
                            1, 2000, () -> callAfterCancellation(key, isRead, ReleaseTickets.INITIAL_BARRIER));
                },
                _ -> {});
    }

    private void submitRelease(Command deletion, long ticket) {
        ByteString key = deletion.getDeleteRange().getKey();
        releaser.onCompletion(
                getRaw(releaser)
                        .execute(
                                deletion,
                                0,
                                Request.newBuilder().setReleaseTicket(ticket).build()),
                _ -> {
                    releaser.scheduler.incrementCounter("release.EXECUTED");
                    if (keptKeys.contains(key)) {
                        checkKeyExists(key);
                    }
                },
                error -> releaser.scheduler.incrementCounter("release." + error.getCode()));
    }

    private void callAfterCancellation(ByteString key, boolean isRead, long barrier) {
        Request.Builder request = Request.newBuilder().setReleaseBarrier(barrier);
        CompletableFuture<Boolean> isKept = isRead
                ? readKey(request, key)
                : getRaw(successor).execute(createPut(key), 0, request.build()).thenApply(_ -> true);
        successor.onCompletion(
                isKept,
                exists -> {
                    if (exists) {
                        keptKeys.add(key);
                        checkKeyExists(key);
                    }
                },
                error -> {
                    Failure failure = error.getFailure();
                    if (failure.getCode() == FailureCode.FAILED_PRECONDITION && failure.getReleaseBarrier() != 0) {
                        successor.scheduler.incrementCounter("release.DELAYED_CALL");
                        successor.scheduleTask(
                                1, 300, () -> callAfterCancellation(key, isRead, failure.getReleaseBarrier()));
                    }
                });
    }

    private void checkKeyExists(ByteString key) {
        successor.scheduleTask(
                1,
                1,
                () -> successor.retryCall(() -> readKey(Request.newBuilder(), key), exists -> {
                    if (!exists) {
                        throw new AssertionError("a cancelled release has deleted key=" + key.toStringUtf8() + " in "
                                + namespace + " after a later call");
                    }
                }));
    }

    private CompletableFuture<Boolean> readKey(Request.Builder request, ByteString key) {
        request.getRangeBuilder().setKey(key);
        return getRaw(successor)
                .call(request.build())
                .thenApply(response -> response.getRange().getKeyValuesCount() > 0);
    }

    private static Command createPut(ByteString key) {
        Command.Builder put = Command.newBuilder();
        put.getPutBuilder().setKey(key);
        return put.build();
    }

    private RawNamespace getRaw(ClientProcess process) {
        return process.client.getNamespace(namespace).getRaw();
    }
}
