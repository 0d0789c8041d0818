package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** The namespace. So far only its entry points exist: it has no state and fails every request. */
public final class NamespaceService implements GroupService {
    private NamespaceService() {}

    public static NamespaceService create(ServiceContext context) {
        return create(context, NamespaceOptions.DEFAULT);
    }

    public static NamespaceService create(ServiceContext context, NamespaceOptions options) {
        return new NamespaceService();
    }

    public static NamespaceService restore(ServiceContext context, InputStream input) throws IOException {
        return restore(context, input, NamespaceOptions.DEFAULT);
    }

    public static NamespaceService restore(ServiceContext context, InputStream input, NamespaceOptions options)
            throws IOException {
        return new NamespaceService();
    }

    @Override
    public void apply(long opNumber, byte[] command) {}

    @Override
    public void startServing() {}

    @Override
    public void stopServing() {}

    @Override
    public void handle(Request request, Caller caller) {
        caller.send(Response.newBuilder()
                .setId(request.getId())
                .setFailure(
                        Failure.newBuilder().setCode(FailureCode.UNAVAILABLE).setMessage("namespace is not active"))
                .build());
    }

    @Override
    public void onCallerClosed(Caller caller) {}

    @Override
    public void onCallerWritable(Caller caller) {}

    @Override
    public void tick() {}

    @Override
    public Snapshot takeSnapshot() {
        return output -> {};
    }

    @Override
    public NamespaceInfo getInfo() {
        return NamespaceInfo.getDefaultInstance();
    }

    @Override
    public List<KeyValue> exportKeys(ByteString fromKey, int maxBytes) {
        return List.of();
    }
}
