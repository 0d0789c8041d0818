package io.viewstamp.server.api;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.Route;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Measures requests by namespace. All calls with one {@code loopIndex} come from one thread. */
public interface RequestRecorder {
    /** Returns a number from 0 to 255 that stands for the namespace of {@code groupId}, or for several. */
    int getSeriesIndex(int loopIndex, long groupId, LongFunction<@Nullable Route> routes);

    void recordRequest(
            int loopIndex,
            int seriesIndex,
            RequestOperation operation,
            @Nullable FailureCode failureCode,
            long latencyMicros);
}
