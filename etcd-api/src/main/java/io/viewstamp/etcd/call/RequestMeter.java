package io.viewstamp.etcd.call;

import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import java.util.function.LongConsumer;

/** Reports the bytes of a request as gRPC buffers them, before the message is complete. */
public final class RequestMeter extends ServerStreamTracer {
    private static final Context.Key<RequestMeter> CURRENT = Context.key("viewstamp-request-meter");

    private LongConsumer listener = _ -> {};

    /** Sets the listener of the call that is starting. */
    static void setListener(LongConsumer listener) {
        CURRENT.get().listener = listener;
    }

    @Override
    public Context filterContext(Context context) {
        return context.withValue(CURRENT, this);
    }

    @Override
    public void inboundWireSize(long byteCount) {
        listener.accept(byteCount);
    }
}
