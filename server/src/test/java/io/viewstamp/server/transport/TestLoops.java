package io.viewstamp.server.transport;

import io.viewstamp.server.runtime.EventLoop;
import io.viewstamp.server.runtime.NodeRuntime;

public final class TestLoops {
    private TestLoops() {}

    /** Returns a loop that has the clock of {@code runtime}, and runs no task. */
    public static Loop createClockOnlyLoop(NodeRuntime runtime) {
        return createLoop(null, runtime);
    }

    public static Loop createLoop(EventLoop eventLoop, NodeRuntime runtime) {
        return new Loop(eventLoop, runtime, 0, 1, _ -> {});
    }
}
