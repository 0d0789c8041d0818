package io.viewstamp.testkit.etcd;

import io.grpc.ClientCall;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reads from the connection only while the test asks for responses. */
final class WatchStream implements AutoCloseable {
    private final BlockingQueue<Supplier<Etcd.WatchResponse>> received = new LinkedBlockingQueue<>();
    private final ClientCall<Etcd.WatchRequest, Etcd.WatchResponse> call;

    WatchStream(EtcdClient client) {
        call = client.openStream(
                EtcdMethods.WATCH,
                response -> received.add(() -> response),
                error -> received.add(() -> {
                    throw error;
                }));
        call.request(1);
    }

    void createWatch(Etcd.WatchCreateRequest.Builder request) {
        call.sendMessage(Etcd.WatchRequest.newBuilder().setCreate(request).build());
    }

    void cancelWatch(long watchId) {
        call.sendMessage(Etcd.WatchRequest.newBuilder()
                .setCancel(Etcd.WatchCancelRequest.newBuilder().setWatchId(watchId))
                .build());
    }

    void requestProgress() {
        call.sendMessage(Etcd.WatchRequest.newBuilder()
                .setProgress(Etcd.NoFields.getDefaultInstance())
                .build());
    }

    Etcd.WatchResponse takeResponse() {
        return pollResponse(EtcdClient.TIMEOUT)
                .orElseThrow(() -> new AssertionError("no watch response within " + EtcdClient.TIMEOUT));
    }

    Optional<Etcd.WatchResponse> pollResponse(Duration timeout) {
        try {
            Optional<Etcd.WatchResponse> response = Optional.ofNullable(
                            received.poll(timeout.toMillis(), TimeUnit.MILLISECONDS))
                    .map(Supplier::get);
            response.ifPresent(_ -> call.request(1));
            return response;
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void close() {
        call.cancel("the test has ended", null);
    }
}
